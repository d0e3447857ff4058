//! Institutions: their names, their accounts, their one fence, and their sponsors.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use switchyard_ledger::{Delta, DeltaBase, FollowedAccounts, Ledger, POSTS, Replay};
use switchyard_types::Outcome::*;
use switchyard_types::*;

use crate::chain::*;
use crate::names::restart;
use crate::oversight::*;
use crate::suspension::{lose, resume};

const BANK: InstitutionId = InstitutionId(1);
const HEAD: &str = "AAAADEFFXXX";
const BRANCH: &str = "AAAADEFF500";

fn names(bics: &[&str]) -> BankNames {
    BankNames { bics: bics.iter().map(|its| its.to_string()).collect(), clearing_ids: Vec::new() }
}

fn enrolment(member: u16, bic: &str) -> MemberOrder {
    RegistryOrder::Enrol { member: ValidatorId(member), names: names(&[bic]) }.into()
}

fn naming(institution: u16, bics: &[&str]) -> MemberOrder {
    RegistryOrder::Name { institution: InstitutionId(institution), names: names(bics) }.into()
}

fn adoption(institution: u16, first: u32, count: u32) -> MemberOrder {
    RegistryOrder::Adopt { institution: InstitutionId(institution), runs: vec![(AccountId(first), count)] }
        .into()
}

fn post(institution: u16, accounts: &[u32]) -> MemberOrder {
    let (accounts, adapter) =
        (accounts.iter().copied().map(AccountId).collect(), Some("https://bank".into()));
    let post = InstitutionPost { accounts, adapter, ..Default::default() };
    RegistryOrder::Post { institution: InstitutionId(institution), post }.into()
}

fn opening(institution: u16, member: u16, key: PublicKey) -> MemberOrder {
    let (institution, member) = (InstitutionId(institution), ValidatorId(member));
    RegistryOrder::OpenAccounts { institution, member, key, currency: CurrencyId(0), count: 1 }.into()
}

/// Member 1 sponsors a bank that has adopted account 5. Accounts 1 and 17 share a key.
fn enrolled() -> Chain {
    let mut chain = overseen(genesis(24));
    assert_eq!([chain.obey(OVERSEER, enrolment(1, HEAD)), chain.obey(1, adoption(1, 5, 1))], [Settled; 2]);
    chain
}

/// The same bank, which settles through account 1.
fn opened() -> Chain {
    let mut chain = enrolled();
    assert_eq!(chain.obey(1, post(1, &[1])), Settled);
    chain
}

fn record(chain: &Chain) -> Institution {
    chain.ledger.registry().institution(BANK).unwrap().clone()
}

fn fenced(chain: &mut Chain, payers: &[u32], fence: u64) -> Submission {
    let mut payment = chain.pay_all(payers.iter().map(|from| transfer(*from, 2, 5)).collect());
    payment.content.terms.fence = Some(fence);
    payment
}

fn raise(chain: &mut Chain, account: u32, number: u64) -> Outcome {
    chain.account_order(account, AccountOrder::RaiseFence { number })
}

fn freeze_as(chain: &mut Chain, member: u16, account: u32) -> Outcome {
    chain.obey(member, MemberOrder::FreezeAccount { account: AccountId(account), frozen: false })
}

