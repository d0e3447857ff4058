# Three stages of execution

## The problem

Among 49 real machines, the executor's thread was 52 to 67% full in the night. A machine that lost half its time could not keep up, and a validator that
had been away returned slowly or never. Of that thread's time, BLAKE3 took 29%, the search for ids 15%, decoding 8% and allocation 7%.

## The design

[No stage may wait for a helper](late-helpers.md), so the work became a pipeline of three threads.

- The **preparer** decodes, and hashes ids and contents. It decodes each payment into the memory of an earlier one.
- The **executor** decides outcomes under the ledger's lock. At a block's end it copies out the leaves that have changed.
- The **hasher** brings the trees up to date from those copies, hashes the entries, and completes the header.
