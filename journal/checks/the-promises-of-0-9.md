# The promises of 0.9.0

A model that wrote none of the product listed its promises afresh, compared them with those of 0.8.0 (87d85ec5), and recorded clients under faults.

## Beside 0.8.0

The brief's five promises are rows 1 to 5. All 60 rows of 0.8.0 remain, and S13 to S15 are new. Rows that the table leaves out have the same meaning as before.

| Promise | What differs | Verdict for a program that follows the manual of 0.8.0 |
|---|---|---|
| 2 | A machine that was replaced or retired under `raft` must stay off. | The behaviour is no weaker. It was a known issue, and is now an assumption. Version 5 refuses such retirements. |
| P2 | Two files with one name and no common payer both pay. | The same: a known issue has become a limit. |
| P4 | A quorum of old machines misleads a client that hears no new one. | The same. |
| S3 | After fast clocks, a deadline runs by block time. | The same. The limit of 10 s on late accepts is new. |
| R3 | A long list from a failover validator rests on 17 witnesses, and not on a proof. | As strong with at most 16 liars. **With 17 to 32 it is weaker**, for callers who skip proofs. The old sentence "its proofs are checked" no longer always holds. |
| S11 | No accepted gap may hold the first payment. | It was weaker if a source gave those blocks after all. That [is fixed](promise-s11-beside-0-8.md), and the row says so. |
| S11 | An adapter with an empty folder must get a true `full_history`. | **Weaker if that statement is false.** 0.8.0 asked the other adapters for former BICs, though with two known ways to pay twice. A directory of 0.8.0 is refused until it is edited. It is now a known issue. |
| 4 | Holds, accepts and joins need right clocks at half of all members. Restricted and suspended accounts wait. | Progress is weaker, in return for S3, S9 and S13. |
| O14 | Version 5 refuses a change of members under `raft`. | A step is gone, in return for promise 2. |
| S9, S10, S12, O10 | They promise more. | S10's new assumptions concern only its new clauses. |

The first four exceptions stood only among the limits at the page's end. Each row now names its own.
S15's exception went with [the salt for releases](../decisions/a-salt-for-each-release.md), which we read and found sound. The checker now demands that salt from version 5 on, and fails on a record from before the change.

## The checker's own faults

| Fault | State |
|---|---|
| Claims about fences and holds had no allowance for a lost chain's unseen end. | Mended. |
| It expected a billion blocks if a status timed out. | Mended. |
| A liar with wrong clocks crashed it. | Mended. |
| The short run passes false answers around a rollback as `SLOW`. | It remains, since a slow machine widens that moment. The long runs below fail on them. |
| The sampler drew from the seeded generator, so a seed did not fix the faults. | Mended. |
| No client read a list long enough for witnesses, or bare balances. | Both are added. The record does not show which of those lists went to witnesses. |

## The record

Most runs were `run.py DIR --seconds 130 --checkpoints --clients bare:30,users:8,bank:6`, on a crowded machine. Answers are those to clients. No run forked, paid twice, lost a payment outside a rollback or gave a false answer.

| Build | Runs | Answers | Failed runs |
|---|---|---|---|
| c05d11eb | 49 validators for 90 s at `bare:10,users:2,bank:3`, under `panel`, `raft` and `hotstuff` in turn, with kills, pauses, cuts and promotions | 3,551 | None |
| c05d11eb | Each protocol, a liar, rollbacks, an upgrade from 0.8.0, a standby and institutions | 155,858 | 2 of 9 |
| A test build with the salt | Switches, rollbacks, institutions, and validators of 0.8.0 among the others | 58,535 | 2 of 4 |
| The same | 13 validators on `wan5.toml` with full batches and a liar that withholds them, twice | 10,947 | 1 of 2 |
| A test build of 29c573b1 | `pbft`, `hotstuff`, `raft`, a liar, switches, rollbacks, an upgrade and a standby | 131,813 | None of 8 |
| A test build of 6a690121 | `panel`, institutions, 0.8.0 among the others under all four protocols, and 49 validators under `panel` and `pbft` | 58,387 | None of 4 |

One more run of that last build pruned after 5 s, and held with 13,801 answers. The Python client in all of them was built before the salt. No run had power cuts or the night's load.

Five runs failed, and each was traced.

- **Block 1 could not be read in a stall**, twice under `hotstuff`. It looked like the known issue of too few files `epochs`, but the record did not say who had kept that file. The files' birth times fitted for three of the four wiped validators, and the fourth's had been replaced since.
  The checker now records it. In 16 further stalls, the read worked all 15 times that a quorum had the file, and failed the one time that it had not. Only that case is excused, and is printed as `KNOWN`.