#[test]
fn no_member_claims_a_name_or_an_account_that_is_anothers() {
    let mut chain = enrolled();
    assert_eq!(
        [chain.obey(2, enrolment(2, "BBBBFRPPXXX")), chain.obey(1, naming(1, &["BBBBFRPPXXX"]))],
        [NotHeld; 2]
    );
    assert_eq!([HEAD, "BBBBFRPPXXX"].map(|bic| chain.obey(OVERSEER, enrolment(1, bic))), [Lapsed, Settled]);
    assert_eq!(chain.obey(OVERSEER, enrolment(4, "CCCCITMMXXX")), UnknownAccount);
    for order in [adoption(1, 2, 1), post(1, &[2]), opening(1, 1, key(1))] {
        assert_eq!(chain.obey(2, order), NotHeld);
    }
    for order in
        [adoption(1, 1, 2), post(1, &[1, 2]), adoption(2, 5, 1), post(2, &[5]), opening(1, 2, key(1))]
    {
        assert_eq!(chain.obey(1, order), NotHeld);
    }
    for order in
        [adoption(1, 24, 1), adoption(1, u32::MAX, 1), post(1, &[u32::MAX]), post(3, &[1]), post(0, &[1])]
    {
        assert_eq!(chain.obey(1, order), UnknownAccount);
    }
    assert_eq!(
        [1, 5].map(|id| chain.account(id).institution),
        [None, Some(BANK)],
        "a refusal adopts nothing"
    );
    assert_eq!(chain.obey(1, post(1, &[])), Lapsed);
    assert_eq!(chain.obey(1, post(1, &[1])), Settled);
    assert_eq!(chain.obey(2, MemberOrder::OpenAccount { key: key(1) }), Opened(AccountId(24)));
    assert_eq!(
        (chain.account(24).institution, chain.account_order(24, AccountOrder::SIGN_OFF)),
        (None, Lapsed)
    );
}

#[test]
fn an_open_institution_adopts_nothing_and_keeps_its_names_and_former_accounts() {
    let mut chain = opened();
    assert_eq!([chain.obey(1, adoption(1, 9, 1)), chain.obey(1, post(1, &[9]))], [Lapsed, NotHeld]);
    assert_eq!(chain.obey(1, opening(1, 1, key(9))), Opened(AccountId(24)));
    for account in [24, 5, 1] {
        assert_eq!(chain.obey(1, post(1, &[account])), Settled);
    }
    let accounts = record(&chain).accounts.into_iter().map(|its| (its.account.0, its.replaced.is_some()));
    assert_eq!(Vec::from_iter(accounts), [(24, true), (5, true), (1, false)]);
    let lists: [&[&str]; 3] = [&[], &["NNNNDEFFXXX", HEAD], &[HEAD, "NNNNDEFFXXX"]];
    assert_eq!(lists.map(|bics| chain.obey(OVERSEER, naming(1, bics))), [Lapsed, Lapsed, Settled]);
}

#[test]
fn a_branch_must_open_before_its_head_office() {
    let mut chain = opened();
    assert_eq!(chain.obey(OVERSEER, enrolment(2, BRANCH)), Lapsed, "it may have paid as its head office");
    assert_eq!(chain.obey(OVERSEER, naming(1, &[HEAD, BRANCH])), Settled);

    let mut chain = enrolled();
    assert_eq!(chain.obey(OVERSEER, enrolment(2, BRANCH)), Settled);
    assert_eq!(
        [(1, post(1, &[1])), (2, post(2, &[2])), (1, post(1, &[1]))].map(|(by, its)| chain.obey(by, its)),
        [Lapsed, Settled, Settled]
    );
}

/// The bank for which `bic` stands at an adapter.
fn resolve(registry: &Registry, bic: &str) -> Option<InstitutionId> {
    let open = |name: &str| registry.named(name).filter(|(_, its)| its.is_open()).map(|(id, _)| id);
    open(bic).or(open(&bic[..8]))
}

