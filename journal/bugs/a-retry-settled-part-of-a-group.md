# `--only-refused` settled a part of a linked group

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** One of three linked lines was refused, and its row was deleted from the results. The other two settled.

**Cause.** The command only asked whether a linked line was now alone.

**Fix.** It holds each linked line against the first try's receipt, and demands that its neighbours there are in its group.

**Test.** `a_retry_settles_no_part_of_a_linked_group`. It was seen to fail with the program of 0.7.0.

**Cost.** One read for each submission with refused groups.

**What is left.** Once that receipt is pruned, only the older check applies.
