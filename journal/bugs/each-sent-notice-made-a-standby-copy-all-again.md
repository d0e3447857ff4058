# Each sent notice made a standby copy all again

**Found by** a tester, a model, on release 0.9.0.

**How it showed.** With 10,400 stored notices, each camt.029 sent 8.9 MB to the standby. A recall that had got `COMP` two seconds before a failover
was lost, while `mirrored` was 1.

**Cause.** The standby's cursor rested on the notice's row, which its delivery deleted. An unknown cursor means the beginning.

**Fix.** Rows are only appended, so a delivered notice has two. A page of copies now shares one commit. Stamping the database in place of each row
would not do, since a restored copy has the same stamp and uses numbers again.

**Tests.** `a_delivery_spoils_no_cursor_and_neither_a_repeat_nor_a_copy_adds_a_row` in `notices/store.rs`.

**Cost.** A sent notice takes twice the room. After a step back, release 0.9.0 delivers each of those once more, which its receiver ignores.
