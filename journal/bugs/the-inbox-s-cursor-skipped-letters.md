# The inbox's cursor skipped letters

A model that tested release 0.7.0 on real processes found this. A bank changed to its standby and back, or to a standby with a slow clock. A
settled pacs.009 then never came by the cursor.

## The cause

A cursor was a time of arrival at one database, and every other database took it for its own.

## The fix

A cursor is good only where a letter has exactly that number. Numbers are microseconds, so only a copy with the same earlier letters has it
too. Any other cursor begins again at the oldest letter. While the clock is behind the numbers, each run skips a random count of them, so a
restored copy does not issue the lost ones again.

A cursor that names its database and its run would repeat fewer letters. It was not built, since 0.7.0 would refuse it after a step back.

## The test

`adapter::iso::a_delivered_message_outlasts_the_loss_of_the_database` in the `paying` tests shows it. It was seen to fail with the program
of 0.7.0 in the place of the new one. That test used to demand that a standby's cursor hide the first adapter's older letter, which is this
bug. It now demands that of the first adapter's own cursor, and demands both letters by the standby's.

## What it costs, and what is left

After a restore, or a return to an earlier adapter, the bank may read all kept letters again. Two adapters that file letters in the very
same microsecond would still share a cursor.
