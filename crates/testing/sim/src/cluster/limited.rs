//! Holds a process to its machine's [`Hardware`]: jobs wait for the processor, and frames for the uplink.

use std::mem;
use std::time::Duration;

use bytes::Bytes;
use switchyard_engine::Input;
use switchyard_types::link::DELIVERIES_INTERVAL;
use switchyard_types::{Batch, Committee, Time, ValidatorId};

use super::{Cluster, Job, MachineId};
use crate::hardware::{Departure, Processor, Thread, Uplink};
use crate::network::Label;
use crate::{Costs, Detail, Hardware};

pub(super) struct Limited {
    processor: Processor<Job>,
    uplink: Uplink<(Label, Bytes)>,
    /// The times of the one [`Job::Processor`] and the one [`Job::Uplink`] that count.
    processor_due: Option<Time>,
    uplink_due: Option<Time>,
    /// What frames have cost since the consensus thread's last turn.
    unpaid: Duration,
    /// How long that thread has run since the last sample, and how long it had work and no core.
    ran: Duration,
    starved: Duration,
}

impl Cluster {
    /// Changes one machine, in a network whose setup names its hardware.
    pub fn set_hardware(&mut self, machine: MachineId, hardware: Hardware) {
        assert!(self.is_limited(), "the setup names no hardware");
        self.log(Detail::Events, format_args!("{machine} has {hardware:?}"));
        (self.machines[machine].hardware, self.downlinks[machine].mbit) =
            (Some(hardware), hardware.downlink_mbit);
    }

    pub(super) fn is_limited(&self) -> bool {
        self.setup.hardware.is_some()
    }

    fn hardware(&self, machine: MachineId) -> Hardware {
        self.machines[machine].hardware.or(self.setup.hardware).expect("the setup names the hardware")
    }

    fn limited(&mut self, machine: MachineId) -> &mut Limited {
        self.process(machine).limited.as_mut().expect("the setup names the hardware")
    }

    /// For a process that has just started.
    pub(super) fn limit(&mut self, machine: MachineId) {
        let (me, share_bytes) =
            (self.machines[machine].validator.index(), self.setup.budget().outbound_bytes_per_peer);
        self.process(machine).limited = Some(Limited {
            processor: Processor::new(),
            uplink: Uplink::new(me, self.downlinks.len(), share_bytes),
            processor_due: None,
            uplink_due: None,
            unpaid: Duration::ZERO,
            ran: Duration::ZERO,
            starved: Duration::ZERO,
        });
        self.schedule(machine, self.now(), Job::Deliveries);
    }

    pub(super) fn is_busy(&mut self, machine: MachineId, thread: Thread) -> bool {
        self.is_limited() && self.limited(machine).processor.is_busy(thread)
    }

    /// Runs `job` once the thread has checked or executed the batches.
    pub(super) fn work_on(&mut self, machine: MachineId, thread: Thread, batches: &[Batch], job: Job) {
        let Costs { signature, submission, transfer, .. } = self.hardware(machine).costs;
        let cost = |batch| match self.checks.count(batch) {
            [submissions, transfers] if thread == Thread::Ledger => {
                submission * submissions + transfer * transfers
            }
            [submissions, _] => signature * submissions,
        };
        let cost = batches.iter().map(cost).sum();
        self.work(machine, thread, cost, job);
    }

    /// Runs `job` once the consensus thread has paid for a turn, in which it has read all its sockets.
    pub(super) fn pay_for_turn(&mut self, machine: MachineId, job: Job) {
        self.downlinks[machine].unread_bytes.fill(0);
        let cost = self.hardware(machine).costs.turn + mem::take(&mut self.limited(machine).unpaid);
        self.limited(machine).ran += cost;
        self.work(machine, Thread::Consensus, cost, job);
    }

    /// Takes the thread's core away for the `pause`.
    pub(super) fn stall(&mut self, machine: MachineId, thread: Thread, pause: Duration) {
        let (now, cores, limited) = (self.now(), self.hardware(machine).cores, self.limited(machine));
        if thread == Thread::Consensus && limited.processor.is_busy(thread) {
            limited.starved += pause;
        }
        let wake = if thread == Thread::Consensus { Job::EndTurn(Vec::new()) } else { Job::AdmissionQueue };
        limited.processor.stall(now, cores, thread, pause, wake);
        self.await_processor(machine);
    }

    /// Stops both directions of the machine's uplink for the `pause`.
    pub(super) fn stall_uplink(&mut self, machine: MachineId, pause: Duration) {
        let now = self.now() - Time(0);
        self.limited(machine).uplink.stall(now, pause);
        self.downlinks[machine].stall(now, pause);
    }

