//! Lies about who is to lead next within a view.

use std::collections::BTreeMap;
use std::time::Duration;

use switchyard_engine::wire::Message;
use switchyard_pbft::panel::{self, Seating};
use switchyard_types::{
    EpochNumber, Proposal, ProposalContent, ProposalId, Quorum, Round, SEAL, Sequence, Signature,
    ValidatorId, ValidatorSet,
};

use super::Lie;
use crate::pen::Pen;

/// How many proposals pass between two lies at most.
const GAP_MAX: usize = 12;
const DELAY_MAX_MS: usize = 250;

/// Names different transferees to two parts of the network, or a transferee to one part only, and goes on proposing. The liars
/// lend it their keys, and it completes every prepare quorum that it can, also on the chains of honest transferees.
#[derive(Default)]
pub struct Bequeath {
    will: Option<Will>,
    /// The prepares in the will's view.
    prepares: BTreeMap<ProposalId, BTreeMap<ValidatorId, Signature>>,
}

struct Will {
    view: (EpochNumber, Round),
    sequence: Sequence,
    first_part: ValidatorSet,
    /// Whom the proposal names to the others, and to the first part.
    transferees: [Option<ValidatorId>; 2],
    /// What each part has been shown in place of that proposal.
    shown: [Option<ProposalId>; 2],
    delay: Duration,
}

impl Will {
    fn draw(pen: &mut Pen, view: (EpochNumber, Round), from: Sequence) -> Self {
        let others = pen.others();
        let order = pen.dice.sample(others, usize::MAX);
        let (count, rival) = (1 + pen.dice.below(order.len()), order[pen.dice.below(order.len())]);
        let delay_ms = if pen.dice.percent(25) { pen.dice.below(DELAY_MAX_MS) } else { 0 };
        Self {
            view,
            sequence: Sequence(from.0 + pen.dice.below(GAP_MAX) as u64),
            first_part: order[..count].iter().copied().collect(),
            transferees: [pen.dice.percent(50).then_some(rival), Some(order[0])],
            shown: [None; 2],
            delay: Duration::from_millis(delay_ms as u64),
        }
    }

    /// What `peer` gets in place of the `truth`. After the will itself, the liar claims that it is its own transferee.
    fn version(&mut self, pen: &Pen, peer: ValidatorId, truth: &Proposal) -> Option<Proposal> {
        let part = usize::from(self.first_part.contains(peer));
        let (transferee, seating) =
            (self.transferees[part]?, Seating::read(&truth.memo, pen.cast.committee)?);
        let naming = |transferee, parent| {
            let memo = Seating { transferee: Some(transferee), ..seating }.memo();
            Proposal::new(ProposalContent { parent, memo, ..(**truth).clone() })
        };
        match truth.sequence.0.checked_sub(self.sequence.0)? {
            0 => Some(naming(transferee, truth.parent)).inspect(|its| self.shown[part] = Some(its.id())),
            _ => Some(naming(pen.cast.me, self.shown[part]?)),
        }
    }
}

impl Lie for Bequeath {
    fn hear(&mut self, pen: &mut Pen, from: ValidatorId, message: Message) -> Option<Message> {
        if let Message::Vote { epoch, statement, signature, .. } = message
            && statement.slot.kind != SEAL
            && pen.cast.honest.contains(from)
            && self.will.as_ref().is_some_and(|will| will.view == (epoch, statement.slot.round))
        {
            let signatures = self.prepares.entry(statement.subject);
            let signatures = signatures.or_insert_with(|| pen.sign_by_all(statement).into_iter().collect());
            if signatures.insert(from, signature).is_none()
                && signatures.len() == pen.epoch.signers_needed(&statement)
            {
                let signers = Vec::from_iter(signatures.keys().copied().filter(|&its| its != pen.cast.me));
                let quorum = Quorum { statement, signatures: signatures.clone().into_iter().collect() };
                pen.send(&signers, &Message::Quorum { epoch, quorum });
            }
        }
        Some(message)
    }

    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], message: Message) {
        let Message::Note { epoch, note, .. } = &message else { return pen.send(to, &message) };
        let has_transferees =
            [switchyard_pbft::PROTOCOL.name, panel::PROTOCOL.name].contains(&&*pen.epoch.config.protocol);
        let Some(truth) = note.proposals.first().filter(|its| has_transferees && its.proposer == pen.cast.me)
        else {
            return pen.send(to, &message);
        };
        let view = (*epoch, truth.round);
        if self.will.take_if(|will| will.view != view || will.sequence.next() < truth.sequence).is_some() {
            self.prepares.clear();
        }
        let will = self.will.get_or_insert_with(|| Will::draw(pen, view, truth.sequence));
        let delay = if truth.sequence < will.sequence { Duration::ZERO } else { will.delay };
        for &peer in to {
            let mut message = message.clone();
            if let (Message::Note { note, .. }, Some(version)) =
                (&mut message, will.version(pen, peer, truth))
            {
                note.proposals[0] = version;
            }
            pen.send_after(delay, &[peer], &message);
        }
    }
}
