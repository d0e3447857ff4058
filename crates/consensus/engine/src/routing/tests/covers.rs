//! Large payloads, whose shards are proved by covers.

use super::*;
use crate::tuning::{FLAT_FIRST, FLAT_RELAPSE, RESERVE_PATIENCE_IDLE};

const BYTES: usize = 40_000;

/// The leader's second payload, whose contents are no payload's.
fn cut(network: &Network, seed: u8) -> (Shape, Vec<Bytes>) {
    let (shape, label) = (Shape::new(BYTES, true).unwrap(), label_of(network.routers[0].plan().unwrap(), 2));
    let mut noise = vec![0; BYTES];
    switchyard_crypto::HashDomain::new("noise").expand(&[seed], &mut noise);
    (shape, Shard::cut_to(network.epochs.network(), &network.key, label, shape, noise))
}

/// What the origin sends to disperse a batch, which is not yet on its way.
fn first_hops(network: &mut Network) -> Vec<(ValidatorId, Bytes)> {
    network.disperse_batch(ORIGIN, 60_000);
    let (mut outbox, mut noise) = (Outbox::default(), vec![0; 60_000]);
    switchyard_crypto::HashDomain::new("noise").expand(&[1], &mut noise);
    let router = &mut network.routers[ORIGIN.index()];
    router.disperse(network.now, Payload::Batch(Batch::new(noise.into()).unwrap(), BatchNumber(2)));
    code(router, network.now, &network.epochs, &mut outbox).unwrap();
    sends(ORIGIN, outbox)
}

fn hand_out(network: &mut Network, frames: impl IntoIterator<Item = (ValidatorId, Bytes)>) -> usize {
    let mut outbox = Outbox::default();
    frames
        .into_iter()
        .for_each(|(to, frame)| outbox.send_frame([to].into_iter().collect(), Lane::Shards, &frame));
    network.carry(ORIGIN, outbox).len()
}

#[test]
fn a_payload_with_several_covers_reaches_everybody_by_either_route() {
    let mut network = Network::new();
    for is_flat in [false, true] {
        let (mut outbox, epoch, mut body) = (Outbox::default(), network.epoch(), vec![0; 220_000]);
        switchyard_crypto::HashDomain::new("noise").expand(&[], &mut body);
        let router = &mut network.routers[LEADER.index()];
        if is_flat {
            router.flat.strike(network.now, FLAT_FIRST);
        }
        assert!(router.open(network.now, epoch, Round(0), &mut outbox));
        let note = WireNote { body, ..WireNote::default() };
        router.disperse(network.now, Payload::Note(LadenNote { note, ..LadenNote::default() }));
        assert_eq!(network.carry(LEADER, outbox).len(), VALIDATORS - 1);
    }
    assert!(Shape::new(220_000, true).unwrap().covers().iter().all(|covers| covers.len() == 2));
}

#[test]
fn covers_that_dispersers_have_lost_come_from_their_neighbours() {
    let mut network = Network::new();
    let mut frames = first_hops(&mut network);
    let unlucky = [8, 13, 18].map(ValidatorId);
    frames
        .retain(|(to, frame)| !unlucky.contains(to) || ShardFrame::read(frame).unwrap().signature.is_none());
    assert_eq!(hand_out(&mut network, frames), VALIDATORS - 1);
    assert!(network.routers.iter().all(|router| router.early.bytes() == 0));
}

#[test]
fn a_late_dispersers_shards_go_no_further_than_the_relays_and_get_nobody_blamed() {
    let mut network = Network::new();
    network.routers.iter_mut().for_each(|router| _ = router.busy.insert(ORIGIN));
    for _ in 0..12 {
        let (late, prompt): (Vec<_>, Vec<_>) =
            first_hops(&mut network).into_iter().partition(|(to, _)| to.0 == 8);
        let mut rebuilt = hand_out(&mut network, prompt);
        for _ in 0..3 {
            network.now = network.now + RESERVE_PATIENCE_IDLE;
            for member in Committee::new(VALIDATORS).validators().filter(|member| member.0 != 8) {
                let mut outbox = Outbox::default();
                network.routers[member.index()]
                    .hands
                    .values_mut()
                    .for_each(|hand| hand.release(network.now, &mut outbox));
                rebuilt += network.carry(member, outbox).len();
            }
        }
        assert_eq!(rebuilt, VALIDATORS - 1);
        network.sent_bytes.fill(0);
        hand_out(&mut network, late);
        let mut abroad = (0..VALIDATORS).filter(|&its| site(ValidatorId(its as u16)) != site(ORIGIN));
        assert!(abroad.all(|its| network.sent_bytes[its] < 10_000), "{:?}", network.sent_bytes);
        network.mend();
    }
    assert!(network.routers.iter().all(|router| router.misses.blamed().is_empty()));
}

