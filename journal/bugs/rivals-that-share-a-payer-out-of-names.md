# Two rival files both paid if their only shared payer was out of names

**Found by** a model that followed up leads from reading the code.

**How it showed.** Two files under one name shared one payer, who had used all its names for the day. Both paid their other lines.

**Cause.** A claim is a name, so that payer could not be claimed, and the job passed over it. It passed over a payer that was refused for
its key in the same way.

**Fix.** An id needs no name, and binds for a minute. Rivals now meet at an id that follows from the job's name and the time, in periods of
15 s, of which each job takes two. The loser makes its loss final by spending the name at one of its own payers. A payer that cannot be
claimed for any other cause stops the file before it pays.

**Test.** `an_account_that_is_out_of_names_is_told_so_and_stops_nobody_else`.

**What failed.** The simple cure is to pay nothing until every payer is claimed. Then one payer that is out of names holds up 100,000 others
until midnight, and neither rival pays.

**Cost.** Two commits for each payer that is out of names. On a test network, a file with an unknown payer now pays nothing, as on any
other.

**What is left.** Such files that start over 15 s apart are like files with no payer in common: none of the second's payers has used the
name, so it pays.
