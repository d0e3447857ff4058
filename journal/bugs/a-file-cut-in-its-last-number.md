# A file that was cut in its last number paid another amount, or another account

**Found by** a model that ran the known bugs on real processes.

**How it showed.** A file that ended `0,200,2500` for `0,200,250000` paid 2,500. With `to` as its last column, it paid a stranger, and
`--expect-total` agreed. `1,234'567` and `250,OOO` paid the part before the comma.

**Cause.** We had taken a last row without a line break for ordinary, since editors write those, and had listed only the notations that we
knew.

**Fix.** Such a row is refused if it ends in the digits of an account or an amount. A total that agrees clears the amount. Cents or thousands after a comma are a doubt in any notation, with the letter O as a zero. Opening balances share the reader.

**Test.** `a_file_that_is_cut_anywhere_is_refused_or_pays_only_lines_of_the_whole` and `an_amount_that_a_comma_may_have_cut_is_refused`.

**What failed.** For a while any number after an amount was a doubt. That refused every comma file with plain invoice numbers, so it is
taken back, and the tests of ordinary files are as they were in 0.5.0.

A model that tested the fix found that a last row with a cell of two lines escaped it: the file's last line was compared with the row's first.
The reader now asks whether the file ends within the row.

**Cost.** A whole file that ends in an amount needs its last line break, or its total. One case of an older test, which had such a file pay,
now quotes the amount.
