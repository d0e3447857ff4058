# Five faults of the operators' commands

A tester, a model, found these after 0.9.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One founder's address such as `::1:7409` passed every step of founding, and then every member's commands failed. `validator promote` posted such an address too. | `Host` checked only the characters. | It now asks the client's own parser. | `a_host_is_one_that_clients_can_dial` |
| `member post` took only the first certificate of a list, and so withdrew the others. | The file was read as one chain. | A file with several holders' certificates is refused. | `a_founded_network_admits_renews_moves_replaces_and_retires` |
| After a rollback, a suspended member could not repeat a retirement, which is the runbook's first step. | The command read an issuer's account only to print a warning, and failed with that read. | A failed read gives the warning as a possibility. | `a_suspended_members_client_can_draft_a_retirement…` |
| A new observer showed `archive_height` and `observer_height` as equal, at 0, for 7 s. The runbook takes that for a whole copy. | The metric was 0 until the archive had been read. | It is `NaN` until then. Leaving it out would have broken scripts that read it. | `a_recovery_keeps_a_payment_that_only_the_archive_held` |
| `status` gave no rate for an idle validator of 0.9.0. | Work after that release had made the field optional, and 0.9.0 sends no zero. | The field is as it was released. | `scripts/releases/deltas_beside_the_last.py` |
