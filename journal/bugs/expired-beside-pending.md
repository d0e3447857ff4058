# `submit` says expired where `payment_status` says pending

**Suspected by** a model that tested the clients, and saw it once.

**It is no fault.** `submit` speaks of the bytes that it was given. Those expire early if their deadline has passed, their fence is raised, or their generation has ended.
`payment_status` knows only an id, and another signing under that id can settle until the id is a minute old. So `pending` is the only true answer until then.

**Test.** `an_id_stays_pending_after_one_signing_has_expired_only_while_another_can_settle` shows both answers, and then settles a second signing. It also shows that the two calls agree on an old id, on an idle network.

**A small fault that this test found.** On a network that had no block yet, an id from before the genesis got `outcome_unknown`. The search looked for a commit after the id's window, and block 0 stands in none. It now counts that block.
The test's first form met that only if the network had started within a second, which it did in 32 of 37 runs. Its old id now always comes first, and is from before the genesis.
