# A fence could be given out again after a loss

## The problem

A model found it by reading the code before release 0.7.0. While block time stood still, the first raise after a loss got the undone number once in 65,536 times.

Numbers were the time plus a random step.

## The fix

A number's remainder by 19 is now the rank of the newest recovery, which rises with each generation that a decision follows or gives up. A raise that has spanned a recovery is made once more. The time and the random step stay, for two recoveries that know nothing of each other.

Putting the rank into the high bits was rejected, since `jq` and JavaScript would round such numbers.

The first fix took the remainder by 4,093. That left only 256 choices within a step, so between two unrelated recoveries it was 256 times worse than 0.7.0. A model found this by comparing the promises. There are 65,536 choices again.

## The test

`no_fence_comes_back_after_a_recovery_even_if_the_time_stands_still` in `crates/client/src/signing.rs`. It failed with the fix taken out. It was not shown on real processes. `two_recoveries_of_one_rank_give_the_same_fence_once_in_65536_times` counts the choices.

## What it costs, and what is left

A raise can get 1.25 s ahead of the clock, where 0.7.0 got 0.07 s ahead.

While the time stands still, a number can come back up to once in 65,536 times if 0.7.0 has chosen it, or if two ranks leave the same remainder. That cannot be made impossible. Unrelated recoveries differ only in hashes, which are longer than a fence,
and the undone number is on no chain that stands. `unrelated_recoveries_share_no_fence` is expected to fail.

Nor can a new client keep clear of 0.7.0, which may take any of the 65,536 numbers above its own clock. Starting 65,536 higher would help only if both clocks showed the same microsecond. Block time creeps, so the overlap would just come 0.07 s later.
`no_fence_of_release_0_7_0_comes_back_after_a_recovery` is expected to fail. An adapter also signs the generation, so it does not depend on this.
