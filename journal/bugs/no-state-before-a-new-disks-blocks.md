# A new disk had old blocks and no old state

**Found by** a model checking [the fix for gaps](gaps-that-were-never-filled.md).

**How it showed.** Validators that prune had their disks replaced in turn, each when `status` allowed it. Statements from within the retention were then `pruned` for good.

**Cause.** An old account is read forwards from a snapshot. A new disk fetched the retention's blocks, but its only snapshot was the one that it had caught up from.

**Fix.** Such a validator asks all peers where their own reads of that time begin. It fetches that snapshot, checks it against its certificate, and fills the gap from there
(`mend/anchor.rs`). It then holds what an old disk holds, so it can be the source for the next. `blocks_owed` counts until then, so the runbook waits for it.

| Option | Verdict |
|---|---|
| Work balances back from the later snapshot | It needs no peer, but a block does not say which key an order replaced, nor whether the account was frozen. A member's statement reads all accounts, so one such order would spoil it. |
| Take the first peer's snapshot | One liar could name the genesis, and have years of blocks fetched. |
| **Take the newest that is old enough, of all peers' answers** | Chosen. Others get a turn if it is not delivered, but none that more peers than can lie have bettered. |

**Tests.** In `crates/settlement/replica/tests/stored/gaps.rs`: `a_new_disk_that_prunes_reads_balances_from_before_its_snapshot`, `every_balance_of_the_retention_outlasts_disks_that_are_replaced_one_from_another` and
`one_peer_neither_withholds_the_older_snapshot_nor_has_the_whole_chain_fetched`. The first test of that file allowed no block from over 5 s before the retention, and now none from before that snapshot.

**Cost.** One more request on the wire. A new disk fetches a second snapshot, a piece at a time, and up to 5 million more transfers. If too few honest peers hold any older snapshot, a liar can still
have it fetch older blocks than it needs, as far as some peer holds them. Nothing on the path of a transfer.
