# The field's words in place of our own

**Problem.** A review of release 0.8.0 found that many comments read as riddles until one knew the project's private words. Several
words also had more than one meaning. A *line* was a payment or a network connection, and a *deal* a settlement or a broadcast. Six
types were called `Line`, six `Standing` and five `Pace`.

**Decision.** The code and the manual took the field's usual terms, all in one commit. The journal keeps the words of its day, so this
table translates the older entries.

| Older entries say | Today |
|---|---|
| door | admission queue |
| pace | proposal interval in the engine, congestion control in the transport, read limiter in the gateway |
| line, of a network | uplink |
| circle | relay group |
| parcel | payload |
| piece, of a parcel | shard |
| to deal, dealing, dealer | to disperse, dispersal, disperser |
| letter | event in the node, inbox message in the adapter |
| company | latest committee |
| heir | leadership transferee |
| loss, of blocks | rollback |
| the chain that stands | the canonical chain |
| stand-in | failover validator |
| errand | proxied request |

The types that shared a name now have their own.

| Old name | New names |
|---|---|
| `Line` | `Uplink` (engine), `UplinkShare` (gateway), `Connection` (client), `PeerQueue` (transport), `IssuerPath` (trust), `ResultRow` (command). The ledger's `Line` keeps its name. |
| `Standing` | `Fitness` (protocol), `CanonicalCheck` and `ValidatorHealth` (client), `ChainStatus` (archive), `Activity` (gateway), `PeriodBalance` (adapter) |
| `Pace` | `Intervals` (engine), `RoundTimes` (HotStuff), `CongestionControl` (transport), `ReadLimiter` (gateway), `SnapshotThrottle` (replica) |

**What kept its name.** Anything that a program or stored data may depend on stayed as it was: flags such as `--accept-loss`, settings,
metrics and their labels, JSON fields such as `letters`, SQL, domain separators, vectors, the Python API and the crate `door`. So did
one refusal that ends in "its chain stands", because clients of other releases compare its text. A snapshot still has pieces, since
those are not erasure-coded.

**Method.** A rename by hand would have collided with every open branch, so a script did it once the branches had merged. It parted each
file into code, comments and strings, and gave each folder its own rules. The model that wrote it read the changes in context, and added
exceptions. The planted bugs were planted in the old source, renamed with it, and taken out again as patches.

**What the first rules got wrong.** The compiler caught few of their mistakes, since a wrong word compiles. They turned a payment's
line into an uplink in the simulator's figures, a lost packet into a rollback, and a piece of evidence into a shard. Only reading the
changes found those. A comparison of the items that derive their names for serde or clap found one more, a flag's value in an example.
