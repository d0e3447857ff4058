//! Chains that begin in version 1 or 2, on both sides of their upgrade and of their import of old names.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use switchyard_engine::LedgerJob;
use switchyard_ledger::name_key;
use switchyard_replica::*;
use switchyard_store::{Disk, Preamble};
use switchyard_types::*;

use crate::chain::{Chain, PAYERS};
use crate::machine::*;

const KEEPING: Settings = Settings { segment_bytes: 64 << 10, ..SETTINGS };
const FORGETTING: Settings = Settings { segment_bytes: 64 << 10, ..PRUNING };

/// A chain with its import, and the turns before which it has yet to upgrade and to import.
struct Story {
    chain: Chain,
    list: OldNameList,
    upgrade: usize,
    import: usize,
}

static STORIES: LazyLock<[Story; 2]> = LazyLock::new(|| [FormatVersion::V1, FormatVersion::V2].map(story));

fn story(version: FormatVersion) -> Story {
    let old = Chain::with_forgotten_names(version, 30, 40);
    let (upgrade, mut chain) = (old.turns.len(), old.continued(30));
    let (list, import) = (list_of(&Machine::at_tip(&chain, KEEPING).0).unwrap(), chain.turns.len());
    let (pieces, root) = ImportPiece::cut(list.names());
    assert!(pieces.len() > 1 && list.gap.is_none());
    (0..2).for_each(|member| {
        assert_eq!(take(&mut chain, member, ImportStep::Vouch { root }), Outcome::Settled)
    });
    pieces
        .into_iter()
        .for_each(|piece| assert_eq!(take(&mut chain, 3, ImportStep::Piece(piece)), Outcome::Settled));
    Story { chain: chain.continued(20), list, upgrade, import }
}

fn take(chain: &mut Chain, member: u16, step: ImportStep) -> Outcome {
    let member = ValidatorId(member);
    chain.include(TestKey::Validator(member), Action::Import { member, step })
}

fn list_of(machine: &Machine) -> Option<OldNameList> {
    let file = machine.data.open(OldNameList::FILE).unwrap()?;
    OldNameList::decode(&file.read(0, file.size().unwrap() as usize).unwrap())
}

/// The fates of new payments under these names, in a proposal that no gateway has screened.
fn fates(process: &mut Process, names: &[(AccountId, String)]) -> Vec<Fate> {
    let Recovered { tip, epochs, .. } = &process.replica.recovered;
    let payment = |((from, label), serial): (&(AccountId, String), u128)| {
        let action = Action::Transfers(vec![Transfer {
            from: *from,
            to: *from,
            amount: 77,
            reference: String::new(),
        }]);
        let id = SubmissionId::new(tip.header.time, serial.to_be_bytes().last_chunk().unwrap());
        let content = Content {
            id,
            terms: epochs.current().config.terms(),
            name: Some(Name::of_job(label, &action)),
            action,
        };
        Submission {
            key: process.chain.accounts[from.0 as usize].key,
            signature: Signature([0; 64]),
            content,
        }
    };
    let payments: Vec<_> = names.iter().zip(0..).map(payment).collect();
    let batches: Vec<_> = payments.chunks(500).map(|some| Batch::of(some).unwrap()).collect();
    let proposal = Proposal::new(ProposalContent {
        parent: tip.anchor.id,
        sequence: tip.anchor.sequence.next(),
        round: Round(0),
        proposer: ValidatorId(0),
        time: tip.header.time,
        memo: Vec::new(),
        batches: batches.iter().map(|batch| BatchRef { id: batch.id(), source: ValidatorId(0) }).collect(),
    });
    process.replica.executor.run(LedgerJob::Execute { proposal, batches }).unwrap().fates.clone()
}

/// Every payer of a named submission before the upgrade, with that name.
fn old_names(chain: &Chain) -> Vec<(AccountId, String)> {
    let mut names = BTreeSet::new();
    for block in chain.blocks().iter().filter(|block| block.header.generation.is_none()) {
        for content in block.entries.iter().map(|entry| &entry.submission.content) {
            names
                .extend(content.lines().filter_map(|line| Some((line.actor(), content.name.clone()?.label))));
        }
    }
    names.into_iter().collect()
}

