# `status` missed a stall of the clocks, and reported one that was none

**Found by** a model that tested the adapter, and by the model that had made `status` [compare the clocks](status-that-was-green-too-soon.md).

**How it showed.** Four validators started with clocks that were 0, 1, 2 and 3 days fast. No transfer from a machine with the right time settled, and `status` there exited with 0.
And on a machine whose own clock was wrong, it called a sound network `stalled`.

**Cause.** Validators that start among such clocks keep to the earliest, and make only empty blocks by it until a payer bears out the median. Each of those blocks counted as progress, and their time agreed with the caller's clock.
The false stall came from giving one state to everything that stops a transfer from this machine.

**Fix.** A validator's status now says whether it doubts the time of its blocks. If it does, `status` compares this machine's clock with the median alone.
A difference of clocks has a state of its own, `clocks_differ`, since nothing shows whose clocks are wrong. The exit status is still 3.

**Rejected.** Such a validator still calls itself ready. The same doubt arises if only a minority's clocks are slow, and the first payer with the right time then ends it. An unready validator would be kept from that payer.

**Tests.** `status_fails_if_the_validators_clocks_are_so_far_apart_that_the_callers_transfers_wait` and `status_calls_no_network_stalled_for_the_callers_clock` failed without the fixes.

**Cost.** Scripts meet one more state. A validator of release 0.7.0 does not say whether it doubts.

**What is left.** A model that tried the fix saw `clocks_differ` on a slow machine whose transfers then settled. In the runs that we read, one validator's clock was as slow as that machine's.
`status` compares the clocks with one validator's view. A command sends as soon as any validator agrees with its clock, and the library dates a submission by the newest block that it knows, if that is later than its clock.
So "no transfer from here can settle" is too strong for a slow clock, although the clocks do differ. We have not tried a cure.
`known_bug_status_says_that_a_slow_machine_cannot_pay_although_it_can` shows it with a library. The case with a slow validator has no test of its own.

## One judgement for `status` and for payers

In release 0.9.0, `status` and the commands that pay use one function, `Clocks::obstacle`. It goes by the time that an id would have, so a slow machine that knows a recent block passes, and its commands now pay as its libraries did.
A wait for the clocks is a stall only if a transfer from this machine would wait. A validator that has kept the time cannot know that its restarted peers doubt it, so the payer then asks them.
A payer whose time the validators doubt still sends, and `status` says that its transfer waits. Refusing it at once was tried, and broke two tests of the adapter that need a payment which waits.

Having a block made for a slow machine would let it pay on an idle network too. We rejected that: if the validators' clocks are the wrong ones, the question would move block time for good, and end holds early.
