# New disks dropped what the archive lacked

A tester, a model, found this in 0.9.0, and it showed in 0.8.0 too. The archiver was down for longer than validators keep blocks. Each validator got an empty disk in turn, by the runbook and with no warning in `status`. A payment's block was then nowhere.

Pruning waited for the archive, but mending fetched only what was younger than `prune_after_seconds`. A restored backup, a laggard that took a snapshot and a newcomer skipped those blocks too.

The mender now wants everything after the archive's last block, so the present warning lasts until it has that. While the archive cannot be read, only a snapshot that the validator has itself pruned to shows how far the archive reaches. A new disk has none, and so fetches all that its peers hold.

I weighed a warning without the fetching for that case. It would have kept operators from replacing any disk for as long as the store is down. The cost of fetching is that a peer which never prunes can give a new disk more than it needs, until the archive can be read again.

Test: `observers::custody::a_new_disk_fetches_the_blocks_that_the_archive_lacks_however_old_they_are`.
