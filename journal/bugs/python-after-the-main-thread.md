# Python's client could not connect after the main thread had returned

> Superseded by [Python as a binding of the Rust client](../decisions/python-as-a-binding.md).

**Found by** a model that tested the clients in plain use.

**How it showed.** With host names in `network.toml`, every call of a worker thread was `Unanswered`.

**Cause.** asyncio resolves names in a thread pool, which Python shuts down when the main thread returns.

**Fix.** Each connection resolves its name on a thread of its own. That also serves an `AsyncClient` in a worker's own loop.

**Test.** `test_a_thread_reaches_a_named_host_after_the_main_thread_has_returned`. The fix costs a short-lived thread for each connection.
