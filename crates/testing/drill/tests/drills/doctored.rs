//! The checker must fail on a true record with one thing changed.

use std::sync::LazyLock;
use std::time::Duration;

use switchyard_drill::check::Promise;
use switchyard_drill::record::{Record, *};
use switchyard_types::*;

use crate::fixture::{assert_breaks, drill, report};

static TRUE_RECORD: LazyLock<Record> = LazyLock::new(|| drill("--faults pause-too-many,wipe,switches"));

#[track_caller]
fn breaks(promise: Promise, words: &str, doctor: impl FnOnce(&mut Record)) {
    assert_breaks(&TRUE_RECORD, promise, words, doctor);
}

/// The last transfer of the load to be acknowledged.
fn acknowledged(record: &mut Record) -> &mut Write {
    let wanted =
        |write: &&mut Write| write.route == Route::Client && matches!(write.answer, Answer::Receipt(_));
    record.writes.iter_mut().rfind(wanted).unwrap()
}

fn placement(record: &mut Record) -> &mut Placement {
    let Answer::Receipt(placement) = &mut acknowledged(record).answer else { unreachable!() };
    placement
}

/// The entry of [`acknowledged`].
fn entry(record: &mut Record) -> &mut Entry {
    let Placement { height, index, .. } = *placement(record);
    block(record, height).entries.iter_mut().find(|entry| entry.index == index).unwrap()
}

fn block(record: &mut Record, height: Height) -> &mut Block {
    &mut record.blocks[height.0 as usize - 1].block
}

fn latest_reads(record: &mut Record) -> impl DoubleEndedIterator<Item = &mut Read> {
    record.reads.iter_mut().filter(|read| {
        matches!(
            (&read.question, &read.answer),
            (Question::Balances { height: None, .. }, Answer::Balances { .. })
        )
    })
}

fn incident(record: &Record, kind: IncidentKind) -> Incident {
    record.incidents.iter().find(|incident| incident.kind == kind).unwrap().clone()
}

fn metrics(sample: &mut Sample) -> Option<&mut Metrics> {
    sample.metrics.as_mut()
}

/// A finality for `header` with real keys, as that many liars could make one.
fn certify(record: &Record, header: Header, signers: impl Iterator<Item = ValidatorId>) -> Finality {
    let genesis: Genesis = serde_json::from_str(&record.setup.genesis_json).unwrap();
    let headers = record.blocks.iter().map(|sighting| sighting.block.header.clone());
    let mut epochs = [genesis.header()].into_iter().chain(headers).filter_map(|header| Epoch::after(&header));
    let epoch = epochs.find(|epoch| epoch.config.number == header.epoch).unwrap();
    let statement =
        Statement { claim: epoch.claim_of(&header), ..record.finalities[0].certificate.statement };
    let key = |signer| genesis.test.unwrap().key(TestKey::Validator(signer));
    let signatures =
        signers.map(|signer| (signer, epoch.sign(signer, &key(signer), statement).signature)).collect();
    Finality::new(vec![header], Certificate { statement, signatures })
}

#[test]
fn the_true_record_is_checked_against_every_promise_and_keeps_them() {
    let report = report(&TRUE_RECORD);
    assert_eq!(report.broken(), []);
    assert!(
        <Promise as clap::ValueEnum>::value_variants().iter().all(|promise| report.checked(*promise) > 0)
    );
}

#[test]
fn a_short_padded_or_forged_certificate() {
    fn signatures(record: &mut Record) -> &mut Vec<(ValidatorId, Signature)> {
        &mut record.finalities[0].certificate.signatures
    }
    breaks(Promise::Certified, "has 2 signatures", |record| signatures(record).truncate(2));
    breaks(Promise::Certified, "signers repeat", |record| signatures(record)[1] = signatures(record)[0]);
    breaks(Promise::Certified, "signature is wrong", |record| {
        signatures(record)[0].1 = signatures(record)[1].1
    });
    breaks(Promise::Certified, "no good certificate", |record| record.finalities.truncate(10));
}

#[test]
fn a_second_block_at_one_height() {
    breaks(Promise::OneChain, "two blocks are certified", |record| {
        let rival = Header { state_root: Digest::ZERO, ..block(record, Height(5)).header.clone() };
        record.finalities.push(certify(record, rival, (0..3).map(ValidatorId)));
    });
    breaks(Promise::OneChain, "holds another block", |record| record.histories[2].blocks[0].1 = Digest::ZERO);
}

#[test]
fn a_switch_at_another_height_or_without_approval() {
    breaks(Promise::Switches, "acknowledged and not made", |record| {
        let mut kinds = record.incidents.iter_mut().map(|incident| &mut incident.kind);
        kinds
            .find_map(|kind| if let IncidentKind::SwitchOrdered(switch) = kind { Some(switch) } else { None })
            .unwrap()
            .height
            .0 += 1;
    });
    breaks(Promise::Switches, "lacks approval", |record| {
        for entry in record.blocks.iter_mut().flat_map(|sighting| &mut sighting.block.entries) {
            if let Action::Member { order: MemberOrder::Switch(motion), .. } =
                &mut entry.submission.content.action
            {
                motion.approvals.truncate(2);
            }
        }
    });
}

