# False entries in the archive's index changed answers

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** Somebody without a key added entries. A statement then left out a payment, or the audit listed standing blocks as given up. In both cases the audit said valid.

**Cause.** The start of a period was taken from an entry's unchecked header. The audit never walked the entries after the first that reached the tip, and it repeated the marks unread.

**Fix.** The two blocks around a boundary are proved, and tied to the checkpoint. The audit checks the certificate and the order of every standing entry, and reports a mark only if a proved recovery rules out a certified chain there.
Other readers, `recover` among them, refuse a newest entry that ends before the one before it.

**Test.** `every_answer_is_true_or_unknown_and_an_archive_that_passes_an_audit_has_them_all` removes, cuts, swaps and adds objects at random. It failed with each of three checks taken out: that of the boundary, of the index and of the marks.
`a_copy_of_an_earlier_entry_does_not_pass_for_the_end` failed before its fix.

**Cost.** An audit reads the index twice, and checks one more certificate for each entry. Under a checkpoint, a statement for blocks of version 1 or 2 reads on to the checkpoint three times instead of once.

**Added entries** could still make the archive seem to end earlier, or make it unreadable. A second fix read the whole index if an object held the next block, and refused it if an entry reached further. That missed blocks beyond a gap, and it turned each such lie into a refusal.
Going back to the true end was rejected, since it helps only until an archiver writes on after the false entries.

**The fix that holds.** Readers no longer need the index. They check every list of handoffs, find objects by the heights in their names, prove each one, and join them by hashes. The index only gives the first guess for a time, and the name of a missing object.
Archivers now store their objects in order and end each after 500 blocks, so that one list of a bucket finds the object for any block.

**Tests.** `nothing_that_is_only_added_changes_an_answer` adds false entries, notes and objects at random, and demands every true answer. `copies_of_an_earlier_entry_do_not_pass_for_the_end` and `copies_of_the_entry_before_a_gap_do_not_pass_for_the_end` were expected failures before.

**Its cost.** Each command reads every list of handoffs, and lists names for each stretch of blocks. Every block that is read is proved, even if it is only replayed. Until the standing chain has passed the undone one, each command downloads what a loss has undone.
An object that claims a later format is passed over with a warning, unless a quorum has signed that claim.

**What is left.** Archivers still go on from the newest entry, so a false one stops them, and `known_bug_one_added_entry_stops_the_archivers` shows that. It stops pruning too, as `known_bug_one_added_entry_stops_pruning` shows. Passing over it would not end the matter, since whoever may add objects can also take the name of the next one.
The library for object stores fails a whole list for one name that it cannot take, such as one with a control character. A run on real processes showed that. Folders are now listed without it, and `a_file_with_an_odd_name_stops_no_reader` tests that.
For a bucket the cure is a list of our own or a change in that library, and neither is built. `known_bug_one_odd_name_makes_a_bucket_unreadable` shows it.
In a bucket, only `recover` looks for a last object of release 0.7.0 that begins over 900 blocks before the end which the index claims. For other commands that would take up to a hundred lists.