    fn work(&mut self, machine: MachineId, thread: Thread, cost: Duration, job: Job) {
        let (now, cores) = (self.now(), self.hardware(machine).cores);
        self.usage.processor_time += cost;
        self.limited(machine).processor.add(now, cores, thread, cost, job);
        self.await_processor(machine);
    }

    fn await_processor(&mut self, machine: MachineId) {
        let cores = self.hardware(machine).cores;
        let Limited { processor, processor_due, .. } = self.limited(machine);
        if let Some(due) = processor.deadline(cores).filter(|&due| processor_due.replace(due) != Some(due)) {
            self.schedule(machine, due, Job::Processor);
        }
    }

    pub(super) fn run_processor(&mut self, machine: MachineId) {
        let (now, cores) = (self.now(), self.hardware(machine).cores);
        let limited = self.limited(machine);
        if limited.processor_due.take_if(|due| *due == now).is_some() {
            let done = limited.processor.take_done(now, cores);
            self.await_processor(machine);
            done.into_iter().for_each(|job| self.run_job(machine, job));
        }
    }

    /// The frames of one turn leave together, so those for one peer share packets.
    pub(super) fn queue_frame(&mut self, machine: MachineId, to: MachineId, label: Label, frame: &Bytes) {
        if !self.machines[machine].is_running() {
            return;
        }
        let (now, peer) = (self.now(), (to, self.network.round_trip(machine, to)));
        let Limited { uplink, uplink_due, .. } = self.limited(machine);
        if !uplink.queue(now - Time(0), peer, label.lane, frame.len(), (label, frame.clone())) {
            self.usage.frames_dropped += 1;
        } else if uplink_due.replace(now) != Some(now) {
            self.schedule(machine, now, Job::Uplink);
        }
    }

    pub(super) fn drop_queued_frames(&mut self, machine: MachineId, peer: ValidatorId) {
        if let Some(limited) = &mut self.process(machine).limited {
            limited.uplink.reset(peer.index());
        }
    }

    pub(super) fn run_uplink(&mut self, machine: MachineId) {
        let (now, hardware @ Hardware { costs, .. }) = (self.now(), self.hardware(machine));
        let limited = self.machines[machine].process.as_mut().and_then(|process| process.limited.as_mut());
        let Some(limited) = limited.filter(|its| its.uplink_due == Some(now)) else { return };
        let mut departures = Vec::new();
        let next = limited.uplink.flush(now - Time(0), &hardware, &mut self.downlinks, &mut departures);
        self.usage.uplink_time += mem::take(&mut limited.uplink.used);
        limited.uplink_due = next.map(|next| Time(0) + next);
        if let Some(due) = limited.uplink_due {
            self.schedule(machine, due, Job::Uplink);
        }
        for Departure { to, frame: (label, frame), through, packets } in departures {
            let cost = costs.of_frame(frame.len(), packets);
            self.limited(machine).unpaid += cost;
            self.usage.bytes_by_lane[label.lane as usize] += frame.len() as u64;
            *self.sent_bytes.entry(machine).or_default() += frame.len() as u64;
            *self.received_bytes.entry(to).or_default() += frame.len() as u64;
            self.launch(
                Time(0) + through,
                (machine, to),
                label,
                &frame,
                cost + costs.vote_signature * label.signatures,
            );
        }
    }

    /// A frame has reached the machine's socket.
    pub(super) fn charge_receipt(
        &mut self,
        machine: MachineId,
        from: ValidatorId,
        bytes: usize,
        cost: Duration,
    ) {
        if self.is_limited() && self.machines[machine].is_running() {
            self.downlinks[machine].unread_bytes[from.index()] += bytes;
            self.limited(machine).unpaid += cost;
        }
    }

    pub(super) fn sample_links(&mut self, machine: MachineId) {
        let (now, mut samples) = (self.now(), Vec::new());
        let process = self.machines[machine].process.as_mut().expect("the process is running");
        let uplink = &mut process.limited.as_mut().expect("only a limited process samples").uplink;
        for peer in
            Committee::new(process.links.len()).validators().filter(|peer| process.links[peer.index()] != 0)
        {
            samples.push((peer, uplink.sample(now - Time(0), peer.index(), &self.downlinks[peer.index()])));
        }
        self.give(machine, Input::Deliveries(samples));
        let Limited { ran, starved, .. } = self.limited(machine);
        let (running, starved) = (mem::take(ran), mem::take(starved));
        if self.thefts.contains_key(&machine) {
            self.give(machine, Input::Processor { awake: running + starved, running });
        }
        self.schedule(machine, now + DELIVERIES_INTERVAL, Job::Deliveries);
    }
}
