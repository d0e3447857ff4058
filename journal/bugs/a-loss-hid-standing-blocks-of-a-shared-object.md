# A loss hid standing blocks that shared an object with undone ones

**Found by** a model that read the code.

**How it showed.** After a loss, readers left out the whole entry with the first undone block. Only an archiver that still held its other blocks could list them again.

**Cause.** What stands was decided for whole entries.

**Fix.** Readers cut that entry after the last commit that stands. An archiver takes those commits from the archive itself and lists them again, with any snapshot that stands. Hashes must lead from the cut to the block that the recovery built on, since a certified block may be its rival.

**Test.** `blocks_that_stand_are_read_although_they_share_an_object_with_an_undone_one` and `an_archiver_lists_the_standing_part_of_an_object_again` failed before the fix.

**Three more cases** stayed at first, since an entry had to end with a certificate that stands. Readers now [find objects without the index](a-false-index-changed-answers.md), and take the standing part of any object, in a fill too.
A block in the very commit of an undone one is joined to the next standing commit, or is proved by the recovery's header if the archive has no such commit. A block before a rival of the base is proved by its ancestry, which the rival's headers give as well as the true ones.
The three expected failures in `losses.rs` became tests. That also removed the code by which an archiver listed a fill again after a loss.

**What is left.** A block may share its only certificate with a rival of the base, while the archive lacks the recovery's commit. A proof of finality needs every header from that block to a standing certificate, and the base's header is then nowhere in the archive. So no reader could give its receipts.
`known_bug_a_block_that_shares_its_certificate_with_a_rival_of_an_old_losses_base_is_out_of_reach` shows it. Validators that prune behind the archive keep such a block until the archive can give it.
