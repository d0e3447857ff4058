# Python's client hung in a second event loop

> Superseded by [Python as a binding of the Rust client](../decisions/python-as-a-binding.md).

**Found by** a model that tested the clients in plain use.

**How it showed.** In a second `asyncio.run`, `submit` paid, and then hung or raised `RuntimeError`.

**Cause.** The client kept the connections and timers of the first loop.

**Fix.** It drops them when it finds itself in another loop. What it has proved is kept. My first fix left the sockets of a loop that still lived open, as a later testing model found, and that loop now closes them.

**Test.** `test_a_client_serves_one_event_loop_after_another`, and the one after it. The fix costs nothing.