#[test]
fn under_random_orders_no_name_changes_its_bank_and_no_account_its_institution() {
    const BICS: [&str; 6] = [HEAD, BRANCH, "AAAADEFF600", "BBBBFRPPXXX", "BBBBFRPP500", "CCCCITMM500"];
    let mut resolved = 0;
    for seed in 0..40 {
        let (random, mut chain) = (&mut ChaCha8Rng::seed_from_u64(seed), overseen(genesis(16)));
        let (mut banks, mut holders) = (BTreeMap::new(), BTreeMap::new());
        let mut replayed =
            FollowedAccounts::from_iter((0..20).map(AccountId).map(|id| (id, chain.ledger.account(id))));
        let mut replay = Replay::default();
        for _ in 0..120 {
            let (id, member, bic) =
                (random.random_range(1..5), random.random_range(0..2), BICS[random.random_range(0..6)]);
            let account = random.random_range(0..5) * 4 + u32::from(member);
            let known =
                chain.ledger.registry().institution(InstitutionId(id)).map(|its| its.names.bics.clone());
            let longer = Vec::from_iter(
                known.iter().flatten().map(String::as_str).filter(|its| *its != bic).chain([bic]),
            );
            let (signer, order) = match random.random_range(0..7) {
                0 => (OVERSEER, enrolment(member, bic)),
                1 => (OVERSEER, naming(id, &[bic][..random.random_range(0..2)])),
                2 => (OVERSEER, naming(id, &longer)),
                3 => (member, adoption(id, account, 1)),
                4 => (member, opening(id, member, key(3))),
                _ => (member, post(id, &[account])),
            };
            let order = chain.order(signer, order);
            let step = chain.execute(&[&[order]]);
            chain.commit(1);
            step.blocks_if_whole().unwrap().iter().for_each(|block| replay.follow(&mut replayed, block));
            for bic in BICS {
                let now = resolve(&chain.ledger.registry(), bic);
                assert!(
                    banks.insert(bic, now).flatten().is_none_or(|before| Some(before) == now),
                    "seed {seed}"
                );
            }
            for (id, replayed) in &replayed {
                let now = chain.ledger.account(*id);
                assert_eq!(*replayed, now, "seed {seed}");
                let now = now.and_then(|its| its.institution);
                assert!(
                    holders.insert(*id, now).flatten().is_none_or(|before| Some(before) == now),
                    "seed {seed}"
                );
            }
        }
        resolved += banks.values().flatten().count();
    }
    assert!(resolved > 100, "only {resolved} names had a bank");
}

#[test]
fn a_line_with_its_keys_fence_is_shut_out_by_the_opening_even_if_the_key_returns() {
    let mut chain = enrolled();
    assert_eq!([raise(&mut chain, 5, 7), raise(&mut chain, 1, OPENING_FENCE)], [Settled, Lapsed]);
    let [early, late, unraised] =
        [(5, 7), (5, 7), (1, 0)].map(|(payer, fence)| fenced(&mut chain, &[payer], fence));
    assert_eq!((chain.outcome(&early), chain.obey(1, post(1, &[1]))), (Settled, Settled));
    for key in [key(9), key(1)] {
        assert_eq!(chain.obey(1, MemberOrder::RekeyAccount { account: AccountId(1), key }), Settled);
    }
    for submission in [late, unraised] {
        assert_eq!(
            (chain.ledger.junk_fate(&submission), chain.fate(&submission)),
            (Some(Fate::Fenced), Fate::Fenced)
        );
    }
}

#[test]
fn one_raise_by_a_settlement_account_shuts_out_all_of_the_institutions_keys_and_no_other() {
    let mut chain = opened();
    let [first, second] = [1, 2].map(|step| INSTITUTION_FENCES.start + chain.now.0 + step);
    assert_eq!(
        [(5, first), (1, first), (1, first)].map(|(by, its)| raise(&mut chain, by, its)),
        [NotHeld, Settled, Lapsed]
    );
    let [old, stale] = [(); 2].map(|()| fenced(&mut chain, &[5], first));
    assert_eq!((chain.outcome(&old), raise(&mut chain, 1, second)), (Settled, Settled));
    restart(&mut chain);
    let cases: [(&[u32], u64, Fate); 5] = [
        (&[5], second, Fate::Included),
        (&[17], 0, Fate::Included),
        (&[17], second, Fate::Unauthorised),
        (&[1, 17], second, Fate::Unauthorised),
        (&[17, 1], 0, Fate::Unauthorised),
    ];
    for (payers, fence, fate) in cases {
        let submission = fenced(&mut chain, payers, fence);
        assert_eq!(chain.fate(&submission), fate, "{payers:?}");
    }
    assert_eq!((chain.fate(&stale), chain.account(1).fence), (Fate::Fenced, 0));
    assert_eq!([chain.obey(1, post(1, &[5])), raise(&mut chain, 1, second + 1)], [Settled, NotHeld]);
}

#[test]
fn a_thief_or_a_fast_clock_cannot_use_the_fence_up() {
    let mut chain = opened();
    let furthest = INSTITUTION_FENCES.start + chain.in_seconds(24 * 3600).0;
    for number in [u64::MAX, INSTITUTION_FENCES.end - 1, furthest + 1_000_000] {
        assert_eq!(raise(&mut chain, 1, number), TooSoon);
    }
    assert_eq!(raise(&mut chain, 1, furthest), Settled);
    chain.wait(Duration::from_secs(2));
    assert_eq!(raise(&mut chain, 1, furthest + 1_250_000), Settled);
}

