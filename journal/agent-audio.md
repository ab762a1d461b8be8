# Logging the agent's audio

## Problem
An auditor must be able to hear the offer, so the log stores the agent's samples. Attached to the caller's frames they were a third of
every journal, although nothing waits for them, and one disk no longer carried 40,000 calls.

## Options
| Option | Cost | Verdict |
|---|---|---|
| Control records | 8 kB for each second of speech, in each replica's memory and in every takeover | Not built |
| Synthesize again at export | Real voices are not reproducible, and a faulty worker's audio is what an audit needs | Not built |
| The controller writes to the archive | Erasure and retention need a second path | Not built |
| Attach the frames to the next caller frame | 176 bytes a frame in three journals | The first design. It remains for consent exchanges, and as the fallback |
| Attach them only in the uploader's copy of a run | One journal, but three different batches, and another uploader lacks the audio | Not built |
| Send chunks to the uploader's memory, and keep them in the writer until a part has them | No journal. A second list of parts was not needed: a chunk is a group without caller frames, which earlier releases read | Chosen |

Falling back to attachment avoided a second eviction path for archive outages, and a second path for upgrades.

## What the fault test found
`no_single_fault_of_a_replica_the_network_or_the_archive_loses_audio` runs eight faults against calls that close at random times. It passed 1,500 seeds after these changes.
The first two rows came from reasoning, the others from failing tests.

| Loss | Change |
|---|---|
| Two replicas upload the same frames, and the manifest names the part without the audio | A replica also keeps a part that adds no caller frame |
| The uploader confirms, is cut off from its peers, and a peer writes the manifest | Every answering replica confirms, when it learns of the part |
| A recovering replica misses the chunks, copies the closed call and writes the manifest | A closed call's chunks travel with its state |
| A rolling restart stops the uploader, and then the writer before its timeout: 17 of 57 recordings lacked up to 3.5 s | A draining controller sends each call's chunks to all replicas, which left 4 of 56. A returning replica also copies the chunks of disconnected writers |
| A slow shared disk defers uploads, so the fallback added 45% to its load | The writer holds chunks while uploads are deferred, for at most 30 s |

The quorum protocol is unchanged, so its model is too. The loss of agent audio is no record, because the controller that could write one is
usually what failed. An export finds it by comparing the played positions with the stored frames.

## Result
See [the log's cost](log-cost.md).
