//! Names: each line of a job is included once, however the job is cut, and its results are kept for good.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use switchyard_ledger::*;
use switchyard_types::*;

use crate::chain::*;

pub const DAY: Duration = Duration::from_secs(24 * 3600);
const FIRST: Fate = Fate::Duplicate { first: Height(1) };
const TAKEN: Fate = Fate::Conflict { first: Height(1) };

pub fn wages(chain: &mut Chain, payer: u32, label: &str) -> Submission {
    named(chain.pay(payer, 1, 5), label, 0, 1)
}

/// One line for each of `payers`. Accounts 0, 16, 32 and 48 share a key.
fn cut(chain: &mut Chain, payers: &[u32], job: u8, offsets: &[(u32, u32)]) -> Submission {
    cut_at(chain.pay_all(payers.iter().map(|payer| transfer(*payer, 1, 5)).collect()), "wages", job, offsets)
}

fn fate_of(chain: &mut Chain, payers: &[u32], job: u8, offsets: &[(u32, u32)]) -> Fate {
    let cut = cut(chain, payers, job, offsets);
    chain.fate(&cut)
}

/// Enough names to close several pages.
pub fn use_many_names(chain: &mut Chain) {
    for batch in 0..10 {
        let payments: Vec<_> = (0..500).map(|i| wages(chain, 2, &format!("{batch}-{i}"))).collect();
        chain.settle(&payments);
    }
}

pub fn restart(chain: &mut Chain) {
    chain.ledger = chain.restore(&chain.tip(), pieces_of(&chain.ledger)).unwrap();
}

fn state(names: &impl Names, payer: u32, start: u32, submissions_max: usize) -> NameState {
    let name = NameReader { names, scope: Scope::Account(AccountId(payer)), label: "wages" };
    name.state(Wanted { job: None, start, submissions_max }).unwrap()
}

fn progress(names: &impl Names, payer: u32, start: u32, submissions_max: usize) -> JobProgress {
    let NameState::Job(progress) = state(names, payer, start, submissions_max) else {
        panic!("it has no job")
    };
    progress
}

#[test]
fn every_actor_keeps_its_own_results_for_good_after_they_have_left_memory() {
    use Outcome::*;
    let mut chain = Chain::new(64);
    let lines =
        [(0, 5), (16, 0), (0, 5), (16, u64::MAX), (16, 5)].map(|(payer, amount)| transfer(payer, 1, amount));
    let first_cut = |chain: &mut Chain| cut_at(chain.pay_all(lines.to_vec()), "wages", 1, &[(0, 2), (0, 4)]);
    chain.wait(Duration::from_secs(1));
    let (other, first, time) = (chain.pay(2, 1, 5), first_cut(&mut chain), chain.now);
    chain.settle(&[other, first.clone()]);
    use_many_names(&mut chain);
    assert_eq!(chain.ledger.closed_name_pages(0).count(), 0, "the first page is still in memory");
    for days in [9, 3650] {
        chain.wait(days * DAY);
        let rerun = first_cut(&mut chain);
        assert_eq!(chain.fate(&rerun), FIRST);
        assert_eq!(fate_of(&mut chain, &[0], 2, &[(0, 1)]), TAKEN);
        restart(&mut chain);
    }
    let results = [(2, ZeroAmount), (4, InsufficientFunds), (5, Settled)].into_iter().collect();
    let (id, scope) = (first.content.id, Scope::Account(AccountId(0)));
    let cuts = vec![IncludedCut { height: Height(1), time, id, scope, index: 1, first: 0, results }];
    assert_eq!(
        progress(&chain.ledger, 16, 0, 9),
        JobProgress { job: job_mark(&[1; 16]), total: 4, done: 3, cuts }
    );
    assert!(progress(&chain.ledger, 0, 1, 9).cuts[0].results.iter().eq([(1, Settled), (3, Settled)]));
    assert_eq!(fate_of(&mut chain, &[16], 1, &[(3, 4)]), Fate::Included);
}

