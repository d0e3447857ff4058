# Tests that can fail

Release 0.3.0 passed its simulator and 93 drills, and could still be stopped by one message, made to censor every payment, and
forked across a switch. A review also broke the code on purpose and found tests that stayed green. This entry says why the
tests missed those faults, and what was chosen for each gap.

## The gaps

| What was missed | Why | What closes it |
|---|---|---|
| A censor that looks busy and ends epochs | Each liar told one lie, and a run passed if one payment settled after the liars had been cut off or had lost the lead | Liars combine lawful moves. Every honest member pays, and keeps paying among them. |
| A true quorum of timeouts taken for a lock | Liars only altered what their engine sent, so they never built a valid thing of the wrong kind | `parrot` builds true quorums of every kind and sends them by every route. With that bug planted again, the seeds find it within the first hundred. |
| A fork of a Raft epoch after the switch | Liars waited until *every* validator had left the crash epoch | They begin as soon as the switch is final, and `turncoat` aims at the laggards |
| Elections that use up a window in four hours | No run lasted more than a few minutes | One run in 997 stands still for one to five hours |
| Buffers without limits | The sum of the engine's buffers was compared with 268 MB, and no run reached a tenth of that | Each buffer is held to its own term, often under the smallest cap. One test weighs the engine with the allocator. |
| A guard that signs anything | No module ever asks it twice, so no run can notice | Unit tests |
| Three fixes reverted, and their pinned seeds still passed | A seed stops meaning its bug when any timing changes | Scenarios, each with a planted bug that it must catch |

## One set of liars

The simulator and the drill each had their own liars, so the drill's 18 kinds met no seed. There were three ways on:

- Write each new lie twice. That is what had let the two sets drift apart.
- Keep the lies in the drill's crate, and hide its sockets behind a feature. No file moves, but one crate then has two jobs.
- Move the lies to a crate with no sockets, clock or randomness of its own. This was chosen. The cost is that a lie must take its
  randomness from a pen.

The simulator keeps its closures for scenarios that need one exact lie, and its mutator, which needs to see the whole network.

## Catching the panel's flaws

The model checker had found a fork for each of five flaws. A real fork needs the flaw, a view change and lost messages at just
the right moments, which random runs would rarely meet. So the witness checks the lemma on which the proof rests instead: all
honest seals of one round lie on one chain. A lying leader may seat any panel, even among four validators, so `gerrymander`
attacks in runs of a few milliseconds each. Two hundred of them catch four of the flaws. The fifth, a certificate from a panel's
seals, breaks the witness's own count of signers within the first hundred seeds.

## Wrong guesses

- **Lawful moves, simply stacked, would reproduce the censor.** They did not. A padding leader that rewrote its engine's
  proposals lost its own chain and the lead within 0.7 s. Only one that takes over from its engine held the lead, and then the
  longest wait on the unmended code was 3.7 s, where the scripted attack censors for ever. So the script stays as a scenario, and
  the combined liars are a search for its relatives, not a proof that there are none.
- **A scenario written from a fix's description tests that fix.** Two of the first five passed with their bug planted. One looked
  at the clock just after the engine had estimated it anyway. The other's bug had meanwhile gained a second defence. Only
  planting the bug showed either.
- **Once a switch is final, any quorum can go on.** If only validators outside that quorum hold the certificate that ends a crash
  epoch, the quorum must make the switch again, which takes more of them. The suite now heals that many in this one case.

## What the new runs found

| Found by | Fault |
|---|---|
| Junk load beside a silent peer, among 13 | A laggard waited for every peer's offer of a snapshot, by which time the offered one had been pruned |
| A payment from each member of a bare quorum | Followers reported a quarantined member's batches in different orders, so none reached a quorum, and that member was never served |

## What it costs

A seed takes about 0.7 s of one core, against 0.15 s before, on a busy 32-core AMD EPYC. Most of that is the one seed in 11 with
13 to 19 validators, without which relays and panels would hardly be used.
