# A reboot let an adapter's restored files pass

**Found by** a model that reviewed the fixes by reading. [The fix for slow starts](an-adapter-s-slow-start-after-a-kill.md) had caused it.

**How it showed.** Files that were restored within about four seconds of the adapter's last commit were not checked after a reboot. Neither was an image of a running disk whose parts were from different moments. Such an index can lack payments, whose keys then pay again. Release 0.7.0 checked the first, and most of the second.

**Cause.** To spare the check after a power cut, the writer synced a lease each second, which vouched for the files' changes of the next seconds. The note that is taken before each commit also held after a reboot. But only their contents tell the files of a power cut from those of a restore or an image.

**Fix.** The lease is removed, since paying twice is worse than a slow start. The note before a commit now has the kernel's boot id, and counts only until the machine starts anew.

**Tests.** `a_file_that_is_restored_is_checked_with_or_without_a_reboot` replaces the lease's expected failure and its two other tests. `an_image_of_a_disk_from_during_a_commit_is_checked` fails without the boot id.

**Cost.** After a power cut the adapter reads its whole database again, as 0.7.0 did. `a_loss_of_power_costs_no_check` is an expected failure once more. Each database saves two syncs a second.

**What is left.** An image passes if it has the inodes and the note from after the same commit, and the contents from before it. It then looks like the disk of an adapter that has stopped, as it did in 0.7.0.
Only reading the whole database after every reboot would show it. `an_image_whose_note_is_later_than_its_contents_is_checked` is expected to fail.
