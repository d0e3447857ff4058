//! One connection to a validator or an observer, and what calls on it need.

use std::sync::Arc;

use switchyard_types::ValidatorId;
use tokio::sync::Semaphore;

use crate::chain::Chain;
use crate::channel::Api;
use crate::connection::Connection;
use crate::observers::Route;
use crate::word::Introduction;

/// More would leave the connection no room for reads.
const DISPUTES_MAX: usize = 256;

/// Tells the link to a [displaced](Link::is_displaced) address from that validator's usual one.
pub(crate) type LinkId = (ValidatorId, bool);

pub(crate) struct Link {
    pub validator: ValidatorId,
    /// It leads to an address in the folder that the followed chain has retired or replaced. Only a [look](crate::look) uses it.
    pub is_displaced: bool,
    pub api: Api,
    pub connection: Arc<Connection>,
    pub chain: Arc<Chain>,
    pub route: Route,
    pub introduction: Introduction,
    /// For submissions that ask for a signed answer, each in a call of its own.
    pub disputes: Semaphore,
}

impl Link {
    pub fn new(
        validator: ValidatorId,
        (api, connection): (Api, Arc<Connection>),
        chain: Arc<Chain>,
        route: Route,
    ) -> Self {
        let (introduction, disputes) = (Introduction::default(), Semaphore::new(DISPUTES_MAX));
        Self { validator, is_displaced: false, api, connection, chain, route, introduction, disputes }
    }

    pub fn id(&self) -> LinkId {
        (self.validator, self.is_displaced)
    }
}