/// Any liar can change a plan at each tick: by leaving and rejoining, or by being late and prompt in turn.
#[test]
fn a_new_plan_at_each_tick_costs_few_bytes_and_no_late_payload() {
    let mut network = Network::new();
    let (late, epoch, ticks) =
        (first_hops(&mut network), network.epoch(), SHARD_LIFETIME.div_duration_f32(TICK));
    network.sent_bytes.fill(0);
    for tick in 0..ticks as u16 {
        network.now = network.now + TICK;
        let (origin, mut outbox) = (&mut network.routers[ORIGIN.index()], Outbox::default());
        origin.peer_view.live.insert(ValidatorId(10 + tick % 2));
        origin.peer_view.live.remove(ValidatorId(11 - tick % 2));
        assert!(origin.prepare_batch(network.now, epoch, &mut outbox));
        network.carry(ORIGIN, outbox);
    }
    assert_eq!(network.routers[ORIGIN.index()].plans_made, 1 + ticks as u32);
    assert!(network.sent_bytes[ORIGIN.index()] < 200_000, "{:?}", network.sent_bytes);
    assert_eq!(hand_out(&mut network, late), VALIDATORS - 1);
}

#[test]
fn a_damaged_shard_or_cover_is_never_kept_and_never_blamed_on_its_author() {
    let mut network = Network::new();
    network.disperse(1);
    let (shape, frames) = cut(&network, 3);
    for (index, other_cover) in
        [(shape.shards, None), (shape.shards, Some(shape.shards + 1)), (1, Some(shape.shards))]
    {
        other_cover.inspect(|&cover| assert_eq!(network.offer(&frames[cover]), Ok(None)));
        for place in 0..frames[index].len() {
            let mut damaged = frames[index].to_vec();
            damaged[place] ^= 1 << (place % 8);
            assert!(network.offer(&damaged).map_or_else(|offence| offence.by != LEADER, |its| its.is_none()));
            let held = network.routers[0].hands[&LEADER].payload(2);
            assert!(held.is_none_or(|held| held.count == 0 && held.frames.get(index).is_none()), "{place}");
        }
    }
    assert_eq!(network.offer(&frames[1]), Ok(None));
    assert_eq!(network.routers[0].hands[&LEADER].payload(2).unwrap().count, 1);
}

#[test]
fn a_rivals_cover_convicts_its_author_and_its_shards_nobody() {
    let mut network = Network::new();
    network.disperse(1);
    let [(shape, one), (_, other)] = [1, 2].map(|seed| cut(&network, seed));
    assert_eq!(network.offer(&one[shape.shards]), Ok(None));
    other[..shape.first].iter().for_each(|frame| assert_eq!(network.offer(frame), Ok(None)));
    assert_eq!(network.offer(&other[shape.shards]).unwrap_err().by, LEADER);
}

/// It takes a forged tag, or an author that codes wrongly.
#[test]
fn contents_that_the_covers_do_not_name_are_refused() {
    let mut network = Network::new();
    let frames = Vec::from_iter(first_hops(&mut network).into_iter().map(|(_, frame)| frame));
    let (shape, cover) = (Shard::shape_in(&frames[0]).unwrap(), &frames[0]);
    let mut shards =
        Vec::from_iter(frames[frames.len() - shape.circling..].iter().map(|frame| frame.to_vec()));
    let mut rebuilds = |change: u8| {
        shards[5][500] ^= change;
        let frame = |index| {
            if index == shape.shards { Some(&cover[..]) } else { shards.get(index).map(Vec::as_slice) }
        };
        Payload::rebuild(shape, frame, (&mut Default::default(), &Default::default())).is_ok()
    };
    assert_eq!([0, 1].map(&mut rebuilds), [true, false]);
}

#[test]
fn an_author_whose_own_pauses_make_everybody_ask_disperses_flat_for_no_longer_each_time() {
    let mut network = Network::new();
    for _ in 0..3 {
        network.disperse_batch(ORIGIN, 60_000);
        let router = &mut network.routers[ORIGIN.index()];
        let label = Label { author: ORIGIN, ..label_of(router.own_plan().unwrap(), router.dispersed) };
        (10..30).for_each(|asker| {
            router.serve(network.now, ValidatorId(asker), label, &[], &mut Outbox::default())
        });
        assert!(router.flat.holds(network.now) && !router.flat.holds(network.now + FLAT_FIRST));
        network.now = network.now + FLAT_FIRST + FLAT_RELAPSE;
    }
}
