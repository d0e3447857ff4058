# A warm standby

## The problem

A second adapter took over as soon as it had caught up, so none could wait beside the first. In a trial of release 0.8.0, a cold one needed 3.1 to 8.5 s for 1.15 million transfers, which makes hours for five days of the target load.

## The design

Paying once already rested on one rule: an adapter pays only after it has raised its fences, and its index has reached that block. A standby is an adapter that has not taken that step yet, and a promotion only lets it.
So the safety argument is unchanged, and the two adapters never talk. An adapter that has been superseded is in the same state, so it can be promoted back.

| Question | Option | Verdict |
|---|---|---|
| Who decides | The standby, when the first falls silent | Two that cannot see each other would depose each other by turns. That is safe, but stops payments. An operator or a supervisor knows more. |
| How the command reaches the process | A file, as for a gap | A restored or copied folder could promote a later process. |
| | A socket in the folder | It breaks `cp` and `tar` in some forms, and its path has at most 108 bytes. |
| | A signal | It carries no answer, and does not cross containers. |
| | An abstract socket, named after the folder's inode | Chosen. It leaves nothing behind. Both ends check the other's user. |
| A standby that is not warm | Take over once it is | It would depose the first at a time that nobody expects. So it refuses, and nothing is remembered. |
| A command that gave up on a paused adapter | Leave its order in the socket | The same fault. So the adapter speaks first, and the command orders only then. |
| A restart with `--standby` | Always wait | Every restart of the paying adapter would need an operator, and without the option a restarted first one deposes its successor. |
| | Go on if the fences are still its own | Chosen. Its note also covers the folder's inode and birth, and the machine's name, since the manual has standbys begin as copies. |

## How long it takes

Sixteen callers paid while the paying adapter was killed and its standby promoted by the command, eight times on each network. The times run from the kill, and include the command's start. They are of a release build on a shared machine.

| Network | Until the command returns | Until a new payment has settled |
|---|---|---|
| Four validators, with no delay | 40 to 48 ms | 54 to 61 ms |
| Seven validators in the five regions of `wan5.toml` | 653 to 737 ms | 760 to 843 ms |

The adapter had 7 keys. One with thousands takes longer to raise its fences, and none was timed.

## What it costs

A promotion that comes between a restarted adapter's look at the fences and its raise is overtaken by that raise. The promoted one then says `superseded`, and exactly one pays.

The standby's index is warm, but its inbox and outbox are not. After a promotion it asks other banks for every message that it lacks, and it has no copies of those that the first adapter has sent.

## The tests

In `adapter/crashes.rs`, sixteen callers pay at both adapters while the keys go back and forth sixteen times. During a promotion the old adapter is paused, killed or stopped, or the new one is paused or killed, or both are promoted, or the network stalls.
Every answer is then compared with the chain. `adapter/standby.rs` has the cases in which a standby must not take over.
