# Crossing a change of members

**Problem.** `Committee` was only a size, with numbers from 0 up, and the engine, the links and the chores were sized once at a start.
A change must keep every transfer under a second among 49.

**Options.** Only the last was built.

| | Why not, or what it costs |
|---|---|
| Start a new engine and transport at the boundary, as after a snapshot | All 49 would drop their links, distances and clients at once, and then ask each other for reports. |
| Give the engine dense seat numbers, and translate at its edge | Votes, proposals and batches carry the member's number inside signed bytes, and the ledger reads it. |
| **Leave gaps, and widen the tables in place** | Each part that outlives an epoch has a `reseat` of a few lines. `Committee` grew from 8 bytes to 136. |

Nearly every use of the size was a count, which is right as it stands, or a table's length, which one substitution mended. Four
rotations took `% size`, and about eight loops zipped the members with a table. The protocols needed nothing else.

**The laggard is the hard case.** A new disk starts in epoch 1, whose members may all be gone, and may not be among them itself.
If 13 founders have become 4, it would also wait for five peers to say that they are ahead. So only signatures go by the validator's own
epoch. All else goes by the newest members that a handshake has proved. With that input ignored, four of the six scenarios that we tried fail.

**What we guessed wrong.**

- We meant to let the leaver stop as soon as it had committed its handoff. But among five, four must seal that block, and three of
  the remaining four are a quorum afterwards. Those three cannot make the certificate again. So that commit is synced, and the leaver waits
  until a quorum says that it has saved it.
- Cutting a leaver off on a handshake's proof alone has the same flaw, since a liar can show the proof and serve nothing. So the engine takes
  the certificate from the proof. Without that, or without the sync, the test of a power cut at the boundary fails.
- A message that names an unknown validator used to convict its sender. An honest peer one block ahead now does that. Such a message is dropped
  without blame if it is of a later epoch. A heartbeat is trimmed instead, because it is what tells a laggard that it is behind.

**Waits.** These are simulated: 49 members on `wan5.toml`, eight cores each, 2,000 transfers/s, one seed. Each is the slowest payment in four seconds, in ms.
An admission ends two epochs, the second by the newcomer's rejoin.

| | No change | A member is admitted | The leader retires |
|---|---|---|---|
| `panel` | 165 | 300 | 437 |
| `pbft` | 203 | 300 | 390 |
| `hotstuff` | 332 | 370 | 480 |
| `raft` | 178 | 234 | 342 |

The leaver in the last column is whoever led before the admission, so under `hotstuff` it is any member.

With 16 real processes on four cores, the same map and 1,000 transfers/s under `panel`, an admission and the leader's retirement left all 27,115
transfers settled. The slowest took 918 ms, but the machine was shared and its load was over 100, so that says little about the change.

**What is left.** The lobby, the shares of errands and the default buffer cap keep their sizes until the next start. A validator on a new disk
believes the genesis until its first honest handshake, so a quorum of an old epoch's keys could mislead it, as with keys that were replaced.
