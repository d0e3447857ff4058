# What the withheld votes left

A model tested [the cure for forgotten names](a-forgotten-name-through-a-liar.md) on honest networks. These finds are open, and no cure has been tried. The cure stays, since paying twice is worse than waiting.

| Find | Cause | To try |
|---|---|---|
| One rerun at a validator that lacks the name holds up all its payments for 69 s. So does `accept_lost_names` at one validator alone. | Its later batches wait for the one that its peers doubt. | Count a doubted batch as met. |
| A restart beside a dead validator holds up named payments for 9 s. | A start waits for the silent peer, although enough whole copies are on its disk. | Count those copies at once. |
| `submit` calls unpaid lines `settled`, if a program began the list under 0.3.0 in other parts. | The command takes a further payer's old record for that payer's own part. | Tell the two apart in the answer. |

Only the first has a test: `known_bug_a_rerun_that_only_its_origin_passes_holds_up_that_origins_later_payments`.
