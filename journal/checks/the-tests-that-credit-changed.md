# The tests that credit changed

A model that had not written [credit](../decisions/credit-and-a-window-that-stays.md) checked the tests which that work changed.

| Change | Finding |
|---|---|
| Three tests in `window.rs` replace one that asserted fading. | As strict. They assert exact sizes for growth, a standing queue and its end. Fading was removed on purpose. |
| The mempool's tests have new signatures. | Their limits are the same. |
| Narrow lines are one expected failure over three protocols. | **Weaker.** The first panic ended it, so `pbft` and `raft` never ran. Each protocol now has its own test. Commits stop under all three. |
| The test of reads' turns has six connections of six long calls. | It fits the stated limit, under which a long call counts as several. The next test has 64 calls on one connection. |
| The triggers run on 16 validators at half the load. | An easier load, chosen before the tests were first merged. It reaches neither the pool's limit nor the clients' memory, so [`backlogs.rs`](../decisions/room-for-a-backlog.md) and a test of the door now cover those. |

## Tests that had become looser

A model that had not loosened them compared these with their older forms.

| Test | What followed |
|---|---|
| `overload::a_flood…` | It counted by timeouts, and allowed 40,000. It now counts receipts, allows the 4 MiB of a head start and its credit, which are 28,500, and waits for the validator's own count of time at a full window. It took 4,965 to 19,971 in 13 runs. The old 5,000 were the window before head starts, and are not restored. |
| The gateway's flood | It runs with the least memory again, and with the usual. |
| The gateway's backlog | It runs without credit again too. There, `busy` passes only if the answers took over the 400 ms after which it is right. |
| The adapter's strangers | The status is asked after each stranger again. Since it now waits for a block, the questions overlap. |
| The adapter's stalls | They had come to accept a payment that was never sent. One is now offered, and must get no answer. |
| The adapter's empty blocks | One a second stays, where the test first allowed one in two seconds. A ready answer now waits for a new block, so a longer interval would use up the time that it has for a change of leader. |
| The PIN | Not restored: the old test and that of a device that counts nothing [ask for opposite answers to the same calls](../bugs/a-changed-pin-was-offered-again.md#any-refused-login-now-bars-its-pin). |
| The night's reads | One in 64 proved calls for balances reads whole accounts, and the test of a wrong held amount is back. |
