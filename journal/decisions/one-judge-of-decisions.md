# One function judges a decision, and a seal binds its process

**Problem.** Three places judged a decision, each by its own rules: the gateway checked approvals, the engine checked seals and some of what it remembered, and the command `recover` had a third list.
So the command could draft what validators refused, which ended in `unknown` and a search through logs. An expected failure showed that for a draft without loss on a half-sealed loss.
Worse, nobody compared a loss with the keys in a checkpoint. A draft from machines that had forgotten a new operator key was approved and sealed, and brought the old key back.

A model of the rules also suggested that a process which had sealed one decision could be readmitted by a rival. Nobody had reproduced that.
The simulator did at the first try (`a_process_that_has_sealed_a_decision_is_readmitted_by_no_rival`): the engine noted every decision that named it before judging it, and any of their certificates readmitted it.

**Options for the judge.**

| Option | Verdict |
|---|---|
| Copy the missing checks into each place | That is how they came to differ. |
| A dry run, in which the command asks each validator | It needs a new call that release 0.8.0 lacks, and does not help `approve`, which is offline. |
| One pure function over what its caller knows | Chosen. `Decision::judge` takes the held chain, the remembered ones and, for a validator, its progress. |

The command calls it once for its own checkpoint and once for each validator, with that validator's memory and seal. It refuses only if too few would seal, since a liar can object to anything.
It keeps its own stricter checks of risk, which take a survey that no single validator has.

**Options for the seal.** Refusing only the one rival is not enough, because a third decision that builds on the rival would readmit the process an epoch later. Halting would cost an operator's visit.
The process now takes a new name when its epoch ends in another block than it has sealed. That is what a restart does, so no new argument is needed: only later drafts and a rejoin can bring it back.

**Wrong guesses.**

- The first design demanded that a loss keeps exactly the key that the checkpoint has. That refuses a second new key which only its order proves, and every validator with an older checkpoint would refuse a good draft. The rule is now that no key comes back which the known chain has replaced.
- A laggard cannot compare keys, since it would take the changes before the base for undone ones. It checks only recoveries, until the client has shown it the kept chain.

**Cost.** A decision's file carries the handoffs of the kept chain, so that `approve` can compare them offline. A member or a validator whose checkpoint holds an unrelated recovery refuses until it has the newest one.
Headers do not show what a half-sealed loss keeps, so the command can still miss that objection.
