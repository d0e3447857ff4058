//! The busiest night in outline: two members send most of the load in batches that they disperse, and the others send single transfers.
//!
//! A simulated second of the whole night takes too long. So the load is a part of it, and each byte and transfer costs that much more.

use std::time::Duration;

use crate::*;

const NIGHT_BYTES_PER_SECOND: u64 = 20_000_000;
/// With a tag and a digest, and without a signature of its own.
const TRANSFER_BYTES: u64 = 70;
/// So many make a batch that is large enough to be dispersed.
const BUSY_TRANSFERS_PER_PAYMENT: usize = 300;
const LIGHT_PAYMENTS_PER_SECOND: u64 = 400;
/// What the real machines' uplinks carry, which sets the time that votes take.
const TUNNEL_MBIT: f64 = 320.0;
/// A rough night's uplink at the whole load. A calm night fills 45% of the mean one, and two thirds of the busiest.
const ROUGH_MBIT: f64 = 680.0;
/// Lets the validators measure their distances, and settle on a leader and a panel.
const WARM_UP: Duration = Duration::from_secs(6);

pub struct Night {
    pub cluster: Cluster,
    /// Every third validator, and as many as can lie. Their members send nothing.
    pub victims: Vec<MachineId>,
    /// The busy members' validators.
    pub homes: Vec<MachineId>,
    /// Those that lose the most time.
    pub robbed: Vec<MachineId>,
    pub busy: CrowdId,
    pub light: CrowdId,
}

impl Night {
    /// The busy members send so many transfers a second, which take half of each consensus thread and a fifth of each uplink.
    pub fn begin(setup: Setup, rate: u64) -> Self {
        let cluster = start(setup, hardware(rate, |part| (1_000.0 * part).max(100.0)));
        let mut night = Self::load(cluster, [rate, LIGHT_PAYMENTS_PER_SECOND], false);
        night.cluster.run_for(WARM_UP / 2);
        night
    }

    /// The same on machines like the real ones, and from the moment at which the load begins. The uplinks have little room, and
    /// the hosts take some time from every machine and about half from a tenth of them. The light members send a fifth of
    /// the bytes, and the busy ones run the real client.
    pub fn begin_rough(setup: Setup, rate: u64) -> Self {
        let mut hardware = hardware(rate, |part| ROUGH_MBIT * part);
        hardware.urgent_weight = hardware.uplink_mbit / TUNNEL_MBIT;
        let (mut dice, mut cluster) = (Dice::new(!setup.seed), start(setup, hardware));
        let (mut machines, mut robbed) = (cluster.everyone(), Vec::new());
        let tenth = machines.len().div_ceil(10);
        for rank in 0..machines.len() {
            let share = match rank / tenth {
                0 => 0.45,
                1 => 0.2,
                _ => dice.pick(&[0.03, 0.06, 0.1, 0.15]),
            };
            let machine = machines.swap_remove(dice.below(machines.len()));
            cluster.rob(machine, Some(Theft::Bursts { share }));
            robbed.extend((rank < tenth).then_some(machine));
        }
        Self { robbed, ..Self::load(cluster, [rate, rate / 10], true) }
    }

    fn load(mut cluster: Cluster, [rate, light_rate]: [u64; 2], runs_client: bool) -> Self {
        let liars_max = cluster.genesis.committee().liars_max();
        let victims = Vec::from_iter((2..cluster.setup.validators).step_by(3).take(liars_max));
        let crowd = |machines: &[MachineId], transfers_per_payment, runs_client: bool| Crowd {
            transfers_per_payment,
            is_tagged: true,
            fails_over: !runs_client,
            runs_client,
            ..Crowd::at(machines)
        };
        cluster.run_for(WARM_UP / 2);
        let leader = cluster.leader().expect("the network has started");
        let is_abroad =
            |its: &MachineId| cluster.setup.map.as_ref().is_none_or(|map| !map.share_site(*its, leader));
        let homes = Vec::from_iter(cluster.others(&victims).into_iter().skip(2).filter(is_abroad).take(2));
        let quiet = cluster.others(&[&victims[..], &homes].concat());
        let light = cluster.add_crowd(crowd(&quiet, 1, false), light_rate);
        let busy = cluster.add_crowd(crowd(&homes, BUSY_TRANSFERS_PER_PAYMENT, runs_client), rate);
        Self { cluster, victims, homes, robbed: Vec::new(), busy, light }
    }

    /// A percentile of the waits of whichever crowd fared worse. One that had nothing committed has waited the whole span.
    pub fn wait(&self, figures: &Figures, percent: usize) -> Duration {
        let of = |crowd| figures.of(crowd).wait(percent).unwrap_or(figures.span);
        of(self.busy).max(of(self.light))
    }
}

/// For the part of the night that this rate is, with an uplink for that part.
fn hardware(rate: u64, mbit: impl Fn(f64) -> f64) -> Hardware {
    let part = (rate * TRANSFER_BYTES) as f64 / NIGHT_BYTES_PER_SECOND as f64;
    let mut hardware = Hardware::new(8.0, mbit(part));
    hardware.costs.byte = Duration::from_nanos(4).div_f64(part);
    hardware
}

fn start(
    Setup { seed, map, version, release, protocol, validators, .. }: Setup,
    hardware: Hardware,
) -> Cluster {
    let mut cluster = Cluster::start(
        Setup { seed, map, version, release, ..Setup::on(hardware, protocol, validators) },
        None,
    );
    cluster.expect_voting(&cluster.everyone(), WARM_UP);
    cluster
}
