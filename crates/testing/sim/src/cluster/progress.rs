//! What counts as progress: every honest member's submissions settle. A rising height is not enough, since
//! liars can fill blocks with their own.

use std::time::Duration;

use switchyard_types::{Submission, Time};

use super::{Cluster, MachineId};
use crate::Detail;

const POLL: Duration = Duration::from_millis(10);
/// Between the payments of one member.
const PAYMENT_GAP: Duration = Duration::from_millis(500);

struct Bill {
    payer: MachineId,
    payment: Submission,
    since: Time,
    /// The payer's life in which it took the payment.
    taken_in: Option<u64>,
}

impl Cluster {
    /// Has each of the `payers` pay twice a second for `span`, and at least once. Expects each payment to be
    /// committed on all of them within `limit`. A payment is offered again only while it is refused at admission,
    /// or when a restart ends its client's call, so whatever else is lost must be repaired by the validators. Returns the longest wait.
    #[track_caller]
    pub fn serve(&mut self, payers: &[MachineId], span: Duration, limit: Duration) -> Duration {
        let (began, mut open, mut longest) = (self.now(), Vec::new(), Duration::ZERO);
        let count = payers.len() * (1 + span.div_duration_f64(PAYMENT_GAP) as usize);
        let due = |turn: usize| began + PAYMENT_GAP * turn as u32 / payers.len() as u32;
        let mut turns = (0..count).peekable();
        while turns.peek().is_some() || !open.is_empty() {
            while let Some(turn) = turns.next_if(|&turn| due(turn) <= self.now()) {
                let payment = self.payment(1 + turn % 3);
                open.push(Bill {
                    payer: payers[turn % payers.len()],
                    payment,
                    since: self.now(),
                    taken_in: None,
                });
            }
            let is_paid =
                |bill: &mut Bill| payers.iter().all(|&machine| self.has_committed(machine, &bill.payment));
            for Bill { payer, since, .. } in open.extract_if(.., is_paid).collect::<Vec<_>>() {
                let wait = self.now() - since;
                self.log(
                    Detail::Events,
                    format_args!("{payer}'s payment has settled everywhere after {wait:?}"),
                );
            }
            for Bill { payer, payment, since, taken_in } in &mut open {
                longest = longest.max(self.now() - *since);
                assert!(
                    longest <= limit,
                    "stalled: expected that {payer}'s payment is committed on {payers:?} within {limit:?}\n{self}"
                );
                let life = self.machines[*payer].life();
                if (self.take_refusal(payment) || *taken_in != Some(life)) && !self.is_final(payment) {
                    *taken_in = self.takes_submissions(*payer).then_some(life);
                    if taken_in.is_some() {
                        self.submit(*payer, payment);
                    }
                }
            }
            self.run_for(POLL);
        }
        longest
    }
}
