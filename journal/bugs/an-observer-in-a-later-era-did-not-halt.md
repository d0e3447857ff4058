# An observer stayed ready on a given-up chain

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** A loss undid two switches. The observer ran on, called itself ready, and its feeds fell silent.

**Cause.** It compared the numbers of epochs, and its era began after the newest epoch of the standing chain. Readiness compared only heights.

**Fix.** It compares the chains by ancestry. The latest header of another chain never makes it current.

**Test.** `it_halts_although_its_era_lies_beyond_every_epoch_of_the_recovered_chain`. It was seen to fail without the fix.

**Cost.** None.
