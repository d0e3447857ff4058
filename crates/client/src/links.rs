//! A client's links to validators and observers. Each is made on first use, so a newcomer gets one like any other.

use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use parking_lot::Mutex;
use switchyard_types::ValidatorId;
use switchyard_types::limits::VALIDATORS_MAX;

use crate::Network;
use crate::carriers::Carriers;
use crate::channel::{Api, Channels};
use crate::link::Link;
use crate::observers::Route;

pub(crate) struct Links {
    channels: Arc<Channels>,
    carriers: Arc<Carriers>,
    /// The observers, if all reads go through them.
    through: Option<Arc<[Api]>>,
    made: Box<[OnceLock<Arc<Link>>]>,
    displaced: Mutex<HashMap<ValidatorId, Arc<Link>>>,
}

impl Links {
    pub fn new(channels: Arc<Channels>, network: &Network) -> Self {
        let observers: Arc<[_]> = network.observer_numbers().map(|observer| channels.api(observer)).collect();
        Self {
            carriers: Carriers::new(channels.clone()).into(),
            through: Some(observers)
                .filter(|observers| !network.reads_from_validators && !observers.is_empty()),
            made: (0..VALIDATORS_MAX).map(|_| OnceLock::new()).collect(),
            displaced: Mutex::default(),
            channels,
        }
    }

    /// Links on the same connections that ask the validators themselves. None if these do.
    pub fn past_observers(&self) -> Option<Self> {
        self.through.as_ref().map(|_| Self {
            channels: self.channels.clone(),
            carriers: self.carriers.clone(),
            through: None,
            made: self.made.iter().map(|_| OnceLock::new()).collect(),
            displaced: Mutex::default(),
        })
    }

    pub fn get(&self, source: ValidatorId) -> &Arc<Link> {
        self.made[source.index()].get_or_init(|| {
            let route = match &self.through {
                _ if self.channels.is_observer(source) => Route::Observer,
                Some(observers) => Route::Through(observers.clone()),
                None => Route::Validator(self.carriers.clone()),
            };
            Link::new(source, self.channels.get(source).clone(), self.channels.chain.clone(), route).into()
        })
    }

    /// Those of the present members.
    pub fn to_members(&self) -> impl Iterator<Item = &Arc<Link>> {
        self.channels.committee().validators().map(|member| self.get(member))
    }

    /// Those to the listed addresses that the members' links may not reach. The chain has retired such a member since the
    /// checkpoint, or has given it another address or certificate.
    pub fn to_displaced(&self) -> Vec<Arc<Link>> {
        let (chain, seated) = (&self.channels.chain, self.channels.committee());
        let is_displaced = |member: ValidatorId, listed: &str| match seated.has(member) {
            true => {
                chain.directory.addresses(member)[0] != listed
                    || chain.directory.contact(member).api_certificates.is_some()
                        && !self.get(member).connection.is_open()
            }
            false => !chain.has_left_before_checkpoint(member),
        };
        let link = |(member, listed): (ValidatorId, &str)| {
            let open = || {
                let opened = self.channels.open(member, Some(listed.into()));
                Link { is_displaced: true, ..Link::new(member, opened, chain.clone(), Route::Observer) }
                    .into()
            };
            self.displaced.lock().entry(member).or_insert_with(open).clone()
        };
        chain.directory.listed().filter(|(member, listed)| is_displaced(*member, listed)).map(link).collect()
    }

    pub fn made(&self) -> impl Iterator<Item = &Arc<Link>> {
        self.made.iter().filter_map(OnceLock::get)
    }
}
