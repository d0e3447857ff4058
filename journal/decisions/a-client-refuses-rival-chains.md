# A client refuses rival chains

**Result.** A client that is shown two chains, of which one has retired the keys that sealed the other, now answers from neither. It used to keep the one that it had heard first.

**Problem.** Thieves of three of four founding keys ran at those members' addresses, and ended an epoch of their own. A client followed that handoff, and then took the honest fourth validator's true handoff for a lie.
It gave the thieves' balances for as long as it ran. [A check](what-a-quorum-of-old-keys-can-do.md#a-check-by-a-model-that-did-not-write-this) found this, and an expected failure on real processes showed it.

**Options.**

| Option | Verdict |
|---|---|
| Go over to the chain that has retired the shared keys | Thieves can retire them too, in favour of their own. The two chains then look alike. |
| Believe the chain with a live quorum | Thieves are always live. In the test, the honest side has one validator. |
| Believe the chain that more addresses show | The promise is that one honest validator is enough. |
| Trust what the client has followed for longer | A new client has no such history, and it hears the nearest address first. |
| Refuse both whenever two chains have parted | Each machine that a recovery has left behind would stop every client. |
| **Refuse both if the rival has retired the keys at the parting, and would not give way** | Chosen. |

**The rule.** `EpochChain::disputes` asks what an honest holder of the rival would conclude. If its retired keys and its liars make a quorum of the last shared era, the client's chain may be forged. If the rival would go over to the client's chain, by the rule that validators use, it is merely behind.
That can need the members' decision, which the client then asks every address for.

The look that asks every address already stands before every answer, so the refusal is there, and no call needed a change. The rival is stored with the address that showed it, and compared again with the client's chain at each answer.
So the state ends by itself when a loss is confirmed, when the client goes over, or when that address shows the client's chain. Silence does not end it.

**Twins.** The look first compared only the ids of the two newest eras. But an id covers the handoff's parent and the new keys, and not its height or time. Thieves could therefore end the old era with a twin of the true handoff,
dated a day ahead, and their receipts for new payments counted until then. A reading had suspected this only of chains that 0.6.0 had recovered; the test showed it in version 5. The look now compares the handoffs themselves.
Each look also asks again for the decision that would end a rival, since one whose address had fallen silent stood until the client was restarted. Both tests failed before the change.

**Cost.** A calm client reads one flag for each answer, and fetches one or two handoffs from each address in each epoch.
Whoever holds a quorum of replaced keys and one address can now stop a client whose checkpoint predates those replacements, even if that client is on the true chain. It receives the same bytes as one that is on the false chain, so no rule can serve the one and stop the other.
A validator whose new keys a loss knew nothing of stops such clients too, until it or they get the new checkpoint.