#[test]
fn an_acknowledged_transfer_that_is_lost_moved_or_changed() {
    breaks(Promise::Durable, "in no block", |record| acknowledged(record).submission.content.id.0[15] ^= 1);
    breaks(Promise::Durable, "got Receipt", |record| placement(record).height.0 -= 1);
    breaks(Promise::Durable, "Frozen", |record| placement(record).outcomes = vec![Outcome::Frozen]);
    breaks(Promise::Durable, "all its history", |record| _ = record.histories[0].blocks.pop());
    breaks(Promise::Durable, "all its history", |record| {
        record
            .histories
            .iter_mut()
            .for_each(|history| history.pruned = history.blocks.drain(..1).count() as u64)
    });
    breaks(Promise::Durable, "never away", |record| {
        record.histories.iter_mut().for_each(|its| its.waits = 1)
    });
}

#[test]
fn a_transfer_that_settles_twice_wrongly_or_unsigned() {
    breaks(Promise::Ledger, "is in blocks", |record| {
        let copy = entry(record).clone();
        record.blocks.last_mut().unwrap().block.entries.push(copy);
    });
    breaks(Promise::Ledger, "and not Settled", |record| {
        entry(record).outcomes = vec![Outcome::InsufficientFunds]
    });
    breaks(Promise::Ledger, "did not sign", |record| entry(record).submission.signature.0[40] ^= 1);
}

#[test]
fn a_refusal_of_what_settled() {
    for cause in ["expired", "busy", "conflict", "unauthorised"] {
        breaks(Promise::Refusals, cause, |record| {
            acknowledged(record).answer = Answer::Refused(cause.into())
        });
    }
}

#[test]
fn a_stale_read_or_a_write_ordered_in_the_past() {
    breaks(Promise::RealTime, "was known", |record| {
        let late = record.end.unwrap().load.ended;
        latest_reads(record).next().unwrap().span = Span { began: late, ended: late };
    });
    breaks(Promise::RealTime, "first sent", |record| acknowledged(record).span.began.0 += 5_000_000);
    breaks(Promise::RealTime, "not_found", |record| {
        let Write { submission: Submission { content, .. }, span, .. } = acknowledged(record).clone();
        let question = Question::Receipt { payer: content.lines().next().unwrap().actor(), id: content.id };
        let (span, answer) = (Span { began: span.ended.next(), ..span }, Answer::Refused("not_found".into()));
        record.reads.push(Read { question, route: Route::Direct(ValidatorId(0)), span, answer });
    });
}

#[test]
fn a_wrong_balance_or_an_answer_from_another_height() {
    breaks(Promise::SameState, "got Balances", |record| {
        let Answer::Balances { balances, .. } = &mut latest_reads(record).next_back().unwrap().answer else {
            unreachable!()
        };
        balances[0] += 1;
    });
    breaks(Promise::SameState, "Some(Height(1))", |record| {
        latest_reads(record).next_back().unwrap().question =
            Question::Balances { accounts: Vec::new(), height: Some(Height(1)) };
    });
}

#[test]
fn a_stall_or_an_unanswered_transfer_with_no_fault_to_excuse_it() {
    breaks(Promise::Progress, "got None", |record| acknowledged(record).answer = Answer::None);
    breaks(Promise::Progress, "got None", |record| {
        let failed = Write { route: Route::Abandoned, answer: Answer::None, ..acknowledged(record).clone() };
        record.writes.push(failed);
    });
    breaks(Promise::Progress, "no receipt for", |record| {
        record.end.as_mut().unwrap().load.ended.0 += 6_000_000
    });
}

#[test]
fn an_unanswered_transfer_that_only_met_a_short_outage() {
    breaks(Promise::Progress, "got None", |record| {
        let outage = incident(record, IncidentKind::Resumed).span.began;
        let waited = |write: &&mut Write| {
            write.route == Route::Client && write.span.began < outage && outage < write.span.ended
        };
        record.writes.iter_mut().find(waited).unwrap().answer = Answer::None;
    });
}

#[test]
fn a_turn_of_the_backstop_with_no_liar() {
    breaks(Promise::Progress, "the backstop took 1 turns", |record| {
        record.samples.iter_mut().filter_map(metrics).next_back().unwrap().backstop_turns += 1
    });
}

#[test]
fn a_receipt_or_a_claim_of_readiness_with_no_quorum() {
    let stalled = incident(&TRUE_RECORD, IncidentKind::Paused).span.ended + Duration::from_secs(4);
    let span = Span { began: stalled, ended: stalled };
    breaks(Promise::Stalls, "acknowledged", |record| acknowledged(record).span = span);
    breaks(Promise::Stalls, "says that it is ready", |record| {
        record.samples.iter_mut().filter_map(metrics).for_each(|metrics| metrics.ready = true);
    });
}

