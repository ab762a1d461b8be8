# Logging the agent's audio

## Problem

The log had the agent's words but not its samples, so an auditor could not hear the offer.

## Options

Only the last was built.

| Option | Cost |
|---|---|
| Control records | They stay in each replica's memory and are read at a takeover: 8 KB for each second of speech |
| Synthesize again at export | Real voices are not reproducible, and a faulty worker's audio is what an audit needs |
| The controller writes to the archive | A crash loses seconds, and erasure and retention need a second path |
| Attach sent frames to the next group of caller frames | 176 bytes for each agent frame, in memory only until the next part is archived |

Attachments follow the headers, where earlier releases wrote nothing, so old groups need no version.
They are not log entries, and a takeover does not read them. The caller's frames say which were played.
Frames sent after the last durable caller frame are lost with their controller, and export as silence.

At 4,000 calls, between two builds that also differed in other ways, the log went from 0.6 to 0.7 cores
and the controllers from 0.8 to 0.9.
