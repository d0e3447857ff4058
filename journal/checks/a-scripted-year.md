# A scripted year

Membership, the archive, observers and rolling upgrades each had tests of their own, mostly on test networks. Nothing showed that one founded network
survives all of them in turn. `scripts/year` does that with the manual's commands, while four customers pay and keep a record. A model that wrote none of those parts wrote it.

The two switches for tests worked only on test networks. The build for tests now heeds them on any network, and a released binary is as before.
The load is light, about 16 payments a second, because each payment is a run of the command. That is deliberate: every run starts from its folder, as a stale client would.
A run took 40 s on four shared processors, with 655 payments. Three runs at once on a single processor took about 95 s each.

## What came up, in order

1. **The script's own mistakes.** A customer paid within the half second before validators had read its posted certificate. Then a client that had slept all year
   found nobody, because it had copied a `members.json` from before two members posted. The manual now says to refresh that file first. Both times the error named an arbitrary validator, and not the one whose cause mattered. That is still so.
2. **A later member could not rebuild its machine.** Its validator caught up, but its new client knew only the founders, who did not admit it. So it could never
   post its certificates. `init --replace` now asks for a `members.json` that has the member.
3. **A leaver's order ended as `unknown`,** though it could never take effect. It is now refused before it is sent.
4. **An empty folder passed for a new archive.** The archive was moved away while an archiver started, and that began a second one. The manual said that running processes
   notice lost entries, and they did not. They now fail until the entry that they last saw is back. A process that starts meanwhile still cannot tell.
5. **An archiver with a short history leaves a gap** in an archive that was restored from an old backup, even if another archiver holds those blocks. The audit names the gap, and validators
   do not prune across it. We left this, since refusing would stop all archiving where nobody has the blocks. The manual gives the order in which to start them.
6. **A newcomer's observer never got a snapshot,** in one of the three starved runs. Only one validator admitted it, so each survey waited out the other three. By then the offered
   snapshot was gone, and each failure doubled the wait, up to 16 s. Real snapshots can be 10 s apart, so this is not only the miniature's trouble. A survey that times out now asks for fresh offers.
   In four starts of 6 s each, such an observer had five failed downloads and two good ones before, and four good ones after.

## What the authors had left

| Matter | Outcome |
|---|---|
| Errands' shares waited for a restart | Mended. A network that had grown from 4 to 7 had two shares and two liars. |
| So do the lobby and the default buffer cap | Left. The lobby evicts strangers first and peers dial again. The cap is the same up to 64 members, and rises if it must. |
| With an archive, a start could not free a full disk | Mended. All disks fill at about the same time when the archive is down, so this was a stall. A start without room now reads back one stretch after another. On a real full file system, the validator stayed down while the archive did, and then went from 1,140 to 504 kB and voted. |
| An empty disk linked by the founders' keys | Mended where the file `epochs` survives. A new machine still starts from the genesis. |
| No liars across a change on real processes | `members/liars.rs` has two, and five more kinds passed it once each. It judges by one client's calls and an audit, since the drill's checker knows only the founders. |

Linking by remembered keys has a price, which a trial showed. If the only backup is a leaver's, empty disks used to copy it, and now `recover propose` says that they have no link to it.
They cannot tell that leaver from a forger. An operator can, and restores the backup on a present member's machine. We chose that one step over trusting retired keys. Restored backups still link by their own epoch.

## What held

- Random kills of one, two or all validators through an admission and a retirement, under each protocol. Under `panel` and `raft` the run went on to compare the record with the archive.
- A leaver that was frozen across its retirement, restarted, or wiped. It gave no stale balance, and exited by itself.
- Holds and deals of a leaver without a successor, before and after one was named. An account that the leaver had frozen stayed frozen.
- Two archivers that were killed at random, and an archive that was away for longer than validators keep blocks.
- An admission and a retirement on a network of release 0.6.0, and seeded mutations of the new orders.
