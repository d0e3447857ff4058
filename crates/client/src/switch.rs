//! Changing the protocol.

use std::time::Duration;

use futures_util::future::join_all;
use switchyard_types::*;
use tokio::time::{Instant, sleep};

use crate::{Client, Confirmation, Error, PeerOverview};

/// A validator that takes longer to give its status counts as down.
const SURVEY_WAIT_MAX: Duration = Duration::from_secs(2);
/// A status is a snapshot, and may not yet show validators that have just started or stopped.
const STATUS_LAG_MAX: Duration = Duration::from_secs(1);

/// Who could take part in a switch now. It rests on what validators say, so it can only warn.
#[derive(Clone, Debug)]
pub struct Support {
    /// Live, voting, and with the protocol in their release.
    pub able: ValidatorSet,
    /// The larger of the two epochs' quorums, which the last block before the switch needs.
    pub needed: usize,
}

impl Support {
    pub fn is_enough(&self) -> bool {
        self.able.len() >= self.needed
    }
}

impl Client {
    /// Asks every validator about its peers. One is able if most of those that answer say so.
    /// Enough must be able twice in a row.
    pub async fn support(&self, switch: &Switch, newest: &Header) -> Result<Support, Error> {
        let epoch = newest.next_epoch.as_ref().map_or(newest.epoch, |next| next.number);
        let needed = self.epoch(epoch).await?.sealers_needed(switch.model);
        let (began, mut was_enough) = (Instant::now(), false);
        loop {
            let support = Support { able: self.able_to_run(&switch.protocol).await, needed };
            let is_settled = if support.is_enough() { was_enough } else { began.elapsed() > STATUS_LAG_MAX };
            if is_settled {
                return Ok(support);
            }
            was_enough = support.is_enough();
            sleep(STATUS_LAG_MAX / 5).await;
        }
    }

    async fn able_to_run(&self, protocol: &str) -> ValidatorSet {
        let hasty = self.with_timeout(SURVEY_WAIT_MAX.min(self.timeout));
        let views = join_all(self.validators().map(|validator| hasty.overview(validator))).await;
        let views: Vec<_> = views.into_iter().flatten().collect();
        let is_able = |validator: &ValidatorId| {
            let says_so = |peer: &PeerOverview| {
                peer.validator == *validator
                    && peer.live
                    && peer.voting
                    && peer.protocols.iter().any(|known| known == protocol)
            };
            2 * views.iter().filter(|view| view.peers.iter().any(says_so)).count() > views.len()
        };
        self.network().committee().validators().filter(is_able).collect()
    }

    /// Test networks only: approves the switch for every member and has it ordered. `newest` is a recent
    /// header, for the motion's number.
    pub async fn schedule_switch(&self, switch: Switch, newest: &Header) -> Result<Confirmation, Error> {
        let test = self.network().genesis.test.ok_or(Error::NotTestNetwork)?;
        let motion = Motion { number: newest.motions, switch, cancel: false };
        let operator = |member| test.key(TestKey::Operator(member));
        let approve = |member| (member, motion.approve(self.network_id(), &operator(member)));
        let approvals = self.network().committee().validators().map(approve).collect();
        let member = self.ready(None).await?;
        let order = MemberOrder::Switch(Box::new(ApprovedMotion { motion, approvals }));
        let confirmation =
            self.submit(&self.sign(&operator(member), None, Action::Member { member, order }), None).await?;
        match confirmation.outcomes()[0] {
            outcome if outcome.is_success() => Ok(confirmation),
            outcome => Err(Error::Rejected { outcome }),
        }
    }

    /// Waits for the block before `switch.height`, and returns the epoch that it starts. None if the
    /// switch was cancelled.
    pub async fn await_switch(&self, switch: &Switch) -> Result<Option<Epoch>, Error> {
        let last = self.follow(Height(switch.height.0.saturating_sub(1))).next().await?;
        Ok(Epoch::after(&last.block.header).filter(|epoch| epoch.config.protocol == switch.protocol))
    }
}
