# Halving the simulator's time

CI had passed its limit of 25 minutes, after the simulator's tests became about 40% slower. That slowdown was not traced to a
commit. The suite was profiled as it stood instead, with each test in a process of its own, in the `test` profile.

All figures are processor seconds from single runs on a busy machine, so differences under 20% mean little.

| | Before | After |
|---|---|---|
| The 296 tests that passed both times, slow ones included | 2,624 | 1,226 |
| A switch that has waited for hours (two tests, each) | 281 | 47 |
| The longest queue at 49 | 148 | 61 |
| Liars that hold turn after turn among 154 | 263 | 197 |

No test's limit, workload or seed changed for this. The changes were not timed one by one, so the table gives their shares of the profile.

| Cost | Share | Change |
|---|---|---|
| Every machine checked every signature | Over a fifth of the suite, with signing | A thread that simulates remembers good signatures, and the cluster remembers batches' verdicts. |
| The counting allocator wrapped glibc's, and copied at every `realloc` | A tenth | The tests wrap mimalloc. |
| The engine hashed the header of every held seal on every tick | Over half of the long switches | It hashes the header once, when it is executed. |
| The engine rebuilt its counts of reports in ordered maps, with two allocations for each holding | About half of the long queues | Hash maps, and one allocation for each manifest |
| The memory disk copied the rest of a preallocated segment at each sync | A quarter of a run with 16 MiB segments | It copies what was written. |
| The agenda moved large events within a tree, and each frame searched all rules | A tenth among 49 | A heap of keys, and a table by sender and receiver |

The two changes in the engine save real validators the same work.

## What was not kept

- **`opt-level = 2` for `engine`, `protocol`, `types` and `sim`** took 19% off six sample tests. But a rebuild took 320 processor
  seconds in place of about 180, and developers rebuild more often than they run the suite. `--profile sim` took 10 to 29% off four slow tests.
- **A branch-free `Map::wave`.** Sorting arrivals is a third of the test among 154. Counting them side by side, for vector instructions,
  raised that share to between 41 and 55%. That test is still by far the longest.
