//! The largest messages that an honest validator sends fit their frames, at every size of network.

use switchyard_engine::wire::*;
use switchyard_types::limits::*;
use switchyard_types::*;

const SLOT: Slot = Slot { kind: 1, round: Round(1), sequence: Sequence(1) };
const SIGNATURE: Signature = Signature([0; 64]);
const MARK: SignedMark = SignedMark { mark: Mark { epoch: EpochNumber(1), serial: 1 }, signature: SIGNATURE };

/// Around each point at which an encoding or a limit changes.
fn committees() -> impl Iterator<Item = Committee> {
    [1, 49, 199, 255, 256, 257, 400, 512, 513, 768, 1000, VALIDATORS_MAX].into_iter().map(Committee::new)
}

fn fullest_proposal() -> Proposal {
    let batch = BatchRef { id: Batch::new(vec![0].into()).unwrap().id(), source: ValidatorId(0) };
    Proposal::new(ProposalContent {
        parent: Digest::ZERO,
        sequence: SLOT.sequence,
        round: SLOT.round,
        proposer: ValidatorId(0),
        time: Timestamp(0),
        memo: vec![0; MEMO_BYTES_MAX],
        batches: vec![batch; PROPOSAL_BATCHES_MAX],
    })
}

/// A liar can hand over a quorum that everybody has signed, and an honest validator passes it on.
fn fullest_quorum(committee: Committee) -> Quorum {
    let claim = Claim::Panel(committee.validators().collect());
    let signatures = committee.validators().map(|signer| (signer, SIGNATURE)).collect();
    Quorum { statement: Statement { slot: SLOT, subject: Digest::ZERO, claim }, signatures }
}

fn note(votes: usize, quorums: Vec<Quorum>, proposals: Vec<Proposal>) -> Message {
    let claim = Claim::Lock { round: SLOT.round, sequence: SLOT.sequence };
    let statement = Statement { slot: SLOT, subject: Digest::ZERO, claim };
    let votes = vec![Vote { statement, signer: ValidatorId(0), signature: SIGNATURE }; votes];
    let note = WireNote { body: vec![0; 64], votes, quorums, proposals };
    Message::Note { epoch: EpochNumber(1), note, mark: Some(MARK) }
}

fn assert_fits(committee: Committee, name: &str, message: &Message) {
    let (bytes, bytes_max) = (message.encode().len(), message.lane().frame_bytes_among(committee));
    assert!(bytes <= bytes_max, "{name} has {bytes} bytes of {bytes_max} in {committee:?}");
}

#[test]
fn the_largest_note_of_each_protocol_fits_a_frame_and_a_parcel() {
    for committee in committees() {
        let (quorum, lock) = (committee.quorum(FaultModel::Byzantine), || vec![fullest_quorum(committee)]);
        for (name, message) in [
            ("a summons", note(committee.size() + 1, Vec::new(), Vec::new())),
            ("a new view", note(quorum, lock(), Vec::new())),
            ("a pre-prepare or an append", note(0, lock(), vec![fullest_proposal()])),
            ("a proposal after timeouts", note(quorum, lock(), vec![fullest_proposal()])),
        ] {
            assert_fits(committee, name, &message);
            let batches_bytes = PROPOSAL_BYTES_MAX + PROPOSAL_BATCHES_MAX * size_of::<u32>();
            assert!(Shape::of(message.encode().len() + batches_bytes).is_some(), "{name} in {committee:?}");
        }
    }
}

#[test]
fn the_cores_largest_messages_fit_their_frames() {
    for committee in committees() {
        let (epoch, quorum, all) = (EpochNumber(1), fullest_quorum(committee), committee.validators());
        let stretch = Stretch { proposals: vec![fullest_proposal(); 7], certificate: quorum.clone() };
        Message::of_stretch(epoch, stretch, None)
            .iter()
            .for_each(|its| assert_fits(committee, "a stretch", its));
        assert_fits(committee, "a quorum", &Message::Quorum { epoch, quorum });

        let circles = all.clone().map(|lone| Circle { relays: vec![lone], rest: Vec::new() }).collect();
        let plan =
            Plan { start: 0, epoch, number: 0, dealt: 0, round: SLOT.round, after: SLOT.sequence, circles };
        assert_fits(committee, "a plan", &Message::Plan(Box::new(plan)));

        let overdue = Overdue { batch: fullest_proposal().batches[0], available: true };
        let heartbeat = Heartbeat {
            mark: Some(MARK),
            ping: Some(Ping { nonce: 0, group: 0, distances: vec![Some(0); VALIDATORS_PER_GROUP] }),
            blamed: all.clone().collect(),
            overdue: vec![overdue; VALIDATORS_PER_GROUP],
            withholders: all.collect(),
            ..Heartbeat::default()
        };
        assert_fits(committee, "a heartbeat", &Message::Heartbeat(Box::new(heartbeat)));
    }
}
