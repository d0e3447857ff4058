//! One frame of each kind: pinned byte for byte, and then damaged in every place.

use switchyard_engine::wire::*;
use switchyard_types::*;

/// A change to a line is a new [`WIRE_VERSION`].
const VERSION_8: &str = include_str!("wire-8.hex");

fn samples() -> Vec<Message> {
    let (epoch, sequence, round, height, nonce) = (EpochNumber(1), Sequence(2), Round(3), Height(4), 5);
    let (signer, signature, subject) = (ValidatorId(6), Signature([7; 64]), Digest([8; 32]));
    let statement = |claim| Statement { slot: Slot { kind: 1, round, sequence }, subject, claim };
    let sealed = statement(Claim::Block { height, hash: Digest([9; 32]), needs: FaultModel::Byzantine });
    let quorum = Quorum { statement: sealed, signatures: vec![(signer, signature)] };
    let vote = Vote { statement: statement(Claim::Lock { round, sequence }), signer, signature };
    let mark = SignedMark { mark: Mark { epoch, serial: 10 }, signature };
    let (batch, time) = (Batch::new(vec![11; 3].into()).unwrap(), Timestamp(12));
    let (memo, batches) = (vec![13], vec![BatchRef { id: batch.id(), source: signer }]);
    let content = ProposalContent { parent: subject, sequence, round, proposer: signer, time, memo, batches };
    let era = Era { first: epoch, id: Digest([28; 32]) };
    let (proposals, position) = (vec![Proposal::new(content)], Position { epoch, sequence, height, era });
    let note = WireNote {
        body: vec![14],
        votes: vec![vote],
        quorums: vec![quorum.clone()],
        proposals: proposals.clone(),
    };
    let (version, protocols) = ("1".into(), vec!["p".into()]);
    let report =
        Report { nonce, intact: true, position, your_mark: Some(mark), saved: None, version, protocols };
    let label = Label { author: signer, start: 27, epoch, plan: 30, serial: 26 };
    let (path, data) = (vec![[31; 16]], vec![25].into());
    let groups = vec![RelayGroup { relays: vec![signer], rest: vec![ValidatorId(24)] }];
    vec![
        Message::Vote { epoch, statement: statement(Claim::None), signature, mark },
        Message::Note { epoch, note, mark: Some(mark) },
        Message::Batch(batch.clone(), BatchNumber(40)),
        heartbeat(position, mark, batch.id()),
        Message::Request(Request::Stretch { epoch, after: sequence, gap: Some(Sequence(15)) }),
        Message::Request(Request::Batches { epoch, sequence, batches: vec![batch.id()] }),
        Message::Request(Request::NewestSnapshot { epoch }),
        Message::Request(Request::SnapshotPiece { height: Height(14), number: 15 }),
        Message::Request(Request::History { epoch, after: sequence, offset: 15 }),
        Message::Request(Request::Names { number: 15 }),
        Message::Request(Request::Resumption { epoch, after: sequence, since: Timestamp(15) }),
        Message::Request(Request::Proposal { proposal: subject, after: sequence }),
        Message::Proposals { epoch, proposals, certificate: Some(quorum.clone()) },
        Message::Pruned,
        Message::Hello { nonce },
        Message::Report(Box::new(report)),
        Message::AskSealed { nonce },
        Message::Probe { root: subject },
        Message::Attestation {
            root: subject,
            generation: Generation(era.id),
            attestation: Attestation { sealed: Some(height), signature },
        },
        Message::Sealed { nonce, height, era },
        Message::Stored(vec![16]),
        Message::ProxiedRequest(vec![16]),
        Message::Entrusted(batch.clone(), BatchNumber::default()),
        Message::Fetched(batch.clone(), BatchNumber::default()),
        Message::Evidence(Box::new(Equivocation {
            epoch,
            first: vote,
            second: Vote { statement: sealed, ..vote },
        })),
        Message::Quorum { epoch, quorum: quorum.clone() },
        Message::Shard(Box::new(Shard {
            label,
            size: 32,
            signature: Some(signature),
            index: 33,
            path,
            data,
        })),
        Message::Lacking { label, held: vec![true, false] },
        Message::Plan(Box::new(Plan {
            start: 27,
            epoch,
            number: 30,
            dispersed: 26,
            round,
            after: sequence,
            groups,
        })),
        Message::Pong { nonce: 22 },
        Message::Manifest(vec![batch.id()]),
        Message::Request(Request::Manifest { origin: signer, digest: subject }),
        Message::FetchedManifest { origin: signer, batches: vec![batch.id()] },
        Message::Request(Request::Recovery { era }),
        Message::Recovery(Vec::new()),
        Message::Request(Request::Anchor { since: Timestamp(15) }),
        Message::Shown(vec![(batch.id(), BatchNumber(38))]),
        Message::Request(Request::Shown { batches: vec![batch.id()] }),
        Message::Request(Request::Waypoints { epoch, after: sequence, before: Sequence(15) }),
        Message::Waypoints { epoch, certificates: vec![quorum] },
        Message::Request(Request::Landmark { epoch, sequence }),
        Message::Landmark {
            epoch,
            sequence,
            landmark: Some(Landmark { proposal: subject, height, block: era.id }),
        },
        Message::Request(Request::Eras { known: epoch }),
        Message::Eras(Vec::new()),
    ]
}

