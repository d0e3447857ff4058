//! What a client must know of a source before it takes that one's word. An answer without a proof names no network.

use std::time::Duration;

use switchyard_api::{HandoffsRequest, StatusRequest};
use switchyard_types::{Height, NetworkId};
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::link::Link;
use crate::setback::Setback;

const HEIGHT_LIFE: Duration = Duration::from_millis(500);

/// What a source has said of itself.
#[derive(Default)]
pub(crate) struct Introduction {
    /// When the connection was accepted on which it has named the client's network.
    connection: Mutex<Option<Option<Instant>>>,
    /// Its newest block, and when it said so.
    height: Mutex<Option<(Height, Instant)>>,
}

impl Link {
    /// Every answer that is taken without a proof must pass this afterwards. It asks once on each connection.
    pub async fn require_network(&self, network: &NetworkId) -> Result<(), Setback> {
        let mut confirmed = self.introduction.connection.lock().await;
        let connection = Some(self.connection.accepted_at());
        if *confirmed != connection {
            if self.api.clone().get_status(StatusRequest {}).await?.get_ref().network != network.0[..] {
                self.connection.hang_up();
                return Err(Setback::unreachable("its address leads to another network"));
            }
            *confirmed = connection;
        }
        Ok(())
    }

    /// The source's newest block of a moment ago, for which it need not ask its peers.
    pub async fn recent_height(&self) -> Result<Height, Setback> {
        let mut said = self.introduction.height.lock().await;
        if let Some((height, _)) = said.filter(|(_, at)| at.elapsed() < HEIGHT_LIFE) {
            return Ok(height);
        }
        let request = HandoffsRequest { known_epoch: u64::MAX, ..Default::default() };
        let height = Height(self.api.clone().get_handoffs(request).await?.get_ref().height);
        Ok(said.insert((height, Instant::now())).0)
    }
}
