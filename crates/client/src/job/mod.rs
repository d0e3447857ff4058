//! Paying exactly once, under a name.
//!
//! The ledger counts, for each actor and name, how many of the job's lines it has included, and takes only the next ones.
//! So no cut, sender or retry can pay a line twice, and this module has only to finish jobs and to report them truly:
//!
//! 1. All that a [`Run`] reads and signs is of one generation. After a recovery it reads again.
//! 2. A line's result comes from a receipt, or from the state of the name. A refusal is never a result. It only makes the
//!    run read that state, and cut what is left.
//! 3. A list first [claims](claim) its name, so that two different lists do not share its payers out between them.
//!    A single submission cannot be shared out, so it makes no claims. The ledger holds it against those of others.
//! 4. A refused line is [retried](retry) under a name that follows from the first, and only in a generation that holds
//!    its refusal. The same goes for the [rest] of a job that an earlier version began.

mod call;
mod claim;
mod closed;
mod derived;
mod family;
mod groups;
mod issuers;
mod lane;
mod lineage;
mod old_receipts;
mod pause;
mod pay;
mod rest;
mod results;
mod retry;
mod run;
mod shared_parts;
mod whole_groups;

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use switchyard_types::limits::{BATCH_BYTES_MAX, SUBMISSION_TRANSFERS_MAX};
use switchyard_types::{
    Action, After, Content, Cut, GenerationMark, Line, LineRef, Name, Offset, Scope, SubmissionError,
    SubmissionId, Terms, Timestamp,
};
pub use switchyard_types::{claim_label, is_claim, refused_label};

pub use self::family::{NameFamily, NamePart};
pub use self::results::{LineResult, Payment, Results, Verdict};
use self::retry::Basis;
pub use self::retry::RefusedLine;
pub use self::run::Run;
use crate::{Error, Fence};

/// The key, the signature, the id, every term and the longest name take no more than this.
const ENVELOPE_BYTES_MAX: usize = 288;

/// An invoice, a list or an order under its payer's own name. Clones share the lines.
#[derive(Clone)]
pub struct Job {
    label: String,
    digest: [u8; 16],
    list: Arc<List>,
    /// Each run fills in the generation. Until then it is that of the fence.
    terms: Terms,
    basis: Option<Arc<Basis>>,
    /// See [`Self::only_if_begun`].
    unless_begun: Option<Error>,
    /// See [`Self::checked_unpaid`].
    is_checked_unpaid: bool,
    /// See [`Self::checked_groups`].
    has_checked_groups: bool,
}

struct List {
    action: Action,
    /// In the order of their first lines.
    actors: Vec<Actor>,
    numbers: HashMap<Scope, usize>,
}

struct Actor {
    scope: Scope,
    /// Where its lines stand in the job.
    places: Vec<usize>,
}

impl Job {
    /// A job of [`Transfer`]s, or of [`Line`]s with any operations.
    pub fn new(label: impl Into<String>, lines: impl IntoIterator<Item: Into<Line>>) -> Self {
        Self::of(label, action_of(lines.into_iter().map(Into::into)))
    }

    /// A job that is all of `action`, which may be an order.
    pub fn of(label: impl Into<String>, action: Action) -> Self {
        let Name { label, job: digest, .. } = Name::of_job(label, &action);
        let (mut actors, mut numbers) = (Vec::new(), HashMap::new());
        for place in 0..action.weight() {
            let scope = actor_at(&action, place);
            let number = *numbers.entry(scope).or_insert_with(|| {
                actors.push(Actor { scope, places: Vec::new() });
                actors.len() - 1
            });
            actors[number].places.push(place);
        }
        let terms = Terms { generation: None, after: None, not_after: None, fence: None };
        let (list, unless_begun) =
            (Arc::new(List { action, actors, numbers }), derived::reservation_of(&label));
        Self {
            label,
            digest,
            list,
            terms,
            basis: None,
            unless_begun,
            is_checked_unpaid: false,
            has_checked_groups: false,
        }
    }