fn heartbeat(position: Position, mark: SignedMark, overdue: BatchId) -> Message {
    Message::Heartbeat(Box::new(Heartbeat {
        position,
        lineage: Lineage {
            recovery: Some(RecoveryId::Named(GenerationMark([29; 8]))),
            disowns: Some(position),
            attests: true,
            stands_still: false,
        },
        voting: true,
        cramped: false,
        slow: true,
        mark: Some(mark),
        wall_clock: Timestamp(17),
        trusted_time: Some(Timestamp(37)),
        sent: Time(18),
        echo: Some(Time(19)),
        strain_us: 34,
        sync_us: 35,
        dispersed: 26,
        blamed: [ValidatorId(24)].into_iter().collect(),
        ping: Some(Ping { nonce: 22, group: 1, distances: vec![Some(23), None] }),
        overdue: vec![Overdue { batch: BatchRef { id: overdue, source: ValidatorId(24) }, available: true }],
        holdings: vec![Holdings {
            origin: ValidatorId(24),
            manifest: Digest([36; 32]),
            held: vec![3],
            available: vec![1],
        }],
        overdue_stands: false,
        withholders: [ValidatorId(21)].into_iter().collect(),
    }))
}

/// The kinds that version 9 has added.
fn samples_since_9() -> Vec<Message> {
    let genesis =
        TestNetwork::new(1, 1, 0).genesis(Committee::new(1), "pbft", FaultModel::Byzantine, Timestamp(0));
    let (height, digest) = (Height(3), Digest([4; 32]));
    let label = Label { author: ValidatorId(5), start: 6, epoch: EpochNumber(7), plan: 8, serial: 9 };
    let (parent, entries_root, state_root) = (digest, digest, digest);
    let header = Header { parent, entries_root, state_root, next_epoch: None, ..genesis.header() };
    vec![
        Message::Request(Request::Ancestry { height, descendant: Height(5) }),
        Message::Ancestry { height, descendant: header.clone().into(), path: vec![digest] },
        Message::Request(Request::Headers { proposal: digest }),
        Message::Headers(vec![header]),
        Message::Draining,
        Message::Resting,
        Message::Shard(Box::new(Shard {
            label,
            size: 1 << 31 | 10,
            signature: None,
            index: 11,
            path: Vec::new(),
            data: vec![12].into(),
        })),
        Message::AskCovers(label),
        Message::Request(Request::Bundle {
            epoch: EpochNumber(6),
            sequence: Sequence(7),
            batches: vec![BatchId { digest, bytes: 8 }],
        }),
        Message::Bundle(Bundle(vec![9])),
        Message::OffStream(true),
    ]
}

#[test]
fn every_version_keeps_its_layout() {
    assert_eq!(WIRE_VERSION, 9);
    for (samples, pinned) in [(samples(), VERSION_8), (samples_since_9(), include_str!("wire-9.hex"))] {
        let frames: String = samples.iter().map(|message| hex::encode(message.encode()) + "\n").collect();
        assert!(frames == pinned, "the frames are now:\n{frames}");
    }
}

