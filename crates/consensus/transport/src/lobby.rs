//! The connections that have not yet shown who they are.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::net::{IpAddr, Ipv6Addr};

use switchyard_types::ValidatorId;
use tokio::task::AbortHandle;

/// When it is full, the oldest connection of the address that has the most makes room, and a stranger's before any
/// from where a peer has been. So one address cannot keep others out, and idle connections cannot keep anyone out.
pub struct Lobby {
    /// Oldest first.
    waiting: Vec<(IpAddr, AbortHandle)>,
    places: usize,
    /// Where each peer was last reached or heard from.
    peers: HashMap<ValidatorId, IpAddr>,
}

/// Whoever has one IPv6 address has the 64 bits after its prefix to choose from.
fn holder(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

impl Lobby {
    pub fn new(places: usize) -> Self {
        Self { waiting: Vec::with_capacity(places), places, peers: HashMap::new() }
    }

    pub fn occupied(&mut self) -> usize {
        self.waiting.retain(|(_, handshake)| !handshake.is_finished());
        self.waiting.len()
    }

    pub fn expect(&mut self, peer: ValidatorId, address: IpAddr) {
        self.peers.insert(peer, holder(address));
    }

    /// Returns whether one that may be a peer's had to go.
    pub fn admit(&mut self, address: IpAddr, handshake: AbortHandle) -> bool {
        let mut was_expected = false;
        if self.occupied() == self.places {
            let mut counts = HashMap::<IpAddr, usize>::new();
            for (address, _) in &self.waiting {
                *counts.entry(*address).or_default() += 1;
            }
            let expected: HashSet<_> = self.peers.values().collect();
            let standing =
                |(address, _): &(IpAddr, _)| (expected.contains(address), Reverse(counts[address]));
            let weakest = self.waiting.iter().map(standing).enumerate().min_by_key(|&(_, standing)| standing);
            let (place, standing) = weakest.expect("a full lobby is not empty");
            was_expected = standing.0;
            self.waiting.remove(place).1.abort();
        }
        self.waiting.push((holder(address), handshake));
        was_expected
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn strangers_from_any_number_of_addresses_neither_push_a_peer_out_nor_slow_the_handshakes() {
        let waiting = || tokio::spawn(std::future::pending::<()>());
        let (mut lobby, peer, handshakes) =
            (Lobby::new(4), IpAddr::from([10, 0, 0, 1]), [waiting(), waiting()]);
        lobby.expect(ValidatorId(1), peer);
        handshakes.iter().for_each(|handshake| assert!(!lobby.admit(peer, handshake.abort_handle())));
        for stranger in 0..200 {
            assert!(!lobby.admit([10, 0, 1, stranger].into(), waiting().abort_handle()));
        }
        tokio::task::yield_now().await;
        assert!(handshakes.iter().all(|handshake| !handshake.is_finished()));

        let slowed: Vec<_> = (0..3).map(|_| lobby.admit(peer, waiting().abort_handle())).collect();
        assert_eq!(slowed, [false, false, true]);
    }
}
