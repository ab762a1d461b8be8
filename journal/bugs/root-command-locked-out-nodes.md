# A command run as root disabled resolutions

**Found by** an independent test of the operator's tools, by a model. After `sudo kiln operators list`, the console could not read `streams.json`, and answered 503.

**Cause.** Commands replace files in the nodes' data directory, readable only by their creator. **Fix.** What root creates there belongs to the directory's owner, the search index too.

**Cost.** None. **Test.** `files_in_the_data_directory_belong_to_its_owner`, which can fail only when root runs it.
