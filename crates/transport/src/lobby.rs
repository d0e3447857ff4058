//! The connections that have not yet shown who they are.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};

use tokio::task::AbortHandle;

/// When it is full, the oldest connection of the address that has the most makes room. So one address
/// cannot keep others out, and idle connections cannot keep anyone out.
pub struct Lobby {
    /// Oldest first.
    waiting: Vec<(IpAddr, AbortHandle)>,
    places: usize,
}

impl Lobby {
    pub fn new(places: usize) -> Self {
        Self { waiting: Vec::with_capacity(places), places }
    }

    pub fn occupied(&mut self) -> usize {
        self.waiting.retain(|(_, handshake)| !handshake.is_finished());
        self.waiting.len()
    }

    /// Returns whether another had to go.
    pub fn admit(&mut self, address: IpAddr, handshake: AbortHandle) -> bool {
        // Whoever has one IPv6 address has the 64 bits after its prefix to choose from.
        let address = match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        };
        let full = self.occupied() == self.places;
        if full {
            let mut counts = HashMap::<IpAddr, usize>::new();
            for (address, _) in &self.waiting {
                *counts.entry(*address).or_default() += 1;
            }
            let most = counts.values().max();
            let oldest = self.waiting.iter().position(|(address, _)| counts.get(address) == most);
            self.waiting.remove(oldest.expect("a full lobby is not empty")).1.abort();
        }
        self.waiting.push((address, handshake));
        full
    }
}
