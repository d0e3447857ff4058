# What a quorum of old keys can do

Two cases are listed among what no design can promise. This entry has their proofs, and the parts that the proofs do not cover.

## Old machines that run on

Take a client C, a quorum Q of validators, and the rest R. Suppose that nothing from R's addresses reaches C or Q while C's call lasts.

- In the first run R is down, and nobody recovers. The network must serve with a quorum, so Q commits C's payment and C must give the receipt.
- In the second run Q is cut off and taken for lost. The members start new machines with the same keys, and recover. Nothing from those reaches C or Q.

C and Q receive the same messages at the same times in both runs, and their clocks are right in both. So any rule gives the receipt in the second run too, where it is for a block that has been given up.
New keys at each recovery would not help, since C and Q never hear of them. Nor would a lease among the validators, since Q must be able to renew it alone in the first run.
A new machine that answers too late is one that is down, for as long as C has waited. Any finite wait has this case.

## Holders of a quorum of a checker's keys

A checker knows the keys of some era E, from its genesis or its checkpoint. It may be a client or a new machine.

- In the first run E is the newest era, and a quorum of its members is within reach. The checker must answer, or copy.
- In the second run E has ended. Those who hold a quorum of its keys, by theft or as leavers, liars and validators that have missed the end, send what that quorum sent in the first. Nobody else is heard.

Again the checker receives the same bytes. Demanding a checkpoint only moves E forward, since every checkpoint has a last era. A trusting period would not help, because keys are replaced when they leak and not when they age, and a stall may last for any time.

## What the proofs do not cover

Both need a whole quorum, and silence from everybody else. These cases with less have been fixed, and so has [one that a check found](a-client-refuses-rival-chains.md).

| Case | Fix |
|---|---|
| Fewer than a quorum, with true attestations of the others | [Attestations name their era](attestations-name-their-era.md). |
| Three of five, after an undone admission | Version 5 takes a quorum. |
| A new machine that hears f + 1 peers | It waits for a quorum. |
| One honest validator within reach | A client asks every address, and a new machine listens for 3 s. |
| A running client whose last look is up to 5 s old | A retirement or a new key now shows in its next proof of freshness. For a recovery, see below. |

## The last five seconds

A busy client asks all its addresses every 2.5 s, and a look covers its answers for 5 s. So it could go on believing old machines for 5 s after a recovery, although a new one was within reach.

| Option | What it costs |
|---|---|
| A look for every answer | Each answer waits for the most distant validator, and for 1 s if one is silent. Release 0.6.0 did about this, and served 1,000 reads a second. |
| A question that stays open at every address | Each client holds 49 streams open. The window shrinks to the time that a new connection takes, but nobody learns when it has closed. |
| No block for 7 s after a recovery | Every recovery stops payments for longer, while the old machines pay on regardless. |
| **Treat the look as a lease, and wait it out** | `recover submit` takes 7 s longer. Payments do not wait. |

The last was chosen. An answer from old machines during those 7 s is like one that they gave a moment before the decision: the recovery is still under way, and gives it up.
What the members need is a moment after which that cannot happen, and the command's success is now that moment. After a loss they resume their accounts only then.

The first build waited 6 s, and its test still showed a misled client. A later look asks only for the generation, and fetches the handoffs if that is news. At 500 ms a round trip, the look's one second
ran out between the two, and the client answered although it had just been told of a recovery. Such an address now gets one more second.

A recovery without loss takes payments at once, so in those 7 s such a client can also miss a payment on the new chain. And a look that waits 15 s, because more validators than can be faulty accept a connection and stay silent, may rest on a reply from its start.
Both still take a quorum of old machines that run on.

## A check by a model that did not write this

Both proofs hold. The last seconds are no impossibility, since a look for every answer would close them. They still take a quorum of old machines, they are no longer than in 0.8.0, and the promises now state them.
`recover submit` counted its 7 s from when it first needed restarts, which can be before any client may go over. It now counts from the confirmation.

**"One honest validator within reach" was untrue for clients.** A new client's first look took in a validator's handoffs only if the members had changed, and not if their keys had. So three validators with replaced keys
gave a stale balance in six of six reads, and a receipt, while the honest fourth answered every question. The look now takes in any later era.

**One avoidable part remains.** If the thieves first show a handoff of their own, the client follows that, and takes the honest validator's rival handoff for a lie. It cannot know which is true, but it could refuse both, as a new machine does.
That was not built. Survivors of a true loss show such a rival too until the loss is confirmed, and for good if its drafter knew nothing of their keys. A client would thus need a state that it enters and leaves correctly in each of those cases, in every call.
It was [built later](a-client-refuses-rival-chains.md).