#[test]
fn the_upgrade_block_is_empty_and_changes_no_account_and_older_heights_stay_readable() {
    for Story { chain, .. } in &*STORIES {
        let block = chain.epochs.handoffs().last_before_version_3().unwrap();
        let height = block.height.0 as usize;
        assert_eq!((block.entries, &chain.states[height]), (0, &chain.states[height - 1]));
        let (_, process) = Machine::at_tip(chain, KEEPING);
        (0..=chain.tip.header.height.0).for_each(|height| process.check_accounts(Height(height)).unwrap());
    }
}

/// Stored chains hold these blocks and pieces, so no later release may make others.
#[test]
fn the_upgrade_and_the_list_are_made_as_they_always_were() {
    let made = STORIES.each_ref().map(|Story { list, .. }| crc32fast::hash(&encode(list)));
    assert_eq!(made, [3052360401, 138851784]);
}

#[test]
fn the_ids_of_the_last_old_blocks_are_remembered() {
    let chain = Chain::of_earlier_release(FormatVersion::V2, 1, 10).continued(1);
    let (_, process) = Machine::at_tip(&chain, SETTINGS);
    let ledger = process.replica.reader.ledger().read();
    for Block { header, entries } in chain.blocks() {
        for content in entries.iter().map(|entry| &entry.submission.content) {
            assert_eq!(ledger.live().unwrap().find_id(content.scope(), &content.id), Some(header.height));
        }
    }
}

#[test]
fn the_ledger_itself_refuses_every_old_name_before_and_after_the_import() {
    for Story { chain, import, .. } in &*STORIES {
        let (old, new) = (old_names(chain), [(AccountId(PAYERS), "new".to_owned())]);
        let mut machine = Machine::new(chain, FORGETTING);
        drop(machine.run_to(*import));
        let mut process = machine.start().unwrap();
        assert_eq!(fates(&mut process, &old), vec![Fate::HistoryUnknown; old.len()]);
        assert_eq!(fates(&mut process, &new), [Fate::HistoryUnknown]);

        drop(machine.run_to(usize::MAX));
        machine.data.remove(OldNameList::FILE).unwrap();
        let mut process = machine.start().unwrap();
        assert!(process.history().oldest() > chain.epochs.handoffs().last_before_version_3().unwrap().height);
        let refused =
            fates(&mut process, &old).into_iter().filter(|fate| matches!(fate, Fate::Conflict { .. }));
        assert_eq!((refused.count(), fates(&mut process, &new)), (old.len(), vec![Fate::Included]));
    }
}

#[test]
fn liars_can_neither_approve_a_list_nor_change_its_pieces() {
    let mut chain = Chain::with_forgotten_names(FormatVersion::V2, 3, 2).continued(2);
    let list = list_of(&Machine::at_tip(&chain, KEEPING).0).unwrap();
    let (pieces, root) = ImportPiece::cut(list.names());
    let (whole, short) = (pieces[0].clone(), ImportPiece::cut(&list.names()[1..]).0.remove(0));
    for (member, step, outcome) in [
        (3, ImportStep::Vouch { root: Digest::ZERO }, Outcome::Settled),
        (3, ImportStep::Vouch { root: Digest::ZERO }, Outcome::Settled),
        (0, ImportStep::Vouch { root }, Outcome::Settled),
        (3, ImportStep::Piece(whole.clone()), Outcome::Lapsed),
        (1, ImportStep::Vouch { root }, Outcome::Settled),
        (3, ImportStep::Vouch { root: short.hash() }, Outcome::Lapsed),
        (3, ImportStep::Piece(short), Outcome::Lapsed),
        (3, ImportStep::Piece(whole.clone()), Outcome::Settled),
        (3, ImportStep::Piece(whole), Outcome::Lapsed),
    ] {
        assert_eq!(take(&mut chain, member, step), outcome);
    }
}

