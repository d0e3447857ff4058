# The founding accounts were fetched for each feed

**Found by** a model that read the Python client.

**How it showed.** With a short genesis, each `credits(member=)` fetched every founding account before its first block. No answer was wrong, and no request outlasted its timeout.
But each of the 200 pages of 2 million accounts has a timeout of its own, and all were asked of the same validator. A liar that sent each in just under half of that could hold a feed for 50 minutes.

**Fix.** A client keeps the accounts' members, at two bytes each. A source is left, for one drawn by chance, once it has taken half a timeout in all.

**Tests.** `test_a_short_genesis_serves_every_call` and `test_a_liar_that_drips_the_founding_accounts_is_left`.
