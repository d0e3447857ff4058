# An adapter denied what it could not know

A 404 for a payment promised that no adapter had one under way. The adapter proved that by the fence of any one of its keys. But a second adapter may have taken over only another
of those keys, or may have a key that the first lacks. The test `adapter::rivals` got a 404 while such an adapter was free to pay. A bank that then pays by other means pays twice.

| Option | Verdict |
|---|---|
| Require the same keys everywhere | It was the rule, but nothing enforced it, and a change of keys breaks it for a while. |
| Read all of the adapter's fences | It takes thousands of proofs, and still says nothing about a key that the adapter lacks. |
| Say "no" only about named accounts | Chosen. It takes two proofs for each: that the account has one of the adapter's keys, and that this key's fence stands. The index is read after them. |

So `GET /v1/payments/KEY` needs `?from=ACCOUNT` to give a 404, and says `incomplete` without it. A pacs.028 takes the accounts from the directory. A refused return is confirmed by the
fence of its own key. The tests that expect a 404, the one with crashes among them, now name the account. Their workloads and checks are as before.

No adapter can know of a request that another has not signed yet. So a 404 covers only requests that have ended.

## The lost inbox stayed open

The chain has only a message's digest, and the payer's adapter keeps no copy. A repair needs an outbox at the payer, and a way for a payee to prove who it is when it asks for a
message again. Neither was built then. [A later repair](an-adapter-s-lost-messages.md) needed only the first.
