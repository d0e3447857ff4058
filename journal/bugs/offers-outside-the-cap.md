# Offers outside the cap

**Found by** a model that read the memory cap's terms. Another ran it on the module alone.

**How it showed.** A PBFT validator had left for a view that had not begun, while the others went on in the last. That view's leader offered it a proposal of 41 kB for each one that was certified. It kept all 256, or 10.5 MB.

**Cause.** A follower takes offers up to 128 beyond its tip, or beyond the anchor while it has no tip. It dropped them only as the tip moved. And the cap had no term even for those 128, nor for the one offer that HotStuff keeps of each validator.

**Fix.** A certificate drops the offers that it has passed. The cap has a term for modules' offers.

**Test.** `offers_do_not_pile_up_in_a_validator_that_waits_for_a_view_while_the_last_goes_on` weighs them with the allocator. It was not shown on processes.

**Cost.** The least cap is 5.2 MiB higher up to 128 validators, and 41 MiB among 1,024. Among 49, each peer's shares and the connections' room are 5% smaller by default. `buffered_bytes` does not show the offers.

## Two other leads

- **A flood of proposals that make no block** harmed nothing in the simulator. A leader had 12,000 certified in 12 s among seven validators, which took 25 MB of each disk. One that had missed them all, and one that restarted, voted after 0.8 s.
  Payments then took 440 ms at most, and pruning brought the disk down to 2 MB. A snapshot needs a block, so nothing is pruned while nobody pays. The run takes most of a minute, so it is not among the tests.
- **An old decision that is sent again** stops a validator's promises only while its chain is at or below that decision's base, or at exactly its height in the next epoch. The recovery's own block passes that.
  A decision on a chain that was given up can stop them for longer. Clients then ask each time, so it costs round trips and no right answer. This is by a reading of `notice.rs` alone.