#[test]
fn a_motion_takes_a_quorum_and_may_replace_a_list_until_the_import_has_ended() {
    let mut chain = Chain::with_forgotten_names(FormatVersion::V2, 3, 2).continued(2);
    let (generation, keys, lost) = (chain.epochs.generation(), chain.genesis.test.unwrap(), Digest([1; 32]));
    for (number, root, approvers, outcome) in [
        (0, Digest::ZERO, 2, Outcome::NotApproved),
        (0, lost, 3, Outcome::Settled),
        (0, Digest::ZERO, 3, Outcome::Lapsed),
        (1, Digest::ZERO, 3, Outcome::Settled),
        (2, lost, 4, Outcome::Lapsed),
    ] {
        let (motion, member) = (ImportMotion { number, root, gap: None }, ValidatorId(0));
        let approve = |member| (member, motion.approve(generation, &keys.key(TestKey::Operator(member))));
        let approvals = (0..approvers).map(ValidatorId).map(approve).collect();
        let order = MemberOrder::ImportNames(Box::new(Approved { motion, approvals }));
        assert_eq!(chain.include(TestKey::Operator(member), Action::Member { member, order }), outcome);
    }
}

/// A replica that had lost anything would make other blocks than the chain's, which its next start would find.
#[test]
fn a_crash_at_any_step_loses_no_block_and_no_old_name() {
    for (seed, Story { chain, list, import, .. }) in (0..12).zip(STORIES.iter().cycle()) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut machine = Machine::new(chain, [KEEPING, FORGETTING, FORGETTING][seed as usize % 3]);
        for until in [*import, usize::MAX] {
            for _ in 0..16 {
                machine.data.fail_after(Some(random.random_range(0..200)));
                if let Ok(mut process) = machine.start() {
                    assert!(
                        process.replica.recovered.amnesia.is_none()
                            && machine.is_whole(&process.replica.recovered)
                    );
                    _ = machine.follow(&mut process, until);
                }
                machine.crash(random.random_ratio(4, 5).then(|| random.random()));
            }
            drop(machine.run_to(until));
            assert_eq!(list_of(&machine).as_ref(), Some(list), "seed {seed}");
        }
        assert_eq!(machine.recover().tip, chain.tip);
    }
}

#[test]
fn a_full_disk_refuses_to_start_rather_than_prune_names_that_are_not_saved() {
    let Story { chain, list, upgrade, import } = &STORIES[1];
    let mut machine = Machine::new(chain, KEEPING);
    drop(machine.run_to(*upgrade));
    let segments = machine.files(".log");
    machine.settings = FORGETTING;
    machine.data.set_capacity(Some(machine.data.used() / 2));
    assert!(machine.start().is_err());
    assert!(machine.files(".log").starts_with(&segments));
    machine.crash(None);
    assert!(machine.run_to(*import).history().oldest() > Height(1));
    assert_eq!(list_of(&machine).as_ref(), Some(list));
}

/// Gives an empty disk a snapshot of a `peer`, and starts from that.
fn download<'a>(machine: &Machine<'a>, peer: &Reader) -> Process<'a> {
    let (mut process, peers) = (machine.start().unwrap(), (1..4).map(ValidatorId).collect());
    process.replica.chores.download(process.now, DownloadInput::Wanted { peers }).unwrap();
    process.ask(&[peer], 10).unwrap();
    assert!(process.replica.chores.must_reopen());
    machine.crash(None);
    machine.start().unwrap()
}

#[test]
fn a_snapshot_from_either_side_of_the_upgrade_or_the_import_leads_to_the_same_chain() {
    for Story { chain, upgrade, import, .. } in &*STORIES {
        for turn in [*upgrade, *import, usize::MAX] {
            let (peer, mut machine) =
                (Machine::new(chain, KEEPING).run_to(turn), Machine::new(chain, KEEPING));
            drop(download(&machine, &peer.replica.reader));
            let mut process = machine.run_to(usize::MAX);
            assert_eq!(*process.replica.reader.ledger().read().certified(), chain.tip.header);
            // Its peers have been silent so far, so it has put them off for a minute.
            process.ask(&[&peer.replica.reader], 90).unwrap();
            assert_eq!(
                process.history().oldest(),
                Height(1),
                "at turn {turn}: {:?}",
                process.history().gaps()
            );
        }
    }
}

