# Three limits that no rule removes

Each of these can lose a payment or pay one twice. A model checked the argument that it cannot be fixed, and looked for the part that the argument does not cover.

## A client that hears only old machines

Take two runs. In one, 16 validators are down and there is no recovery. In the other, the 33 are cut off and taken for lost, and the members recover elsewhere. The 33, and a client that reaches only them,
receive the same messages in both. The brief demands that payments commit in the first, so they commit in the second. A lease does not help, since the 33 would renew it for each other.

The argument does not cover a client that can reach a new machine, and [that part is fixed](../bugs/slow-new-machines-lost-to-old-ones.md). A machine that accepts no connection cannot be told from one that is down.

## A name that every disk has lost

Releases 0.3.0 to 0.5.0 could prune the only record of a name. The state is then the same as if the name had never been used, so any rule treats it as it treats a new one.
Refusing all new names of old accounts is the only safe rule, and the ledger follows it until a quorum of members accepts the gap. A payer's own receipts could show a name, but a rerun does not bring them.

## A second name for the same invoice

A payer sends `invoice-18`, is refused, and sends `invoice-18-again`. A loss undoes both, and the payer runs both again. The chain then sees just what it would see of two invoices with the same amount, which must both pay.

The argument does not cover the derived name `NAME+refused`, and the commands and libraries never begin that without its refusal. The ledger could refuse a raw one if the first name holds no refusal at all.
That would not be whole, since a raw submission does not say which lines it replaces, and a long name is derived by a hash. It would also stop programs that used such names as their own.
Nor does the argument cover the second names that old manuals asked for, and [retries now guard against those](../bugs/old-refusals-were-retried-unchecked.md).
