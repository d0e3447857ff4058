# Two files under one name both paid if they started half a minute apart

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** Their only shared payer was out of names. Each file paid its other lines, so a payee of 700 got 1,400.

**Cause.** That payer could not be claimed, and [the earlier fix](rivals-that-share-a-payer-out-of-names.md) had rivals meet at an id, which is forgotten within a minute.

**Fix.** A list pays nothing until it has claimed every payer. The claims by id, and the withdrawal that followed them, are deleted.

**Test.** `an_account_that_is_out_of_names_is_told_so_and_stops_nobody_else`, in which a third file comes an hour later.

**Cost.** A new file with such a payer was refused with `out_of_names` until midnight, which was [a bug of its own](one-payer-out-of-names-held-up-a-file.md).

**What is left.** Two files with no payer in common both pay. Nothing tells them from two strangers who chose the same name, and a name that counted for all payers could be squatted.
