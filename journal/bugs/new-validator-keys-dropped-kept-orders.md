# A loss silently dropped a freeze whose sealers had replaced their keys

**Found by** a model that tested [what a loss keeps](a-loss-gave-authority-back.md) on real processes. Release 0.7.0 keeps no orders at all.

**How it showed.** A member froze one account and gave another a new key. Three of four validators then got new keys, and later lost their machines. After the loss, the frozen account and the replaced key both paid, and no command had mentioned them.

**Cause.** A liar with the replaced keys could forge such a proof, so the drafter dropped it unless more members than can lie held it.

**Fix.** A false freeze gives nobody authority, and its member sees it before approving. So the drafter keeps such a freeze, and freezes an account in place of giving it such a key. These freezes take only the room that is left. The key, and any such record, is listed as `not kept`. Such an unfreeze lifts no freeze that is believed.

**Tests.** `a_loss_freezes_the_accounts_whose_orders_only_replaced_keys_prove` failed before the fix. `replaced_keys_neither_lift_a_freeze_nor_give_an_account_a_key` guards the other side.

**A forged unfreeze.** A model that read the code saw that such an unfreeze still lifted a freeze which only replaced keys prove, so one liar with those keys could cancel it. It now lifts nothing, and `replaced_keys_do_not_lift_a_freeze_that_only_they_prove` failed before that.
If a validator has missed a true unfreeze of that kind, the account stays frozen, and its member sees that before approving.

**Cost.** A liar with a quorum of replaced keys can have a loss freeze accounts, unless the members go `--without` it.

**What is left.** Such a record is undone, as `known_bug_a_loss_undoes_a_record_that_only_replaced_keys_prove` shows.
