# A loss activated version 4 unasked

**Found by** a model that reviewed [what a loss keeps](a-loss-gave-authority-back.md). No release had it.

**How it showed.** On version 3, a loss that had something to keep activated version 4. An absent validator of release 0.7.0 then stopped, and nobody could step back.

**Cause.** Only version 4 can keep anything, and the drafter chose it whenever all answering validators could run it.

**Fix.** An activation cannot be undone, so it stays the members' choice. A loss on version 3 now does what it did in release 0.7.0. The commands list what is not kept, and say that `--activate` would keep it.

**Not chosen.** Refusing until the drafter chooses would break scripts that follow the old runbook, in the middle of an outage.

**Test.** `a_loss_activates_version_4_only_if_the_members_ask_for_it`. Two tests of `old_backups.rs` now give the option.

**Cost.** Without the option, a network on version 3 has that version's bugs in a loss too.