    /// It is reported and finished, but never begun. Paying it fails with `otherwise` on a chain that holds none of its
    /// lines, as after a rollback.
    #[must_use]
    pub fn only_if_begun(self, otherwise: Error) -> Self {
        Self { unless_begun: Some(otherwise), ..self }
    }

    /// States that the job's refused lines have not been paid under another name. A retry needs this if a release before
    /// 0.7.0 ran the job, since those [may have retried it elsewhere](NameFamily::may_be_retried_elsewhere).
    #[must_use]
    pub fn checked_unpaid(self, is_checked_unpaid: bool) -> Self {
        Self { is_checked_unpaid, ..self }
    }

    /// States that no refused line was linked to a line that the retry leaves out. A retry needs this if the first try is from
    /// before version 4 and its block is pruned, since nothing else shows its groups.
    #[must_use]
    pub fn checked_groups(self, has_checked_groups: bool) -> Self {
        Self { has_checked_groups, ..self }
    }

    /// No block with a later time includes any of its lines. Like the other conditions, this is no part of the job's
    /// contents, so a later call may pay the same job under another deadline.
    #[must_use]
    pub fn not_after(self, deadline: Timestamp) -> Self {
        Self { terms: Terms { not_after: Some(deadline), ..self.terms }, ..self }
    }

    /// None of its lines is included before that submission, whose id must be less than a minute old.
    #[must_use]
    pub fn after(self, earlier: After) -> Self {
        Self { terms: Terms { after: Some(earlier), ..self.terms }, ..self }
    }

    /// None of its lines is included once its key's fence has been [raised](crate::Client::raise_fence) again, or the
    /// network has accepted a rollback.
    #[must_use]
    pub fn fence(self, fence: impl Into<Fence>) -> Self {
        Self { terms: fence.into().impose(self.terms), ..self }
    }

    pub fn label(&self) -> &str {
        &self.label
    }

    pub fn action(&self) -> &Action {
        &self.list.action
    }

    /// The accounts, or the member, whose keys sign it.
    pub fn actors(&self) -> impl ExactSizeIterator<Item = Scope> {
        self.list.actors.iter().map(|actor| actor.scope)
    }

    /// The name and the action of a submission that holds these `lines`, for a program that signs its own cuts.
    pub fn cut(&self, lines: Range<usize>) -> Result<(Name, Action), SubmissionError> {
        // The ledger cannot see that a submission begins inside a group, and would settle the group's end alone.
        let is_boundary =
            |place: usize| place == 0 || place <= self.action().weight() && !self.is_linked(place - 1);
        if lines.is_empty() || !is_boundary(lines.start) || !is_boundary(lines.end) {
            return Err(SubmissionError::Inconsistent {
                reason: "a cut holds some lines of its job, and only whole linked groups",
            });
        }
        Ok(self.cut_at(&Vec::from_iter(lines)))
    }

    /// Each actor's lines among `places` must be consecutive ones of that actor.
    fn cut_at(&self, places: &[usize]) -> (Name, Action) {
        let (action, mut rest) = (self.action_at(places), places.iter());
        let offset = |(scope, _)| {
            let own = &self.list.actors[self.list.numbers[&scope]].places;
            let first = rest.find(|place| self.actor_at(**place) == scope).expect("the actor has a line");
            Offset { first: own.partition_point(|place| place < first) as u32, total: own.len() as u32 }
        };
        (self.name(Cut::Offsets(action.actors().into_iter().map(offset).collect())), action)
    }

    fn name(&self, cut: Cut) -> Name {
        Name { label: self.label.clone(), job: self.digest, cut }
    }

    fn action_at(&self, places: &[usize]) -> Action {
        match self.action() {
            Action::Transfers(all) => Action::Transfers(places.iter().map(|at| all[*at].clone()).collect()),
            Action::Lines(all) => action_of(places.iter().map(|at| all[*at].clone())),
            order => order.clone(),
        }
    }

