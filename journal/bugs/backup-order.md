# A backup under load named manifests that it lacked

**Found by** an independent test of the operator's tools, by a model. After a restore, `verify` and every listing exited 1 for good.

**Cause.** The procedure of 0.2.0 copies `calls/` before `parked/` and `streams/`, which name its objects.

**Fix.** The procedure now copies those two first, but that did nothing for existing scripts and backups. So a host that detects a restore, or a log replica on a new host, records as lost the calls without a manifest after each stream's last complete list. An older missing manifest is still damage. Modification times were rejected as evidence, because a copy between buckets changes them.

**Cost.** Those calls are lost like later ones, so older parked actions need `--verified-unapplied`. A manifest of the last list that was deleted just before a new log host started passes for one of them. `verify` still prints it.

**Test.** `backup_that_names_calls_which_ended_during_it_restores_without_damage` and `older_manifest_that_a_backup_lacks_is_damage`.
