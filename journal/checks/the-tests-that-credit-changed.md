# The tests that credit changed

A model that had not written [credit](../decisions/credit-and-a-window-that-stays.md) checked the tests which that work changed.

| Change | Finding |
|---|---|
| Three tests in `window.rs` replace one that asserted fading. | As strict. They assert exact sizes for growth, a standing queue and its end. Fading was removed on purpose. |
| The mempool's tests have new signatures. | Their limits are the same. |
| Narrow lines are one expected failure over three protocols. | **Weaker.** The first panic ended it, so `pbft` and `raft` never ran. Each protocol now has its own test. Commits stop under all three. |
| The test of reads' turns has six connections of six long calls. | It fits the stated limit, under which a long call counts as several. The next test has 64 calls on one connection. |
| The triggers run on 16 validators at half the load. | An easier load, chosen before the tests were first merged. It reaches neither the pool's limit nor the clients' memory, so [`backlogs.rs`](../decisions/room-for-a-backlog.md) and a test of the door now cover those. |