#[test]
fn a_wiped_validator_that_seals_in_its_old_epoch_or_never_returns() {
    let Incident { span, validators, .. } = incident(&TRUE_RECORD, IncidentKind::Wiped);
    breaks(Promise::Recovery, "in the same epoch", |record| {
        let header = Header { epoch: EpochNumber(1), ..record.blocks.last().unwrap().block.header.clone() };
        let first = record.blocks[0].block.header.clone();
        let sealed = [first, header].map(|header| certify(record, header, validators.iter().copied()));
        record.finalities.extend(sealed);
    });
    breaks(Promise::Recovery, "never voted again", |record| {
        let later = record.samples.iter_mut().filter(|sample| sample.span.ended > span.ended);
        later.filter_map(metrics).for_each(|metrics| metrics.voting = false);
    });
}

#[test]
fn a_wiped_validator_may_seal_only_the_block_that_leaves_the_crash_model() {
    let ends: Vec<_> = (0..TRUE_RECORD.blocks.len())
        .filter_map(|place| Some((place, TRUE_RECORD.blocks[place].block.header.next_epoch.as_ref()?.model)))
        .collect();
    // The validator seals the first block of an epoch, is wiped, and seals one at or before its end.
    let is_blamed = |models: (FaultModel, FaultModel), before_end: usize| {
        let epoch = ends.windows(2).rfind(|pair| (pair[0].1, pair[1].1) == models).unwrap();
        let (mut record, wiped) = (TRUE_RECORD.clone(), ValidatorId(0));
        let sightings = [epoch[0].0 + 1, epoch[1].0 - before_end].map(|place| &TRUE_RECORD.blocks[place]);
        record.finalities = sightings
            .map(|sighting| certify(&record, sighting.block.header.clone(), [wiped].into_iter()))
            .into();
        let span = Span { began: sightings[0].at.next(), ended: sightings[0].at.next() };
        record.incidents.push(Incident { span, validators: vec![wiped], kind: IncidentKind::Wiped });
        report(&record).to_string().contains("in the same epoch")
    };
    let (crash, byzantine) = (FaultModel::Crash, FaultModel::Byzantine);
    assert!(!is_blamed((crash, byzantine), 0));
    assert!(is_blamed((crash, byzantine), 1));
    assert!(is_blamed((byzantine, byzantine), 0));
    assert!(is_blamed((byzantine, crash), 0));
}

#[test]
fn too_much_memory() {
    breaks(Promise::Memory, "buffered", |record| {
        let metrics = record.samples.iter_mut().find_map(metrics).unwrap();
        metrics.buffered_bytes = metrics.buffer_cap_bytes + 1;
    });
    breaks(Promise::Memory, "resident at", |record| record.samples[0].resident_bytes = Some(1 << 30));
    breaks(Promise::Memory, "grew from", |record| {
        record.incidents.clear();
        record.end.as_mut().unwrap().load.ended = Time(600_000_000);
        for (seconds, resident_bytes) in [(200, Some(100 << 20)), (500, Some(120 << 20))] {
            let span = Span { began: Time(seconds * 1_000_000), ended: Time(seconds * 1_000_000) };
            record.samples.push(Sample { validator: ValidatorId(0), span, resident_bytes, metrics: None });
        }
    });
}

#[test]
fn an_overload_that_is_short_of_tenfold_or_was_never_sent() {
    let span = TRUE_RECORD.end.unwrap().load;
    let overload = Incident { span, validators: Vec::new(), kind: IncidentKind::Overload };
    breaks(Promise::Complete, "offered 0.00 times", |record| record.incidents.push(overload.clone()));
    let flood = |record: &mut Record, times: usize| {
        let last = Time(span.ended.0 - 1);
        let (route, answer) = (Route::Flood(ValidatorId(0)), Answer::Refused("busy".into()));
        let busy =
            Write { route, answer, span: Span { began: last, ended: last }, ..acknowledged(record).clone() };
        let is_receipt = |write: &&Write| {
            matches!(write.answer, Answer::Receipt(_)) && (span.began..last).contains(&write.span.ended)
        };
        let committed = record.writes.iter().filter(is_receipt).count();
        record.writes.extend(vec![busy; times * committed]);
        record.incidents.push(overload.clone());
    };
    breaks(Promise::Complete, "offered 9.00 times", |record| flood(record, 9));
    let mut enough = TRUE_RECORD.clone();
    flood(&mut enough, 10);
    assert!(!report(&enough).broken().contains(&Promise::Complete));
}

#[test]
fn a_process_that_dies_or_a_drill_that_is_cut_short() {
    breaks(Promise::Survival, "panicked", |record| {
        let kind = IncidentKind::Exited { status: -6, last_line: "panicked".into() };
        record.incidents.push(Incident { kind, ..incident(record, IncidentKind::Wiped) });
    });
    breaks(Promise::Complete, "no end", |record| record.end = None);
    breaks(Promise::Complete, "has no history", |record| _ = record.histories.pop());
}
