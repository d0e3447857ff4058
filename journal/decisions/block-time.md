# Keeping block time from running ahead

**Problem.** Three of four clocks ran an hour fast for 3 s under load. Block time followed their median, and never goes back, so every
payment was `expired` for an hour. Under Raft, one entry dated far ahead did the same for ever.

**Options.**

| | Verdict |
|---|---|
| Let block time go back | `expired` is final, and a payer may then pay under a new id. Going back would revive the first id. The store's index and statements also need times that never fall. |
| The ledger caps the step from one block to the next | It cannot tell a leap from an outage, and 170 blocks a second outrun any cap that lets an outage be made up. |
| The ledger caps block time by the newest id in the block | On an idle chain an hour-old submission would settle, dated an hour ago. |
| Never follow a leap | A laptop that slept, or clocks that were slow and are set, leave every payment `early` until a restart. |
| **Hold a leap until payers bear it out** | Built: `engine/src/peers/clock.rs`. |

The monotonic clock shows that the wall clocks have leapt, but not whether they were wrong before or are wrong now. Payers' ids say
which. Only leaders hold back. Voters accept anything from the held time to the wall clocks, since validators that judged a leap
differently would otherwise refuse each other's proposals, and with no commit there would be no evidence to settle it.

A validator that has just started has no monotonic history, so for 15 s it heeds one slower clock. At first any clock 10 s slower
counted, and the simulator's seed 203 showed the cost: one slow clock had a restarted leader refuse a good payment as `early`. Now the
gap must be over 45 s, below which nothing would expire anyway.

**Results**, in the simulator under every protocol (`clocks.rs`): with three of four clocks an hour fast for 3 s or 120 s, or slow for
3 s or 30 s, payments settle on time 3 s after the clocks are right. After a real outage the first block is on time.

**What is left.** Block time still leaps if every validator starts with a fast clock, if the payers' clocks leap too, or if a
lying leader meets a majority of fast clocks. And when most clocks are truly set forward, a liar can hold the old time with payments
of its own until validators restart.