#[test]
fn a_damaged_frame_is_refused_or_is_the_one_encoding_of_another_message() {
    for message in samples().into_iter().chain(samples_since_9()) {
        let frame = message.encode();
        assert_eq!(Message::decode(&frame).unwrap(), message);
        assert!(Message::decode(&[&frame[..], &[0]].concat()).is_err());
        for place in 0..frame.len() {
            assert!(Message::decode(&frame[..place]).is_err());
            for byte in 0..=u8::MAX {
                let changed = [&frame[..place], &[byte], &frame[place + 1..]].concat();
                assert!(Message::decode(&changed).map_or(true, |other| other.encode() == changed));
            }
        }
    }
}

/// Enough holds that the batch of their acceptances gives its keys slots, and that batch.
fn holds_and_acceptances() -> [Batch; 2] {
    let submission = |number: u8, operation| {
        let transfer = Transfer { from: AccountId(1), to: AccountId(2), amount: 3, reference: "4".into() };
        let (id, terms) =
            (SubmissionId::new(Timestamp(5), &[number; 10]), Terms::of(Generation(Digest([6; 32]))));
        let action = Action::Lines(vec![Line::new(operation, transfer)]);
        let (key, signature) = (PublicKey([number % 3; 32]), Signature([7; 64]));
        Submission { key, signature, content: Content { id, terms, name: None, action } }
    };
    let holds =
        Vec::from_iter((0..100).map(|number| submission(number, Operation::Hold { until: Timestamp(8) })));
    let accept = |(number, hold): (_, &Submission)| {
        submission(number, Operation::Accept { hold: hold.content.record_ids()[0].unwrap(), held: 3 })
    };
    [Batch::of(&holds).unwrap(), Batch::of(&Vec::from_iter((100..200).zip(&holds).map(accept))).unwrap()]
}

fn cut(contents: Vec<u8>) -> (Shape, Vec<bytes::Bytes>) {
    let label = Label { author: ValidatorId(5), start: 6, epoch: EpochNumber(7), plan: 8, serial: 9 };
    let (key, shape) = (SecretKey::from_seed(&[10; 32]), Shape::new(contents.len(), true).unwrap());
    (shape, Shard::cut_to(&Digest([11; 32]), &key, label, shape, contents))
}

/// The lines are a bundle's frame, and a payload's contents. Both are compressed, so only their reading is pinned.
#[test]
fn a_bundle_and_a_payload_that_cites_holds_stay_readable() {
    let ([holds, acceptances], mut recent) = (holds_and_acceptances(), RecentHolds::default());
    recent.add(Time(0), &holds, Source::Stream);
    recent.note_commit(holds.id());
    let payload = Payload::Batch(acceptances, BatchNumber(12));
    let made = [
        Message::Bundle(Bundle::of(std::slice::from_ref(&holds)).unwrap()).encode().to_vec(),
        payload.contents_citing(Time(0), &mut Abridger::default(), &recent),
    ];
    let pinned =
        Vec::from_iter(include_str!("wire-9-packed.hex").lines().map(|its| hex::decode(its).unwrap()));
    assert_eq!(pinned.len(), 2, "the lines are now:\n{}", made.map(hex::encode).join("\n"));
    let Message::Bundle(bundle) = Message::decode(&pinned[0]).unwrap() else { panic!("it is a bundle") };
    assert_eq!(bundle.batches(), Some(vec![holds]));
    let (shape, frames) = cut(pinned[1].clone());
    let rebuild = |holds: &RecentHolds| {
        Payload::rebuild(
            shape,
            |index| frames.get(index).map(|its| &its[..]),
            (&mut ToldKeys::default(), holds),
        )
    };
    assert!(matches!(rebuild(&RecentHolds::default()), Ok(Err(Unread::Lacks(_)))));
    assert_eq!(rebuild(&recent).unwrap(), Ok(payload));
}

/// Each line has a payload's length, the number of its shards and covers, and the hash of their frames.
#[test]
fn payloads_with_tiers_are_cut_as_ever() {
    let line = |length: usize| {
        let (_, frames) = cut((0..length).map(|place| (place % 251) as u8).collect());
        let hash = switchyard_crypto::HashDomain::new("frames").hash(&frames.concat());
        format!("{length} {} {hash}\n", frames.len())
    };
    let lines = [1, 1_000, 5_000, 20_000, 60_000, 200_000].map(line).concat();
    assert!(lines == include_str!("wire-9-parcels.txt"), "the lines are now:\n{lines}");
}
