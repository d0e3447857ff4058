//! Names that version 1 forgot. No validator takes one for unused while any other knows better.

use std::sync::LazyLock;
use std::time::Duration;

use switchyard_engine::Input;
use switchyard_engine::wire::{Message, Request};
use switchyard_ledger::{NamePage, name_key};
use switchyard_replica::*;
use switchyard_store::Disk;
use switchyard_types::*;

use crate::chain::Chain;
use crate::machine::*;

const PAGE_BYTES: u64 = 64 << 10;
/// The first bytes of a reply that offers one edition. Its pages and digest follow, and then its reach.
const REPLY_ONE_OFFER: [u8; 6] = [7, 0, 1, 0, 0, 0];
/// The first bytes of a reply that has a page of an edition.
const REPLY_PAGE: [u8; 2] = [7, 1];

static CHAIN: LazyLock<Chain> = LazyLock::new(|| Chain::with_lapsed_names(5, 20, 40));
/// Every use of a name that had lapsed by the upgrade.
static USES: LazyLock<Vec<(Submission, Height)>> = LazyLock::new(|| {
    let old = CHAIN.blocks().into_iter().filter(|block| block.header.protocol.is_none());
    let is_numbered = |its: &Submission| its.content.name.as_ref().is_some_and(|name| name.label.len() < 8);
    let uses = |Block { header, entries }| {
        entries.into_iter().map(move |entry: Entry| (entry.submission, header.height))
    };
    old.flat_map(uses).filter(|(submission, _)| is_numbered(submission)).collect()
});
/// It copied the names, and has pruned their blocks since.
static WHOLE: LazyLock<Machine> = LazyLock::new(|| {
    let (mut machine, _) = Machine::at_tip(&CHAIN, SETTINGS);
    machine.settings = PRUNING;
    assert!(machine.start().unwrap().history().oldest() > USES.last().unwrap().1);
    machine
});

/// It has the state, but none of the names.
fn ignorant() -> Machine<'static> {
    let machine = WHOLE.backup();
    forget_names(&machine);
    machine
}

/// It has all the names too, but a start within version 1 has closed a page early.
fn in_other_pages() -> Machine<'static> {
    let mut other = Machine::new(&CHAIN, SETTINGS);
    for turns in [15, usize::MAX] {
        let mut process = other.start().unwrap();
        other.follow(&mut process, turns).unwrap();
    }
    other
}

fn forget_names(machine: &Machine) {
    machine
        .files("")
        .iter()
        .filter(|name| name.contains("old-names"))
        .for_each(|name| machine.data.remove(name).unwrap());
}

fn reader_of(machine: &Machine) -> Option<Reader> {
    Some(machine.backup().start().unwrap().replica.reader)
}

/// A validator that has lost a page of the names, and knows that.
fn lesser_copy() -> Option<Reader> {
    let damaged = WHOLE.backup();
    HARMS[0](&damaged, "old-names", PAGE_BYTES + 900);
    // The first start finds the damage.
    let mut process = damaged.start().unwrap();
    knowledge(&process);
    talk(&mut process, 1, &[None, None, None], honestly);
    reader_of(&damaged)
}

/// Lets validators 1 to 3 answer, unless they are silent. Each reply passes through `spoil`.
fn talk(
    process: &mut Process,
    seconds: u64,
    peers: &[Option<Reader>; 3],
    spoil: impl Fn(ValidatorId, &mut Vec<u8>),
) {
    try_talk(process, seconds, peers, spoil).unwrap();
}

fn try_talk(
    process: &mut Process,
    seconds: u64,
    peers: &[Option<Reader>; 3],
    spoil: impl Fn(ValidatorId, &mut Vec<u8>),
) -> Result<(), StoreError> {
    let end = process.now + Duration::from_secs(seconds);
    while process.now < end && !process.replica.chores.must_reopen() {
        process.do_chores()?;
        for (peer, frame) in process.replica.chores.take_frames() {
            if let Ok(Message::Request(request @ Request::OldNames { .. })) = Message::decode(&frame)
                && let Some(reader) = &peers[peer.index() - 1]
                && let Ok(Message::Stored(mut bytes)) = Message::decode(&reader.serve(&request).frames[0])
            {
                spoil(peer, &mut bytes);
                assert!(process.replica.chores.awaited().contains(peer));
                process.replica.chores.download(process.now, DownloadInput::Reply { peer, bytes })?;
            }
        }
    }
    Ok(())
}

