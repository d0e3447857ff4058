# Promise S11 beside release 0.8.0

S11 had gained two assumptions: no accepted gap holds the first payment, and a directory's `full_history` is true. A model that wrote neither rule compared both releases' code,
and asked whether 0.9.0 can pay twice in any history in which 0.8.0 could not. It found one for each assumption, and ran both on this release. What 0.8.0 does in them is from its code and its tests.

## An accepted gap: it could, and that is fixed

Release 0.8.0 gave up pruned blocks by itself, and this one does so only on its operator's word. Both ask for such blocks again each minute. But once a source had them after all, 0.8.0 paid nothing until it had read them.
This release read them in the background and paid on, so a key from the gap paid twice during the reading. `a_key_of_an_accepted_gap_pays_nothing_while_a_source_gives_its_blocks_after_all` showed that.

Now an accepted gap excuses only blocks that the adapter has asked for in vain since its start. It asks once at each start, and payments wait whenever an answer brings a stretch. The test covers a restart. A source that returns to a running adapter is covered only by reading.

| The first payment's block | 0.8.0 | 0.9.0 |
|---|---|---|
| The index has read it | Pays once | Pays once |
| A source gives it | Pays once, from the next time that it asks | The same, whether or not the gap was accepted |
| It is under five days old, and nobody gives it | Pays nothing | Pays nothing |
| It is older, and nobody gives it | Pays again | Pays nothing, or again if the gap is accepted |

So the promise can have the words of 0.8.0 again, and more. One difference is outside both promises: while a listed observer is silent, 0.8.0 waited for good, and this release goes on once its operator accepts the gap.

## A false `full_history`: it still can

The history is this. A bank pays a message without a UETR, and gets a new BIC within five days. Its operator replaces the BIC in the file, leaves `full_history = true` standing, and adds no `former_bics`. An adapter with an empty folder starts on that file, and gets the message again.
It pays twice, as `limit_an_adapter_with_an_empty_folder_believes_a_directory_that_leaves_out_a_former_bic` shows.

Release 0.8.0 had no such statement, and took that file. It asked the other adapters for former BICs, and searched its index by amount. So it knew an unchanged message, and an amended one if some adapter told it the old BIC in time. Its known issues listed the rest as ways to pay twice.

- With the very files that 0.8.0 took, this release does not start, and so cannot pay twice.
- With a true file it pays once in all those histories, including the two in which 0.8.0 paid twice.
- With a false one, every adapter that has had the earlier file refuses to start. An enrolled bank does not depend on the file.

So it takes a false statement and an empty folder together. That is still a history in which the promise is weaker.

We found two ways to close it, and built neither.

| Way | Why not |
|---|---|
| Bring back the questions to other adapters and the search by amount, only to add places to look | It would be as safe as 0.8.0, and harmless under a true file. But it undoes [the decision to delete them](../decisions/the-directory-states-each-banks-history.md), and the assumption would stay for an amended message. |
| Check the file against the chain | A line shows only a hash of its BIC and `TxId`. Only its message tells which BIC that was, so a new adapter would pay nothing while a payee is away. |
