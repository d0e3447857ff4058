# A second loss listed a placeholder as an undone newcomer's key

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** The decision needed a quorum of the members with the newcomer, who could not approve it.

**Cause.** The draft took all newcomers' keys from one lost chain, which had itself undone the admission.

**Fix.** It takes each key from a lost chain that has the real one.

**Test.** `an_undone_newcomer_approves_a_second_loss`. It was not run without the fix, but the finder's script was, and failed.
