//! Every list of up to four lines and two payers, in every cut, order and replay of any number of senders.

use switchyard_types::*;

use crate::chain::*;

/// Accounts 0 and 16 share a key. A list may hold the same line twice.
const LINES: [(u32, u64); 4] = [(0, 1), (0, 2), (16, 1), (16, 2)];

/// The places in the list of one submission's lines.
type Piece = Vec<usize>;

struct Search {
    chain: Chain,
    list: Vec<Transfer>,
    pieces: Vec<Piece>,
    ends: usize,
}

/// All that a sender can make, whether it goes through the whole list in order or payer by payer.
fn pieces_of(list: &[Transfer]) -> Vec<Piece> {
    let of_payers =
        |payers: &[u32]| (0..list.len()).filter(|place| payers.contains(&list[*place].from.0)).collect();
    let mut pieces = Vec::new();
    for places in [&[0, 16][..], &[0], &[16]].map::<_, Piece>(of_payers) {
        pieces.extend((1..=places.len()).flat_map(|lines| places.windows(lines)).map(<[_]>::to_vec));
    }
    pieces.sort();
    pieces.dedup();
    pieces
}

impl Search {
    fn sign(&mut self, piece: &Piece) -> Submission {
        let submission = self.chain.pay_all(piece.iter().map(|place| self.list[*place].clone()).collect());
        let offset = |(actor, _)| {
            let own = (0..self.list.len()).filter(|place| Scope::Account(self.list[*place].from) == actor);
            (own.clone().take_while(|place| !piece.contains(place)).count() as u32, own.count() as u32)
        };
        let offsets: Vec<_> = submission.content.action.actors().into_iter().map(offset).collect();
        cut_at(submission, "wages", 1, &offsets)
    }

    /// The fate that `piece` deserves after the `included` ones, judged by the lines alone.
    fn due(&self, piece: &Piece, included: &[(Piece, Submission, Height)]) -> Fate {
        let is_paid = |place: &usize| included.iter().any(|(paid, ..)| paid.contains(place));
        let skips = |place: &usize| {
            let mut earlier =
                (0..*place).filter(|earlier| self.list[*earlier].from == self.list[*place].from);
            earlier.any(|earlier| !is_paid(&earlier) && !piece.contains(&earlier))
        };
        match included.iter().find(|(paid, ..)| paid == piece) {
            Some(&(_, _, first)) => Fate::Duplicate { first },
            None if piece.iter().any(is_paid) => Fate::Overtaken,
            None if piece.iter().any(skips) => Fate::OutOfOrder,
            None => Fate::Included,
        }
    }

    /// Offers every piece under a new id, and every included submission again, and goes on from each that is included.
    fn go_on(&mut self, included: &mut Vec<(Piece, Submission, Height)>) {
        let judged = self.pieces.iter().map(|piece| (piece.clone(), self.due(piece, included)));
        let (next, refused): (Vec<_>, Vec<_>) = judged.partition(|(_, fate)| *fate == Fate::Included);
        let replays =
            included.iter().map(|(_, sent, first)| (sent.clone(), Fate::Duplicate { first: *first }));
        let (offered, fates): (Vec<_>, Vec<_>) =
            refused.iter().map(|(piece, fate)| (self.sign(piece), *fate)).chain(replays).unzip();
        if !offered.is_empty() {
            assert_eq!(self.chain.execute(&[&offered]).execution.fates, fates, "{:?}", self.list);
        }
        if next.is_empty() {
            let mut paid: Vec<_> = included.iter().flat_map(|(piece, ..)| piece.clone()).collect();
            paid.sort();
            assert!(paid.into_iter().eq(0..self.list.len()), "{:?} is not paid exactly once", self.list);
            self.ends += 1;
        }
        let depth = self.chain.uncommitted.len();
        for (piece, _) in next {
            let submission = self.sign(&piece);
            let execution = self.chain.execute(&[std::slice::from_ref(&submission)]).execution;
            assert_eq!(execution.outcomes, vec![Outcome::Settled; piece.len()], "{:?}", self.list);
            included.push((piece, submission, execution.headers[0].height));
            self.go_on(included);
            included.pop();
            self.chain.uncommitted.truncate(depth);
        }
    }
}

#[test]
fn no_cuts_orders_or_replays_pay_a_line_twice_or_leave_one_unpayable() {
    let mut search = Search { chain: Chain::new(17), list: Vec::new(), pieces: Vec::new(), ends: 0 };
    for length in 1..=4 {
        for number in 0..LINES.len().pow(length) {
            let line = |place| LINES[number / LINES.len().pow(place) % LINES.len()];
            search.list = (0..length).map(line).map(|(payer, amount)| transfer(payer, 1, amount)).collect();
            search.pieces = pieces_of(&search.list);
            search.go_on(&mut Vec::new());
            search.chain.uncommitted.clear();
        }
    }
    assert_eq!(search.ends, 4_908, "the search has not tried every history");
}