fn honestly(_: ValidatorId, _: &mut Vec<u8>) {}

/// Makes an offer vouch that its edition lacks no name `from` that block on.
fn claim_reach(reply: &mut Vec<u8>, from: Height) {
    if reply.starts_with(&REPLY_ONE_OFFER) {
        reply.truncate(REPLY_ONE_OFFER.len() + size_of::<(u64, Digest)>());
        reply.extend_from_slice(&encode(&(Some(from), true)));
    }
}

/// How many of the uses it finds, and how many it refuses to judge. It may take none for unused.
#[track_caller]
fn knowledge(process: &Process) -> (usize, usize) {
    let mut refused = 0;
    for (submission, height) in USES.iter() {
        let (scope, label) = (submission.content.scope(), &submission.content.name.as_ref().unwrap().label);
        match process.replica.reader.name_record(scope, label, 0, |used| used.is_repeated_by(submission)) {
            Ok(used) => assert_eq!(used.map(|used| used.first.height), Some(*height), "{label}"),
            Err(_) => refused += 1,
        }
    }
    (USES.len() - refused, refused)
}

fn new_name(process: &Process) -> Result<Option<FirstUse>, NameError> {
    process.replica.reader.first_use(Scope::Account(AccountId(0)), "new", 0)
}

/// A payment from each of the `payers`, under a job that is not version 1's.
fn payment(label: &str, part: u32, payers: &[AccountId]) -> Content {
    let line = |&from| Transfer { from, to: AccountId(0), amount: 1, reference: String::new() };
    let name = Some(Name { label: label.into(), cut: Cut::Part(part), job: [9; 16] });
    Content {
        id: SubmissionId::new(CHAIN.tip.header.time, &[9; 10]),
        terms: Terms::VERSION_2,
        name,
        action: Action::Transfers(payers.iter().map(line).collect()),
    }
}

fn is_doubted(process: &Process, content: Content) -> bool {
    let (network, key) = (CHAIN.genesis.id(), SecretKey::from_seed(&[1; 32]));
    let batch = Batch::of(&[Submission::sign(&network, &key, content)]).unwrap();
    let Input::Checked { verdicts, doubted, .. } = process.replica.reader.check(&network, 1, &[batch]) else {
        panic!("that answers no check")
    };
    assert!(verdicts[0].is_some());
    !doubted.is_empty()
}

fn doubts_new_name(process: &Process) -> bool {
    is_doubted(process, payment("new", 0, &[AccountId(0)]))
}

#[test]
fn a_verifier_doubts_a_forgotten_name_at_any_payer_and_no_other() {
    let (process, old) = (WHOLE.backup().start().unwrap(), &USES[0].0.content);
    let (label, payer) = (&old.name.as_ref().unwrap().label, old.transfers()[0].from);
    let stranger = AccountId(1_000);
    assert!(is_doubted(&process, Content { id: payment("", 0, &[]).id, ..old.clone() }));
    assert!(is_doubted(&process, payment(label, 0, &[payer])));
    assert!([0, 1].iter().all(|&part| is_doubted(&process, payment(label, part, &[stranger, payer]))));
    assert!(!is_doubted(&process, payment(label, 0, &[stranger])) && !doubts_new_name(&process));
}

#[test]
fn a_verifier_that_lacks_them_doubts_every_name_unless_its_operator_accepts_their_loss() {
    let (mut machine, nothing) = (ignorant(), [(); 3].map(|()| reader_of(&ignorant())));
    let mut process = machine.backup().start().unwrap();
    assert!(doubts_new_name(&process));
    assert!(!is_doubted(&process, Content { name: None, ..payment("", 0, &[AccountId(0)]) }));
    talk(&mut process, 30, &nothing, honestly);
    assert!(doubts_new_name(&process));
    talk(&mut process, 30, &[reader_of(&WHOLE), None, reader_of(&WHOLE)], honestly);
    assert!(!doubts_new_name(&process));

    machine.settings.accept_lost_names = true;
    assert!(!doubts_new_name(&machine.start().unwrap()));
}

