# An upgraded adapter stopped paying

**Found by** a model that tried the fixes on real processes. [The fix for forgotten keys](an-adapter-paid-a-forgotten-key-again.md) had caused it.

**How it showed.** An adapter that was upgraded in place paid nothing until it had read the whole chain, or while a listed observer was away. A new index waited two to five minutes for a dead validator, where the guide says one.

**Cause.** Every gap among the keys held up payments, whoever had left it. And each probe for the oldest block waited a whole timeout for the dead validator, before the minute even began.

**Fix.** The index notes the blocks that this release has skipped, and only those hold up payments. A gap that 0.7.0 has left is read in the background. The probes no longer wait for a source that has been silent for three seconds. Only the final verdict does.

The stop had protected nothing. Release 0.7.0 promises five days, its index has at least those, and it pays any older key again. The guide's way around the stop was to leave 0.7.0 running during the reading, which left the same keys open for as long.

**Tests.** `an_adapter_that_is_upgraded_in_place_pays_while_it_reads_old_keys` was an expected failure. It gave the payment four seconds, and failed with the fix at a load of 490 on 32 cores. Its reading never ends, so it now sets no such limit, and checks afterwards that no old block has been read or given up. [A test on a paused clock](an-upgraded-adapter-paid-a-forgotten-key.md) bounds the wait.
In that run, `an_instant_payment_is_accepted_rejected_timed_out_or_returned` got `PDNG` for a request whose 30 seconds span three starts of adapters. That test is unchanged.
`a_new_index_pays_no_old_key_while_it_reads_them` failed with a first version of the fix, which judged a gap by its last block alone.
`a_probe_of_a_pruned_block_does_not_wait_for_a_silent_validator` covers the probes.

**Times.** These are from the start of a new index until it paid, on a pruned network of four and a crowded machine. They include the reading of some hundred full blocks, which took from 6 s to over 20 s.

| One validator | Before, one run | After, three runs |
|---|---|---|
| Killed | 78 s | 66, 74 and 80 s |
| Frozen | 140 s | 88, 120 and 135 s |

The fastest run of each kind was traced. From the last block that it could read, the adapter waited 60 s for the killed validator and 64 s for the frozen one. The slower runs were not traced. The tester's 309 s did not show before the fix either.

**What is left, and why.** Take two chains that differ only in one unread block, which has paid a key on one of them. Until the adapter reads that block, it has the same index and the same request on both. So it either pays the key twice on one, or holds up a new key on the other.
The ledger's state cannot decide it, since that has no keys. Each kind of gap takes one side, and has an expected failure for the other.

| Gap | Choice | Expected failure |
|---|---|---|
| 0.7.0 has left it. | Wait for up to five seconds, and then pay on, as that release would. | `a_key_that_0_7_0_has_forgotten_pays_nothing_while_old_keys_are_read` |
| The index is new. | Wait, since its callers were promised that a key pays once for good. | `a_new_index_pays_a_new_key_while_it_reads_old_ones` |

The ledger can prove that no key of the adapter has ever had a fence, which would let a bank's first adapter start at once. That was not built, since an adapter whose keys were replaced along with its disk looks the same.

A new index also waits for a listed observer that is away, since that may be the only source of old keys. `a_new_index_pays_a_new_key_while_an_observer_is_away` is expected to fail, and paying would break `a_new_index_pays_no_old_key_again_while_an_observer_that_may_have_it_is_away`.