#[test]
fn a_validator_vouches_only_once_it_has_read_every_old_block() {
    let Story { chain, list, upgrade, import } = &STORIES[0];
    let peer = Machine::new(chain, KEEPING).run_to(*import).replica.reader;
    let [mut damaged, skipped] = [(); 2].map(|()| Machine::new(chain, KEEPING));
    drop((damaged.run_to(*upgrade), download(&skipped, &peer)));
    damaged.spoil(&damaged.files(".log")[3], 30_000);
    for mut machine in [damaged, skipped] {
        let mut process = machine.run_to(*import);
        assert!(
            process.replica.chores.take_import_step().is_none() && list_of(&machine).unwrap().gap.is_some()
        );
        process.ask(&[&peer], 60).unwrap();
        let root = ImportPiece::cut(list.names()).1;
        assert_eq!(process.replica.chores.take_import_step(), Some(ImportStep::Vouch { root }));
    }
}

/// As release 0.6.0 wrote it: a row of slots, of which the first has the preamble.
fn write_slots(machine: &Machine, name: &str, slot_bytes: u64, values: &[Vec<u8>]) {
    let file = machine.data.create(name).unwrap();
    file.write(0, &Preamble::encode(&machine.chain.genesis.id())).unwrap();
    for (number, value) in (0_u64..).zip(values) {
        let checksum = crc32fast::hash(&[&number.to_le_bytes()[..], value].concat());
        file.write((number + 1) * slot_bytes, &encode(&(checksum, value))).unwrap();
    }
}

#[test]
fn a_recovery_upgrades_an_old_epoch_and_a_kept_copy_loses_only_the_names_that_it_has_undone() {
    let old = Chain::with_forgotten_names(FormatVersion::V2, 10, 2);
    let (kept, undone) = (old.tip.header.height, old.tip.header.height.next());
    let chain = old.recovered().continued(30);
    assert_eq!(
        chain.epochs.handoffs().last_before_version_3(),
        chain.epochs.handoffs().recoveries().next().map(|its| &its.header)
    );
    let machine = Machine::new(&chain, FORGETTING);
    let mut process = download(&machine, &Machine::at_tip(&chain, KEEPING).1.replica.reader);

    let record = |height: Height| {
        let body = encode(&([1_u8; 8], FirstUse { height, time: Timestamp(1), job: [2; 8], result: None }));
        [encode(&(name_key(Scope::Account(AccountId(0)), &height.to_string(), 0), body.len() as u16)), body]
            .concat()
    };
    let page = encode(&(Digest::ZERO, [kept, undone].map(record).concat()));
    write_slots(&machine, "further-payers", 64 << 10, &[b"a damaged page".into(), page]);
    write_slots(
        &machine,
        "further-payers-covered",
        512,
        &[Vec::new(), encode(&(undone, Digest::ZERO, 0_u32))],
    );
    (0..4).for_each(|_| process.do_chores().unwrap());
    assert_eq!(Vec::from_iter(list_of(&machine).unwrap().names().iter().map(|name| name.height)), [kept]);
}

#[test]
fn a_list_that_is_cut_or_changed_anywhere_is_refused() {
    let list = OldNameList::new(Digest([1; 32]), None, STORIES[1].list.names()[..3].to_vec());
    let bytes = list.encode();
    assert_eq!(OldNameList::decode(&bytes), Some(list));
    for place in 0..bytes.len() {
        let changed = [&bytes[..place], &[!bytes[place]], &bytes[place + 1..]].concat();
        assert_eq!([&bytes[..place], &changed].map(OldNameList::decode), [None, None]);
    }
}
