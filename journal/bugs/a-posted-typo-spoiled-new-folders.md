# One member's mistyped address spoiled other members' new folders

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** A member posted `::1:7401`. After `init --replace`, every command in another member's new client folder failed with `bad_address`, even once the record was corrected.

**Cause.** `init` copied posted addresses into `network.toml`, where an unusable one is an error.

**Fix.** Other members' posted addresses stay in `members.json`, so the founders' first addresses are kept too. `member post` refuses an address that clients cannot use. The ledger's own check is unchanged, since stored blocks may hold such addresses.

**Test.** `an_unusable_address_is_not_posted_and_spoils_no_new_folder`. A run against release 0.7.0 failed.

**Cost.** None is known.
