# Standbys, roles, recalls and institutions

A model that wrote none of it read and tried the adapter's guard against copies, the warm standby, roles, issuing over HTTP, recalls, restrictions and institutions.
No trial paid twice, lost a payment or settled against a restriction. Each fault below was seen in a test before its fix.

## Found and fixed

- **The guard had stopped hearing two kinds of copy over a running index.** [Its new watch](../decisions/telling-a-reader-from-a-writer.md) missed a write through another hard link or a mapping during a commit, which the older one had caught.
  The adapter then read an older index as its own, and so could have paid a key again. The watch now also counts each close of a file that was open for writing, as the older one did.
  A query causes such a close too, so the contents decide: the seal must fit the rows, and must be that of the last commit. Each commit also checks that it builds on the one before.
- **A superseded adapter took over again.** It was paused while its standby was promoted, and woke after its institution's record had been opened. The new fence hid the one that the standby had raised,
  so it raised the new one and deposed the standby. It now looks at its key's own fence first.
- **A recall to a bank whose sponsor was suspended was refused, or given up after `PDNG`.** A record gives no address during a suspension, and that was taken for a bank that has left. The recall now waits.

## Options for the guard

| Option | Verdict |
|---|---|
| Stop at every close, as before | One query stops a bank until a restart. |
| Stop only if the main file is closed, or the log under another name | It misses a mapped write to the log, and a query without `-readonly` stops the bank. |
| Check only the log | A checkpoint may have carried foreign pages on, and the log may have begun anew before the close comes. |
| Check the whole file | Chosen. It hears all that either earlier watch heard. Requests wait as long as at a start, which on a large index can fail the liveness probe. With 100,000 lines in 12 MB, the next payment took 204 to 238 ms in place of 14 to 33, in a test build at a load of 170. |

## Tried without a finding

- Ten callers sent each key or `TxId` to either of two standbys with a `directory.toml`, through 28 faults: restarts that raced promotions, cut links, pauses, two promotions at once and restrictions.
  Both banks were enrolled meanwhile, and one changed its sponsor. The balances agreed with all 2,406 payments, and the payee got each of the 1,099 messages.
  A wiped validator and restarted ones then showed the same records, and the audit passed. A second run after the fixes, with 1,656 payments and 322 outside queries of the databases, agreed too.
- A loss undid a promotion, a change of sponsor and a restriction. Nothing settled before the overseer had resumed, and the undone key paid once. Either adapter can end up as the one that pays, which the manual now says.
- Restrictions of an account, a member and an institution each stopped whole and partial accepts over HTTP. New ledger tests cover linked lines, and a raise of an old fence in a proposal that is given up.
- A name that had issued or redeemed under one issuer did nothing under the next, in either direction.
- By reading, a recall cannot be forged without the sender's adapter, and a replay adds no second notice.

## Left as it is

- An institution's accounts freeze when its first sponsor retires without a successor, as its author said. A later successor frees them, and gains no power over them. That is now a known issue with an expected failure.
- An issue whose name has taken effect under another issuer gets `unknown` for good. `conflict` would invite a new name, and the message says what to do.
- By reading, a key whose fence is from before version 5 can no longer have it raised once all its accounts are an open institution's. No account can then be moved to it. The manual says how to avoid that.