#[test]
fn a_liars_list_casts_no_doubt_on_a_name_that_enough_whole_copies_lack() {
    let forged = FirstUse { height: Height(1), time: Timestamp(0), job: [0; 8], result: None };
    let mut page = NamePage::default();
    page.add(
        &name_key(Scope::Account(AccountId(0)), "new", 0),
        &borsh::from_slice(&encode(&([0u8; 8], forged))).unwrap(),
    );
    let (machine, peers) = (ignorant(), [reader_of(&WHOLE), reader_of(&WHOLE), reader_of(&in_other_pages())]);
    let mut process = machine.start().unwrap();
    talk(&mut process, 30, &peers, |peer, reply| match peer {
        ValidatorId(1) if reply.starts_with(&REPLY_ONE_OFFER) => {
            *reply = encode(&(REPLY_ONE_OFFER, 1u64, page.digest(), Some(Height(1)), true));
        }
        ValidatorId(1) => *reply = encode(&(REPLY_PAGE, page.digest(), 0u64, &page)),
        _ => {}
    });
    assert!(!machine.files("old-names-from-1-0-covered").is_empty(), "the forgery was not fetched");
    assert_eq!((knowledge(&process), new_name(&process)), ((USES.len(), 0), Ok(None)));
    assert!(!doubts_new_name(&process));
}

#[test]
fn every_use_of_a_name_outlasts_its_block() {
    let process = WHOLE.backup().start().unwrap();
    let uses_of_1 = USES.iter().filter(|(its, _)| its.content.name.as_ref().unwrap().label == "1");
    assert!(USES.len() > 2_000 && uses_of_1.count() == 2);
    assert_eq!((knowledge(&process), new_name(&process)), ((USES.len(), 0), Ok(None)));
}

#[test]
fn a_validator_that_lacks_them_refuses_every_name_until_its_peers_have_sent_them() {
    let machine = ignorant();
    let mut process = machine.start().unwrap();
    talk(&mut process, 30, &[None, None, None], honestly);
    assert_eq!((knowledge(&process), new_name(&process)), ((0, USES.len()), Err(NameError::Lacking)));
    talk(&mut process, 30, &[reader_of(&WHOLE), None, reader_of(&WHOLE)], honestly);
    assert_eq!((knowledge(&process), new_name(&process)), ((USES.len(), 0), Ok(None)));

    machine.crash(None);
    assert_eq!(knowledge(&machine.start().unwrap()), (USES.len(), 0));
    let mut heir = ignorant().start().unwrap();
    talk(&mut heir, 5, &[reader_of(&machine), reader_of(&machine), None], honestly);
    assert_eq!(knowledge(&heir), (USES.len(), 0));
}

#[test]
fn one_peers_word_refuses_a_name_but_does_not_report_it_as_used() {
    let (mut machine, nothing) = (ignorant(), reader_of(&ignorant()));
    let mut process = machine.start().unwrap();
    talk(&mut process, 30, &[nothing.clone(), nothing.clone(), None], honestly);
    assert_eq!(new_name(&process), Err(NameError::Lacking), "the silent one may be the last that knows");
    talk(&mut process, 30, &[nothing.clone(), nothing.clone(), reader_of(&WHOLE)], honestly);
    assert_eq!((knowledge(&process), new_name(&process)), ((0, USES.len()), Err(NameError::Lost)));

    // The operator's consent lets new names through, and none of those that the one peer has listed.
    machine.settings.accept_lost_names = true;
    let mut process = machine.start().unwrap();
    talk(&mut process, 30, &[nothing.clone(), nothing.clone(), reader_of(&WHOLE)], honestly);
    assert_eq!((knowledge(&process), new_name(&process)), ((0, USES.len()), Ok(None)));

    // What is only passed on gains no weight.
    let mut heir = ignorant().start().unwrap();
    let passer = Some(process.replica.reader);
    talk(&mut heir, 30, &[passer.clone(), passer, nothing], honestly);
    assert_eq!((knowledge(&heir), new_name(&heir)), ((0, USES.len()), Err(NameError::Lost)));
}

