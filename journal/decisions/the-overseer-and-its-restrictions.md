# The overseer and its restrictions

## The problem

In a trial of 0.8.0 as a scheme's operator, the central bank's `account freeze` on another member's account gave `not_held`. Its only remedies against a bank with stolen
credentials were motions of a quorum. A freeze also stops credits, so it could not leave a bank able to receive.

## Where a restriction is kept

| Option | Verdict |
|---|---|
| Two bits in the account's holder cell | The first plan, since a payment reads that cell anyway. But nobody could list the restrictions without reading 300 million cells, and the overseer needs that list after a loss. Every proof, replay and client's `Account` would have changed too. |
| A part of the members' roster | Clients of 0.8.0 check the roster's digest over the fields that they know, and would call every validator a liar. |
| A sorted list in a new registry | **Chosen.** Without restrictions, a payment tests one length. With them it makes two binary searches for each end, in at most 10,000 entries of 12 bytes. |

The cost is that limit of 10,000 single accounts. Restrictions of whole members do not count against it. A proof of an account does not show its restriction either, so a client reads the registry.

The registry is cut into pages, so that a change hashes one page, and a client fetches only what has changed. The pages' hashes follow the roster's in the list that the state already had.
So the outline keeps its bytes, and no state without a registry changes its root.

## The bytes of the orders

The check of a batch knows no version. With a new kind of order, one lying validator could have it ordered while validators of 0.8.0 still run, and those could not decode the block.

| Option | Verdict |
|---|---|
| Teach the batch's check the version | A validator that lags across the activation would convict honest senders, and the pool, the votes and the catch-up would all need the rule. |
| Reuse the bytes of a refused order for each new one, as `member resume` does | No old order has room for a motion or a record. |
| An envelope: an import of old names with an impossible number, whose approvals carry the order | **Chosen.** Version 4 refuses it as `lapsed` before it reads the approvals, and charges the same ration of names. |

Bytes that are no exact envelope stay an import, so every batch that 0.8.0 accepts is still accepted, and the reverse. The envelope wastes about 80 bytes an order. Programs of 0.8.0 go on
reading the blocks, but describe such an order as "import the old names". No new outcome exists for the same reason, so a stopped payment is `frozen`, and another member's order is `not_held`.

## After a loss

A restricted member would resume at once, and pay before the overseer had repeated its order. So every account waits for the overseer. Three histories shaped the rule:

- The motion that named the overseer is lost too. Validators keep its proof, and the decision keeps it. If they have forgotten it, the drafter names the overseer, and the approvers sign that.
  Making every network wait for a quorum, as issuers do, would have needed no memory, but would delay networks that never had an overseer.
- The overseer is absent, and its replacement has resumed already. The wait is therefore a flag of its own, which passes to the replacement. The set of suspended members alone would let payments through.
- The overseer had retired before the backups. It has given no lost order, so nothing waits.

Lost restrictions are not kept by the decision. The overseer's own records are the only memory that the disaster does not share, and a second mechanism would not spare it the check.
