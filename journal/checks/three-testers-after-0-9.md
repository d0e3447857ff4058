# Three testers on the work that followed 0.9.0

Three testers, all models, each had about an hour on commit bcd08586. They shared a crowded machine, and had not read the journal.

| Part | What ran | Finds |
|---|---|---|
| The core | 16 records with about 289,000 checked answers and 13 rollbacks, among 4 to 14 validators and once among 49. All four protocols and switches, power cuts, disk faults, cuts, pauses, wrong clocks, changes of members, and three mixes of liars. | 2 |
| Clients and adapters | About 3,700 payments through adapters of two releases and through rollbacks, 481 payment files under faults, 3,372 Python jobs with wrong clocks, 10 feeds through rollbacks, and 66 variants of files. | 4 |
| Operators' tools | 54 commands in four pairings of releases, three mixed networks with 7,887 named payments, nine recoveries, and 63 damaged archives, certificates and geneses. | 8 |

No confirmed payment was lost outside a rollback, none was paid twice, and no chain forked. Two testers found that one expired hold split that commit from the released 0.9.0, since it salted releases in version 5. Version 6 now has the salt.

The core's checker met three known bugs: long receipts, overrun timeouts, and `idle` after a restart. It had three mistakes of its own, which were mended. One failure was not traced to the end: under `raft`, observers said `behind` and adapters gave 504 for about 10 s during a hung disk. They had lagged before it, at a load of 100, and a lighter run with two hangs held.

## Leads that nobody has followed

- A lagging observer may hold up the adapters that prefer it.
- `is_receiving` in `dispatch` may let a liar delay a failover by seconds.
- For a settled id whose block is pruned, `receipt --id` exits with 1 and `outcome` with 4.
- A member id of a proprietary clearing system is matched with a directory's bare id.
- `pay_unnamed` ends as `paused` for good during a suspension, and a file's claims may ignore `--fence`.
- A promoted machine lacks `withdrawn.json`, and `member join --observer` may not check the observer's network.
- A suspended member's own client gets `paused` from another validator, with no failover to its own.
