# An archiver whose disk had filled never wrote again

**Found by** a model that tested [the wait for a first look at the network](a-new-archive-of-a-given-up-chain.md) on real processes. That fix caused it, and no release had it.

**How it showed.** An archiver's disk filled while the archive was away. Once the archive was back, every start still ended with a full disk, and the archive stayed behind.

**Cause.** The first round came before the first look and wrote nothing. The disk was full again long before the second. Release 0.7.0 wrote at once, which only won that race.

**Fix.** The first round waits for the first look. An archiver whose storage fails runs one whole round before it stops, and keeps looking for recoveries meanwhile. Its next start can then prune.

**Test.** `an_archiver_whose_disk_is_full_writes_what_it_holds_before_it_stops` fails with the program from before the fix.

**Cost.** Such an archiver takes as long to stop as that round does, and serves no reads meanwhile. A signal still ends it at once.

**A second cause.** Another model found that an archiver on a disk of 1,100 KiB still failed every start once the archive was back. Its blocks were old by block time, but pruning also waits for running time.
That is noted four times a second, and each start failed within a tenth of a second, so it never grew. Any pruning machine that fills its disk with blocks which it has only just fetched is stuck in the same way.

A start on a full disk now waits for up to 5 s, counts that as running time, and prunes again. Leaving running time out of the test on a full disk was rejected, since wrong clocks could then have history deleted early.
`starts_that_fail_on_a_full_disk_add_running_time_until_its_blocks_may_be_pruned` tests the count. `scripts/known-issues/full_archiver_fails_every_start.py` failed before the fix and passes with it.
A pruning machine with under 64 MiB free starts up to 5 s later. One whose disk is too small for its setting still stays down until its blocks are old enough.

**A third cause.** That script failed once in 12 runs by a model that tested the fix, and in none of 14 further runs. In the failure, the last start could prune only up to block 252, although the archive had reached 616. It then had no room to open its log.
Pruning keeps the two newest snapshots. In the logs of passing runs, each start writes the snapshot of its replay while it catches up, and the disk is sometimes full first. If that happens when nothing older is left to prune, no start can ever make room.
This cause is inferred from those logs and the code, since only five lines of the failure's log were kept. `known_bug_a_full_disk_with_only_two_snapshots_gets_no_room_behind_an_archive` shows that such a disk stays full.

**What failed.** An observer that started from a full disk wrote that snapshot before it fetched any block. The script then failed once in 12 runs in another way: the archive ended at block 41, and no start had room to open the log, so nothing more was archived.
The early snapshot and the second opening of the disk had probably used up that room, so this was not kept. Whether the same can happen without them is not known. Giving up the older of the two snapshots was not tried, since the newer may turn out damaged.

The script failed once more, on a disk that was full at each start although the archive had every block. That made two runs of 27, and it left CI for a while.

**The fix for both.** Nothing can be freed on such a disk without room for a snapshot, so the archiver must not get there.

- An observer that prunes stores at most eight segments' worth of commits while a snapshot is being written, and none before that of its replay. It then waits, and the snapshot is written at full speed. So a full disk always has snapshots behind which it can be pruned.
- An archiver that prunes keeps two segments in the file `reserve`. Each start takes a few pages for good, which is how the failed attempt had lost the room to open its log. So only a start that can reach the archive gets the reserve, and it gives back what is left once the log is open.

**Tests.** The script is unchanged, and is in `mended/` again. It passed 120 runs of 120, up to 16 at once, at load averages of 150 to 220 on 32 cores. At the old rate, that would happen less than once in a thousand tries.
Two harsher copies also bore out the cause. One had a disk of 700 KiB, and in the other the archiver was simply off for a while. Each failed two runs of four before the fix, with no room to open the log, and none of four after it.
`a_quick_catch_up_that_keeps_the_pace_leaves_snapshots_behind_which_a_full_disk_is_pruned` and `only_a_start_that_reaches_the_archive_gets_room_on_a_full_disk` test the two new parts, so they could not be run without them.

**Cost.** The reserve takes 32 MiB. An observer that prunes writes more snapshots while it catches up, and waits for them. With two million accounts and a log of 300 MB, one catch-up on a crowded machine took 30.1 s with pruning and 29.7 s without. That run may never have waited. By the code, a wait is a fraction of a second at that size, and some seconds for the largest ledgers.

**What is left.** A validator keeps no such pace, since its votes must not wait for a snapshot. Other files can also fill a disk that holds only two snapshots. The expected failure above stays for those cases.

A model that tried the fix found two ways to use the reserve up, while the archive can be read but not written. The check before a loan only reads, so each start takes 4 KiB, and a stop during a start loses all of it.
`scripts/known-issues/open/full_archive_drains_the_archivers_reserve.py` shows the first.
