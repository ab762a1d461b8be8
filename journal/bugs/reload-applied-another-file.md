# Commands and the supervisor disagreed about the cluster file

**Found by** an independent test of the operator's tools, by a model. After a switch of the directory's symbolic link, a reload exited 0 and kept the old token. After an edit of `data_directory`, `down` reported that nothing was running.

**Cause.** The supervisor resolved the link once, and commands found it only by the data directory.

**Fix.** The supervisor and the nodes resolve the link at each use, unless that would move their data. The first version also followed a link that changed the default archive's path, so restarted nodes were refused as another cluster (`node_rejoins_after_a_switched_link_changed_the_default_archives_path`). A command also finds the supervisor by its cluster file, and refuses a reload or a restart that would apply other settings or secret files. Nodes whose directories now have other paths restart, so the previous release can be deleted (`node_restarts_after_the_previous_release_is_deleted`).

**Cost.** None measured.

**Test.** `reload_follows_a_switched_directory_link_and_refuses_another_file` and `cluster_stops_after_its_data_directory_was_edited`.
