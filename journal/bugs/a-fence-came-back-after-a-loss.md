# A fence could be given out again after a loss

## The problem

A model found it by reading the code before release 0.7.0. While block time stood still, the first raise after a loss got the undone number once in 65,536 times.

Numbers were the time plus a random step.

## The fix

A number's remainder by 4,093 is now the rank of the newest recovery, which rises with each generation that a decision follows or gives up. A raise that has spanned a recovery is made once more. The time and the random step stay, for two recoveries that know nothing of each other.

Putting the rank into the high bits was rejected, since `jq` and JavaScript would round such numbers.

## The test

`no_fence_comes_back_after_a_recovery_even_if_the_time_stands_still` in `crates/client/src/signing.rs`. It failed with the fix taken out. It was not shown on real processes.

## What it costs, and what is left

A number that a client of 0.7.0 has chosen can have any remainder, so it can still come back, about once in a million times.
