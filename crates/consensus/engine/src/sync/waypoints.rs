//! Fetches certificates from within the stretches by which a laggard catches up.
//!
//! A stretch comes with one certificate, and every receipt of its blocks would carry all the headers up to that. So the
//! commit waits while a peer is asked for those in between. Whatever the peers do, it goes on after a few tries.
//! If none of those is even answered, no further commit waits until some peer answers again.

use std::time::Duration;

use switchyard_types::{Sequence, Time, ValidatorId, ValidatorSet};

use super::fetcher::Fetching;
use super::requester::patience;
use crate::chain::Chain;
use crate::wire::{Message, Request, WAYPOINT_SPACING, waypoints_max};

/// A commit of so many proposals is not worth a request.
const SHORT_COMMIT_MAX: u64 = 3 * WAYPOINT_SPACING;
const TRIES_MAX: usize = 3;
/// A request may wait behind those for batches, or at a crowded machine. So if nobody is left to ask, a late answer gets so long.
const LATENESS_MAX: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Waypoints {
    /// The end of the furthest stretch, and who sent it.
    fetched: Option<(Sequence, ValidatorId)>,
    /// Up to here the commits are as short as they will get.
    settled: Sequence,
    /// Each counts as a try until its answer has been judged.
    asked: Vec<Asked>,
    /// Those whose answers fell short, since all that was fetched was last settled.
    tried: ValidatorSet,
    /// Those whose last answer fell short, or was late. They are asked last.
    poor: ValidatorSet,
    /// The last tries had no answer, and nor has any since.
    is_unheard: bool,
}

struct Asked {
    peer: ValidatorId,
    /// An answer that settles less than this falls short.
    expected: Sequence,
    /// Another is asked then.
    until: Time,
    has_answered: bool,
}

impl Waypoints {
    pub fn start_epoch(&mut self) {
        *self = Self { poor: self.poor, is_unheard: self.is_unheard, ..Self::default() };
    }

    pub fn note_stretch(&mut self, sender: ValidatorId, end: Sequence) {
        self.fetched = self.fetched.max(Some((end, sender)));
    }

    /// False if `peer` owes no answer.
    pub fn take_answer(&mut self, peer: ValidatorId) -> bool {
        let is_owed = (self.asked.iter_mut())
            .any(|asked| asked.peer == peer && !std::mem::replace(&mut asked.has_answered, true));
        self.is_unheard &= !is_owed;
        is_owed
    }

    /// The sequence after which commits must wait, if any.
    pub fn awaited_after(&mut self, chain: &Chain) -> Option<Sequence> {
        self.unsettled(chain).filter(|_| !self.is_unheard)
    }

    /// Where the next commit begins that waypoints would shorten.
    fn unsettled(&mut self, chain: &Chain) -> Option<Sequence> {
        let (end, _) = self.fetched?;
        self.settled = self.settled.max(chain.position().sequence);
        while self.settled < end {
            match chain.next_certified_after(self.settled) {
                Some(next) if next.0 - self.settled.0 <= SHORT_COMMIT_MAX => self.settled = next,
                Some(_) => return Some(self.settled),
                None => break,
            }
        }
        self.start_epoch();
        None
    }

    pub fn run(&mut self, context: &mut Fetching) {
        let Fetching { now, chain, .. } = *context;
        let most = waypoints_max(chain.epochs.current().committee().size());
        while let Some(after) = self.unsettled(chain)
            && let Some((end, sender)) = self.fetched
        {
            self.judge_answers(now, after);
            // Only waypoints up to `after` count against the room, and their commits wait for nothing here.
            if self.asked.iter().any(|asked| now < asked.until)
                || chain.room_for_waypoints_after(after) < most
            {
                return;
            }
            let spent: ValidatorSet =
                self.asked.iter().map(|asked| asked.peer).chain(self.tried.iter()).collect();
            let may_help = |peer: &ValidatorId| !spent.contains(*peer);
            // A waypoint leads nowhere new, so the sender will do even while no peer counts as live, or as a guide.
            let holders = context.reached(after.next()).chain([sender]).filter(may_help);
            let may_yet_help = |asked: &Asked| after < asked.expected && now < asked.until + LATENESS_MAX;
            match holders.min_by_key(|&peer| (self.poor.contains(peer), peer < sender, peer)) {
                Some(peer) if spent.len() < TRIES_MAX => {
                    let request = Request::Waypoints { epoch: chain.position().epoch, after, before: end };
                    context.outbox.send_to(peer, &Message::Request(request));
                    let expected = end.min(Sequence(after.0 + most as u64 * WAYPOINT_SPACING));
                    let until = now + patience(context.peers);
                    self.asked.push(Asked { peer, expected, until, has_answered: false });
                }
                _ if self.asked.iter().any(may_yet_help) => return,
                _ => {
                    self.is_unheard |= self.tried.is_empty() && !self.asked.is_empty();
                    self.settled = chain.next_certified_after(after).unwrap_or(end);
                    (self.tried, self.asked) = Default::default();
                }
            }
        }
    }

    /// The commits are short up to `settled`.
    fn judge_answers(&mut self, now: Time, settled: Sequence) {
        self.asked.retain(|&Asked { peer, expected, until, has_answered }| {
            let falls_short = has_answered && settled < expected;
            if falls_short {
                self.tried.insert(peer);
            }
            if falls_short || now >= until {
                self.poor.insert(peer);
            } else if has_answered {
                self.poor.remove(peer);
            }
            !has_answered
        });
    }
}
