# A test that needed a feed to read ahead

**Problem.** The Python test `test_a_slow_reader_gets_all_that_was_kept_before_it_is_told_to_go_back` failed in two full runs on a busy machine. Its feed ended where `GivenUp` was expected.
With release 0.8.0 and its own client, it failed in seven of nine runs on that machine.

**Cause.** The test took for granted that a feed's first read holds all four payments. A member's feed gives the blocks that have arrived while it waited for its proof, which may be fewer.
Such a feed has never read the undone block, so it rightly goes on along the chain that stands, and ends. Of 12 such feeds, 5 to 11 had read that far in each of five runs. An account's feed always had.

**Change.** The account's feed is tested as before. The test opens 24 feeds of the member. Each must give the kept payments and never the undone one, and at least one must be told to go back.
A model that did not write the change agreed that the test was wrong, but found this looser, since it cannot see how far each feed has read. So one more feed of the member takes all four payments, and must be told to go back.

**A later try at the old form.** We paused two validators during each feed's first read, so that its proof would wait while all four blocks arrived. That failed 1 of 22 runs, probably since the feed draws its source by chance, and may draw a paused one. The form above stays.
