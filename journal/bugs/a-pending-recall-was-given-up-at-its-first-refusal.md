# A pending recall was given up at its first refusal

**Found by** a tester and a reader of the code, both models, on release 0.9.0.

**How it showed.** A recall got `PDNG`, and its bank got a new account before the other adapter was back. That refused it, and only the log said so.
By reading, each pending notice also had a task that signed anew for ever, even after its row was dropped or its adapter was superseded.

**Cause.** Each try signed for the stored account, and any refusal marked the notice as sent.

**Fix.** Each try chooses a present account, and no refusal is final. One worker for each bank replaces the tasks, and ends when the adapter becomes a
standby. The alert `NoticesUndelivered` names a bank that lacks a notice for ten minutes. [The
decision](../decisions/a-sender-answers-for-its-notices.md) has the rest.

**Tests.** `a_pending_recall_outlasts_a_new_account_and_a_refusal` in `iso_notices.rs` in `crates/cli/tests/paying/adapter`, and those in
`notices/queue.rs`.

**Cost.** A notice that the other adapter refuses at once now gets `PDNG` in place of `RJCT`, since it may still arrive.
