# Getting back damaged and skipped blocks

**Problem.** A flipped bit in a segment older than the newest snapshot stayed for ever, and so did the gap that a downloaded
snapshot left. With each lost disk the network held one copy fewer of its old blocks. The drill showed the first, and
2477a68 then kept its `flip` to the newest segment.

**What to fetch.** Catch-up's requests give proposals, batches and a certificate, and the validator executes them.

| Option | Why not, or what it costs |
|---|---|
| Catch-up's requests, and execute again | Needs a second ledger. One in a download had peaked at 541 MB ([snapshots.md](snapshots.md)), against a target of 450. Not built. |
| Copy a peer's segment | No two logs hold the same bytes: each has its own checkpoints, forks and certificates. |
| **Fetch the executions too** | Headers are chained to the certificate, and each entries root covers the outcomes. The reason for which a submission was left out is covered by nothing, so `audit` no longer compares it. |

The request rides inside `Request::Snapshot`, whose unknown contents 0.1.0 leaves unanswered. It needs no new message.

**Where to put it.** Segments are numbered without holes and refer to each other by offset, so nothing can be written into or
between them. Patches are files of the same frames, and readers prefer them. A peer's certificates fall elsewhere than one's
own, so a patch can end within a commit of the log, and the reader drops the steps that it has passed. The mender need not
know where a hole ends: it goes on until the next commit can be read.

**What went wrong.**

- Damage longer than one patch was mended only up to that patch's end, since the place noted was the hole's start.
- The first version asked for a page only at a step of the chores, every 50 ms. In `small/history` that filled 17 MB in 6 s,
  slower than the chain grew, and the run was cut off at 150 s with the gap still open.

**Costs.** A start opens every patch. The scrub begins at the oldest block after each start, so a validator that restarts
more often than a pass takes (35 hours for a terabyte) never scrubs its newer history. Reads of accounts within a filled gap
have no snapshot nearer than its start.
