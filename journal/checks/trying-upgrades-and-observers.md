# Trying rolling upgrades and observers as an operator

A model that had written neither followed both pages of the manual, read the code, and staged its suspicions on real processes. These were
builds for tests, with four or seven validators on four cores of a busy machine, under about four payments a second. Each figure is from one run.

Observers were tried on a founded network with TLS. The upgrade was first tried there too, and nothing happened: the trial release acts only on test
networks, which no page said. That guard stays, so the upgrade ran on a test network with TLS. No founded network has been through an activation.

## What failed

| Found | Before | The mend | After |
|---|---|---|---|
| A validator announced, and was then down. It still counted, so the activation stopped a running old validator in its place. | Four validators with `--quorum` stalled under `panel` and `raft`. Under `raft`, upgrading one more ended that. The `panel` run had ended by then. | Announcements that may be over 10 s old are forgotten when the activation would fall due. | Payments went on, and the version came once a third running validator was ready. |
| Two observers named each other, and a third, as sources. Requests kept going round after their reads had ended. | Reads took 270 ms. With no readers, each of the three used 15% to 17% of a core. | An observer asks first whichever source last overtook its favourite. | 30 ms, and 2% at most |
| One connection with 1,500 open `Fetch` calls filled the queue of the disk's threads. | Another client's `Fetch` waited 180 to 430 ms, and `GetHeightAt` 20 to 200 ms. A payment was not slowed. | `Fetch` takes turns by connection, as other reads do. | About 10 ms at most |
| A listed observer could hold up a feed. This was known. Reading showed three ways: silence, dripping, and a false newest height. | Not staged on real processes | A feed checks an observer's silence or word against a proved height, and passes over one whose turn has ended. | A test with a silent and a dripping source passes. |
| An observer's `readers.pem` had no effect unless it existed at the start. Without `clients.pem` it did not start. | The client stayed locked out, with no warning. | `keygen` writes both lists. | It is admitted without a restart. |
| A client with TLS met an observer on loopback without it. | `received corrupt message of type InvalidContentType` | The error and the page name the cause. | |
| The page's `upgrade` commands lacked `--net`. | A usage error | The page | |

The first two tests of the circle passed on the old binary too, since it falls quiet for a second now and then. The test now counts over five seconds, with reads in between.

## Why announcements are repeated

A check in `upgrade submit` was the first idea, but the motion may wait for weeks after it. Announcements that expire would need a block every few seconds
for all that time. A validator already announces whenever the chain misstates it, so emptying the set needed no change in the engine. It costs one timestamp in the
state during a rollout, and one more round of announcements. A validator that stops within seconds of its announcement still counts, and so does a liar.
If the network cannot order one round of announcements within 10 s, the activation waits until it can.

## What held

- An activation fell in the very block of a switch from `raft` to `panel`, within seconds of a new key and a wiped disk. None of 210 payments by the older
  command failed, an older feed ran across it, and the audit passed. An older observer halted, and went on once upgraded.
- An old release exited with status 2 on newer data, and also with an empty disk. The new one then rejoined.
- A read-only certificate at one validator was enough for an observer to follow. Once it was removed, the observer got no further block and said `behind`.
  It was ready 1.2 s after being listed again. Revocation lists were not tried.
- An observer gave no stale balance after a freeze, twelve kills, an older backup, or a log that was overwritten in part, cut or deleted. A failing write ended it with
  status 1, and it started again. A limit on file size stood in for a full disk.
- After ten kills during its start, an observer of a pruned network came up from a snapshot, and a second from the first. Both knew a pruned job's name.
- An observer was promoted while the old validator ran. Peers turned it away, `status` named the clone, and it rejoined once the old one had stopped.
- Sixteen `Fetch` requests, some with extreme numbers, crashed nothing, and no answer held the mark's token. That validator had no snapshot or page of names yet.
  The token is also the salt of the index of names, but the code serves only the pages.
- `promtool` accepts the alert `SwitchyardVersionMissing`, and a new case shows that it fires.

False announcements, a download across an activation, a recovery to before it, and an observer on a given-up chain were left to the existing tests, which pass.

## What is left

- `Fetch` serves about 90 MB/s to any admitted client, and streams of blocks have no limit in bytes. Either can fill a validator's line if clients share it with peers.
- While every source outside a circle of observers is down, the circle spins at about 15% of a core each.
- In the stall under `panel`, the old leader committed the activation and exited before its peers had the certificate. So `status` still showed version 3.