    fn actor_at(&self, place: usize) -> Scope {
        actor_at(self.action(), place)
    }

    fn is_linked(&self, place: usize) -> bool {
        line_at(self.action(), place).is_some_and(|line| line.detail.linked)
    }

    /// The most bytes that the line adds to a submission, with an offset for its actor.
    fn bytes_at(&self, place: usize) -> usize {
        let bytes = match self.action() {
            Action::Transfers(all) => borsh::object_length(&all[place]),
            Action::Lines(all) => borsh::object_length(&all[place]),
            order => borsh::object_length(order),
        };
        bytes.expect("counting cannot fail") + size_of::<Offset>()
    }

    /// Divides `places` into the fewest submissions, and never inside a linked group.
    fn divide<'a>(&self, places: &'a [usize]) -> Result<Vec<&'a [usize]>, SubmissionError> {
        let fits =
            |lines, bytes| lines <= SUBMISSION_TRANSFERS_MAX && ENVELOPE_BYTES_MAX + bytes <= BATCH_BYTES_MAX;
        let (mut cuts, mut cut, mut cut_bytes) = (Vec::new(), 0..0, 0);
        for group in places.split_inclusive(|place| !self.is_linked(*place)) {
            let bytes = group.iter().map(|place| self.bytes_at(*place)).sum::<usize>();
            if !fits(group.len(), bytes) {
                let reason =
                    "lines that settle all or nothing must fit one submission: 2,000 lines and 128 KiB";
                return Err(SubmissionError::Inconsistent { reason });
            }
            if !fits(cut.len() + group.len(), cut_bytes + bytes) {
                cuts.push(&places[cut.clone()]);
                (cut.start, cut_bytes) = (cut.end, 0);
            }
            (cut.end, cut_bytes) = (cut.end + group.len(), cut_bytes + bytes);
        }
        cuts.push(&places[cut]);
        Ok(cuts)
    }

    /// Checks every line against the limits, and returns how many submissions the job takes at least.
    pub fn check(&self) -> Result<usize, SubmissionError> {
        let places = Vec::from_iter(0..self.action().weight());
        let terms = Terms { generation: Some(GenerationMark([0; 8])), ..self.terms };
        let cuts = self.divide(&places)?;
        for (name, action) in cuts.iter().map(|cut| self.cut_at(cut)) {
            Content { id: SubmissionId([0; 16]), terms, name: Some(name), action }.check_limits()?;
        }
        Ok(cuts.len())
    }

    /// The numbers of the actors, in sets that no linked group connects.
    fn independent_actors(&self) -> Vec<Vec<usize>> {
        let mut sets: Vec<_> = (0..self.list.actors.len()).map(|actor| vec![actor]).collect();
        let mut set_of = Vec::from_iter(0..sets.len());
        for place in (1..self.action().weight()).filter(|place| self.is_linked(place - 1)) {
            let mut pair = [place - 1, place].map(|place| set_of[self.list.numbers[&self.actor_at(place)]]);
            pair.sort_by_key(|set| sets[*set].len());
            if let [smaller, larger] = pair[..]
                && smaller != larger
            {
                let moved = std::mem::take(&mut sets[smaller]);
                moved.iter().for_each(|actor| set_of[*actor] = larger);
                sets[larger].extend(moved);
            }
        }
        sets.retain(|set| !set.is_empty());
        sets
    }
}

/// As [`Action::of_lines`], but a long list of plain lines never takes the memory of detailed ones.
fn action_of(lines: impl Iterator<Item = Line>) -> Action {
    let (mut lines, mut plain) = (lines.peekable(), Vec::new());
    while let Some(line) = lines.next_if(|line| line.as_ref().is_plain()) {
        plain.push(line.transfer);
    }
    match lines.peek() {
        None => Action::Transfers(plain),
        Some(_) => Action::Lines(plain.into_iter().map(Line::from).chain(lines).collect()),
    }
}

