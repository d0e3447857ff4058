# What a name cannot do

Two known issues of 0.8.0 paid twice under names. Each has two histories in which the ledger and every client see the same bytes, and which need opposite answers. So no design can end them, and they are now among the promises' limits.

## Two files with no payer in common

In one history, a firm submits `wages` from account 1. It then changes the payer to account 2, and submits the file again by mistake. In the other, two strangers hold accounts 1 and 2, and each pays its own `wages` to the same payee.
The signed bytes are equal, and the second file must be refused in the first history and paid in the second. A rule that refused it would also let anybody block another's payment by taking its name first.

A shared key does not tell the histories apart. An institution signs for millions of unrelated customers with one key, and one firm can have two keys. A file that named its firm would have that firm as its shared payer, which
a user can get today from any line of one fixed account.

The avoidable part was the guide, which said that a name pays one file. It now says that a payer pays one file under a name, and what a change of all payers does. A test pins both sides of that line.

## A second name

In one history, a payer pays an invoice as `invoice`, and again as `again`. In the other it owes two equal invoices, with those names. The name is the only field that says which debt a payment settles, and
references may repeat. So the bytes are equal here too.

A loss changes nothing in that. If it undoes the refusal of `invoice` and both are run again, the chain that stands has seen two names once each.

The avoidable part was any need for a second name. A refusal is retried under a name that follows from the first, and only in a generation that holds the refusal. The expected failure became a test of just that history with `--retry`. One message still
invited a new name for a job that had been paid: the `conflict` of a rerun under a new issuer. It is `used` now.

## A name that is lost

Old releases dropped some names. If no disk, block or list holds one, the state is the same as if it had never been used, and a new name must pay. The avoidable part is that nobody should find out by paying twice. The ledger answers `history_unknown`
until the members have accepted the gap by a motion, and a test shows that.

## Check

A model that did not write these proofs has checked them against the ledger's rules and the tests. Each pair of histories gives the ledger the same signed bytes and the same state, and needs opposite answers, so all three hold.

The first proof rests on a name's being free for strangers. Names that were unique in the whole network would refuse the second file, but anybody could then block a payment, and programs of 0.8.0 would stop.
The third is the case of a record of which no copy survives, and not that of a second name. Its avoidable part is fixed, since nothing pays until the members have accepted the gap.