#[test]
fn offsets_decide_the_same_fates_in_memory_and_on_the_shelf() {
    let mut chain = Chain::new(64);
    assert_eq!(fate_of(&mut chain, &[0, 16, 0, 16], 1, &[(0, 20), (0, 20)]), Fate::Included);
    assert_eq!(fate_of(&mut chain, &[0; 9], 1, &[(2, 20)]), Fate::Included);
    assert_eq!(fate_of(&mut chain, &[48], 2, &[(0, 1)]), Fate::Included);
    type Case = (&'static [u32], u8, &'static [(u32, u32)], Fate);
    let cases: [Case; 13] = [
        (&[0, 16, 0, 16], 1, &[(0, 20), (0, 20)], FIRST),
        (&[0; 9], 1, &[(2, 20)], Fate::Duplicate { first: Height(2) }),
        (&[16, 16], 1, &[(0, 20)], Fate::Overtaken),
        (&[0], 1, &[(5, 20)], Fate::Overtaken),
        (&[0, 0], 1, &[(10, 20)], Fate::Overtaken),
        (&[0, 16], 1, &[(11, 20), (1, 20)], Fate::Overtaken),
        // Some of its lines are paid, so it must not be told to take a new name.
        (&[48, 0], 1, &[(0, 1), (3, 20)], Fate::Overtaken),
        (&[0], 1, &[(12, 20)], Fate::OutOfOrder),
        (&[0, 32], 1, &[(11, 20), (1, 20)], Fate::OutOfOrder),
        (&[0], 2, &[(11, 20)], TAKEN),
        (&[0], 1, &[(11, 21)], TAKEN),
        (&[32, 16], 2, &[(0, 1), (0, 1)], TAKEN),
        (&[0, 48], 1, &[(11, 20), (0, 1)], Fate::Conflict { first: Height(3) }),
    ];
    for _ in 0..2 {
        for (payers, job, offsets, fate) in cases {
            assert_eq!(fate_of(&mut chain, payers, job, offsets), fate, "{payers:?} at {offsets:?}");
        }
        use_many_names(&mut chain);
        restart(&mut chain);
    }
    assert_eq!(
        fate_of(&mut chain, &[32], 2, &[(0, 1)]),
        Fate::Included,
        "a refused submission has taken the name"
    );
    assert_eq!(fate_of(&mut chain, &[16, 0], 1, &[(2, 20), (11, 20)]), Fate::Included);
}

#[test]
fn thousands_of_cuts_fit_one_proposal_and_cost_a_look_up_nothing() {
    struct Counted<'a>(&'a Ledger, AtomicUsize);
    impl Names for Counted<'_> {
        fn records(&self, keys: &[NameKey]) -> Result<Vec<BookRecord>, Unreadable> {
            self.1.fetch_add(keys.len(), Relaxed);
            self.0.records(keys)
        }
        fn is_history_unknown(&self, scope: Scope) -> bool {
            self.0.is_history_unknown(scope)
        }
    }
    let (mut chain, mut starts) = (Chain::new(4), vec![0]);
    let next_cut = |nth: u32| {
        let (first, lines) = (starts[nth as usize], if nth % 1000 == 7 { 2000 } else { 1 + nth % 3 });
        starts.push(first + lines);
        cut(&mut chain, &vec![0; lines as usize], 1, &[(first, 20_000)])
    };
    let cuts: Vec<_> = (0..3000).map(next_cut).collect();
    let step = chain.execute(&cuts.chunks(300).collect::<Vec<_>>());
    assert_eq!(step.execution.fates, [Fate::Included; 3000]);
    chain.commit(1);
    let names = Counted(&chain.ledger, AtomicUsize::new(0));
    for (nth, cut) in cuts.iter().enumerate().step_by(7) {
        assert!(matches!(fate_by_name(&names, &cut.content), Ok(Some(Fate::Duplicate { .. }))));
        assert!(names.1.swap(0, Relaxed) <= 14);
        let JobProgress { done, cuts, .. } = progress(&names, 0, starts[nth + 1] - 1, 2);
        assert_eq!((done, cuts[0].first, cuts[1].first), (starts[3000], starts[nth], starts[nth + 1]));
        assert!(names.1.swap(0, Relaxed) <= 13 * 19);
    }
}

