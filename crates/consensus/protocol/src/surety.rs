//! Who is blamed if a leader fails just after it has inherited the lead.

use std::time::Duration;

use crate::{Time, ValidatorId};

/// It outlasts the deadlines that a transferee inherits.
const TERM: Duration = Duration::from_secs(2);

/// A leader answers for the first moments of the transferee whom it has chosen. Otherwise a liar could have any honest
/// validator blamed, by naming it too late or to too few.
#[derive(Clone, Copy, Debug, Default)]
pub struct Surety(Option<(ValidatorId, Time)>);

impl Surety {
    pub fn lead_passes_from(&mut self, now: Time, leader: ValidatorId) {
        self.0 = Some((self.answering_for(now, leader), now + TERM));
    }

    pub fn answering_for(self, now: Time, leader: ValidatorId) -> ValidatorId {
        self.0.filter(|&(_, until)| now < until).map_or(leader, |(surety, _)| surety)
    }
}
