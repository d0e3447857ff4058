# Who pays: an unfinished draft

[who-pays-draft.patch](who-pays-draft.patch) is a draft for later work. **It has never compiled or run,** and no part of it is in the product.

**The problem.** Whether an adapter pays is decided in three places: `tenure.rs`, `contest.rs` and `standby.rs` in `crates/adapter/src/paying`.
Testers have found faults in how they meet, around promotions, restarts and two adapters that raise their fences at once. Those are not fixed.

**The draft.** One state machine without I/O (`succession.rs`) decides it, beside modules for the fences and for the record of the last tenure.
It has a seeded simulation, and a client's call `swap_fence`. It confirms a delivery only after a proof of the fences.

**What it lacks.** Tests on processes, documents, and that proof for notices. It was written before later changes to `standby.rs`,
so it does not apply cleanly. There are no numbers for it.
