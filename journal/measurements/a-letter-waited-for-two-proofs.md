# A letter waited for two proofs

**Problem.** An instant payment took over 100 ms longer through two adapters than by the Rust client. That had been put down to load, but it showed at 200 payments a second too.

**Cause.** Since 0.8.0, a page of the inbox waits for a proof that no recovery has undone its letters. The page was read before that proof. So under any steady load, a letter first waited for the proof of the page before it, and then for its own.

**Change.** The page is read again after the proof. A recovery that ended before the proof was asked for is known either way.
Our first version always took the second reading. But a standby could by then have mirrored a letter of a generation that it does not know yet, and would have skipped it as undone. So the second reading counts only if all its letters are of the present generation.

`adapter_speed --iso --rate 300 --seconds 6 --accounts 40000 --wan wan5.toml` ran on development builds, in turns, on four cores of a machine with a load near 95. The later build lacked that last condition.

| Median, ms | Through the adapters | By the Rust client | Added |
|---|---|---|---|
| Before | 500, 488, 506 | 374, 384, 397 | 126, 104, 108 |
| After | 388, 379, 389 | 390, 369, 377 | -2, 10, 12 |

**What is left.** A page has at most 500 letters, and takes one proof. By arithmetic, one reader thus gets about 6,000 letters a second if a proof takes 80 ms. The adapters' processor time is unchanged, and its profile is flat.
