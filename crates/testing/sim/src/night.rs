//! The busiest night in outline: two members send most of the load in batches that they deal, and the others send single transfers.
//!
//! A simulated second of the whole night takes too long. So the load is a part of it, and each byte and transfer costs that much more.

use std::time::Duration;

use crate::*;

const NIGHT_BYTES_PER_SECOND: u64 = 20_000_000;
/// With a tag and a digest, and without a signature of its own.
const TRANSFER_BYTES: u64 = 70;
/// So many make a batch that is large enough to be dealt.
const BUSY_TRANSFERS_PER_PAYMENT: usize = 300;
const LIGHT_PAYMENTS_PER_SECOND: u64 = 400;
/// Lets the validators measure their distances, and settle on a leader and a panel.
const WARM_UP: Duration = Duration::from_secs(6);

pub struct Night {
    pub cluster: Cluster,
    /// Every third validator, and as many as can lie. Their members send nothing.
    pub victims: Vec<MachineId>,
    pub busy: CrowdId,
    pub light: CrowdId,
}

impl Night {
    /// The busy members send so many transfers a second, which take half of each consensus thread and a fifth of each line.
    pub fn begin(setup: Setup, rate: u64) -> Self {
        let part = (rate * TRANSFER_BYTES) as f64 / NIGHT_BYTES_PER_SECOND as f64;
        let mut hardware = Hardware::new(8.0, (1_000.0 * part).max(100.0));
        hardware.costs.byte = Duration::from_nanos(4).div_f64(part);
        let Setup { seed, map, protocol, validators, .. } = setup;
        let mut cluster =
            Cluster::start(Setup { seed, map, ..Setup::on(hardware, protocol, validators) }, None);
        cluster.expect_voting(&cluster.everyone(), WARM_UP);
        let victims =
            Vec::from_iter((2..validators).step_by(3).take(cluster.genesis.committee().liars_max()));
        let crowd = |machines: &[MachineId], transfers_per_payment| Crowd {
            transfers_per_payment,
            is_tagged: true,
            fails_over: true,
            ..Crowd::at(machines)
        };
        cluster.run_for(WARM_UP / 2);
        let leader = cluster.leader().expect("the network has started");
        let is_abroad =
            |its: &MachineId| cluster.setup.map.as_ref().is_none_or(|map| !map.share_site(*its, leader));
        let homes = Vec::from_iter(cluster.others(&victims).into_iter().skip(2).filter(is_abroad).take(2));
        let quiet = cluster.others(&[&victims[..], &homes].concat());
        let light = cluster.add_crowd(crowd(&quiet, 1), LIGHT_PAYMENTS_PER_SECOND);
        let busy = cluster.add_crowd(crowd(&homes, BUSY_TRANSFERS_PER_PAYMENT), rate);
        cluster.run_for(WARM_UP / 2);
        Self { cluster, victims, busy, light }
    }

    /// A percentile of the waits of whichever crowd fared worse. One that had nothing committed has waited the whole span.
    pub fn wait(&self, figures: &Figures, percent: usize) -> Duration {
        let of = |crowd| figures.of(crowd).wait(percent).unwrap_or(figures.span);
        of(self.busy).max(of(self.light))
    }
}