#[test]
fn posts_and_sign_offs_have_rations_of_their_own_and_signing_on_has_none() {
    let mut chain = opened();
    let sign = |chain: &mut Chain, order| chain.account_order(1, order);
    assert_eq!(
        [sign(&mut chain, AccountOrder::SIGN_ON), chain.account_order(5, AccountOrder::SIGN_OFF)],
        [Lapsed, NotHeld]
    );
    for _ in 0..POSTS.burst {
        assert_eq!(sign(&mut chain, AccountOrder::SIGN_OFF), Settled);
        assert_eq!(
            (record(&chain).is_signed_off, pays(&mut chain, 2, 1)),
            (true, Settled),
            "the ledger ignores it"
        );
        assert_eq!(sign(&mut chain, AccountOrder::SIGN_ON), Settled);
    }
    assert_eq!((sign(&mut chain, AccountOrder::SIGN_OFF), record(&chain).is_signed_off), (TooSoon, false));
    assert!((1..POSTS.burst).all(|_| chain.obey(1, post(1, &[])) == Settled));
    assert_eq!(chain.obey(1, post(1, &[])), TooSoon);
    chain.wait(POSTS.period);
    assert_eq!([chain.obey(1, post(1, &[])), sign(&mut chain, AccountOrder::SIGN_OFF)], [Settled; 2]);
    assert_eq!(record(&chain).fence, OPENING_FENCE);
}

#[test]
fn a_restriction_covers_an_institutions_new_accounts_and_a_restricted_member_opens_no_record() {
    let mut chain = enrolled();
    let member = Target::Member(ValidatorId(1));
    restrict(&mut chain, member, DEBITS);
    assert_eq!([pays(&mut chain, 5, 2), chain.obey(1, post(1, &[1]))], [Frozen; 2]);
    restrict(&mut chain, member, Restriction::NONE);
    assert_eq!(chain.obey(1, post(1, &[1])), Settled);
    restrict(&mut chain, member, DEBITS);
    assert_eq!([5, 9].map(|from| pays(&mut chain, from, 2)), [Settled, Frozen]);
    restrict(&mut chain, Target::Institution(BANK), Restriction::BOTH);
    assert_eq!(chain.obey(1, opening(1, 1, key(9))), Opened(AccountId(24)));
    assert_eq!([1, 5, 24, 9].map(|to| pays(&mut chain, 2, to)), [Frozen, Frozen, Frozen, Settled]);
}

#[test]
fn a_retired_sponsors_successor_takes_over_and_without_one_nothing_moves() {
    let mut chain = opened();
    retire(&mut chain, 1, None);
    assert_eq!([pays(&mut chain, 1, 2), chain.obey(2, post(1, &[5]))], [Frozen, NotHeld]);
    retire(&mut chain, 1, Some(2));
    assert_eq!(
        [pays(&mut chain, 1, 2), chain.obey(2, post(1, &[5])), freeze_as(&mut chain, 2, 5)],
        [Settled; 3]
    );
    assert_eq!(chain.obey(2, opening(1, 1, key(9))), Opened(AccountId(24)));
    assert_eq!(chain.account(24).member, ValidatorId(1), "its statements stay with one member");
}

#[test]
fn a_motion_moves_an_open_institution_to_another_sponsor() {
    let mut chain = enrolled();
    let change = RegistryChange::Sponsor { institution: BANK, member: ValidatorId(2) };
    assert_eq!(carry(&mut chain, change, 3), Lapsed, "the new one could take the old one's own accounts");
    assert_eq!([chain.obey(1, post(1, &[1])), carry(&mut chain, change, 3)], [Settled; 2]);
    assert_eq!(
        [(1, 5), (2, 5), (2, 9)].map(|(by, its)| freeze_as(&mut chain, by, its)),
        [NotHeld, Settled, NotHeld]
    );
    assert_eq!([1, 2].map(|member| chain.obey(member, post(1, &[5]))), [NotHeld, Settled]);

    lose(&mut chain, Undone::default());
    assert_eq!([resume(&mut chain, OVERSEER), resume(&mut chain, 1)], [Settled; 2]);
    assert_eq!([5, 9].map(|from| pays(&mut chain, from, 0)), [Paused, Settled]);
    assert_eq!([resume(&mut chain, 2), pays(&mut chain, 5, 0)], [Settled; 2]);
    retire(&mut chain, 2, None);
    assert_eq!([5, 9].map(|from| pays(&mut chain, from, 0)), [Frozen, Settled]);
}

