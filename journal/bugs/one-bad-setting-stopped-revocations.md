# One bad setting stopped every change to the TLS files

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** After `peers` had got longer, a client that was removed from `clients.pem` went on paying.

**Cause.** The watcher took all files as one change, and stopped at the first trouble. A typing error in `config.toml` or a bad key did the same.

**Fix.** It takes the settings, the certificate with its key, and the two lists each by themselves, and reports the trouble of each.

**What was weighed or tried.** The two lists still change only together. If a new authority in `clients.pem` were taken while a damaged `readers.pem` was not, a reader could pay.

**Test.** `a_client_is_shut_out_whatever_is_wrong_with_the_other_files` failed before the fix.

**Cost.** None.
