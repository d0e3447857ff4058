//! Changing the protocol.

use std::time::Duration;

use futures_util::future::join_all;
use switchyard_types::*;

use crate::{Client, Confirmation, Error};

/// A validator that takes longer to give its status counts as down.
const SURVEY_WAIT_MAX: Duration = Duration::from_secs(2);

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
    /// Asks every validator about its peers. One is able if most of the views that cover it say so.
    pub async fn support(&self, switch: &Switch, newest: &Header) -> Result<Support, Error> {
        let committee = self.network().committee();
        let current = match &newest.next_epoch {
            Some(next) => next.model,
            None => self.epoch(newest.epoch).await?.config.model,
        };
        let hasty = self.with_timeout(SURVEY_WAIT_MAX.min(self.timeout));
        let asked =
            committee.validators().filter(|validator| self.only.is_none_or(|only| only == *validator));
        let views = join_all(asked.map(|validator| hasty.overview(validator))).await;
        let is_able = |validator: &ValidatorId| {
            let verdicts = views
                .iter()
                .flatten()
                .filter_map(|view| view.peers.iter().find(|peer| peer.validator == *validator));
            let (yes, no): (Vec<_>, Vec<_>) = verdicts
                .partition(|peer| peer.live && peer.voting && peer.protocols.contains(&switch.protocol));
            yes.len() > no.len()
        };
        let able = committee.validators().filter(is_able).collect();
        Ok(Support { able, needed: committee.quorum(current.max(switch.model)) })
    }

    /// Submits a motion in the name of `member`, whose operator key `key` is.
    pub async fn submit_motion(
        &self,
        motion: ApprovedMotion,
        member: ValidatorId,
        key: &SecretKey,
        prefer: Option<ValidatorId>,
    ) -> Result<Confirmation, Error> {
        let action = Action::Member { member, order: MemberOrder::Switch(Box::new(motion)) };
        self.submit(&self.sign(key, None, action), prefer).await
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
        let confirmation =
            self.submit_motion(ApprovedMotion { motion, approvals }, member, &operator(member), None).await?;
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
