# The promises after the last fix of 0.9.0

[The independent checker](the-promises-of-0-9.md) ran once more, on release builds of 3ceaeb85 and with this release's Python client. Only documents and comments have changed since.
**No check failed, among 218,598 answers.** One run met a known issue, which is a read that fails in a stall after too few validators have kept their file `epochs`.

The twelve runs ran side by side on one machine of 32 cores, once each. The first had 49 validators. `loss` has rollbacks, and `mixed` and `upgrade` run the real release 0.8.0 beside this one.
Their loads are light, so they do not check the night.

| Run | Seed | Seconds | Blocks under | Faults | Rollbacks | Answers | Not judged | Failed checks | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| 49 | 901 | 160 | panel 258, pbft 672, raft 107, hotstuff 798 | 33 | 0 | 6,305 | 0 | none | held |
| panel | 902 | 178 | panel 5565 | 27 | 0 | 17,842 | 0 | none | held |
| pbft | 903 | 176 | pbft 3528 | 37 | 0 | 12,893 | 0 | none | held |
| hotstuff | 904 | 176 | hotstuff 5044 | 28 | 0 | 15,734 | 0 | none (known issue: operations/runbooks x1) | held |
| raft | 905 | 168 | raft 5928 | 83 | 2 | 17,716 | 0 | none | held |
| liar | 906 | 173 | panel 3314, hotstuff 657, pbft 460 | 41 | 0 | 15,107 | 0 | none | held |
| loss | 907 | 192 | panel 3550 | 38 | 4 | 23,494 | 0 | none | held |
| switches | 911 | 170 | panel 1613, pbft 489, raft 2802, hotstuff 582 | 35 | 0 | 17,147 | 0 | none | held |
| mixed | 912 | 162 | panel 1851, raft 1852, hotstuff 850 | 36 | 0 | 14,780 | 0 | none | held |
| upgrade | 908 | 194 | panel 6831 | 30 | 4 | 28,192 | 0 | none | held |
| standby | 909 | 196 | panel 5167 | 41 | 4 | 24,732 | 0 | none | held |
| institutions | 910 | 204 | panel 3272 | 39 | 4 | 24,656 | 0 | none | held |

Each is `scripts/checker/run.py DIR --seed SEED --seconds 130 --checkpoints --clients bare:30,users:8,bank:6` with these options, which follow its name and the last digits of its seed.

```text
49 1 --validators 49 --seconds 110 --clients bare:10,users:2,bank:3 --faults process,network,disk,edge,switch,switch
panel 2 --protocol panel --faults process,network,disk,edge,keys,members,recover --doctor
pbft 3 --protocol pbft --faults process,network,disk,edge,keys,members,clock,issuer
hotstuff 4 --protocol hotstuff --faults process,network,disk,edge,keys,members,recover --archive
raft 5 --protocol raft --validators 5 --faults process,network,disk,edge,keys,recover
liar 6 --validators 7 --liar equivocate --faults process,network,disk,edge,switch,keys
loss 7 --faults process,network,disk,edge,switch,keys,members,issuer,loss --disasters 0.6 --lost-steps 3 --meddling 0.4
switches 11 --validators 5 --faults process,network,disk,switch,switch
mixed 12 --old-binary target/releases/switchyard-080 --faults process,network,disk,release,switch
upgrade 8 --old-binary target/releases/switchyard-080 --faults process,network,release,version,issuer,loss
standby 9 --standby --faults harm_adapter,harm_adapter,kill,isolate,resets,loss
institutions 10 --faults process,oversight,members,loss --disasters 0.3 --lost-steps 2
```
