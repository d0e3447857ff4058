# Members' records and a leaver's accounts

Release 0.6.0 fixed its members at founding. A move took an edit of `peers`, `network.toml` and `api-ca.pem` by each of the 48 others, and a machine that
was set up from the founders' draft could not find a member that had moved. The choices below were made by reasoning and arithmetic. None was timed against its alternative.

## A leaver's accounts

| Option | Cost |
|---|---|
| Rewrite each account's member | 6 million cells in one block, or a migration over many. Feeds, statements and the short genesis all assume that an account's member never changes. |
| Show the successor as the account's member | No cells change, but "which accounts are member 12's" then depends on the height, in every witnessed answer. |
| **Keep the number, and record who cares for it** | The successor reads two feeds. |

The members whose accounts are frozen are listed in a header extension. Every proof of an account is checked against a header, so it shows the freeze
without another path. A network that has no records pays no bytes, and one that has pays 42 a header, and 2 more for each frozen member.

## Certificates

| Option | Why not |
|---|---|
| PEM lists on the chain | About 600 bytes a certificate. One member's authority would vouch for every other's host name, and one member's broken file would spoil everybody's list. |
| **Fingerprints** | Authorities stay in files. They need no edit for a renewal anyway. |

A fingerprint holds for one member's validator, so the host name need not be checked, and a move needs no new certificate.

## How clients hear of a change

Records in the epoch's configuration would have put every address into every later receipt. Polling would cost an idle client calls, and never
reach a command that lives for 40 ms. The header's digest of the roster costs neither, and the first answer that shows a new digest waits one round trip for it.

## What failed

- `members.json` at first gave only addresses. With all founders retired, a new command still asked only the founders, and reported that no validator answers.
  The file now also says whom to ask, until the client has proved that epoch itself.
- A replaced machine was to learn the addresses by catching up. Among four members, with one moved and one admitted later, it heard a single peer. A new machine copies no chain
  on so few peers' word, so it never learnt them. It now asks its peers for directions, one after another.
- `testnet` waited for ever for an early leaver to stop, because the members that would have dismissed it had retired too.

## One run under load

Seven validators of a test build shared four cores with `bench`, at 2,000 transfers/s for 30 s, on a machine that was busy with other work. One member was admitted, the leader
was retired without a successor, and its accounts were thawed. None of 59,763 transfers was refused or unanswered, 632 were declined by the ledger, and the replay found no wrong answer.
The longest wait after the first 5 s was 223 ms. The admission fell within that warm-up, whose worst second had a p99 of 526 ms.
