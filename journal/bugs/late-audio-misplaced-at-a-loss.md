# Late audio of a loss was logged at the wrong position

**Found by** the simulation, once it cut gateways from the carrier in seeds with redundant media: 9400168, 9400332 and 9400932 at `35a3d8c`.

**Causes.** After a takeover, only gaps between sources had a digest by which a backlog could be split, and a loss within one source had none. And a former owner's
placeholders did not advance its position past what the copy had logged meanwhile.

**Fix.** [Records hold the digests](backlog-after-a-takeover.md) of the audio that another source has yet to reach. Audio that matches nothing goes to the next position where the log lacks audio.
If that is the log's end, the next frame reveals a loss. A first attempt omitted this, and the source continued without a gap.

**Rejected.** Replaying the log from the stalled source's position, which would also remove repeated late frames. The replicas would hold a minute of audio for every call of a lost zone.

**Cost.** With redundant media, up to one record for each loss.

**Tests.** `copys_audio_of_a_loss_is_positioned_there_after_a_takeover`, `former_owners_audio_after_a_loss_follows_what_the_copy_logged_in_it`.
