//! Raft (Ongaro and Ousterhout, 2014), with pre-vote and check-quorum. It survives crashes, but no lies.
//! The log is a chain of proposals: a sequence is an index and a round is a term. Logs *rank* by their last
//! entry, term first.
//!
//! # Rules
//!
//! 1. **One vote a term.** Vote for one candidate in your term, and only if its log ranks no lower than
//!    yours. The vote is on disk before it leaves.
//! 2. **One leader a term.** Lead only with a majority of the term's votes, and never again in a term that a
//!    restart interrupted. The first leader of an epoch leads term 0 unelected, and saves that before it sends.
//! 3. **Only move up.** Replace your log only with one that ranks higher, is held whole, and is not of a
//!    later term than yours.
//! 4. **Acknowledge in the term.** Acknowledge only your last entry, only if it is of your term, and only
//!    from disk. A majority of acknowledgements commits the entry and all before it.
//! 5. **Trust no disk alone.** A start may follow a return to an old image of the machine. So move up to the latest
//!    term that peers report and cast no vote in it, and vote for no log, not even your own, that ranks below an
//!    entry which one of them has sealed.
//!
//! An entry is sealed only once it is committed, and always in round 0. Seals on an entry that was later
//! overwritten could be topped up into a certificate by members that turn liar after a switch. The core
//! casts no acknowledgement of a rival of what it has sealed, and finishes a switch by seals alone if such a liar takes the lead.
//!
//! # Safety
//!
//! A term has one leader (1, 2), which only appends, so a term's entries lie on one chain. Let a majority
//! acknowledge E in term t. Any later leader has the vote of one of them, cast after it acknowledged E (4),
//! when its log ranked no lower than E (3). So the leader's log ranks no lower either (1, 3). That log
//! contains E: if it ends in term t because the term has one chain, and otherwise by induction on terms.
//!
//! A validator that has forgotten its acknowledgement of E could break that. But E has a receipt only once a majority
//! has sealed it, and the reports for a start come from one of any majority. So that validator holds candidates to E (5).
//! A sealed entry is committed, so some validator of every majority can still be elected.
//!
//! # Departures from the paper
//!
//! - Entries are chained by hash and the core fetches what is missing, so there is no next index to probe.
//! - Acknowledgements go to everyone. Each validator sees the commit for itself, one message delay sooner.
//! - The core's watch on the leader takes the place of heartbeats. It also reports a leader that is alive but useless.
//! - Candidates stand in the order that the schedule prefers, and at random only when that fails.
//! - A candidate that is refused for its log fetches the better one, so the best placed validator can win.

mod election;
mod notes;
mod replication;
mod rules;
mod server;

use switchyard_protocol::{FaultModel, Protocol};

pub const PROTOCOL: Protocol = Protocol {
    name: "raft",
    model: FaultModel::Crash,
    votes: &[notes::ACKNOWLEDGE],
    panel_votes: &[],
    steady_leader: true,
    start: |start| Box::new(server::Server::new(start)),
};
