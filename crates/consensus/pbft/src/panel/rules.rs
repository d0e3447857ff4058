//! The panel's numbered rules, and the memo that they speak of.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_protocol::*;

use crate::notes::PREPARE;

/// What a proposal's memo says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seating {
    /// Who prepares this proposal.
    pub panel: Panel,
    /// In a handover, who prepares its child.
    pub handover: Option<Panel>,
    /// Who proposes its child, unless the view has had only its first leader. If present, it ends the memo.
    #[borsh(skip)]
    pub transferee: Option<ValidatorId>,
}

impl Seating {
    /// An empty memo stands for everyone, with no handover. None if it names a validator that does not exist.
    pub fn read(mut memo: &[u8], committee: Committee) -> Option<Self> {
        let mut seating =
            if memo.is_empty() { Self::default() } else { Self::deserialize(&mut memo).ok()? };
        if !memo.is_empty() {
            seating.transferee =
                Some(borsh::from_slice(memo).ok().filter(|&transferee| committee.has(transferee))?);
        }
        (is_within(seating.panel, committee) && is_within(seating.handover.flatten(), committee))
            .then_some(seating)
    }

    pub fn memo(self) -> Vec<u8> {
        let transferee = self.transferee.as_ref().map(encode).unwrap_or_default();
        if self == Self::default() { Vec::new() } else { [encode(&self), transferee].concat() }
    }
}

pub fn is_within(panel: Panel, committee: Committee) -> bool {
    panel.is_none_or(|members| members.iter().all(|member| committee.has(member)))
}

/// Rules 7 and 8: the panel of a child, in `view`, of a `parent` with this `seating`.
pub fn panel_of_child(view: Round, parent: Place, seating: Seating) -> Panel {
    if parent.round < view { None } else { seating.handover.unwrap_or(seating.panel) }
}

/// Rule 9, for a validator with this `lock` and `anchor`.
pub fn may_extend(view: Round, parent: Place, seating: Seating, lock: Place, anchor: Place) -> bool {
    parent.round < view || seating.handover.is_none() || parent.id == lock.id || parent.id == anchor.id
}

/// Rule 10: what `me` signs for a proposal with this `panel`, if anything.
pub fn prepare(me: ValidatorId, proposal: Place, panel: Panel) -> Option<Statement> {
    let statement = Statement { claim: panel.map_or(Claim::None, Claim::Panel), ..proposal.vote(PREPARE) };
    statement.may_be_signed_by(me).then_some(statement)
}

/// Rule 11.
pub fn may_hand_over(view: Round, anchor: Place) -> bool {
    anchor.round == view && anchor.sequence > Sequence(0)
}

/// Rule 12, for the subject of a narrow quorum.
pub fn is_checked(prepared: Place, host: &dyn Host) -> bool {
    host.is_ready_and_timely(prepared.id)
}

/// The panel that a prepare quorum names.
pub fn panel_of(quorum: &Quorum) -> Panel {
    if let Claim::Panel(panel) = quorum.statement.claim { Some(panel) } else { None }
}
