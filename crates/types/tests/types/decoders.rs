//! Seeded mutations of good encodings. Whatever decodes has no second encoding, and no check panics on it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use switchyard_types::limits::*;
use switchyard_types::*;

use crate::freshness::{NONCE, proof};
use crate::network::*;

const ROUNDS: usize = 5_000;

fn mutate(bytes: &mut Vec<u8>, random: &mut ChaCha8Rng) {
    let place = random.random_range(0..bytes.len());
    let span = place..bytes.len().min(place + (1 << random.random_range(0..4)));
    match random.random_range(0..8) {
        0 => bytes.truncate(place + 1),
        1 => drop(bytes.splice(place..place, bytes[span].to_vec())),
        2 => drop(bytes.splice(span, [0])),
        3 => bytes[span].fill(0xff),
        4 => bytes[span].fill(0),
        5 => bytes[place] = random.random_range(0..5),
        _ => bytes[place] ^= 1 << random.random_range(0..8),
    }
}

/// `accepts` runs the checks that a receiver would. It must accept `good` and nothing else.
fn fuzz<T: BorshSerialize + BorshDeserialize>(good: &T, accepts: impl Fn(&T) -> bool) {
    assert!(accepts(good));
    let (original, mut decoded) = (encode(good), 0);
    let mut random = ChaCha8Rng::seed_from_u64(original.len() as u64);
    for round in 0..ROUNDS {
        let mut bytes = original.clone();
        (0..random.random_range(1..4)).for_each(|_| mutate(&mut bytes, &mut random));
        if let Ok(value) = borsh::from_slice::<T>(&bytes) {
            assert_eq!(encode(&value), bytes, "round {round}: a value has two encodings");
            assert_eq!(accepts(&value), bytes == original, "round {round}");
            decoded += 1;
        }
    }
    assert!(decoded > ROUNDS / 20, "only {decoded} mutations got past the decoder");
}

fn network() -> Network {
    Network::new(4, FaultModel::Byzantine)
}

fn proposal(batches: Vec<BatchRef>, memo_bytes: usize) -> Proposal {
    let (sequence, round, proposer, time) = Default::default();
    let memo = vec![1; memo_bytes];
    Proposal::new(ProposalContent { parent: Digest::ZERO, sequence, round, proposer, time, memo, batches })
}

#[test]
fn submissions_of_every_kind() {
    let network = network();
    let (member, account, key) = (ValidatorId(1), AccountId(2), PublicKey([3; 32]));
    let orders = [
        MemberOrder::OpenAccount { key },
        MemberOrder::FreezeAccount { account, frozen: true },
        MemberOrder::RekeyAccount { account, key },
        MemberOrder::rekey_validator(&network.genesis.id(), member, &SecretKey::from_seed(&[3; 32])),
        MemberOrder::Switch(Box::new(network.motion(3))),
        MemberOrder::OpenAccounts { key, currency: CurrencyId(1), count: 9 },
    ];
    let others = [
        network.payment(1).content.action,
        Action::Rejoin(Rejoin { validator: member, nonce: 4 }),
        Action::Account { account, order: AccountOrder::RaiseFence { number: 5 } },
    ];
    for action in orders.into_iter().map(|order| Action::Member { member, order }).chain(others) {
        fuzz_submission(&network, network.submission(0, action).content);
    }
}

#[test]
fn orders_of_membership() {
    let (network, member) = (network(), ValidatorId(4));
    let (id, [validator, operator]) =
        (network.genesis.id(), [5, 6].map(|seed| SecretKey::from_seed(&[seed; 32])));
    let contact = Contact {
        peer: Some("elm.example:7400".into()),
        api: Some("[::1]:7401".into()),
        api_certificates: Some(vec![Digest([7; 32]); 2]),
        client_certificates: None,
    };
    let application = MemberApplication::sign(&id, "elm".into(), contact.clone(), &validator, &operator);
    fuzz(&application, |application| application.flaw().is_none() && application.is_signed_for(&id));
    let changes =
        [MembershipChange::Admit(application.into()), MembershipChange::Retire { successor: Some(member) }];
    let motions = changes.map(|change| {
        let motion = MembershipMotion { number: 2, member, change };
        MemberOrder::ChangeMembers(Approved { motion, approvals: network.motion(3).approvals }.into())
    });
    for order in motions.into_iter().chain([MemberOrder::PostContact(contact.into())]) {
        fuzz_submission(&network, network.submission(0, Action::Member { member, order }).content);
    }
}

