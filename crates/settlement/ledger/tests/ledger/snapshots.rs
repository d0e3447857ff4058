//! Snapshots from liars, and at their largest. The random runs cover round trips.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use switchyard_ledger::*;
use switchyard_types::*;

use crate::chain::*;

/// Two pages of balances, a hold, a fence, two segments of ids, the first with a block for each, and several pages of names.
fn busy_chain() -> (Chain, Vec<Vec<u8>>) {
    let mut chain = Chain::of(Genesis { version: 3, ..genesis_with_currencies(9_000) });
    assert_eq!(chain.run(hold(1_024, 1, 7, chain.in_seconds(10))), Outcome::Held);
    assert_eq!(chain.account_order(0, AccountOrder::RaiseFence { number: 3 }), Outcome::Settled);
    for payer in 0..2_100 {
        let payment = named(chain.pay(payer, 8_999 - payer, 5), "wages", 0, 1);
        chain.fate(&payment);
    }
    let pieces = pieces_of(&chain.ledger).collect();
    (chain, pieces)
}

#[test]
fn a_wrong_piece_is_refused_and_the_right_one_still_fits() {
    let (chain, pieces) = busy_chain();
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut restorer = Restorer::new(&chain.genesis, &chain.tip());
    for (number, piece) in (0..).zip(&pieces) {
        assert!(piece.len() <= PIECE_BYTES_MAX && !restorer.is_complete());
        let refused = Err(PieceError::Wrong { piece: number });
        let edges = (0..64).chain(piece.len() - 64..piece.len());
        for place in edges.chain((0..200).map(|_| random.random_range(0..piece.len()))) {
            let mut changed = piece.clone();
            changed[place] ^= 1;
            assert_eq!(restorer.push(&changed), refused, "byte {place} is not covered");
        }
        let others = pieces.iter().filter(|other| *other != piece).cloned();
        for wrong in others.chain([Vec::new(), piece[1..].to_vec(), [piece, &[0][..]].concat()]) {
            assert_eq!(restorer.push(&wrong), refused);
        }
        assert_eq!(restorer.push(piece), Ok(()));
    }
    assert!(restorer.push(&pieces[1]).is_err() && restorer.is_complete());
    assert!(pieces_of(&restorer.finish().unwrap()).eq(pieces));
}

#[test]
fn pages_are_taken_in_any_order_but_only_under_their_own_numbers() {
    let (chain, pieces) = busy_chain();
    let mut restorer = Restorer::new(&chain.genesis, &chain.tip());
    assert!(restorer.push_loose(1, &pieces[1]).is_err());
    restorer.push(&pieces[0]).unwrap();
    let size = restorer.size().unwrap();
    assert_eq!(size.pieces as usize, pieces.len());
    for number in (0..size.pieces).rev() {
        for piece in &pieces {
            let fits = size.is_loose(number) && *piece == pieces[number as usize];
            assert_eq!(restorer.push_loose(number, piece).is_ok(), fits);
        }
    }
    assert_eq!(restorer.next_piece(), 1 + size.loose_pieces);
    pieces[restorer.next_piece() as usize..].iter().for_each(|piece| restorer.push(piece).unwrap());
    assert!(pieces_of(&restorer.finish().unwrap()).eq(pieces));
}

#[test]
fn a_snapshot_keeps_its_own_block_while_others_are_executed_undone_and_committed_between_its_pieces() {
    const ACCOUNTS: u32 = 200_000;
    let (mut chain, mut random) = (Chain::new(ACCOUNTS), ChaCha8Rng::seed_from_u64(1));
    let mut go_on = |chain: &mut Chain| {
        let count = random.random_range(1..5_000);
        let open = MemberOrder::OpenAccounts { key: key(count), currency: CurrencyId(0), count };
        let mut submissions = vec![chain.order(1, open)];
        for _ in 0..20 {
            let (from, to) =
                (random.random_range(..ACCOUNTS), random.random_range(..chain.ledger.accounts()));
            submissions.push(named(chain.pay(from, 0, 5), &to.to_string(), 0, 1));
            submissions.push(chain.lines(&[hold(from, to, 5, chain.in_seconds(2))]));
        }
        chain.execute(&[&submissions]);
        chain.wait(std::time::Duration::from_secs(1));
        match random.random_range(0..4) {
            0 => chain.uncommitted.clear(),
            1 => {}
            _ => _ = chain.commit(random.random_range(1..=chain.uncommitted.len())),
        }
    };
    (0..10).for_each(|_| go_on(&mut chain));
    for _ in 0..3 {
        let (tip, accounts) = (chain.tip(), chain.ledger.accounts());
        let (mut snapshot, mut pieces) = (chain.ledger.snapshot().unwrap(), Vec::new());
        while let Some(piece) = snapshot.next_piece(&|read| read(&chain.ledger)) {
            pieces.push(piece);
            go_on(&mut chain);
        }
        assert!(pieces.len() > 64 && chain.ledger.accounts() > accounts + 20_000, "{} pieces", pieces.len());
        assert_eq!(chain.restore(&tip, pieces.into_iter()).unwrap().accounts(), accounts);
    }
}

#[test]
fn an_unfinished_snapshot_restores_nothing() {
    let (chain, mut pieces) = busy_chain();
    pieces.pop();
    let missing = PieceError::Missing { piece: pieces.len() as u32 };
    assert_eq!(chain.restore(&chain.tip(), pieces.into_iter()).err(), Some(missing));
}

#[test]
fn one_account_can_be_read_from_stored_pieces() {
    let (chain, pieces) = busy_chain();
    for id in [0, 1_023, 1_024, 8_191, 8_192, 8_999, 9_000].map(AccountId) {
        let stored = account_in_snapshot(id, |piece| Ok::<_, PieceError>(pieces[piece as usize].clone()));
        assert_eq!(stored, Ok(chain.ledger.account(id)));
    }
    let fences = fences_in_snapshot(&[key(0), key(1)].into(), |piece| {
        Ok::<_, PieceError>(pieces[piece as usize].clone())
    });
    assert_eq!(fences, Ok([(key(0), 3)].into()));
}

/// The hash chain and the outline are consensus: a release that changes this root forks the network.
#[test]
fn the_state_root_and_the_pieces_keep_their_format() {
    let (chain, pieces) = busy_chain();
    assert_eq!(
        [chain.ledger.certified().state_root.to_string(), blake3::hash(&pieces.concat()).to_string()],
        [
            "e60694f2d42cccfeb814e2dd47db87d380942a1bc978f51475c9b33df2313188",
            "d760f236b2f38b768b6891c683a41bec5056ff6db45b3334e6a7a550188c8c34"
        ]
    );
}
