# Rival forks

## Problem

A follower had 16 MiB for proposals on a proposer's word, 32 MiB with those that quorums back, and 48 MiB with certified
ones. Lying leaders could leave it so full of forks that it could not take the highest lock, on which every later leader
builds. If the liars then fell silent and a quorum needed that follower, nothing was ever certified again, and only a
certificate frees room.

## Options

| Option | Verdict |
|---|---|
| More room | 199 validators only just fit the default cap |
| Drop the rivals of the highest quorum | A lower quorum can still win, and its voters may be the only ones who hold its batches |
| Give quorums the whole 48 MiB, and let a certified proposal drop its rivals | Chosen |
| Always open a round with an empty proposal | Adds a round to every change of leader, and HotStuff changes every round |

## Why it is enough

The first quorum behind a proposal has at least f + 1 honest voters out of 2f + 1, and each took it on its proposer's word,
within 16 MiB. So all that quorums back beyond one anchor is under 32 MiB, and fits beside a follower's own 16 MiB. A
follower at an older anchor may see more, but then a certificate exists, and its rivals can never be certified.

Rivals are dropped only when a final proposal lacks room, so normal running does not change. They never get room again,
so the list of what the ledger has executed may go on naming them.

A follower over 16 MiB still takes nothing with batches on a leader's word. Its own turn to lead would end that, since a
full leader proposes nothing but empty proposals, but that can be 48 turns away. So a leader opens with an empty proposal
once four before it have committed nothing and the parent is four rounds old.

## What failed

- Counting leaders alone would misfire under HotStuff, whose leaders run ahead of the seals when disks are slow. Counting
  rounds alone would misfire when unfit leaders are skipped.
- Four validators cannot fill 32 MiB within the fault model: it takes seven or more, and several lying leaders. The two
  tests of quorum-backed forks sign those quorums themselves. The checker then holds only the victim to be honest.

## Costs

[Later](one-requester.md), full followers came to say so, and the log to forget dropped rivals.