/// An order has no line.
fn line_at(action: &Action, place: usize) -> Option<LineRef<'_>> {
    match action {
        Action::Transfers(all) => Some((&all[place]).into()),
        Action::Lines(all) => Some(all[place].as_ref()),
        _ => None,
    }
}

fn actor_at(action: &Action, place: usize) -> Scope {
    line_at(action, place).map_or_else(|| action.scope(), |line| Scope::Account(line.actor()))
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use switchyard_types::{
        AccountId, Digest, Generation, LineDetail, SecretKey, Submission, Transfer, encode,
    };

    use super::*;

    fn line(from: u32, linked: bool) -> Line {
        let transfer =
            Transfer { from: AccountId(from), to: AccountId(0), amount: 1, reference: "x".repeat(35) };
        let detail =
            LineDetail { linked, tag: Some([1; 16]), digest: Some(Digest::ZERO), ..LineDetail::default() };
        Line { transfer, detail }
    }

    #[test]
    fn cuts_fit_their_limits_keep_groups_whole_and_count_each_actors_lines() {
        let (mut rng, key) = (StdRng::seed_from_u64(1), SecretKey::from_seed(&[1; 32]));
        for payers in [1, 7, u32::MAX] {
            let lines: Vec<_> =
                (0..5000).map(|_| line(rng.random_range(0..payers), rng.random_bool(0.8))).collect();
            let job = Job::new("n".repeat(64), lines.into_iter().chain([line(0, false)]));
            let (places, mut done) = (Vec::from_iter(0..5001), HashMap::<Scope, u32>::new());
            let cuts = job.divide(&places).unwrap();
            assert_eq!(cuts.concat(), places);
            for (name, action) in cuts.into_iter().map(|cut| job.cut_at(cut)) {
                let Cut::Offsets(offsets) = &name.cut else { unreachable!() };
                for ((actor, lines), offset) in action.actors().into_iter().zip(offsets) {
                    assert_eq!(done.insert(actor, offset.first + lines).unwrap_or(0), offset.first);
                }
                let (id, scope) = (SubmissionId([0; 16]), action.scope());
                let (after, not_after) = (Some(After { scope, id }), Some(Timestamp(0)));
                let terms = Terms { after, not_after, fence: Some(0), ..Terms::of(Generation(Digest::ZERO)) };
                let signed =
                    Submission::sign(&Digest::ZERO, &key, Content { id, terms, name: Some(name), action });
                assert!(signed.content.check_limits().is_ok() && encode(&signed).len() <= BATCH_BYTES_MAX);
            }
        }
    }

    #[test]
    fn a_job_that_is_empty_or_cannot_keep_a_group_whole_is_invalid() {
        let group = |lines: usize| (1..=lines).map(move |nth| line(1, nth < lines));
        assert_eq!(Job::new("a", group(1000).chain(group(1000))).check(), Ok(2));
        let pair = Job::new("a", group(2));
        assert_eq!(
            [0..2, 0..1, 1..2, 2..2, 0..3].map(|lines| pair.cut(lines).is_ok()),
            [true, false, false, false, false]
        );
        for lines in [Vec::new(), group(1500).collect(), vec![line(1, true)]] {
            assert!(Job::new("a", lines).check().is_err());
        }
    }

    #[test]
    fn only_actors_that_linked_lines_connect_wait_for_each_other() {
        let lines = [(0, true), (1, false), (2, false), (3, true), (1, false), (4, true), (4, false)];
        let mut sets = Job::new("a", lines.map(|(from, linked)| line(from, linked))).independent_actors();
        sets.iter_mut().for_each(|set| set.sort());
        sets.sort();
        assert_eq!(sets, [&[0, 1, 3][..], &[2], &[4]]);
    }
}
