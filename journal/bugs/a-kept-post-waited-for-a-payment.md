# A kept post waited for the next payment

**Found by** a model that read the code of [what a loss keeps](a-loss-gave-authority-back.md). No release had it.

**How it showed.** After a loss to backups of 0.6.0 that kept a post, `member list` lacked it until the next block. The import of old names mostly made one at once, but not on a network that had used no names.

**Cause.** That recovery's header has the old format, which has no room for the members' records.

**Fix.** While such a header is the newest, validators announce their version, which makes a block.

**Test.** `clients_see_a_kept_post_although_nobody_pays`, which failed before the fix.