#[test]
fn the_most_institutions_keep_their_numbers_through_a_snapshot_and_in_proofs() {
    let most = limits::INSTITUTIONS_MAX as u16;
    let mut chain = overseen(genesis(8));
    assert!(!chain.ledger.certified().has_institutions());
    for first in (0..most).step_by(500) {
        let orders = (first..first + 500)
            .map(|number| chain.order(OVERSEER, enrolment(1, &format!("BANK{number:04}XXX"))));
        let orders = Vec::from_iter(orders);
        assert_eq!(chain.settle(&orders).outcomes, [Settled; 500]);
    }
    assert_eq!(
        [chain.obey(OVERSEER, enrolment(1, HEAD)), chain.obey(1, post(most, &[5]))],
        [LedgerFull, Settled]
    );
    let contact = Contact { api: Some("bank:1".into()), ..Contact::default() };
    assert_eq!(chain.obey(0, MemberOrder::PostContact(contact.into())), Settled);
    assert_eq!(chain.run(hold(5, 2, 5, chain.in_seconds(9))), Held);
    let before = chain.ledger.registry();
    restart(&mut chain);
    assert_eq!((chain.ledger.registry(), chain.ledger.roster().contacts.len()), (before, 1));
    let proof = chain.ledger.read(AccountId(5), None).unwrap().proof;
    let proved = proof.check(AccountId(5), chain.ledger.certified()).unwrap().unwrap();
    assert_eq!(
        (proved.member, proved.institution, proved.held),
        (ValidatorId(1), Some(InstitutionId(most)), 5)
    );
    assert!(!chain.ledger.certified().extensions.are_understood(&[]), "an older client must stop");
}

#[test]
fn changed_pages_are_refused_or_give_another_mark() {
    let registry = opened().ledger.registry();
    let pages = [0, 1].map(|number| registry.page(number));
    assert_eq!(Registry::default().with_pages(&pages).as_ref(), Some(&*registry));
    assert_eq!(registry.with_pages(&[[0; 0]; 2]).as_ref(), Some(&*registry));
    assert_eq!(registry.with_pages(&[[0; 0]; 3]), None);
    for (page, place) in
        [0, 1].into_iter().flat_map(|page| (0..pages[page].len()).map(move |place| (page, place)))
    {
        for bit in 0..8 {
            let mut changed = pages.clone();
            changed[page][place] ^= 1 << bit;
            assert!(registry.with_pages(&changed).is_none_or(|its| its.mark() != registry.mark()));
        }
    }
}

#[test]
fn a_delta_brings_the_records_the_adoptions_and_the_restrictions() {
    let mut chain = overseen(genesis(24));
    let (base, mut changes) = (Vec::from_iter(pieces_of(&chain.ledger)), chain.ledger.changes());
    assert_eq!([chain.obey(OVERSEER, enrolment(1, HEAD)), chain.obey(1, post(1, &[1]))], [Settled; 2]);
    restrict(&mut chain, Target::Institution(BANK), DEBITS);
    let (mut maker, mut delta) = (chain.ledger.delta(&mut changes), Delta::default());
    while let Some(piece) = maker.next_piece(&|read| read(&chain.ledger)) {
        delta.push(&piece).unwrap();
    }
    let base = DeltaBase::Snapshot(&|number| base.get(number as usize).cloned());
    chain.ledger = Ledger::from_deltas(&chain.genesis, &chain.tip(), base, &[delta]).unwrap();
    assert_eq!([pays(&mut chain, 1, 2), pays(&mut chain, 5, 2)], [Frozen, Settled]);
}

