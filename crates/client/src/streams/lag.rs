//! Notices that a validator's machine has fallen behind the chain, so that it answers late although the network is prompt.
//!
//! Waits cannot tell that from a backlog, which would only follow its load to a failover validator. Heights can, and cost no copies. A near
//! rival is asked how far it has come, and a little later the validator is. Whatever delays this client or its line only makes
//! the second height larger.

use std::sync::Arc;
use std::time::Duration;

use switchyard_api::{AccountsRequest, HandoffsRequest, checked_by_client};
use switchyard_types::{Height, ValidatorId};
use tokio::time::{sleep, timeout};

use super::Streams;

/// Two sound validators in one region have each block well within this time of each other.
const LAG_MAX: Duration = Duration::from_millis(200);
/// One slow write to its disk does not make a validator lose its load.
const LAGS_IN_A_ROW: usize = 2;
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(2);

impl Streams {
    /// Runs for as long as `target` has much of this client's load, and a near rival.
    pub(super) async fn watch_lag(self: Arc<Self>, target: ValidatorId) {
        for turn in 0.. {
            let Some(rival) = self.state.lock().dispatcher.near_rival(target, turn) else { break };
            if self.prove_lag(target, rival).await.is_some()
                && self.step(|state, now| state.dispatcher.on_lag(now, target, rival))
            {
                self.healths.iter().for_each(|health| health.suspect(target));
            }
        }
        self.state.lock().watched.remove(target);
    }

    /// It takes [`LAG_MAX`] at least.
    async fn prove_lag(&self, target: ValidatorId, rival: ValidatorId) -> Option<()> {
        let mut ahead = 0;
        for _ in 0..LAGS_IN_A_ROW {
            let claimed = timeout(LAG_MAX, self.height_of(rival)).await;
            sleep(LAG_MAX).await;
            ahead = claimed.ok()??;
            timeout(ANSWER_WAIT_MAX, self.height_of(target)).await.ok()?.filter(|height| *height < ahead)?;
        }
        // Otherwise any near liar could draw the load to itself.
        let (api, request) =
            (self.channels.api(rival), AccountsRequest { height: Some(ahead), ..Default::default() });
        let proof = async {
            let reply = api.clone().get_accounts(checked_by_client(request)).await.ok()?.into_inner();
            self.channels.chain.prove_at(Height(ahead), &reply.finality, &api).await.ok().map(drop)
        };
        timeout(LAG_MAX, proof).await.ok()?
    }

    async fn height_of(&self, validator: ValidatorId) -> Option<u64> {
        let request = HandoffsRequest { known_epoch: u64::MAX, ..HandoffsRequest::default() };
        Some(self.channels.api(validator).get_handoffs(request).await.ok()?.get_ref().height)
    }
}
