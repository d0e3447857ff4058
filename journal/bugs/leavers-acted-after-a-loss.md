# Leavers paid and gave orders before they had retired again

**Found by** a model that tested [what a loss keeps](a-loss-gave-authority-back.md) on real processes. No release had it.

**How it showed.** A loss kept two retirements. For about 3 s, the second leaver's frozen accounts paid, and its operator key gave accounts new keys for good.

**Cause.** One handoff takes only one seat, so leavers wait in a list. The ledger did not look at that list.

**Fix.** Until the list is empty, the ledger includes only rejoins and announcements of versions. Everything else is left out as `full`, which clients send again.

**Not chosen.** Recording the departures at once would have to be undone if a later loss needed a leaver for its quorum. Refusing only the leavers would take a rule for each of their powers.

**Test.** `a_leaver_has_no_say_between_a_loss_and_its_new_retirement`, which failed before the fix.

**Cost.** After such a loss, payments begin about 3 s later for each leaver.
