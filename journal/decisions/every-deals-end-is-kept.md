# Every deal's end is kept

## The problem

Only a name made the ledger keep a deal's end, and the library sent its line without one if the party was out of names. If all parties were, the end was forgotten 65 s after the deadline. A party that
cannot prove the end cannot safely make a new deal for the same debts.

## The options

| Option | Why not |
|---|---|
| Keep every end without a ration | Any customer could fill the validators' disks with cancellations. |
| Demand a name for a deal's first line | Programs that send deals without names would stop. |

So version 5 keeps every end, and the line that gives a deal its record takes one of its party's daily names, whether or not it has one. A party that is out of names uses the spare ones of
claims. Without those, it cannot begin a deal until midnight, but can still join or cancel one that another party has begun.

A deal of version 5 that has no record long after its deadline has therefore never been joined. Calling it `expired` was tried, but two tests pin that a missing record never looks like an expiry, so it stays `unknown`. The search
of the blocks stays for earlier deals.

## Two faults nearby

A refused accept ends all tries with earlier ids. The library signed anew for 5 s from its own first try, so a second machine with a fast clock made it give up as `expired` while the hold was open. It now goes on until its
timeout, and then says `unknown`. Dating its own id 5 s ahead would be quicker, but would make it the machine that holds others up.

A payee can give its accept the id of its payer's own submission. The gateway then sent the payer to the payee's account, although its own submission could still settle. The first fix called such an id
`pending`. An old test showed why that is wrong too: the payer of a settled accept asks the very same question, and its money has gone. So the gateway now answers only from a fresh state, and says both things. The library reports
that as `unknown` until the id's minute is over. The cause on the wire stays `malformed`, which older clients take at once.
