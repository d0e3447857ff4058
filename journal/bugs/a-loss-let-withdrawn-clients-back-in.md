# A loss let withdrawn clients back in

**Found by** a model, in [earlier checks](four-bugs-of-long-service.md#a-loss-undoes-posted-records).

**How it showed.** After a recovery from backups, validators admitted client certificates that members had withdrawn since.

**Cause.** The members' records are kept only on the chain.

**Fix.** A machine notes each withdrawal in `withdrawn.json`, beside its mark. It refuses that certificate while its chain lacks the withdrawal, until the member posts a changed list that names it. The file only ever refuses, so a thief's record on the lost chain admits nobody.

**Test.** `a_withdrawn_client_stays_out_after_a_loss`. A run against release 0.7.0 failed.

**What is left.** A new machine has no such file. Before version 4, renewed certificates, addresses and the validators' own certificates still go back. From then on, [a loss keeps the posted records](a-loss-gave-authority-back.md) of which a validator has the proof.
