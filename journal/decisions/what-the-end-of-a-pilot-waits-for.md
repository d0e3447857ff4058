# What the end of a pilot waits for

## The problem

A validator that has missed a change of keys under `raft` still believes a majority of the old keys. [With a replaced machine and later liars it could be that majority](../bugs/a-replaced-machine-forked-a-pilot.md).
Members cannot change while a switch out of `raft` is pending, so for them it was enough to judge the order. Keys can change then, and a leaked one must.

## The options for a key that changes after the order

| Option | Verdict |
|---|---|
| Refuse a new key while the switch is pending | A leaked key can fork a pilot, and would have to wait for a motion to cancel. Two orders that cross would still pass. |
| Let a new key cancel the switch | One member could undo what the others approved. It needs version 6. |
| Judge every era again at the last block | [Tried once for members](../bugs/a-pilot-that-changed-its-members.md). Restarts forget how far a dead member had come, and the chain stops where nobody can cancel. |
| Judge again, but let a restart keep the first judgement | Built, and undone. A peer of unknown height counted as having left the eras that ended before the switch was pending, and no others. [A tester halted the chain in three ways](../bugs/a-second-look-halted-the-end-of-a-pilot.md). |
| Judge again, with each peer's highest height on disk | Not tried. A wiped disk or a new machine knows no heights, and a member that truly missed the key and then died would still halt the chain for good. |
| Judge only the order, and let the command check a later key | Chosen. The fork stays open for such a key. |

The first form of the second look still forked when a key overtook the order. The new machine had never heard the laggard, so it sealed, and one seal releases all. We then let a validator with a newer key take nothing for granted, and a restart of any other still forked.

We guessed wrongly that the command's count of voters would keep the chain from ever waiting. But the command counts who votes now, and the second look counted what could be remembered later.
Any wait at the last block has the same flaw: no order can be taken there, so nothing ends it if the awaited member is gone. The halt took one dead member and a rolling restart.
The fork takes a new key after the order, a cut-off member, an old machine that runs on, and a later liar. Release 0.9.0 has it too. So the halt was the worse bug.
A sound fix has to decide while orders are still taken. The ledger could put the switch off until enough keys have signed in the new era, which changes execution. We have not built that.

The switch also no longer waits for newcomers or new keys. They cannot sign in the earlier era, so waiting for them gained nothing.

## What it costs

A switch out of `raft` is refused while too few of the other keys are known to have seen a new one. Among five, one replaced key and one member that has been down since are enough. That member must return or get a new key.
While the switch is pending, `validator rekey` refuses unless as many others vote as the switch needs, which is 41 among 49. If those see the key, the rest and the liars are no majority of the era that it ends.
`--accept-stall` overrides that, and the refusal names the risk.

## What remains, and why

Take an earlier era with n keys, whose majority is q, and f later liars. The order is taken in two cases.

1. So many of the keys that stayed have left that era that all others and the liars are fewer than q. Nothing can then be certified there, whatever runs on.
2. All the keys that stayed have left it. A rival then needs q - f machines with replaced or retired keys: 9 among 49, and at least 2 among 4 or more. With fewer running, there is none.

**No rule covers q - f such machines.** Let them be cut off before their keys are replaced. To the others they look dead, and a pilot that has replaced dead machines must be able to end. The old machines have heard nothing.
When f liars show them old disks, they see exactly what they would if the other n - q validators had crashed and nobody lied. `raft` promises progress then, so they certify a rival.
Only a pilot that never ends after q - f replacements avoids it. `limit_two_replaced_machines_that_run_on_continue_a_pilot_with_a_later_liar` shows it among five.

**Nor does any rule cover two machines with one key.** The copy that was cut off signs what the other would refuse, and no message tells them apart. It is one more liar.

**Two gaps are no impossibility.** Both need an old machine that runs on, and a liar. A validator of release 0.9.0 takes the order without looking at keys. The simulator cannot run that release, so this rests on reading.

And no validator waits for those that miss a key which is replaced after the order was judged. The command's check does not help if it is overridden or not used, if a voter is cut off just after it, or if the key overtakes the order.
`known_bug_a_key_that_is_replaced_while_the_end_of_a_pilot_is_pending_lets_its_old_machine_fork` and `known_bug_a_key_that_overtakes_the_order_to_end_a_pilot_lets_its_old_machine_fork` show it.

**Two leads rest on a tester's reading, and nobody has run them.** The order's check compares a peer's bare height, which it may have reached on a chain that a rollback has since given up. And a rollback's decision that leaves `raft` looks for no laggards at all.
