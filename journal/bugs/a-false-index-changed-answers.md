# False entries in the archive's index changed answers

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** Somebody without a key added entries. A statement then left out a payment, or the audit listed standing blocks as given up. In both cases the audit said valid.

**Cause.** The start of a period was taken from an entry's unchecked header. The audit never walked the entries after the first that reached the tip, and it repeated the marks unread.

**Fix.** The two blocks around a boundary are proved, and tied to the checkpoint. The audit checks the certificate and the order of every standing entry, and reports a mark only if a proved recovery rules out a certified chain there.
Other readers, `recover` among them, refuse a newest entry that ends before the one before it. Several added entries can still make the archive seem to end earlier, as removing entries can. Each answer names that end, and an audit finds those entries.

**Test.** `every_answer_is_true_or_unknown_and_an_archive_that_passes_an_audit_has_them_all` removes, cuts, swaps and adds objects at random. It failed with each of three checks taken out: that of the boundary, of the index and of the marks.
`a_copy_of_an_earlier_entry_does_not_pass_for_the_end` failed before its fix.

**Cost.** An audit reads the index twice, and checks one more certificate for each entry. Under a checkpoint, a statement for blocks of version 1 or 2 reads on to the checkpoint three times instead of once.