#[test]
fn motions_of_every_other_kind() {
    let (network, number, member, key) = (network(), 2, ValidatorId(1), PublicKey([3; 32]));
    fn approved<M>(network: &Network, motion: M) -> Box<Approved<M>> {
        Approved { motion, approvals: network.motion(1).approvals }.into()
    }
    let (currency, code) = (CurrencyId(1), "EUR".into());
    let currency = CurrencyMotion { number, currency, code, exponent: 2, issuer: member, key };
    let gap = Some(HistoryGap { first: Height(3), last: Height(4) });
    let version = FormatVersion(4);
    let orders = [
        MemberOrder::ChangeOperator(approved(&network, OperatorChange { number, member, key })),
        MemberOrder::SetCurrency(approved(&network, currency)),
        MemberOrder::ImportNames(approved(&network, ImportMotion { number, root: Digest([5; 32]), gap })),
        MemberOrder::Activate(approved(&network, Activation { number, version, threshold: None })),
    ];
    for order in orders {
        fuzz_submission(&network, network.submission(0, Action::Member { member, order }).content);
    }
}

#[test]
fn rosters() {
    let [first, second, third] = [0, 1, 4].map(ValidatorId);
    let (peer, api_certificates) = (Some("elm.example:7400".into()), Some(vec![Digest([7; 32])]));
    let departure = |(member, successor)| Departure { height: Height(9), member, successor: Some(successor) };
    let good = Roster {
        names: [(third, "elm".into())].into(),
        contacts: [
            (second, Contact::default()),
            (third, Contact { peer, api_certificates, ..Contact::default() }),
        ]
        .into(),
        departures: [(first, second), (second, third)].map(departure).into(),
    };
    fuzz(&good, |roster| roster.mark() == good.mark());
}

/// Whatever passes the limits must survive all that a ledger asks of it, since its sender could have signed it.
fn fuzz_submission(network: &Network, content: Content) {
    let id = network.genesis.id();
    fuzz(&Submission::sign(&id, &SecretKey::from_seed(&[1; 32]), content), |submission| {
        let content = &submission.content;
        content.check_limits().is_ok() && {
            let (mut copied, last_time) = (Vec::new(), content.last_time());
            content.copy_name_and_action(&encode(content), &mut copied);
            assert_eq!(copied, encode(&(&content.name, &content.action)));
            assert!(
                last_time <= content.id.time() + ID_LATE_MAX
                    && content.action.actors()[0].0 == content.scope()
            );
            let (encoding, mut accounts) = (encode(submission), Vec::new());
            let followed = [&encoding[..], &encoding[..]].concat();
            let glance = Glance::at(&followed).unwrap();
            glance.accounts(|account| accounts.push(account));
            assert_eq!(
                (glance.encoding, glance.id, glance.scope),
                (&encoding[..], content.id, content.scope())
            );
            assert_eq!((glance.weight, glance.is_named), (content.weight(), content.name.is_some()));
            assert_eq!(accounts, Vec::from_iter(content.lines().flat_map(LineRef::accounts)));
            assert_eq!(glance.is_order, accounts.is_empty());
            let mut decoder = SubmissionDecoder::default();
            decoder.reuse(&mut submission.clone());
            assert_eq!([(); 2].map(|()| decoder.decode(&glance)), [(); 2].map(|()| submission.clone()));
            assert!(Glance::at(&encoding[..encoding.len() - 1]).is_none());
            for line in content.lines() {
                assert!(
                    line.postings(Outcome::Settled)
                        .all(|posting| line.accounts().any(|its| its == posting.account))
                );
            }
            submission.is_signed_for(&id)
        }
    });
}

#[test]
fn lines_of_every_kind_under_every_term() {
    let network = network();
    let (from, to, until, hold) = (AccountId(1), AccountId(2), Timestamp(9), Digest([4; 32]));
    let parties = vec![Party { account: from, net: -5 }, Party { account: to, net: 5 }];
    let deal = Box::new(Deal { nonce: [6; 16], until, parties });
    let line =
        |operation, to, amount| Line::new(operation, Transfer { from, to, amount, reference: "May".into() });
    let mut first = line(Operation::Pay, to, 5);
    first.detail =
        LineDetail { linked: true, tag: Some([7; 16]), digest: Some(hold), is_return: true, ..first.detail };
    let lists = [
        [first, line(Operation::Issue, to, 5), line(Operation::Redeem, from, 5)].to_vec(),
        [
            Operation::Hold { until },
            Operation::Accept { hold, held: 6 },
            Operation::Reject { hold, reason: *b"AC04" },
        ]
        .map(|operation| line(operation, to, 5))
        .to_vec(),
        [line(Operation::Join(deal.clone()), from, 5), line(Operation::Cancel(deal), from, 0)].to_vec(),
    ];
    for lines in lists {
        let content = network.submission(0, Action::Lines(lines)).content;
        let after = Some(After { scope: Scope::Member(ValidatorId(1)), id: content.id });
        let terms = Terms { after, not_after: Some(until), fence: Some(3), ..content.terms };
        fuzz_submission(&network, Content { terms, ..content });
    }
}

