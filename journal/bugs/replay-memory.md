# A restart in an archive outage loaded every record

**Found by** the project's own analysis. A replay held the records of all calls of the backlog, so after a long outage it could run out of memory at every start.

**Cause.** The replay ignored the copy of a closed call's records that the previous process had spilled to the journal.

**Fix.** It finds that copy by its checksum, compares the bytes and evicts the records again. The format is unchanged.

**Remaining.** The replay still reads the whole backlog, and holds the positions of its frames. The peers serve the calls meanwhile.

**Test.** `restart_in_an_outage_keeps_the_records_of_closed_calls_out_of_memory`.
