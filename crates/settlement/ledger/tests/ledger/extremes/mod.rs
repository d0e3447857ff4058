//! No submission within the limits may panic the ledger, overflow a number, or make or lose money.
//! `LEDGER_SEEDS=0..1000` picks other seeds.

mod draw;

use std::collections::BTreeSet;
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use switchyard_ledger::*;
use switchyard_types::limits::{END_REMEMBERED, HOLD_LIFE_MAX};
use switchyard_types::*;

use self::draw::Draw;
use crate::chain::*;

/// With an odd seed, the network has yet to import its old names.
fn start(seed: u64) -> Draw {
    let mut chain = Chain::of(genesis_with_currencies(1_024));
    if seed % 2 == 1 {
        let inheritance = Inheritance {
            header: chain.genesis.header(),
            accounts: &mut chain.genesis.accounts.iter().copied(),
            ids: &mut std::iter::empty(),
            name_pages: (0, vec![NamePage::default()]),
            salvage: Salvage::default(),
            may_lack_names: true,
            may_lack_names_of_orders: seed % 4 == 1,
        };
        chain.ledger = Ledger::inherit(&chain.genesis, inheritance);
        chain.committed = Epoch::after(chain.ledger.certified()).unwrap().origin();
    }
    // Block 0 proves nothing.
    chain.run(transfer(0, 1, 1).into());
    let random = ChaCha8Rng::seed_from_u64(seed);
    let mut draw = Draw { random, chain, included: Vec::new(), held: Vec::new(), pieces: Vec::new() };
    let names: Vec<_> = (0..=IMPORT_PIECE_NAMES_MAX).map(|_| draw.imported_name()).collect();
    draw.pieces = ImportPiece::cut(&names).0;
    draw
}

/// Those of a few drawn submissions that a validator would decode. A lying leader orders them whatever the admission queue says.
fn lawful_submissions(draw: &mut Draw) -> Vec<Submission> {
    let drawn = (0..12).map(|_| draw.submission());
    let lawful: Vec<_> = drawn.filter(|drawn| drawn.content.check_limits().is_ok()).collect();
    for submission in &lawful {
        let _ = switchyard_application::Application::check(&draw.chain.ledger, submission);
    }
    lawful
}

fn read_all_about(draw: &mut Draw, content: &Content) {
    let (start, ledger) = (draw.number(0) as u32, &draw.chain.ledger);
    let header = ledger.certified();
    let accounts: BTreeSet<_> = content.lines().flat_map(LineRef::accounts).collect();
    for id in accounts.into_iter().rev().take(3) {
        assert_eq!(ledger.read(id, None).unwrap().proof.check(id, header), Ok(ledger.account(id)));
    }
    for id in content.record_ids().into_iter().flatten() {
        assert!(draw.chain.record(&id).is_none_or(|record| record.id == id));
        ledger.end_of::<HoldRecord>(&id).unwrap();
    }
    assert!(ledger.find_id(content.scope(), &content.id) <= Some(header.height));
    fate_by_name(ledger, content).unwrap();
    if let Some(Name { label, .. }) = &content.name {
        let reader = NameReader { names: ledger, scope: content.scope(), label };
        reader.state(Wanted { job: None, start, submissions_max: 3 }).unwrap();
        reader.is_done(start).unwrap();
    }
}

fn settle_some(draw: &mut Draw, seen: &mut BTreeSet<String>) {
    let submissions = lawful_submissions(draw);
    let batches: Vec<_> = submissions.chunks(1).collect();
    let ids = [(); 8].map(|()| draw.account());
    let mut followed = ids.into_iter().map(|id| (id, draw.chain.ledger.account(id))).collect();
    let undone = draw.chain.execute(&batches);
    draw.chain.uncommitted.clear();
    let step = draw.chain.execute_proposal(undone.proposal, undone.batches);
    assert_eq!(step.execution, undone.execution, "undoing has left a trace");
    draw.chain.commit(1);
    let mut replay = Replay::default();
    for block in step.blocks() {
        assert_eq!(block.tree().root(), block.header.entries_root);
        replay.follow(&mut followed, &block);
        for Entry { submission, outcomes, .. } in block.entries {
            let content = &submission.content;
            for ((line, outcome), id) in content.lines().zip(&outcomes).zip(content.record_ids()) {
                draw.held.extend(id.filter(|_| *outcome == Outcome::Held).map(|id| (id, line.to_line())));
                seen.extend(outcome.is_success().then(|| line.detail.operation.name().into()));
            }
            if matches!(content.action, Action::Import { step: ImportStep::Piece(_), .. })
                && outcomes[0].is_success()
            {
                seen.insert("import".into());
            }
            draw.included.extend(Some(submission).filter(|its| !its.is_release()));
        }
    }
    let money = |account: Option<Account>| account.map(|account| (account.balance, account.held));
    for (id, replayed) in followed {
        assert_eq!(money(replayed), money(draw.chain.ledger.account(id)));
    }
    submissions.iter().for_each(|submission| read_all_about(draw, &submission.content));
}

fn restart_and_add_up(chain: &mut Chain) {
    let pieces: Vec<_> = pieces_of(&chain.ledger).collect();
    chain.ledger = chain.restore(&chain.tip(), pieces.iter().cloned()).unwrap();
    assert!(pieces_of(&chain.ledger).eq(pieces));
    let mut unfound: Vec<_> = chain.currencies().iter().map(|currency| i128::from(currency.supply)).collect();
    for account in (0..chain.ledger.accounts()).map(|id| chain.account(id)) {
        unfound[usize::from(account.currency.0)] -= i128::from(account.balance) + i128::from(account.held);
    }
    assert!(unfound.iter().all(|rest| *rest == 0), "the supplies differ from the accounts by {unfound:?}");
}

#[test]
fn extreme_values_in_any_field_leave_the_ledger_whole() {
    let seeds = std::env::var("LEDGER_SEEDS").unwrap_or("0..6".into());
    let (first, end) = seeds.split_once("..").expect("LEDGER_SEEDS is FIRST..END");
    let mut seen = BTreeSet::new();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("LEDGER_SEEDS={seed}..{}", seed + 1);
        let mut draw = start(seed);
        for step in 1..=200 {
            let leaps = [(100, HOLD_LIFE_MAX), (20, END_REMEMBERED)];
            let leap = leaps.into_iter().find(|(times, _)| draw.one_in(*times));
            draw.chain.wait(leap.map_or(Duration::from_millis(500), |(_, span)| span));
            if draw.one_in(150) {
                draw.chain.accept_loss(draw.chain.ledger.accounts() + 1);
            }
            settle_some(&mut draw, &mut seen);
            if step % 40 == 0 {
                restart_and_add_up(&mut draw.chain);
            }
        }
    }
    // Each of the 9 operations must have succeeded, and so must a piece of an import.
    assert!(seeds != "0..6" || seen.len() == 10, "only these succeed: {seen:?}");
}
