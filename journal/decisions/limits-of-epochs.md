# Limits of epochs that stay

A model weighed each of these again, and built no fix. Each has a test that is expected to fail.

## No rule can remove these

Each row gives two runs that look the same to whoever must act.

| Limit | The run that looks the same |
|---|---|
| Cut-off leavers of a `raft` pilot continue its chain with later liars. | The leavers and the liars hear just what a true majority would whose peers are down, and `raft` must go on then. The others hear just what they would if the leavers had stopped, and a dead leaver must not keep them in `raft` for good. |
| Old machines mislead a client that hears no new one. So do an absent founder, an undone newcomer and a liar. | The silent validators are down, and [nobody has recovered](three-limits-that-no-rule-removes.md). |
| A silent liar keeps the survivor of an unrelated recovery from halting. | Among four, two peers show the other recovery. One of them lies, the other was left behind, and the survivor's own chain stands. |
| Under `raft` among three, one wiped disk and one restart need an operator's word. | The restarted disk is an image, and it had sealed a later block with the wiped one. Going on would undo that receipt. The same holds for 24 of 49. |
| A peer that names a stranger in a later epoch is not convicted at once. | The peer is honest, and has seen an admission first. |

A switch out of `raft` must likewise wait for 41 of 49. With 40, the nine that missed it and 16 liars would be a majority of the old epoch.

## These could be fixed

| Limit | What it would take |
|---|---|
| A running client misses a recovery, a retirement or a new key for 5 s. | Every answer would have to ask all 49 addresses, and wait for the most distant. Any cheaper rule leaves a window. |
