# The adapter's checked files and its mirror

A model that wrote none of this read the adapter's file system for SQLite, the standby's mirror and the signed recalls. It also traced
18 adapter tests that had failed on a crowded machine.

## Reads gave up while validators were out of touch

A validator refuses a read as `behind` if no quorum attests it within 2 s, and a read ended once each validator had refused. With four
validators that takes only a few seconds. We froze two of four for 4 s, and then the other two for 3 s, during 16 reads.

| Build | Reads that succeeded | A read with two validators killed failed after |
|---|---|---|
| 0.8.0 | 0 | 2.3 s |
| 0.9.0, before the sparser probes | 0 | 3.5 s |
| With this change | 16 | 2.3 s |

So the fault is old. Sparser probes add at most 45 ms to a wait of 2 s, and only under a heavy load.

A read now asks again for 10 s if more validators than can lie say that they hear no quorum, and a quorum may still be up. We rejected three other ways:

- Retrying every `behind` would make a read of a height that does not exist slow too.
- Waiting for the whole timeout would make each read of a network that has lost its disks take 30 s.
- A longer wait at the validator would keep clients at one that is cut off, and would not help with validators of 0.8.0.

The client knows the two refusals by their words, which 0.8.0 shares. A read that is bound to one validator still fails at once.

## Two faults in the mirror

- A standby that came back handed over all its recalls, even those that the other adapter had dropped for their age. The bank then got such a
  recall as a new one. Copies now keep their age, and old ones are not handed over.
- A standby's place in the outbox was the digest of its last copy. Another try of that payment moved the row to the end, so the standby skipped
  all the rows in between. A bank's repeat after a failover does just that. The place now includes the time of the try.

We found no way to lose a letter while one of the two disks survives, since a standby drops one only after the other adapter has committed it.

## The checked files

We found no fault, but only by reading. The argument for each case is short:

- A failed write leaves a new checksum for an old page. Nobody reads that page: its frame is not committed, or the log still has its newest version.
- A first read cannot race a checkpoint, since a reader takes from the log every page that a checkpoint may write.
- Nothing truncates the log or the main file, and pages at different places of the log never share a checksum.
- The checksums take 8 bytes for each page, which is 2 MB for each GB.

Other programs' marks do not hold back a checkpoint, so `sqlite3 .backup` of a running adapter can be torn. A start refuses such a copy.
