# A feed of one account stayed with a dripping liar

**Found by** a rerun of the script for [followers that stayed with a liar](followers-that-stayed-with-a-liar.md), on a crowded machine.

**How it showed.** One validator of four sent a true reply every 0.7 s. Ten seconds after the last payment, two of nine runs of `credits --account` lacked up to 404 of 900 credits. Three of four more runs failed too.

**Cause.** The first fix gave a stream of blocks a turn of 2 s of idle waiting. Feeds of one account and statements read movements instead, and those streams had only the limit of 30 s.
On a quiet machine a feed is seldom more than a block behind, so the script had passed.

**Wrong guess.** That the day's changes to feeds in a stall had caused it. The build from before them failed too.

**Fix.** Both kinds of stream count their source's turn by the same rule, in `turn.rs`.

**What failed.** At first every source had only those 2 s. A model that tried the fix found statements two to four times as slow on lines of 128 kbit/s or less, since each change of source wasted the bytes in flight.
A turn is now 2 s for the first validator, 8 s for the second, and 30 s from then on.

**Test.** `a_read_of_movements_leaves_a_validator_that_drips_true_ones`. Without the fix, the liar dripped all 60 movements.

**Cost.** An honest source that is slow to read its disk, or whose line carries under 128 kbit/s, also loses its turn, so such a read changes its source two more times. Eight statements that shared 1 Mbit/s took 33 s in place of 23, and one on 48 kbit/s took over 130 s in place of about 105. A liar that keeps its line full can still take 30 s each time it is drawn.
