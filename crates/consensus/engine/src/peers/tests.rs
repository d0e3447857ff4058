use super::*;
use crate::ms;

const PEER: ValidatorId = ValidatorId(1);

/// One validator's view of one peer.
struct Watch {
    now: Time,
    peers: Peers,
}

impl Watch {
    fn new() -> Self {
        let mut peers = Peers::new(Time(0), ValidatorId(0), Committee::new(4), Timestamp(0), 1);
        peers.set_link(Time(0), PEER, true);
        let mut watch = Self { now: Time(0), peers };
        assert_eq!(watch.beat(true), Fitness::Fit);
        watch
    }

    fn beat(&mut self, voting: bool) -> Fitness {
        self.now = self.now + HEARTBEAT_STEP;
        let heartbeat = Heartbeat { voting, echo: Some(self.now), ..Heartbeat::default() };
        self.peers.hear(self.now, PEER);
        self.peers.take_heartbeat(self.now, PEER, &heartbeat, heartbeat.position);
        self.peers.fitness(self.now, PEER)
    }

    /// The peer does not vote for one heartbeat. Returns how long it is unfit.
    fn lapse(&mut self) -> Duration {
        assert_eq!(self.beat(false), Fitness::Unfit);
        let since = self.now;
        while self.beat(true) == Fitness::Unfit {}
        self.now - since
    }
}

#[test]
fn a_peer_that_keeps_stopping_to_vote_is_unfit_for_longer_up_to_a_limit_and_is_forgiven_in_time() {
    let mut watch = Watch::new();
    assert_eq!([(); 4].map(|()| watch.lapse()), [500, 2000, 8000, 8000].map(ms));
    (0..2400).for_each(|_| _ = watch.beat(true));
    assert_eq!(watch.lapse(), ms(500));
}

#[test]
fn a_liar_among_few_live_peers_cannot_claim_strain_for_the_network() {
    let Watch { now, mut peers } = Watch::new();
    peers.liars_max = 1;
    let claim = |peers: &mut Peers, peer, strain_us| {
        peers.set_link(now, peer, true);
        peers.hear(now, peer);
        peers.take_heartbeat(
            now,
            peer,
            &Heartbeat { strain_us, ..Heartbeat::default() },
            Position::default(),
        );
        peers.usual_strain(now)
    };
    assert_eq!(claim(&mut peers, PEER, u32::MAX), Duration::ZERO);
    assert_eq!(claim(&mut peers, ValidatorId(2), 3000), ms(3));
    assert_eq!(claim(&mut peers, ValidatorId(2), u32::MAX), LAG_SAMPLE_MAX);
}

#[test]
fn a_peer_that_restarts_is_fit_as_soon_as_it_votes() {
    let mut watch = Watch::new();
    for _ in 0..3 {
        watch.peers.set_link(watch.now, PEER, false);
        watch.now = watch.now + ms(10);
        watch.peers.set_link(watch.now, PEER, true);
        assert_eq!(watch.lapse(), HEARTBEAT_STEP);
    }
}

#[test]
fn a_freeze_of_this_validator_is_no_silence_of_its_peers() {
    let Watch { now, mut peers } = Watch::new();
    let thawed = now + ms(3000);
    peers.thaw(thawed, ms(3000));
    assert!(peers.is_live(thawed, PEER));
    assert!(!peers.is_live(thawed + ms(1000), PEER));
    assert!(!peers.status(thawed, PEER).live, "it reports a peer that it has not heard since");
    peers.hear(thawed, PEER);
    assert!(peers.status(thawed, PEER).live);
}
