# The tenth check

These are the results for the first fixes of 0.6.0, as they came. All runs were of release builds, as separate processes on one busy machine, mostly with 4 to 7 validators.
[The ninth check](the-ninth-check.md) has the last drills at 49 validators, which were not run again.

## The scripts that first showed the bugs

Models that wrote none of the code had written 96 scripts for the bugs of 0.5.0. None was changed, but the liars' patches were fitted to the new code.

| Build | Run | Failed |
|---|---|---|
| 9519281 | 86 | Three, all known issues: narrow lines, new disks at a switch out of `raft`, and named orders without a limit |
| 69399b9 | The eight that need a patched liar | None |
| 69399b9 | Two rival files of very different sizes | None |

One more needs a Rust program to be built, and only the fix's author ran it.

## New testing models

Three models looked for new bugs in the code as it was before the fixes, and found 16. Eight more then tried to break the fixes, and found 38 faults, among them regressions and
cures that covered only some cases. Those that are still open are among the README's known issues, but for a slow start of Python's `credits` for a member. Each mended one has its place in this journal.
No testing model has tried the mendings of those finds, other than some in storage and the clocks.

## A record of clients

A checker that shares no code with the product ran against 69399b9: seven validators for 60 s, starting under each protocol, with kills, pauses, harmed disks, cuts, switches, new keys and recoveries.

| Starting under | Answers | Faults | Lines that broke |
|---|---|---|---|
| `panel` | 108,320 | 20 | `credits`, `refusals` |
| `pbft` | 92,996 | 17 | `credits` |
| `hotstuff` | 118,938 | 29 | `credits` |
| `raft` | 108,514 | 25 | `credits` |

No payment was lost or made twice, and no chain forked.

- `credits` broke six times, each on a Python follower's timeout in an outage. The checker takes an error without a `cause` for `unavailable`, and `Unanswered` now has one that is `None`. So the fault is the checker's.
- `refusals` broke once in 19,692: a bare gRPC call got `unauthorised` just after a recovery, at a height where the chain shows its key as the owner. An earlier run saw two such answers after a pause of all validators.
  [The door judged by uncommitted state](../bugs/refused-by-a-proposed-key.md).

## Not done

- Two tests of clients that were made easier (8c8d1bf, 4dcbff0), and the drills' `--overload-ratio-min 2`, are not restored.
- Nothing ran with more than 49 real validators.
