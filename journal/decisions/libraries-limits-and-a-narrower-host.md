# Libraries for the command's work, one set of limits, and a narrower host

A review of 0.8.0 found that the command held recovery, audits, payment files and motions, that two limiters were each written several times, that a Byzantine module wired the backstop by hand, and that `types` mixed the chain with money.
These refactors answer it. None was meant to change an output, an exit status or a byte.

## The command

Four libraries in `crates/procedures` now hold that logic, and a fifth, `user-io`, what they share. `scripts/check-layers.sh` keeps `clap` and printing out of them.

- **They return the command's own `Report` and `Failure`.** Typed errors for each library would serve programs better. But every message would then have to be mapped back to its code and status, and one slip there tells a script that nothing was sent. So a library's messages still name the command's options.
- **Options are plain structs.** Deriving `clap` in the libraries would have saved about 60 lines, and left the parsing there.
- **Progress goes to a function that the program registers,** since warnings arise deep inside a recovery or a replay.

Sending a single order or payment, statements, `status`, founding and the import of old names are still in the command.

## The limits

The crate `limits` has the token bucket, `Debt`, for any clock. The engine, the transport and two limiters of the gateway use it. The client's budget of retries stays apart, since answers fill it as well as time, and so does the ledger's ration of posts, which is part of the replicated state.

`Allowance` now counts the adapter's connections as well as the gateway's. The two rules for choosing which connection to close stay apart: the adapter tells strangers from callers with tokens, and the gateway has only clients with certificates. One rule would change whom a flood shuts out.

## The host and the backstop

`Host` had grown to 19 methods, of which nine only report. It has 11, and `Host::conditions` gives the reports.
The plan was a plain struct, and it was dropped before it was built. `trails` looks at every peer, and each look may rank all of them again, while a step asks for cheaper reports several times. So `Conditions` is a trait, and each report is still worked out on demand.

A wrapper around `Module::step` would have changed behaviour, because both modules consult the backstop in the middle of a step: after they take the event, and before they propose or vote.
So `backstop::wrap` takes a `Steerable`, whose step has those two halves. It hands the summons to the module's checkpoint, since PBFT and HotStuff store it in different places. A module still has to let the holder lead, to leave it alone, and to send proposals past the relays.

The simulator's full traces were compared before and after these changes and the bucket's. They were those of seeds 0 to 47, plain and improvised: 96 runs and 2,350,000 lines. 27 runs began under `panel`, 27 under `pbft`, 24 under `hotstuff` and 18 under `raft`, and 14 reached a turn of the backstop. Only the line with the elapsed time differed.
All planted bugs still apply. The eight that the backstop's scenarios must catch were planted again, and caught.

## The types

`types` has the modules `chain` and `ledger`, and every type keeps its path at the root. Two crates would make the wall real, but the two sides refer to each other: a block holds submissions, and a member's order holds a motion about the next epoch.

Source files name the types that they import. Tests may still use `*`, and `legacy` passes all types on under its own formats. The names came from clippy's `wildcard_imports`, which lists traits that are not needed and skips tests, so a second pass followed the compiler's complaints.

## What was left

- The Python launchers of networks are still four. One cuts links in network namespaces, one founds a network machine by machine, and two run `switchyard testnet`. Merging them would have changed the fault tests just before a release.
- The longest repeated passages are those that `legacy` shares with `ledger`. That copy is frozen on purpose.
- A search by name found no public item without a user. Nearly all code that mentions a release before 0.8.0 reads its data, or keeps its names from paying twice, and none of it was deleted.

## The cost

| Lines of Rust | 0.8.0 (87d85ec5) | Before (c05d11eb) | After |
|---|---|---|---|
| `crates/cli/src` | 17,454 | 20,497 | 10,727 |
| `crates/procedures` | 0 | 0 | 10,137 |
| The product, without test files, examples and `crates/testing` | 129,585 | 155,396 | 156,699 |
| All | 214,572 | 254,208 | 256,588 |

The last column includes the other changes of the same day. The refactors made the source larger, and not smaller: by about 540 lines for the libraries with their manifests, 70 for the limits and 120 for the host. Named imports add about 800.
The goal of a source no larger than that of 0.8.0, apart from new features, was not measured by feature, and these changes did nothing towards it.
