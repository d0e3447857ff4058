# Names that outlived their chain

**Problem.** A backup copied `data/names` later than the log. After a restore and a recovery, the archive still held the pages of the
blocks that were given up. It counted as "ahead of the ledger", so the ledger's new pages with those numbers were never stored. A file
of 3,000 lines made 5,583 payments, and a look-up that the stale index sent to the wrong block aborted every validator.

| Option | |
|---|---|
| At a start, cut the archive back to the snapshot | Every start would make the newest index files again, and one of them may cover the whole book |
| Compare the archive with the ledger once, after the replay | The replay itself reads the archive, so foreign pages would make it diverge |
| **Hold the pages past the snapshot in doubt, and let the replay confirm each** | An ordinary start compares a few hundred pages, and removes nothing |

Pages that the replay does not reach leave the index but stay in the file, because a download can prove them and skip them.

**What else is stored by number.**

| Thing | Now rests on |
|---|---|
| An index file of names | The digest of its last page. A page that differs from the stored one cuts off all after it, so the file is one chain. |
| An index file of accounts | The hash of the last block before its end that closed an era. A recovery always closes one. |
| A copy of the names of version 1 | The same, and peers name the last block of version 1 when they ask for one |
| A patch | Its last certificate, which a start checks if an era has ended by then |

**Wrong guess.** The index of accounts first rested on the last handoff. Only the handoffs that begin an era are kept, so that
hash changed with the next epoch. A test that waited for the list of handoffs to grow never ended, which showed it.

**Failed syncs.** Linux marks pages clean when their sync fails, so a second sync succeeds and stores nothing. The simulated disk now does the same.
A start writes again every page that no index file covers, as it does the end of the log.

**Errors that are not damage.** Too many open files made a start remove index files and pass over snapshots. A test now fails each read of a start in turn, and finds every file still there.

**What it costs.** The index files have a new form, so the first start of this release makes them again from the pages.
