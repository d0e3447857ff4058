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
fn the_largest_note_of_each_protocol_fits_a_frame_and_a_payload() {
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

        let groups = all.clone().map(|lone| RelayGroup { relays: vec![lone], rest: Vec::new() }).collect();
        let plan = Plan {
            start: 0,
            epoch,
            number: 0,
            dispersed: 0,
            round: SLOT.round,
            after: SLOT.sequence,
            groups,
        };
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

/// A third each of payments, holds and acceptances, under 1,000 keys and among 300 million accounts. Every free bit is random.
fn retail_submission(number: u64) -> Submission {
    let draw = |field: u8| switchyard_crypto::HashDomain::new("noise").hash_value(&(number, field));
    let below = |field, end: u32| u32::from_le_bytes(*draw(field).0.first_chunk().unwrap()) % end;
    let [from, to] = [0, 1].map(|field| AccountId(below(field, 300_000_000)));
    let (amount, time) = (below(2, 10_000).into(), Timestamp(1_800_000_000_000_000 + 25 * number));
    let mut line = Line::from(Transfer { from, to, amount, reference: String::new() });
    (line.detail.tag, line.detail.digest) = (draw(3).0.first_chunk().copied(), Some(draw(4)));
    line.detail.operation = match below(5, 3) {
        0 => Operation::Pay,
        1 => Operation::Hold { until: time },
        _ => Operation::Accept { hold: borsh::from_slice(&draw(6).0).unwrap(), held: amount },
    };
    let id = SubmissionId::new(time, draw(7).0.first_chunk().unwrap());
    let terms = Terms { generation: borsh::from_slice(&[1; 9]).unwrap(), ..Terms::VERSION_2 };
    Submission {
        key: PublicKey(switchyard_crypto::HashDomain::new("key").hash_value(&(from.0 % 1_000)).0),
        signature: Signature([draw(8).0, draw(9).0].as_flattened().try_into().unwrap()),
        content: Content { id, terms, name: None, action: Action::Lines(vec![line]) },
    }
}

#[test]
fn a_dispersed_submission_weighs_little_more_than_its_145_random_bytes() {
    const SUBMISSIONS: u64 = 400;
    let (mut abridger, mut sums) = (Abridger::default(), [0; 3]);
    for turn in 0..200 {
        let submissions = (turn * SUBMISSIONS..).take(SUBMISSIONS as usize).map(retail_submission);
        let batch = Batch::of(&Vec::from_iter(submissions)).unwrap();
        let alone = Message::Batch(batch.clone(), BatchNumber(turn)).encode();
        let dispersed =
            Payload::Batch(batch.clone(), BatchNumber(turn)).contents(Time(10_000 * turn), &mut abridger);
        let sizes = [batch.bytes().len(), alone.len(), dispersed.len()];
        sums.iter_mut().zip(sizes).filter(|_| turn >= 100).for_each(|(sum, bytes)| *sum += bytes as u64);
    }
    let [plain, alone, dispersed] = sums.map(|sum| sum / (100 * SUBMISSIONS));
    assert!(
        dispersed <= 155,
        "{dispersed} bytes, of {plain} unpacked and {alone} in a batch that travels alone"
    );
}
