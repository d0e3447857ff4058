# Twins, witnessed lists and empty blocks

A model that wrote none of them read the joint answers, the witnessed lists and every comparison of two chains, and recorded clients under faults.

## Twins passed for the true chain

An era's id does not cover the handoff that begins it, so a quorum of replaced keys can make a [twin](../decisions/a-client-refuses-rival-chains.md) of that handoff. The client had just learnt to compare the handoffs. Others still compared the ids.

- One peer that showed a twin stopped a new machine that had the right checkpoint, and the log asked for a checkpoint.
- The present keys' handoffs hold on a twin too. So a twin followed by a true recovery took precedence over the true chain, and no checkpoint from before that recovery discredited it.
  By reading, a validator that had missed the recovery would call its own blocks given up, and `recover submit` could write the twin into the members' next checkpoint. We did not run those two on processes.
- By reading, a validator that held a twin ignored its checkpoint as it started, and a drafter counted honest validators as witnesses of a twin.

Those now compare handoffs, and no recovery bears out a twin. The three tests of the first two points failed before the change.

Our first idea was to refuse every twin. But two twins can both be true: a loss may build on a handoff that was only sealed, while the lost chain has certified its rival. The recovery then names that handoff as its parent, which only its own sealers can do, so that case is exempt.
The cost is that a checker which has followed a twin no longer goes over to the true chain at the next recovery. It needs a checkpoint, as it does after any other forgery.

The engine still compares ids where it knows only a peer's position, or wants only the newest keys, which a twin shares.

## An idle network made too many empty blocks

A test of the adapter's status had once found a block after the last question. A client that closed a period asked a validator by chance every 100 ms, and each made its own block. So any commit that took longer made several.
In the new test, six of seven validators were asked within 0.9 s. The first validator now has a second to itself, or a quarter of a short timeout. A silent liar can therefore delay a closing by that long.

A slower commit can still bring a late block, so the old test was wrong to start its seven quiet seconds at once. It now first pays through each validator, which puts those blocks behind it.

Another test had once got 503 from an idle adapter, at a load of 230. That message needs a wait of five seconds. We did not reproduce it: of 368 questions at loads of 60 to 200, the slowest took 2.2 s.

## Witnesses in place of proofs

Promise R3 lets 17 witnesses vouch for a long list, where 0.8.0 took a stand-in's proofs. Within the promises' assumptions we found no new wrong answer. The witnesses must sign in the generation and with the keys that a proof of freshness bears out, and a list is read again if either changes meanwhile.
No test covered that, and one now does. Beyond those assumptions, 17 liars can forge such a list, where a proof took 33. That touches only callers who skip proofs, and so already take one validator's word.

Reading found no way for a joint answer to change a result, whether a liar makes it or a call has been cancelled.

## The record

Nine runs of the checker covered all four protocols, a liar, release 0.8.0, pruning, an archive, a standby and changes of keys and members, with many recoveries. No promise broke. Only the last run had these fixes. Its clients read no lists long enough for witnesses.
