//! A client's links to validators and observers. Each is made on first use, so a newcomer gets one like any other.

use std::sync::{Arc, OnceLock};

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
}

impl Links {
    pub fn new(channels: Arc<Channels>, network: &Network) -> Self {
        let observers: Arc<[_]> = network.observer_numbers().map(|observer| channels.api(observer)).collect();
        Self {
            carriers: Carriers::new(channels.clone()).into(),
            through: Some(observers)
                .filter(|observers| !network.reads_from_validators && !observers.is_empty()),
            made: (0..VALIDATORS_MAX).map(|_| OnceLock::new()).collect(),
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

    pub fn made(&self) -> impl Iterator<Item = &Arc<Link>> {
        self.made.iter().filter_map(OnceLock::get)
    }
}
