# Retention and repeated erasures needed a running console

**Found by** a review of the documents, by a model.

**Cause.** They were the console's jobs. A first fix refused `retention_days` without a console, which rejected valid files of 0.2.0.

**Fix.** The first log group runs both while there is no console, or none has accepted a connection for a minute.

**Cost.** Those hosts then build a search index. A change of `retention_days` restarts the log replicas.

**Test.** `log_replicas_enforce_retention_without_a_console`.
