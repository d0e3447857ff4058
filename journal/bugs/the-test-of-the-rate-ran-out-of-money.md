# The test of the rate ran out of money

`a_network_that_has_just_settled_a_transfer_shows_its_rate_and_is_not_idle` failed in CI, and once in 30 runs elsewhere. A reviewer, a model, traced it.

Its payer had ten units, and each look at `status` paid one. A rate shows only after a validator's next sample, about a second later. On a fast, quiet machine the eleventh payment came first, and was `insufficient_funds`.

The product was right. The payer now has a million units, and the test's condition, its assertion and its patience are unchanged. `scripts/repeat.sh` now repeats new tests on an idle machine as well as a crowded one, since crowding alone would not have shown this.
