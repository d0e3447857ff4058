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
| Judge again, but let a restart keep the first judgement | Chosen. A peer of unknown height counts as having left the eras that ended before the switch was pending, and no others. |

Our first form of it still forked when a key overtook the order. The new machine had never heard the laggard, so it sealed, and one seal releases all. Now a validator whose key is newer than the last judged era takes nothing for granted.

The switch also no longer waits for newcomers or new keys. They cannot sign in the earlier era, so waiting for them gained nothing.

## What it costs

A switch out of `raft` is refused while too few of the other keys are known to have seen a new one. Among five, one replaced key and one member that has been down since are enough. That member must return or get a new key.
If the key is replaced while the switch is pending, the chain waits at the switch's height instead, until the member returns with its key. The command that replaces a key counts the other voters through a pending switch beforehand.

## What remains, and why

Take an earlier era with n keys, whose majority is q, and f later liars. The switch goes ahead in two cases.

1. So many of the keys that stayed have left that era that all others and the liars are fewer than q. Nothing can then be certified there, whatever runs on.
2. All the keys that stayed have left it. A rival then needs q - f machines with replaced or retired keys: 9 among 49, and at least 2 among 4 or more. With fewer running, there is none.

**No rule covers q - f such machines.** Let them be cut off before their keys are replaced. To the others they look dead, and a pilot that has replaced dead machines must be able to end. The old machines have heard nothing.
When f liars show them old disks, they see exactly what they would if the other n - q validators had crashed and nobody lied. `raft` promises progress then, so they certify a rival.
Only a pilot that never ends after q - f replacements avoids it. `limit_two_replaced_machines_that_run_on_continue_a_pilot_with_a_later_liar` shows it among five.

**Nor does any rule cover two machines with one key.** The copy that was cut off signs what the other would refuse, and no message tells them apart. It is one more liar.

**Two gaps are no impossibility.** A validator of release 0.9.0 takes the order and seals the last block without looking at keys, and one seal releases the rest.
And if a key overtakes the order, which must then be on its way for the whole change, a validator that has restarted since it last heard the laggard seals too.
Closing that needs each validator to keep its peers' heights on disk, or the stall above. Both gaps also need an old machine that runs on, and a liar. `known_bug_a_restart_ends_the_wait_for_a_key_that_overtook_the_order` shows the second. The simulator cannot run release 0.9.0, so the first rests on reading.