- **The judge missed one of 791 planted lies.** The lie plants a rival's claim before a named payment. That payer already had a true first claim, so the chain was still lawful. The lie now chooses a payer without one, and the same record gives 791 of 791.
- **Nothing settled at the end of a run with an overseer.** The record shows that the overseer's lift of a restriction had met killed validators, and was never repeated. The refusals were right. The operators now lift it before their closing checks.
- **A run did not reach its end.** On a crowded machine the closing checks outlasted the followers, which gave up after 120 s. They now follow until the end.
- **Two banks' messages came 85 s late**, beside a validator of 0.8.0 under `raft`. The chain grew meanwhile, but both adapters were told `behind`. Other work was crowding the machine, and an unrelated run stopped at the same moments.
  That was no cause yet, so we tried to bring it about. It did not show with 0.8.0 under `raft` on a calm machine, with a ninth of one processor, with disks or whole processes that stopped for two seconds of three, or with starved processors and such disks together.
  **It showed at once when every sync took 1.2 s**, with no other fault. A read waits for the blocks that are under way, for a fixed 2 s, as in 0.8.0. That suits one slow validator, whose clients go elsewhere. It is now a known issue with an expected failure.
  No answer was wrong. We did not lengthen the wait, since every read in a true stall would then time out in place of saying `behind`.

## A batch that is dispersed again

The leader disperses a proposed batch again once more have asked for it than can lie. Nobody had attacked that.

- **Its test fails without it**, by a change of leader.
- **It left committed batches in every follower's pool.** Receivers filed the batch under the leader, as if that were its origin. Liars and one honest asker can time their requests so that the shards come after the commit. Of seven such batches among 16 validators, each follower kept one or two for ten seconds.
  By reading, they fill the leader's share there, a successor orders them again, and the true origin's late copy counts as new too. The batch now goes without a number, and is kept only for its proposal. The new test failed before that.
- **It amplifies by two at most.** A batch is dispersed again once, however often anybody asks, and a commit repays the leader's ration for twice its size. Sixteen liars and one honest laggard can so have the leader disperse the whole load, which costs about what carrying it does.
- **An asker that gets the batch this way does not name its origin as a withholder.** Only the wait for the batch does that. This is left, since late origins were too often named.

The larger room for payloads had no test against liars. Sixteen that finish no payload now fill it in the test of the small room too. They stay within it, and push out nothing of the leader's or of a modest origin's.

## Pacing, freezes and sites

These three late changes were read, and not attacked. The tests of a link through a freeze and of sites through a change of members both fail without their fixes.

- An origin's pacing rests only on its own batches, and never falls below 12 MB/s. A slow leader can only make its rate grow slowly.
- Only a validator's own freeze excuses its peers' silence, and only by the freeze's length. A machine that keeps freezing can keep a dead link until the longer limit on a connection's silence, which no freeze extends.

## Changed tests

| Test | Verdict |
|---|---|
| The gateway's backlog | On credit alone, it had stopped covering clients of 0.8.0. It now runs both ways. Without credit it allows `busy` only after 400 ms, so a slow machine checks less. |
| `pruned::one_command…` | As strict. It tries again only if a validator's oldest block has changed, so an adapter that names its gap piece by piece still fails. |
| The mempool's `whatever_a_follower_counts_as_owed…` | Looser by design: the leader has one answer's time to ask both holders, where it asked at once. Followers allow two such times, and the simulator tests that. |
| `overload::a_flood…` | Stricter than it had become, at 28,500 in place of 40,000. It is still looser than the 5,000 of 0.8.0, by the head start and its credit. |
| The gateway's flood, and the adapter's strangers and stalls | Each is stricter than it had become. |
| A late disperser's shards, and `sole_holders` | Each has its first limit again, after a fix of the system. |
| The beggars' budget | It still skips 100 payloads in place of 10, but now bounds those too. |
| The simulator's `settle` | As strict. It lets 1 ms pass after a refusal, within the same limit. |
| `known_bug_nobody_notices…` | Stricter. It reads beside each side of the race, where it had stopped all validators. |
| `version_5_triples…` | Still changed. Its figures are exact, and the third and fourth busy origin have less room than before. |

We read these, and did not run them. The changes to the checker above have had [a second reader](a-second-reading-before-0-9.md).

## Known issues and expected failures

Every expected failure has its line, in the known issues, among the bugs that remain until version 5, or among the limits. Three statements have no expected failure of their own.
The adapter's processor time for JSON and its reading of a large database at a start are matters of speed. The need for `--checked-groups` has an ordinary test.
