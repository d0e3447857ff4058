# Rolling upgrades

Releases 0.4, 0.5 and 0.6 each stopped the whole network. A hello demanded an equal wire version, so upgrading one validator at a time stalled
payments at two of four. One proposal changed the rules, and the first start barred the way back. An older `audit` then called the sound chain not valid.
Whatever lets the next release run beside this one has to be in this one, although nothing uses it yet.

## What was chosen

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How does an old program learn that it is outdated? | Headers and configurations keep their layout, and the old rules make the activating block. So it checks that handoff like any other. | `FormatVersion` was an enum, so a later handoff could not even be decoded. An old validator would have convicted the peers that sent it, and any liar could have claimed a later version. |
| Does an old client stop at a new version? | Only at an odd extension, or when more validators than can lie send a variant that it lacks. | Stopping at the number would make every activation an outage for every bank that has not yet rebuilt its programs. |
| How does a validator announce? | By action 3, which already named a validator and a version, and served only to give an idle leader work. | The reserved action 7 would have been a second action with the same fields. |
| How does it withdraw? | It compares the newest header with its own build, and announces whenever the two differ. | A withdrawal at start-up would miss an announcement that was still in flight. |
| Where is readiness kept? | In the state, and in an even extension of each header, which is absent unless a rollout is under way. It takes 40 bytes. | A new call would be unproved, and the engine cannot read the ledger. |
| Does an activation begin a generation? | No, only an era. | A generation would expire every payment in flight. |
| How is newer data kept from an older binary? | An empty file `version-4`, durable before the activating block or a later snapshot is stored, and looked for before anything is opened. | A check after opening the log comes too late: the store takes frames that it cannot decode for damage. |
| What does a loss do to an activation? | The decision names the lost version, and the recovery's block begins it. A validator that remembers the activation refuses any other decision. | Checking that no handoff lowers the version is not enough, since a recovery from an older backup never passes that handoff. |
| How is it tested? | One build plays both releases. A feature that only dev-dependencies turn on adds `Build::TRIAL`. | A second build of the workspace costs minutes. The tests on real processes take 6 s, and those in the simulator 3 s. |

The price of the last choice is that both releases in those tests share their decoders. So one run used two real binaries: an optimised one without the
feature, and the build for tests. Sixteen validators under `panel` went to the second in turn, one went back and forth, and version 4 was activated, all
under 300 transfers a second from the older `bench`. All 20,827 settled, the new rule applied, and the older `audit` asked to be upgraded.
Its waits say nothing, since the sixteen shared four cores of a busy machine: the p99 was 897 ms.

The feature gave every crate a new hash in test builds. The old artefacts stayed behind in each build folder, which helped to fill a disk.

The sources grew by 987 lines and lost 142.

## What a planned stop costs

The guess was that a stopping leader would have to say so first, to keep the p99 under 300 ms. It does not. The simulator's `wan PROTOCOL none --roll 2`
restarts all 49 validators of `wan5.toml`, one every two seconds, which is far quicker than members would. Processors are free there, and nobody pays
through the validator whose turn it is. Times are in ms, from one seed.

| Protocol | p50 | p99 | Slowest | p99 of a turn that stops no leader | Leaders stopped |
|---|---|---|---|---|---|
| `panel` | 119 | 156 | 313 | 156 | 1 |
| `raft` | 123 | 166 | 398 | 165 | 3 |
| `hotstuff`, with turns of 3 s | 196 | 325 | 432 | 280 to 360 | |

Under `hotstuff` the p99 crept up from 290 as the roll went on. The cause was not looked for.

Ten real validators under `panel`, with the same emulated distances and 300 transfers a second, went through twelve stops by SIGTERM, two of them a leader's.
There clients did have to fail over. The p99 was 292 ms, the slowest transfer took 380 ms, and none failed. A calm run just before had a p99 of 344 ms,
so the shared machine's noise was larger than the cost.

Saying so first was built all the same, in commit 5b0238e3, and reverted in the next. The validator told its peers that it no longer voted, refused new
submissions, and went on working until it was replaced and its own batches had committed. These are the slowest payments at four stops of the leader each:

| Protocol | It just exits | It says so first |
|---|---|---|
| `panel` | 344, 339, 315, 364 | 489, 468, 440, 634 |
| `pbft` | 306, 315, 323, 377 | 307, 290, 286, 344 |
| `raft` | 375, 381, 515, 430 | 360, 462, 320, 545 |

A closed connection already tells the peers as quickly as a message could. What remains is the view change, which the announcement does not shorten.
Under `panel` it did harm. A trace showed validators fetching batches in three waves before the new view's first commit, probably for the proposals that
the old leader still had in flight. A stop can be as slow without an announcement if the links close at once, where the left column allows 40 ms for that
news: the slowest payments then took 473, 392, 302 and 304 ms. To do better, a leader would have to hand its view to a successor without a view change.
That is a change to three protocols, for a third of a second once or twice in an upgrade.