#[test]
fn where_no_validator_has_them_names_go_on_only_if_the_operator_accepts_that() {
    let (mut machine, nothing) = (ignorant(), [(); 3].map(|()| reader_of(&ignorant())));
    let mut process = machine.backup().start().unwrap();
    talk(&mut process, 30, &nothing, honestly);
    assert_eq!((knowledge(&process), new_name(&process)), ((0, USES.len()), Err(NameError::Lost)));

    machine.settings.accept_lost_names = true;
    let mut process = machine.start().unwrap();
    talk(&mut process, 1, &nothing, honestly);
    assert_eq!(new_name(&process), Ok(None));
}

#[test]
fn a_liar_that_calls_a_lesser_copy_whole_has_no_name_taken_for_unused() {
    let (machine, nothing) = (ignorant(), reader_of(&ignorant()));
    let mut process = machine.start().unwrap();
    talk(&mut process, 30, &[lesser_copy(), nothing.clone(), nothing], |_, reply| {
        claim_reach(reply, Height(1))
    });
    assert!(!machine.files("old-names-from-1-0").is_empty(), "the forgery was not fetched");
    assert_eq!((knowledge(&process), new_name(&process)), ((0, USES.len()), Err(NameError::Lost)));
}

#[test]
fn a_majority_with_lesser_copies_does_not_speak_for_a_silent_holder() {
    let (machine, lesser) = (ignorant(), lesser_copy());
    let mut process = machine.start().unwrap();
    talk(&mut process, 60, &[lesser.clone(), lesser.clone(), None], honestly);
    let (found, refused) = knowledge(&process);
    assert!(found > 0 && refused > 0 && new_name(&process) == Err(NameError::Lost));
    talk(&mut process, 60, &[lesser.clone(), lesser, reader_of(&WHOLE)], honestly);
    assert_eq!((knowledge(&process), new_name(&process)), ((found, refused), Err(NameError::Lost)));
    assert!(!machine.files("old-names-from-3-0-covered").is_empty(), "the holder's copy was not fetched");
}

#[test]
fn new_names_are_taken_once_a_second_holder_returns_or_a_peer_has_mended_its_copy() {
    for before in [None, lesser_copy()] {
        let mut process = ignorant().start().unwrap();
        talk(&mut process, 60, &[reader_of(&WHOLE), lesser_copy(), before], honestly);
        assert_eq!(new_name(&process), Err(NameError::Lost));
        talk(&mut process, 60, &[reader_of(&WHOLE), lesser_copy(), reader_of(&WHOLE)], honestly);
        assert_eq!((knowledge(&process), new_name(&process)), ((USES.len(), 0), Ok(None)));
    }
}

#[test]
fn the_stages_of_a_copy_that_is_being_mended_leave_room_for_the_whole_one() {
    let (machine, nothing) = (ignorant(), reader_of(&ignorant()));
    let (mut process, peers) = (machine.start().unwrap(), [reader_of(&WHOLE), nothing, lesser_copy()]);
    let mut offer_from = |height| {
        talk(&mut process, 30, &peers, |peer, reply| {
            if peer == ValidatorId(3) {
                claim_reach(reply, Height(height));
            }
        });
        new_name(&process)
    };
    for height in (2..7).rev() {
        assert_eq!(offer_from(height), Err(NameError::Lost));
    }
    assert!(
        !machine.files("old-names-from-3-2").is_empty() && machine.files("old-names-from-3-3").is_empty()
    );
    assert_eq!(offer_from(1), Ok(None));
}

#[test]
fn whole_copies_that_differ_in_their_pages_need_no_word_from_a_silent_peer() {
    let (machine, other) = (ignorant(), in_other_pages());
    let mut process = machine.start().unwrap();
    talk(&mut process, 30, &[reader_of(&WHOLE), reader_of(&other), None], honestly);
    assert!(["old-names-from-1-0", "old-names-from-2-0"].iter().all(|file| !machine.files(file).is_empty()));
    assert_eq!((knowledge(&process), new_name(&process)), ((USES.len(), 0), Ok(None)));
}

