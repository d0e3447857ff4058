# A commit that no laggard could fetch

**Found by** a model that was testing the core, with one lying process among unchanged ones.

**How it showed.** While a third of the validators were down, a lying leader made 27 valid proposals that each named one batch 1,024 times, and sealed only the last. The others stored one commit
with 1.05 MB of proposals. Those that returned never got past it, and once the liar fell silent the chain stood still, with 48 of 49 up and honest.

**Cause.** An answer to a laggard ends at a certificate, and is queued whole, newest frame first. A link has room for 841 KB among 49, and drops the rest. So every answer lost the same, oldest, frames,
and the laggard asked the same question for ever. The simulator's links have no such limit.

**Fix.** The request names the lowest certified proposal that the laggard knows of and lacks. An answer that takes several frames begins there. The first frame of an answer always fits an idle link,
so each request gains at least that. Answers of one frame are unchanged.

**Weighed** and dropped.

- Refuse a proposal that names a batch twice. A liar can make as many different batches.
- Fetch any missing certified proposal backwards from disk. An ordinary laggard would then walk back from the newest certificate too, and fetch everything twice.

**Test.** `a_laggard_fetches_a_commit_that_is_longer_than_a_link_has_room_for`. Without the fix the laggard stays at height 0.

**Cost.** The request has up to 9 bytes more, within wire version 5. Each further part of such a commit is asked for only after the last request has timed out.
