# Shortening the manual

**Problem.** Leaving the generated references aside, the manual had grown to 53,000 words. Each fix had added a sentence
to whichever page was nearest, so the guides mixed first steps with rare cases, repeated the known issues, and used
private words before explaining them.

**Options.** Deleting whole pages would have been quick, but every page holds steps that somebody needs. So each page
was rewritten instead, by these rules:

- A known issue stands only in its own list, an error's meaning in the generated reference, and an old release only in
  the two pages on upgrading and in the changelog.
- The adapter's guide is for callers, and all that its operator needs is on one other page. The directory of banks and
  the exact rules of ISO 20022 are references.
- How a mechanism works belongs beside its code or here.
  [The argument for changes and recoveries](why-changes-and-recoveries-are-safe-together.md) moved here whole.

**Cost.** An operator who meets one of the rare cases below has the command's message, and no longer a paragraph.

## What the manual no longer explains

All of this still held when it was moved.

**Stopping.** `switchyard stop` takes turns of 4 s by the validators' common clock. Two validators can link as long as
either has the other's address.

**New machines and clients.** A validator reads the checkpoint beside its genesis, and then links to no replaced key. On
a new machine it listens for 3 s before it copies anything, so that one honest validator can expose a false chain. It
also waits until a quorum vouches for the newest keys it knows, all its peers have spoken, or a decision names it. A
client asks every address in its `network.toml`, even that of a member which its chain has retired. `recover submit`
waits 7 s before it reports success, so that every running client has asked about recoveries again.

**Rollbacks.**

- A decision lapses once the validators that it names restart, or the chain goes on.
- The last kept blocks may be ones that a validator had only sealed. The rollback lists their hashes, so that every
  checker can tell them from their rivals.
- An order that an earlier rollback has undone stays undone. If it gave an account a new key, the account is frozen,
  provided that more validators than can lie have its proof.
- `propose` keeps no retirement while an exit from `raft` is pending, and refuses instead.
- Members that were admitted after a rollback do not count among the 33 that an issuer waits for.
- A holder of blocks that are older than the keys must run 0.9.0 to show their ancestry. No hashes tie the blocks of
  versions 1 and 2, or those before a hole in the log. A validator that copies them with `--trust-backups` counts as a
  holder itself.
- Under `raft`, a disk counts as its validator's own only once that validator votes.
- A fence names the last rollback before its raise, so none repeats or comes back.

**Statements and feeds.** The payee of a refused line gets a row unless the status is `linked_failed` or
`unknown_account`. An order that opens several accounts gives each a `notice`, and their member one for the whole order.
With `--member` or `--validator`, `credits` checks whole blocks, so its work grows with the network's traffic. After
`--until-height --json` it prints the `next_height` and `last_block` to resume with.

**The adapter.**

- It drops an entry only after it has also run for `keep_days` since storing it, so a wrong clock deletes nothing.
- It checks each page of its database against a checksum in memory, and refuses at its start a database whose parts are
  from different moments.
- A new index reads the last five days whole, and only the keys of earlier blocks since version 3.
- If an account gets another key, the adapter turns to another account that pays with the listed one.
- A standby's copies are encrypted under the salt. No payment waits for them, so it asks the payers for the last
  moment's messages.
- An adapter of 0.8.0 that still runs could call a repeat a duplicate, so a new one that takes over pays no ISO 20022
  message in its first five seconds.
- On `SIGTERM`, an open read gets `unavailable` after 1 s, and a payment `unknown` after 15 s.
- A payee takes a message only if its payment joins accounts of the two banks that it names. A former account counts for
  five more days because some adapters get the new directory late.
- A submission's id shows whether its message has a UETR. An inbox message lacks the other transactions, their totals,
  the envelope, comments and processing instructions.

**Institutions.** Validators admit a certificate within a second of its post. A feed takes each block's rows from one
source and checks them against the header, and blocks up to the record's opening rest on witnesses. A list that pays
from an institution's account shows it a hash of the whole list, and a fenced submission cannot mix its accounts with
others. A sponsor can list any certificate for its own institutions. An adapter reads from the bank's first account if
`account open --institution` has opened them all, and otherwise from the genesis.

**The archive.** A download is given up after 30 s of silence. A pruning machine reads each snapshot's objects once,
again when the store lists them differently, and each time the 16 MiB of names that it read longest ago. An archiver
that prunes keeps 32 MiB free in `data/reserve`, so that it can write what it holds when its disk fills. It begins an
archive only once every source has said that it has nothing older. A damaged snapshot only makes statements start from
an earlier one, and a false entry of the index changes no answer.
