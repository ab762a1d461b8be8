# A gateway test read RTP as a SIP message

**Found by** a CI run, which failed with `Utf8Error` in the test carrier's `receive_message`.

**Cause.** A finished test's gateway kept sending RTP to a released ephemeral port, which a later test's signalling
socket then got.

**Fix.** The test carrier's UDP sockets stay bound until the process ends.

**Cost.** One file descriptor for each socket.

**Test.** None shows it reliably. The gateway's tests passed 20 times in a row afterwards.
