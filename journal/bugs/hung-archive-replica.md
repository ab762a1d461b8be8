# One replica without the archive stopped its peers' uploads

**Found by** an independent test of the call log, by a model. A replica restarted while only it could not reach S3. A third of the
group's calls then got no manifest, all three journals grew, and no archive error was counted.

**Cause.** Peers skip the calls of a replica that announces a backlog. It announced one unless its last response was a failure. A
replica that has not joined the archive holds its requests, so it had no response at all. A hung mount or journal read does the same.

**Fix.** The announcement needs a stored pack or manifest, or the end of an outage, in the last 5 s. A lookup alone does not count, because a
bucket can answer lookups and refuse writes. Uploads without a response count as errors, so `KilnArchiveFailing` fires.

**Cost.** If each upload takes over 5 s, peers may upload the same frames again.

**Test.** `peers_archive_the_calls_of_a_replica_whose_requests_hang`.
