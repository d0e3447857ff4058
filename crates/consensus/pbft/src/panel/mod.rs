//! PBFT in which only a *panel* of validators near the leader prepares. Everyone still executes and seals.
//!
//! PBFT asks one thing of prepare quorums: that two in one view share an honest validator. Among all 49 that
//! takes 33. Within one panel P it takes `(|P| + f) / 2 + 1`, which is 19 of 21. So the prepares need not cross
//! an ocean, and travel outward just behind the proposal. Certificates, claims and the view change are PBFT's.
//!
//! # Rules
//!
//! PBFT's six rules stay. A proposal's memo names its panel and, if it is a *handover*, the next panel. A panel
//! of everyone is *wide*, and any other is *narrow*.
//!
//! 7. **Open wide.** The panel of a view's first proposal, and of an epoch's, is everyone. So is that of a first tip
//!    that is prepared again (1).
//! 8. **Inherit.** Any other proposal has its parent's panel or, if the parent is a handover, the next one that
//!    the parent names. Take a child as your tip (1) only if its memo says so.
//! 9. **Wait for the handover.** The old panel prepares a handover. Take its child only while you hold that
//!    prepare quorum, or the handover's certificate.
//! 10. **Members prepare, and all seal.** A prepare names its proposal's panel, and counts only from a member.
//!     A seal names no panel, so a certificate is a quorum of all validators.
//! 11. **Narrow after a certificate.** Take a handover only once a proposal of this view is certified.
//! 12. **Check for yourself.** Lock and commit on a narrow quorum only once you hold its proposal and have found
//!     the proposal's time right.
//!
//! # Safety
//!
//! The argument holds even if all f liars sit on the panel.
//!
//! *A quorum names the true panel.* A panel's quorum has more than f signers, so the first quorum for a proposal
//! has an honest signer that prepared it again, which is wide, or took it as a child, under rules 7 to 10. That
//! signer's tip was itself a child taken so, or lay at or below an older quorum. By induction on time, all of the proposal's ancestors
//! in the view have true memos. Each handover among them has an older quorum of its old panel, since the first validator to
//! take its child held that quorum, or a certificate which could as yet rest on no other (9).
//!
//! *One view's prepare quorums lie on one chain.* Take the lowest quorum A that has a rival quorum at or above it, and the
//! rival B that was the first to form. Neither branch has a handover of this view between the fork and its end: that
//! handover would have a quorum, and would be a lower A or an older B. So A and B have the same panel: the one named by the
//! last handover that they share in the view, or else everyone (7, 8). Two quorums of one panel share an honest member,
//! and PBFT's argument goes on from there.
//!
//! *Later views keep what was committed.* PBFT's argument stands as it is. It needs only the above, and that a
//! quorum of seals and a quorum of claims share an honest validator (10).
//!
//! Rules 11 and 12 are not needed for that. A narrow quorum may have one honest signer, and rule 12 keeps the
//! others from resting on its disk and its clock alone. Rule 11 lets only one view at a time pin memory with
//! such quorums, since a certificate clears away the older views' forks.
//!
//! # Liveness
//!
//! PBFT's argument stands as it is. A turn of the backstop is a view, so it opens wide (7), and its holder names no
//! panel while work is overdue. The rest of this section only makes the network quicker.
//!
//! A few members that fail together stall a narrow view. Validators then ask for a new view under the *same*
//! leader, which opens wide and so needs no more than PBFT does. The network stays wide for a time that grows with
//! each relapse and outlasts the epoch, and validators complain of a leader that narrows too soon.
//! The leader replaces lost and late members by handover, so that they seldom add up to a stall.

mod chair;
mod narrow;
mod rules;

pub(crate) use chair::Chair;
pub(crate) use narrow::Narrow;
pub use rules::Seating;
use switchyard_protocol::{Protocol, backstop};

use crate::notes::PREPARE;
use crate::replica::Replica;

pub const PROTOCOL: Protocol = Protocol {
    name: "panel",
    panel_votes: &[PREPARE],
    start: |start| backstop::wrap(start, |start| Replica::new(start, &PROTOCOL)),
    ..crate::PROTOCOL
};
