# False entries in the archive's index changed answers

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** Somebody without a key added entries. A statement then left out a payment, or the audit listed standing blocks as given up. In both cases the audit said valid.

**Cause.** The start of a period was taken from an entry's unchecked header. The audit never walked the entries after the first that reached the tip, and it repeated the marks unread.

**Fix.** The two blocks around a boundary are proved, and tied to the checkpoint. The audit checks the certificate and the order of every standing entry, and reports a mark only if a proved recovery rules out a certified chain there.
Other readers, `recover` among them, refuse a newest entry that ends before the one before it.

**Test.** `every_answer_is_true_or_unknown_and_an_archive_that_passes_an_audit_has_them_all` removes, cuts, swaps and adds objects at random. It failed with each of three checks taken out: that of the boundary, of the index and of the marks.
`a_copy_of_an_earlier_entry_does_not_pass_for_the_end` failed before its fix.

**Cost.** An audit reads the index twice, and checks one more certificate for each entry. Under a checkpoint, a statement for blocks of version 1 or 2 reads on to the checkpoint three times instead of once.

**Several added entries** still made the archive seem to end earlier, and could hide a later copy from `recover`. A reader now lists the objects of commits around the end. If one holds the certified next block, it reads the whole index, and refuses it if an entry reaches further.
`several_copies_of_an_earlier_entry_do_not_pass_for_the_end` and `a_copy_of_the_start_of_the_index_does_not_pass_for_its_end` failed before that. It costs each command two more lists, and a reading of the whole index while a killed archiver's last object is unlisted.

**What is left.** Only `recover` looks beyond a gap, or for an object that begins over 900 blocks back. For other readers that would mean downloading all that a loss has undone, or up to a hundred lists, for each command.
Added entries can also still make the archive unreadable. Going back to the true end would help only until an archiver wrote on after them, since bisection needs the entries in order. The cure is a reader that needs no index, which was not built. Both have expected failures.
