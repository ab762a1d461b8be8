# Audio plays between a takeover's fence and the client's move (no defect found)

**Found by** a model's review of the checkers, which date a takeover's cancellation by its `EpochRaised` and not by its `TermStarted`.

**Analysis.** A client that moves a call stops its playout before it asks for the takeover, and another gateway plays only after the first one's lease. That leaves a controller that adopts an orphan while the client still hears the old owner.
The adopter has no frames and no client, so it commits no turn, cancels no reply and plays nothing. The old owner can play only words that were durable before the fence, and still stops at a barge-in.
When the client arrives, the reply continues from the client's position. So that audio is the live reply, heard once and in order. Stopping it within 100 ms of the fence would need a quorum round for every 100 ms of audio, and each slow sync would be a stutter.

**Measured.** One or two controllers were cut from the log, but not from the clients, eight times in 49 calls. Of 84,738 frames, none played over 100 ms after a cancellation, those of takeovers included. 59 terms began without a move of the client.
