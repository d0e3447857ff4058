//! Keeps the directory up with the institutions' records on the chain.
//!
//! Their lists only grow, so older records accept nothing that newer ones refuse, but may refuse too much. The adapter therefore
//! takes a fresh look before it refuses anything, and whenever it reads its index afresh or begins a tenure.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use switchyard_types::{CurrencyId, Generation, Header, Height, Registry, RegistryMark, ValidatorSet};
use tokio::sync::{Mutex, watch};
use tokio::time::sleep;

use super::directory::{Directory, Enrolled};
use crate::money::Unit;
use crate::problem::Result;
use crate::service::Adapter;

/// It only looks at a header that the index's feed has brought.
const LOOK_INTERVAL: Duration = Duration::from_millis(50);

pub struct Records {
    /// The banks of `directory.toml` alone.
    file: Arc<Directory>,
    /// Without a salt, the adapter takes no messages.
    has_salt: bool,
    pub directory: watch::Sender<Arc<Directory>>,
    /// None until the adapter has seen a latest header.
    followed: RwLock<Option<Followed>>,
    fetching: Mutex<()>,
}

#[derive(Clone, Default)]
struct Followed {
    registry: Arc<Registry>,
    generation: Option<Generation>,
    height: Height,
    mark: RegistryMark,
    suspended: ValidatorSet,
    /// The members may name the network's first money at any time.
    first_unit: Option<Unit>,
}

impl Records {
    pub fn new(file: Directory, has_salt: bool) -> Self {
        let (file, followed, fetching) = (Arc::new(file), RwLock::default(), Mutex::default());
        Self { directory: watch::Sender::new(file.clone()), file, has_salt, followed, fetching }
    }
}

impl Adapter {
    pub fn registry(&self) -> Arc<Registry> {
        self.iso.records.followed.read().as_ref().map(|its| its.registry.clone()).unwrap_or_default()
    }

    pub async fn keep_following_records(&self) -> Infallible {
        loop {
            sleep(LOOK_INTERVAL).await;
            if let Some(header) = self.client.header_seen().filter(Header::has_institutions) {
                self.follow_records(&header).await.ok();
            }
        }
    }

    /// Whether the directory has been replaced since it was `known`, once it has all that was final when this call began.
    pub(super) async fn has_newer_directory(&self, known: &Arc<Directory>) -> Result<bool> {
        self.look_for_records().await.map(|()| !Arc::ptr_eq(known, &self.iso.directory()))
    }

    pub async fn look_for_records(&self) -> Result<()> {
        self.follow_records(&Box::pin(self.client.latest_header()).await?).await
    }

    /// Waits only if the adapter has just started.
    pub(super) async fn await_records(&self) -> Result<()> {
        if self.iso.records.followed.read().is_some() { Ok(()) } else { self.look_for_records().await }
    }

    /// Makes the records no older than this `header`.
    pub async fn follow_records(&self, header: &Header) -> Result<()> {
        let records = &self.iso.records;
        if !header.has_institutions() && !self.registry().has_institutions() {
            records.followed.write().get_or_insert_default();
            return Ok(());
        }
        let first_unit = Some(self.unit(CurrencyId(0)).await?);
        let is_followed = || {
            records.followed.read().as_ref().is_some_and(|its| {
                (its.generation, its.first_unit) == (Some(self.client.generation()), first_unit)
                    && (its.height >= header.height
                        || (its.mark, its.suspended) == (header.registry(), header.suspended()))
            })
        };
        if !is_followed() {
            let _turn = records.fetching.lock().await;
            if !is_followed() {
                Box::pin(self.fetch_records(first_unit)).await?;
            }
        }
        Ok(())
    }

    async fn fetch_records(&self, first_unit: Option<Unit>) -> Result<()> {
        let (records, generation) = (&self.iso.records, Some(self.client.generation()));
        let (header, registry) = self.client.latest_registry().await?;
        let (mark, suspended) = (header.registry(), header.suspended());
        if records.has_salt {
            let units = Vec::from_iter(self.client.currencies().await?.iter().map(Unit::of));
            let is_test_network = self.client.network().genesis.test.is_some();
            let enrolled = Enrolled { registry: &registry, units: &units, suspended, is_test_network };
            let directory = records.file.with_records(&enrolled, &self.iso.directory());
            records.directory.send_replace(directory.into());
        }
        let own = |registry: &Registry| {
            let own = registry.institutions().filter(|(_, its)| its.member == self.options.member);
            Vec::from_iter(own.map(|(_, its)| its.opened))
        };
        // An account may have been adopted since it was read.
        if own(&registry) != own(&self.registry()) {
            self.accounts.forget_all();
        }
        let height = header.height;
        *records.followed.write() =
            Some(Followed { registry, generation, height, mark, suspended, first_unit });
        Ok(())
    }
}
