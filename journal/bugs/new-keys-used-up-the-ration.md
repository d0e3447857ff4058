# A member's new keys used up honest validators' rations

**Found by** a model that was testing the core, on unchanged processes.

**How it showed.** One member changed its account's key to and fro, and kept large payments from that account waiting at the other members' validators. Those answered
`busy` to 55 of 66 payments of their own clients.

**Cause.** A payment that passed the door and was ordered after a change was `unauthorised`, and counted as its validator's junk. The ration allowed for such a race now and
then, but a member can bring it about at will. [A stall](a-stall-used-up-the-ration.md) had done the same with `late`.

**Fix.** An unauthorised submission is not junk if a key that it needs was changed in the last two minutes, which is longer than a validator keeps a batch. That holds for
validators' and operators' keys too. Accounts share 1,024 records, so memory is fixed and an error only ever excuses.

**Test.** `payments_that_lose_a_race_with_a_new_key_use_up_no_ration`.

**A second way,** found by reading. A door judged by the newest executed state, so a lying leader could show one validator a new key or account that is never committed.
[Doors now judge at the certified height](refused-by-a-proposed-key.md), which every later block builds on. `a_key_or_an_account_that_is_only_proposed_gets_no_payment_ordered` holds them to it.

**Cost.** The engine decodes each committed submission once more. A lying validator that changes keys can have unauthorised submissions ordered without charge, as it could `early` ones.
