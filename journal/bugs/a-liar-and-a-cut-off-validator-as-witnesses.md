# A liar and a cut-off validator were enough witnesses

> Superseded by [Freshness is a proof](../decisions/freshness-is-a-proof.md).

**Found by** a model that tested the first fixes of the clients, with no proxy.

**How it showed.** A liar took part in a recovery and kept its old machine running. An honest validator that heard only that machine still called its chain confirmed.
The two showed undone receipts, balances and credits to clients that reached everybody, and reruns were called settled with nothing paid.

**Cause.** The clients took f + 1 witnesses, so that one is honest. I had kept that number without asking whether an honest witness must know of the recovery. It need not.

**Fix.** They now take as many as can have missed a recovery, plus f + 1. That is 33 of 49, and one of them is an honest sealer. Under `raft` nobody lies, and it stays 17.

**Tests.** `the_liars_and_all_that_can_have_missed_a_recovery_do_not_show_that_a_block_stands`, and its like in Python's `test_recovery.py`.

**Cost.** Without a quorum, the clients show no old block or receipt either, unless they are told to trust one validator. The shared question takes 33 signatures.