#[test]
fn an_institution_with_a_new_sponsor_pays_on_once_its_first_has_retired() {
    let mut chain = opened();
    let change = RegistryChange::Sponsor { institution: BANK, member: ValidatorId(2) };
    assert_eq!(carry(&mut chain, change, 3), Settled);
    retire(&mut chain, 1, None);
    let without_a_successor = pays(&mut chain, 5, 0);
    retire(&mut chain, 1, Some(3));
    assert_eq!([pays(&mut chain, 5, 0), freeze_as(&mut chain, 3, 5)], [Settled, NotHeld]);
    assert_eq!(without_a_successor, Settled, "its former sponsor has frozen it");
}

#[test]
fn a_moved_institution_holds_and_opens_accounts_and_no_read_calls_it_frozen() {
    let mut chain = opened();
    let change = RegistryChange::Sponsor { institution: BANK, member: ValidatorId(2) };
    assert_eq!(carry(&mut chain, change, 3), Settled);
    retire(&mut chain, 1, None);
    assert_eq!([chain.run(hold(5, 0, 5, chain.in_seconds(9))), pays(&mut chain, 0, 5)], [Held, Settled]);
    assert_eq!(chain.obey(2, opening(1, 1, key(9))), Opened(AccountId(24)));
    let is_frozen = |id| {
        let proof = chain.ledger.read(AccountId(id), None).unwrap().proof;
        proof.check(AccountId(id), chain.ledger.certified()).unwrap().unwrap().frozen
    };
    assert_eq!([5, 24, 9].map(is_frozen), [false, false, true]);
}

#[test]
fn a_record_says_from_which_block_on_it_has_had_accounts() {
    let mut chain = overseen(genesis(24));
    assert_eq!([chain.obey(OVERSEER, enrolment(1, HEAD)), chain.obey(1, opening(1, 1, key(9)))][0], Settled);
    let first = chain.ledger.certified().height;
    assert_eq!(chain.obey(1, opening(1, 1, key(9))), Opened(AccountId(25)));
    assert_eq!((chain.obey(1, adoption(1, 24, 2)), record(&chain).accounts_since), (Settled, Some(first)));
    assert_eq!((chain.obey(1, post(1, &[1])), record(&chain).accounts_since), (Settled, Some(Height(0))));
}

/// The tree that a source makes of a stored block, with the ledger as it is now.
fn tree_of(ledger: &Ledger, Block { header, entries }: &Block) -> RowTree {
    let (has_rows, mut rows) = (ledger.registry().with_rows_at(header.height), BlockRows::default());
    let owner = |account| ledger.institution_of(account).filter(|its| has_rows[usize::from(its.0)]);
    entries.iter().for_each(|its| rows.push(&its.submission, its.index, &its.outcomes, owner));
    rows.into_tree(header.rows().unwrap().institutions)
}

