//! One validator sends the others arbitrary bytes, and real frames with bytes or fields changed.

use crate::fixture::*;

const LIAR: MachineId = 3;
const SEEDS: u64 = 3;
const BURSTS: usize = 40;
const FRAMES_PER_BURST: usize = 60;

fn send_burst(cluster: &mut Cluster) {
    for _ in 0..FRAMES_PER_BURST {
        let mut pen = cluster.pen(LIAR);
        let (mut message, to) = (pen.overheard.any_message(pen.dice).unwrap(), id(pen.dice.below(LIAR)));
        for _ in 0..pen.dice.below(4) {
            message = liars::mutate(&mut pen, message);
        }
        let frame = message.encode().to_vec();
        let frame = if pen.dice.percent(50) { liars::garble(pen.dice, frame) } else { frame };
        cluster.inject_bytes(LIAR, to, frame.into());
    }
}

#[test]
fn no_frame_stops_a_validator_or_the_chain() {
    for (seed, protocol) in (0..SEEDS).flat_map(|seed| [(seed, "pbft"), (seed, "hotstuff")]) {
        run(Setup { seed, ..Setup::new(protocol, 4) }, |cluster| {
            cluster.set_load(Some(millis(100)));
            for burst in 0..BURSTS {
                // Restarts put recovery, catch-up and changes of leader among the frames to work from.
                let machine = burst / 10 % LIAR;
                match burst % 10 {
                    2 => cluster.kill(machine),
                    7 => cluster.restart(machine),
                    _ => {}
                }
                send_burst(cluster);
                cluster.run_for(millis(100));
            }
            cluster.expect_voting(&[0, 1, 2], SOON);
            all_settle(cluster, &[0, 1, 2]);
        });
    }
}