#[test]
fn a_restart_needs_no_word_from_any_peer_if_enough_whole_copies_are_on_disk() {
    let machine = ignorant();
    let peers = [reader_of(&WHOLE), reader_of(&in_other_pages()), None];
    talk(&mut machine.start().unwrap(), 30, &peers, honestly);
    machine.crash(None);
    let process = machine.start().unwrap();
    assert_eq!((knowledge(&process), new_name(&process)), ((USES.len(), 0), Ok(None)));
    assert!(!doubts_new_name(&process));
}

#[test]
fn a_network_that_left_version_1_within_a_week_has_lost_no_name() {
    let chain = Chain::with_names_of_version_1(5, 20, 40, Duration::from_secs(3 * 24 * 3600));
    let (mut machine, _) = Machine::at_tip(&chain, SETTINGS);
    machine.settings = PRUNING;
    assert!(machine.start().unwrap().history().oldest() > Height(1));
    forget_names(&machine);
    let (nothing, mut process) = ([(); 3].map(|()| reader_of(&machine)), machine.start().unwrap());
    assert!(!doubts_new_name(&process));
    talk(&mut process, 1, &nothing, honestly);
    assert_eq!(new_name(&process), Ok(None));
}

#[test]
fn a_forged_page_is_not_kept() {
    for offset in [45, 75, 90, 1_000] {
        let machine = ignorant();
        let mut process = machine.start().unwrap();
        talk(&mut process, 10, &[(); 3].map(|()| reader_of(&WHOLE)), |peer, reply| {
            if peer == ValidatorId(1) && reply.starts_with(&REPLY_PAGE) {
                reply[offset] ^= 1;
            }
        });
        assert_eq!(knowledge(&process), (USES.len(), 0));
        assert_eq!(machine.files("old-names-from-1-0"), [""; 0]);
    }
}

#[test]
fn damage_removes_no_name_that_can_be_read_and_the_rest_are_fetched() {
    let places = [("old-names-covered", 520), ("old-names-covered", 1_030), ("old-names", PAGE_BYTES + 900)];
    for (harm, (file, offset)) in HARMS.into_iter().flat_map(|harm| places.map(|place| (harm, place))) {
        let (machine, nothing) = (WHOLE.backup(), reader_of(&ignorant()));
        harm(&machine, file, offset);
        let mut process = machine.start().unwrap();
        knowledge(&process);
        talk(&mut process, 1, &[None, None, None], honestly);

        let mut alone = machine.backup().start().unwrap();
        talk(&mut alone, 1, &[nothing.clone(), nothing.clone(), nothing], honestly);
        let (last, _) = USES.last().unwrap();
        let label = &last.content.name.as_ref().unwrap().label;
        assert!(alone.replica.reader.first_use(last.content.scope(), label, 0).unwrap().is_some());

        let mut process = machine.start().unwrap();
        talk(&mut process, 5, &[(); 3].map(|()| reader_of(&WHOLE)), honestly);
        assert_eq!(knowledge(&process), (USES.len(), 0), "{file} at {offset}");
    }
}

#[test]
fn a_crash_at_any_step_of_a_fetch_loses_no_name() {
    let peers = [(); 3].map(|()| reader_of(&WHOLE));
    let original = ignorant();
    for changes in 0.. {
        let machine = original.backup();
        let mut process = machine.start().unwrap();
        machine.data.fail_after(Some(changes));
        let was_finished = try_talk(&mut process, 1, &peers, honestly).is_ok();
        machine.crash(Some(changes));
        let mut process = machine.start().unwrap();
        talk(&mut process, 1, &peers, honestly);
        assert_eq!(knowledge(&process), (USES.len(), 0), "after {changes} changes");
        if was_finished {
            return assert!(changes > 10);
        }
    }
}

#[test]
fn names_from_a_chain_that_was_given_up_are_dropped() {
    let given_up = Chain::with_lapsed_names(5, 25, 40);
    let (backup, _) = Machine::at_tip(&given_up, SETTINGS);
    let (machine, _) = Machine::at_tip(&CHAIN, SETTINGS);
    backup
        .files("")
        .iter()
        .filter(|name| name.contains("old-names"))
        .for_each(|name| machine.restore(&backup, name));
    assert_eq!(knowledge(&machine.start().unwrap()), (USES.len(), 0));
}
