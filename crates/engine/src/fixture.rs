//! The reference network, for tests of the parts that go by distances.

use std::time::Duration;

use switchyard_types::*;

use crate::ms;
use crate::peers::Peers;
use crate::wire::Heartbeat;

const ROUND_TRIP_MS: [[u64; 5]; 5] = [
    [2, 76, 20, 90, 65],
    [76, 2, 90, 20, 135],
    [20, 90, 2, 102, 50],
    [90, 20, 102, 2, 150],
    [65, 135, 50, 150, 2],
];

pub fn round_trip(one: ValidatorId, other: ValidatorId) -> Duration {
    if one == other { Duration::ZERO } else { ms(ROUND_TRIP_MS[one.index() % 5][other.index() % 5]) }
}

/// What `me` knows of its peers once each has echoed a heartbeat.
pub fn peers_of(me: ValidatorId, committee: Committee, now: Time) -> Peers {
    let mut peers = Peers::new(Time(0), me, committee, Timestamp(0));
    for peer in peers.others() {
        let echo = Some(Time(now.0 - round_trip(me, peer).as_micros() as u64));
        peers.set_link(Time(0), peer, true);
        peers.hear(now, peer);
        peers[peer].version = env!("CARGO_PKG_VERSION").into();
        peers.take_heartbeat(
            now,
            peer,
            &Heartbeat { voting: true, echo, ..Heartbeat::default() },
            Default::default(),
        );
    }
    peers
}