#[test]
fn submissions_of_version_2() {
    let network = network();
    let name = Some(Name { label: "wages".into(), cut: Cut::Part(1), job: [1; 16] });
    fuzz_submission(&network, Content { terms: Terms::VERSION_2, name, ..network.payment(1).content });
}

#[test]
fn an_unknown_version_or_flag_asks_for_an_upgrade() {
    let version = Submission::CONTENT_OFFSET + size_of::<SubmissionId>();
    for (place, byte) in [(version, 4), (version + 1 + size_of::<GenerationMark>(), 1 << 4)] {
        let mut bytes = encode(&network().payment(1));
        bytes[place] = byte;
        assert_eq!(Submission::read(&mut &bytes[..]), Err(SubmissionError::NewerFormat));
    }
}

#[test]
fn batches() {
    let network = network();
    let batch = Batch::of(&[network.payment(1), network.payment(2)]).unwrap();
    fuzz(&batch, |batch| batch.clone().check(network.epochs().network()).is_some());
}

#[test]
fn receipts() {
    let network = network();
    fuzz(&network.receipt(), |receipt| receipt.check(&network.genesis).is_ok());
}

#[test]
fn handoffs() {
    let network = network();
    fuzz(&network.receipt().handoffs[0], |handoff| network.epochs().extend(handoff).is_ok());
}

#[test]
fn proofs_of_freshness() {
    let network = network();
    let (epochs, header) = (network.epochs(), network.first_header(None));
    fuzz(&proof(&epochs, &[(1, None), (2, Some(0)), (1, Some(1))]), |proof| {
        proof.check_standing(&NONCE, &epochs).is_ok() | proof.check_latest(&NONCE, &header, &epochs).is_ok()
    });
}

#[test]
fn evidence() {
    let network = network();
    let epoch = &network.epoch;
    let first = vote(epoch, 1, seal(epoch, &network.first_header(None), 0).statement);
    let claim = Claim::Lock { round: Round(1), sequence: Sequence(2) };
    let second = vote(epoch, 1, Statement { claim, ..first.statement });
    fuzz(&Equivocation { epoch: EpochNumber(1), first, second }, |evidence| {
        network.epochs().signers(evidence.epoch).and_then(|epoch| epoch.check_equivocation(evidence)).is_ok()
    });
}

#[test]
fn commits() {
    let network = network();
    let batch = Batch::of(&[network.payment(1)]).unwrap();
    let proposal = proposal(vec![BatchRef { id: batch.id(), source: ValidatorId(1) }], 3);
    let Handoff { header, certificate } = network.receipt().handoffs.remove(0);
    let execution = Execution {
        releases: Vec::new(),
        proposal: proposal.id(),
        headers: vec![header],
        fates: vec![Fate::Included, Fate::Duplicate { first: Height(1) }],
        outcomes: vec![Outcome::Opened(AccountId(4))],
        batches_used: 1,
        trees: Vec::new(),
        starts: Vec::new(),
    };
    let steps = vec![Step { proposal, batches: vec![batch], execution: Arc::new(execution) }];
    let good = Commit { epoch: EpochNumber(1), steps, certificate };
    fuzz(&good, |commit| {
        commit.handoff().is_some() && commit.finality(Height(1)).is_some() && *commit == good
    });
}

#[test]
fn a_proposal_beyond_a_limit_does_not_decode() {
    let decodes = |count, bytes: usize, memo_bytes| {
        let batch =
            BatchRef { id: BatchId { digest: Digest::ZERO, bytes: bytes as u32 }, source: ValidatorId(0) };
        borsh::from_slice::<Proposal>(&encode(&proposal(vec![batch; count], memo_bytes))).is_ok()
    };
    let largest_batches = PROPOSAL_BYTES_MAX / BATCH_BYTES_MAX;
    assert!(decodes(PROPOSAL_BATCHES_MAX, 1, MEMO_BYTES_MAX) && decodes(largest_batches, BATCH_BYTES_MAX, 0));
    assert!(!decodes(PROPOSAL_BATCHES_MAX + 1, 1, 0) && !decodes(1, 1, MEMO_BYTES_MAX + 1));
    assert!(!decodes(largest_batches + 1, BATCH_BYTES_MAX, 0) && !decodes(1, BATCH_BYTES_MAX + 1, 0));
}
