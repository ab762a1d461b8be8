# Shared RTP ports led one caller's audio into another call

**Found by** a review of the gateway, by a model, and confirmed by an independent test. With `sip.share_rtp_ports`, a caller behind NAT
sent from the address in another call's SDP, and was logged in that call.

**Cause.** On a shared port only the source address selects the call.

**Fix.** The setting is removed. Plain RTP has nothing else that names a call, so sharing cannot be made safe.

**Cost.** Those who had set it lose its [saving of 24%](../rtp-ports.md) of the gateways' CPU, and must delete the key.

**Test.** `each_call_has_its_own_port_and_sharing_cannot_be_configured`.
