# Orders that were signed offline at one moment shared their ids

**Found by** a model that tested the payer's commands on real processes.

**How it showed.** Of twenty orders with unused names, signed side by side, one or two got `conflict`.

**Cause.** An id was the millisecond and a hash of the order without its name. And a conflict of ids, which passes, was reported like one of
names.

**Fix.** Each file has ten random bytes for its ids. Older files keep theirs. A named order's `conflict` stands only if its name is found
used. Otherwise it is sent again, and ends as `too_soon`, exit 3.

**Test.** `orders_that_differ_only_in_name_share_no_id_and_an_older_file_keeps_its_own`.

**Cost.** Release 0.5.0 cannot send a file that this one has signed.