#[test]
fn each_block_proves_exactly_the_rows_that_follow_from_its_lines() {
    let (mut chain, random, mut blocks) = (enrolled(), &mut ChaCha8Rng::seed_from_u64(1), Vec::new());
    for (member, bic) in [(2, "BBBBFRPPXXX"), (3, "CCCCITMMXXX")] {
        assert_eq!(chain.obey(OVERSEER, enrolment(member, bic)), Settled);
    }
    for round in 0..60 {
        let mut submissions = Vec::new();
        for _ in 0..random.random_range(0..6) {
            let (from, to, amount) =
                (random.random_range(0..8), random.random_range(0..26), random.random_range(0..3));
            let until = chain.in_seconds(1);
            let last = match random.random_range(0..3) {
                0 => chain.pay_all(vec![transfer(from, to, amount), transfer(from, to / 2, u64::MAX)]),
                1 => chain.lines(&[hold(from, to, amount, until)]),
                _ => {
                    let party = |account, net| Party { account: AccountId(account), net };
                    let parties = vec![party(from / 2, -2), party(4 + from / 2, 1), party(8, 1)];
                    let deal = Deal { nonce: random.random(), until, parties };
                    submissions.extend([from / 2, 4 + from / 2].map(|its| chain.lines(&[join(&deal, its)])));
                    chain.lines(&[if amount == 0 { cancel(&deal, 8) } else { join(&deal, 8) }])
                }
            };
            submissions.push(last);
        }
        let order = match round {
            3 => Some((1, post(1, &[1]))),
            10 => Some((2, adoption(2, 6, 1))),
            20 => Some((2, post(2, &[2]))),
            30 => Some((1, opening(1, 1, key(9)))),
            _ => None,
        };
        if let Some((member, order)) = order {
            submissions.insert(submissions.len() / 2, chain.order(member, order));
        }
        blocks
            .extend(chain.execute(&[&submissions].map(|its| &its[..])[..submissions.len().min(1)]).blocks());
        chain.commit(1);
        chain.wait(Duration::from_millis(300));
        if round % 16 == 0 {
            restart(&mut chain);
        }
    }
    let (registry, mut kinds) = (chain.ledger.registry(), BTreeMap::<_, u32>::new());
    for block @ Block { header, entries } in &blocks {
        let is_covered = |id| registry.institution(id).unwrap().opened.is_some_and(|its| its < header.height);
        assert_eq!(header.rows().is_some(), is_covered(BANK));
        for id in (1..=3).map(InstitutionId).filter(|_| header.rows().is_some()) {
            let is_own = |its: AccountId| is_covered(id) && chain.ledger.institution_of(its) == Some(id);
            let mut expected = Vec::new();
            for entry in entries {
                expected.extend(
                    entry
                        .notice()
                        .filter(|its| is_own(its.transfer.from))
                        .map(|its| (entry.index, its.transfer.into())),
                );
                for ((line, outcome), index) in
                    entry.submission.content.lines().zip(&entry.outcomes).zip(entry.index..)
                {
                    if !line.effects(*outcome, is_own).is_empty()
                        && (outcome.is_success() || is_own(line.actor()))
                    {
                        expected.push((index, line.to_line()));
                        *kinds.entry((line.detail.operation.name(), outcome.is_success())).or_default() += 1;
                    }
                }
            }
            let tree = tree_of(&chain.ledger, block);
            let (bytes, proof) = tree.rows_of(id);
            let bytes = &bytes[..];
            let rows = InstitutionRow::all_in(bytes).unwrap();
            assert_eq!(Vec::from_iter(rows.iter().map(|its| (its.index, its.line.clone()))), expected);
            assert!(
                proof.proves(bytes, id, header) && !proof.proves(bytes, InstitutionId(id.0 % 3 + 1), header)
            );
            for left_out in 0..rows.len() {
                let rest = Vec::from_iter(
                    (0..rows.len()).filter(|its| *its != left_out).flat_map(|its| encode(&rows[its])),
                );
                assert!(!proof.proves(&rest, id, header));
            }
        }
    }
    let seen = [("pay", true), ("pay", false), ("hold", true), ("release", true), ("join", true)];
    assert!(seen.iter().all(|kind| kinds.contains_key(kind)), "{kinds:?}");
}

#[test]
fn a_path_does_not_show_that_a_neighbour_had_no_rows() {
    let mut chain = opened();
    assert_eq!(
        [chain.obey(OVERSEER, enrolment(2, "BBBBFRPPXXX")), chain.obey(2, post(2, &[2]))],
        [Settled; 2]
    );
    let paths = [(); 2].map(|()| {
        let payment = chain.pay(1, 3, 5);
        let block = chain.execute(&[&[payment]]).blocks().remove(0);
        chain.commit(1);
        tree_of(&chain.ledger, &block).rows_of(BANK).1.path
    });
    assert_ne!(paths[0], paths[1]);
}

#[test]
fn changed_rows_are_refused_or_decoded_as_they_came() {
    let mut chain = opened();
    let line = chain.lines(&[hold(1, 5, 5, chain.in_seconds(9))]);
    let block = chain.execute(&[&[line]]).blocks().remove(0);
    chain.commit(1);
    let bytes = tree_of(&chain.ledger, &block).rows_of(BANK).0;
    for (place, bit) in (0..bytes.len()).flat_map(|place| (0..8).map(move |bit| (place, bit))) {
        let mut changed = bytes.clone();
        changed[place] ^= 1 << bit;
        assert!(InstitutionRow::all_in(&changed).is_none_or(|rows| rows.iter().flat_map(encode).eq(changed)));
    }
}
