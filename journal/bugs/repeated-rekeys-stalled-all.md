# Repeated re-keys stalled everybody

**Found by** a tester, a model, on release 0.9.0.

**How it showed.** A member moved one account to a second key and back 100,000 times, and then sent 48 ordinary lists from it. Other members' customers had no receipt for 86 to 102 s.

**Cause.** Each move left a memo under one of four keys. The index of ids held them all, so adding one walked the others, and each line of a list read them all twice.

**Fix.** The index holds only the newest memo under each key. The older ones wait in a sorted queue beside it, which a search uses only for an older extent, by bisection. A rewind puts the one before back.
Nothing in the state changes, so it holds in version 5 too. A list also checks an actor once for a run of its lines. The longest gap is now 0.6 s.

**The obvious fix forks.** If the index only forgot the older memos, a validator that had executed a later move and then dropped that block would find no memo at all. It would include a payment that the others call `Fenced`.

**Tests.** `a_list_is_no_dearer_after_its_payers_key_has_often_left_and_returned` and `a_search_reads_one_memo_however_often_its_key_is_repeated`. Against the fork,
`repeated_keys_are_found_at_every_extent_through_rewinds_commits_and_snapshots` compares the register with a plain search.

**What remains.** A re-key still writes 100 to 200 bytes to every validator's book for good, and has no ration. Its [cost](../decisions/a-cost-for-each-submission.md) only slows that.