#[test]
fn an_earlier_versions_record_closes_its_name_and_a_name_that_may_have_one_waits() {
    struct Inherited(Vec<(NameKey, OldPart)>, bool);
    impl Names for Inherited {
        fn records(&self, keys: &[NameKey]) -> Result<Vec<BookRecord>, Unreadable> {
            let held = self.0.iter().filter(|(key, _)| keys.contains(key));
            Ok(held.map(|(_, part)| borsh::from_slice(&encode(part)).unwrap()).collect())
        }
        fn is_history_unknown(&self, _: Scope) -> bool {
            self.1
        }
    }
    let mut chain = Chain::new(4);
    let Content { id, action, .. } = cut(&mut chain, &[0], 1, &[(0, 1)]).content;
    let part = |job, height, result| {
        let name = Name { label: "wages".into(), job: [job; 16], cut: Cut::Part(0) };
        let first = FirstUse { height: Height(height), time: Timestamp(0), job: job_mark(&name.job), result };
        OldPart { contents: contents_mark(&name, &action), first }
    };
    let (kept, imported) = (part(1, 1, Some(FirstResult::new(id, 0, &[Outcome::Settled]))), part(2, 7, None));
    let key = name_key(Scope::Account(AccountId(0)), "wages", 0);
    let records = vec![(key, kept.clone()), (rival_key(&key, imported.first.job), imported)];
    for is_unknown in [true, false] {
        let names = Inherited(records.clone(), is_unknown);
        let mut fate = |payers: &[u32], job, first| {
            fate_by_name(&names, &cut(&mut chain, payers, job, &[(first, 4000)]).content).unwrap()
        };
        assert_eq!(fate(&[0], 1, 0), Some(FIRST));
        assert_eq!(fate(&[0], 2, 0), Some(Fate::Duplicate { first: Height(7) }));
        assert_eq!([fate(&[0, 0], 1, 0), fate(&[0], 1, 1), fate(&[0], 1, 2000)], [Some(Fate::Overtaken); 3]);
        let unknown = is_unknown.then_some(Fate::HistoryUnknown);
        assert_eq!([fate(&[0], 3, 0), fate(&[2], 1, 0)], [unknown.or(Some(TAKEN)), unknown]);
        let closed = ClosedName { job: kept.first.job, parts: vec![kept.clone()], has_more: false };
        assert_eq!(state(&names, 0, 0, 9), NameState::Closed(closed));
    }
}

#[test]
fn a_rival_proposal_frees_names_across_pages() {
    let (mut chain, mut witness) = (Chain::new(9_000), Chain::new(9_000).ledger);
    let payments: Vec<_> = (0..3_000).map(|i| wages(&mut chain, 3 * i, "wages")).collect();
    chain.execute(&payments.chunks(500).collect::<Vec<_>>());
    assert_eq!(state(&chain.ledger, 0, 0, 9), NameState::Unused);
    chain.uncommitted.clear();
    let Step { proposal, batches, execution } = chain.execute(&[&payments[..1], &payments[1_500..1_600]]);
    assert_eq!(*execution, witness.execute(&proposal, &batches));
}

#[test]
fn nothing_is_executed_on_a_name_that_cannot_be_read() {
    struct Broken;
    impl Shelf for Broken {
        fn pages(&self) -> u64 {
            u64::MAX
        }
        fn find(&self, keys: &[NameKey], _: u64) -> Result<Vec<(NameKey, BookRecord)>, Unreadable> {
            if keys.is_empty() { Ok(Vec::new()) } else { Err(Unreadable) }
        }
    }
    let mut chain = Chain::new(4);
    use_many_names(&mut chain);
    let broken = chain.restore(&chain.tip(), pieces_of(&chain.ledger));
    let broken = broken.unwrap().with_shelf(Arc::new(Broken));
    let (unnamed, rerun) = (chain.pay(0, 1, 5), wages(&mut chain, 2, "0-0"));
    for (payment, is_sound) in [(unnamed, true), (rerun, false)] {
        let Step { batches, .. } = chain.execute(&[&[payment]]);
        assert_eq!(broken.shelved().fetch(&batches).is_ok(), is_sound);
    }
}

#[test]
fn a_jobs_digest_covers_links_and_tags_but_not_the_deadlines_of_holds() {
    let job = |first| Name::of_job("job", &Action::Lines(vec![first, transfer(1, 2, 1).into()])).job;
    let held = |until| hold(1, 2, 5, Timestamp(until));
    let mut tagged = held(1);
    tagged.detail.tag = Some([1; 16]);
    assert_eq!(
        [held(2), linked(held(1)), tagged].map(|line| job(line) == job(held(1))),
        [true, false, false]
    );
}

#[test]
fn a_cut_that_ends_inside_a_linked_group_is_malformed() {
    let (mut chain, group) = (Chain::new(4), [linked(transfer(1, 2, 5).into()), transfer(1, 3, 1).into()]);
    let mut is_sound = |lines| named(chain.lines(lines), "job", 0, 0).content.check_limits().is_ok();
    assert_eq!([is_sound(&group[..]), is_sound(&group[..1])], [true, false]);
}
