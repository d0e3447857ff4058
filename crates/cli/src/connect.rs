//! From a command's options to a client.

use switchyard_audit::Offline;
use switchyard_client::{Client, Network, Options};
use switchyard_user_io::Failure;

use crate::options::NetOptions;

const ACCOUNTS_READ_QUICKLY_MAX: usize = 100_000;

impl NetOptions {
    pub fn of_folder(net: std::path::PathBuf) -> Self {
        Self {
            net,
            validator: None,
            observer: Vec::new(),
            as_institution: None,
            timeout: Options::default().timeout,
        }
    }

    pub fn network(&self) -> Result<Network, Failure> {
        let mut network = Network::load(&self.net)?;
        if let Some(bic) = &self.as_institution {
            network = network.for_institution(bic);
        }
        Ok(if self.observer.is_empty() { network } else { network.through(&self.observer) })
    }

    pub async fn open_archive(&self, url: &str) -> Result<Offline, Failure> {
        Offline::open(&self.net, url, || self.connect().ok()).await
    }

    pub fn connect(&self) -> Result<Client, Failure> {
        let network = self.network()?;
        if network.genesis.accounts.len() > ACCOUNTS_READ_QUICKLY_MAX {
            note!("commands start sooner after: switchyard genesis shorten --net {}", self.net.display());
        }
        Ok(Client::new(network, Options { only: self.validator, timeout: self.timeout })?)
    }
}
