//! Fetches certificates from within the stretches by which a laggard catches up.
//!
//! A stretch comes with one certificate, and every receipt of its blocks would carry all the headers up to that. So the
//! commit waits while a peer is asked for those in between. Whatever the peers do, it goes on after a few tries.

use switchyard_types::*;

use super::fetcher::Fetching;
use super::requester::patience;
use crate::chain::Chain;
use crate::wire::dialect::speaks_8;
use crate::wire::{Message, Request, WAYPOINT_SPACING, waypoints_max};

/// A commit of so many proposals is not worth a request.
const SHORT_COMMIT_MAX: u64 = 3 * WAYPOINT_SPACING;
const TRIES_MAX: usize = 3;

#[derive(Default)]
pub struct Waypoints {
    /// The end of the furthest stretch, and who sent it.
    fetched: Option<(Sequence, ValidatorId)>,
    /// Up to here the commits are as short as they will get.
    settled: Sequence,
    asked: Option<Asked>,
    /// Those whose answers fell short, since all that was fetched was last settled.
    tried: ValidatorSet,
    /// Those whose last answer fell short. They are asked last.
    poor: ValidatorSet,
}

struct Asked {
    peer: ValidatorId,
    /// An answer that settles less than this falls short.
    expected: Sequence,
    /// None once it has answered.
    until: Option<Time>,
}

impl Waypoints {
    pub fn start_epoch(&mut self) {
        *self = Self { poor: self.poor, ..Self::default() };
    }

    pub fn note_stretch(&mut self, sender: ValidatorId, end: Sequence) {
        self.fetched = self.fetched.max(Some((end, sender)));
    }

    /// False if `peer` owes no answer.
    pub fn take_answer(&mut self, peer: ValidatorId) -> bool {
        self.asked.as_mut().is_some_and(|asked| asked.peer == peer && asked.until.take().is_some())
    }

    /// The sequence after which commits must wait, if any.
    pub fn unsettled(&mut self, chain: &Chain) -> Option<Sequence> {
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
            if let Some(asked) = self.asked.take_if(|asked| asked.until.is_none_or(|until| now >= until)) {
                self.poor.remove(asked.peer);
                if after < asked.expected {
                    self.tried.insert(asked.peer);
                    self.poor.insert(asked.peer);
                }
            }
            if self.asked.is_some() || chain.room_for_waypoints() < most && after > chain.position().sequence
            {
                return;
            }
            let may_help =
                |peer: &ValidatorId| speaks_8(context.peers[*peer].wire) && !self.tried.contains(*peer);
            let holders = context.reached(after.next()).filter(may_help);
            match holders.min_by_key(|&peer| (self.poor.contains(peer), peer < sender, peer)) {
                Some(peer) if self.tried.len() < TRIES_MAX => {
                    let request = Request::Waypoints { epoch: chain.position().epoch, after, before: end };
                    context.outbox.send_to(peer, &Message::Request(request));
                    let expected = end.min(Sequence(after.0 + most as u64 * WAYPOINT_SPACING));
                    self.asked = Some(Asked { peer, expected, until: Some(now + patience(context.peers)) });
                }
                _ => {
                    self.settled = chain.next_certified_after(after).unwrap_or(end);
                    self.tried = ValidatorSet::default();
                }
            }
        }
    }
}
