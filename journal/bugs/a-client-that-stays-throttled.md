# A client that stays throttled

**Found by** a model that traced [a large drill](../measurements/why-four-large-drills-are-late.md). Releases 0.7.0 and 0.8.0 have it. It ended when [the window was deleted](../decisions/a-client-with-state-for-each-stream.md).

**How it showed.** After a pause of two seconds, `full/hotstuff-liars-scheming` mostly committed 5,000 to 14,000 of its 20,000 transfers a second while cores were idle. Waits grew to 14 s.

It takes neither liars nor many validators. With round trips of 300 ms between four regions in `slow.toml`, this drill broke `progress` among four validators and among seven:

```sh no-run
switchyard-drill run --validators 4 --protocol hotstuff --faults pause-all --rate 12000 --seconds 25 --wan slow.toml --seed 1
```

After the pause of 3 s it settled about 3,000 transfers a second, and took 20 s to regain the load's rate. It then reached 27,000. At a load of 5,000 the backlog stayed small, and was gone in about 5 s.

**Cause.** A client keeps a window of submissions (`crates/client/src/backlog.rs`), which new ones pass until 25,000 are open. Each `busy` takes one place away, so a pause closes the window as an overload does. Two things keep it narrow:

- Eight receipts add one place. So it needs six waits to double, which is 5 s if a payment takes 0.8 s.
- If `busy` keeps coming, it stays at its floor of 1,000 places and the receipts of the last 250 ms. That time is meant to be a usual wait. If payments take longer, the rate settles near 1,000 divided by the excess.

In the large drill, validators said `busy` 95,730 times against 401,268 receipts, and `hotstuff` needed about 0.3 to 0.5 s. The record does not hold the window, so its size is inferred.
Why honest validators went on saying `busy` was not traced. It is likely that payments kept moving to stand-ins, whose windows of admission were still narrow.

**What we tried.** A submission that ended with no `busy` since it got its place added a whole place, so that the window doubled with each wait. Each figure is one run on a crowded machine, with an unoptimised client.

| Drill | As it is | With doubling |
|---|---|---|
| The one above: median wait | 6.6 s | 1.2 s |
| The same among seven for 20 s: median wait | 16.3 s | 13.4 s |
| The same among seven for 25 s, at another time | 10.9 s, with an optimised client | 18.9 s |
| Ten validators on one core, offered 16,000 a second: answers of `busy` | 55,931 | 105,471 |
| The same: median wait | 15.0 s | 13.4 s |

So it helped only where the refusals stopped, and nearly doubled the refusals in a true overload. Refusals are how [an overload once fed itself](../decisions/overload-fed-itself.md) at the night's load, where we could not run it. We took it out again.

A floor of 30,000 places showed that the window is the main cause. Side by side among seven validators, the median wait was 4.8 s against 21.5 s.
But validators said `busy` 169,400 times against 29,270, and 1,468 checks of `progress` still failed, so that is no cure either.

The floor cannot simply follow the present wait. It would then always equal the number of places in use, and the window could never shrink.

**Tests.** Two tests in `backlog.rs` are expected to fail, one for each cause. Both say that the client is throttled.
