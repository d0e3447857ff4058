# Attestations name their era

## The problem

An attestation signed only the generation, which a retirement or a new key does not change. So a liar could pass true attestations to a client that had missed such a change.
The client took its old list of members for current, and counted two leavers and one liar as the three witnesses of a false `expired`. Its program then paid again. An expected failure showed this.

## The options

| Option | What it costs |
|---|---|
| Sign the era in place of the generation | Every client of 0.8.0 stops at the activation, and calls the validators liars. |
| Sign both kinds for one release | Each probe takes two signatures. Worse, the old kind still exists, so a client that has only a genesis of version 4 stays open to the same liar. |
| Sign the old kind only until the members first change | Old clients then stop on some later day, without warning. |
| **Hash the era into the root, as one more sibling** | Each probe takes one more hash. |

The last was chosen. A validator signs `hash(root, name of its era)`, and the name travels as the last sibling of the path. A client of 0.8.0 folds it in like any other, so it needs no change.
No message between validators changes either. The name begins with a fixed tag, so even a client that has never seen version 5 can tell that the validators are in an era which it lacks.
A liar cannot drop the sibling, since the path would no longer end at the signed root. The name keeps 192 bits of the era's id.

A validator that is still in version 4 signs any root, so a liar can have it sign one that names an era of version 5. That gains nothing. The signature means that its signer knows no later era, which is true of that laggard.

## What the first design missed

**Words that were heard before the news.** A client asked again when it learnt of other members during a request, but not when it learnt of other keys, nor when the proof of freshness brought the news after the witnesses had spoken.
It now notes that it has checked a word, and asks again if an era ends afterwards. A new client learns the epochs before it checks its first word, so it repeats nothing.

**An undone admission.** Among five, three attestations were enough, while a quorum is four. A loss that undoes the fifth member is sealed by three of the four founders, so the absent founder, the newcomer and one liar could attest the given-up chain.
Demanding enough attesters from every earlier set of members fails once many have retired. Version 5 instead takes a whole quorum once the members differ from the founders. That is one more signature at the sizes 3f + 2, and at even sizes under `raft`, and only for reads of the past.
Validators of 0.8.0 gather no more than three of five, so version 4 keeps the old number.

## New machines

A machine that remembers nothing used to copy once f + 1 peers had attested, or once anybody had proved any recovery. A liar and one validator that had missed a recovery were enough for the first, and the proof of a recovery that a second had given up was enough for the other.
It now waits until a quorum attests the newest era that it knows. Heartbeats already carry both, over links that the era's keys have opened. A rejoin takes a quorum anyway, so a running network loses no time. In a stall, the decision that names the machine lets it copy.

One exception stays: it copies once every other member has spoken. Nobody is then left who could tell it of another chain, and it cannot vote on that one without the members' decision. Waiting would only leave the last copy of the chain on one disk for longer.

A machine with a checkpoint used to skip its 3 s of listening once all its peers had spoken. Thieves of an old checkpoint's keys can pose as all of them, so it now listens too.

[What remains](what-a-quorum-of-old-keys-can-do.md) takes a quorum of the checker's own keys.
