//! A machine's cores, which its threads share as Linux would share them.

use std::collections::VecDeque;
use std::time::Duration;

use switchyard_types::Time;

/// What Linux gives a thread at nice 5, beside one at nice 0.
const VERIFIER_WEIGHT: f64 = 335.0 / 1024.0;
/// The threads before the verifiers.
const SINGLE_THREADS: usize = Thread::Verifier as usize;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Thread {
    Consensus,
    Intake,
    Ledger,
    /// Any free one. The engine starts no more checks than it has verifiers.
    Verifier,
}

pub struct Processor<T> {
    /// Each thread's tasks in order, with the microseconds of one core that each still needs.
    threads: Vec<VecDeque<(f64, T)>>,
    updated: Time,
}

impl<T> Processor<T> {
    pub fn new() -> Self {
        Self { threads: (0..SINGLE_THREADS).map(|_| VecDeque::new()).collect(), updated: Time(0) }
    }

    pub fn add(&mut self, now: Time, cores: f64, thread: Thread, cost: Duration, task: T) {
        self.advance(now, cores);
        let mut place = thread as usize;
        while thread == Thread::Verifier && self.threads.get(place).is_some_and(|tasks| !tasks.is_empty()) {
            place += 1;
        }
        self.threads.resize_with(self.threads.len().max(place + 1), VecDeque::new);
        self.threads[place].push_back((cost.as_nanos() as f64 / 1e3, task));
    }

    /// Holds up the thread, or each verifier that has work, for the `pause`. One that is idle stays busy with `wake`.
    pub fn stall(&mut self, now: Time, cores: f64, thread: Thread, pause: Duration, wake: T) {
        self.advance(now, cores);
        let places = match thread {
            Thread::Verifier => SINGLE_THREADS..self.threads.len(),
            _ if self.is_busy(thread) => thread as usize..thread as usize + 1,
            _ => return self.add(now, cores, thread, pause, wake),
        };
        let running = self.threads[places].iter_mut().filter_map(VecDeque::front_mut);
        running.for_each(|(left, _)| *left += pause.as_micros() as f64);
    }

    pub fn is_busy(&self, thread: Thread) -> bool {
        !self.threads[thread as usize].is_empty()
    }

    pub fn take_done(&mut self, now: Time, cores: f64) -> Option<T> {
        self.advance(now, cores);
        self.threads
            .iter_mut()
            .find_map(|tasks| tasks.pop_front_if(|(left, _)| *left <= 0.0))
            .map(|(_, task)| task)
    }

    /// When the next task is done, unless another is added first.
    pub fn deadline(&self, cores: f64) -> Option<Time> {
        let threads = self.threads.iter().zip(self.speeds(cores));
        let times = threads.filter_map(|(tasks, speed)| Some((tasks.front()?.0 / speed).ceil() as u64));
        times.min().map(|micros| Time(self.updated.0 + micros))
    }

    fn advance(&mut self, now: Time, cores: f64) {
        let micros = (now.0 - std::mem::replace(&mut self.updated, now).0) as f64;
        for (speed, tasks) in self.speeds(cores).zip(&mut self.threads) {
            if let Some((left, _)) = tasks.front_mut() {
                *left -= micros * speed;
            }
        }
    }

    /// The part of a core that each thread gets while it has work. None gets more than one.
    fn speeds(&self, cores: f64) -> impl Iterator<Item = f64> + use<T> {
        let busy = |threads: &[VecDeque<_>]| threads.iter().filter(|tasks| !tasks.is_empty()).count() as f64;
        let (singles, verifiers) =
            (busy(&self.threads[..SINGLE_THREADS]), busy(&self.threads[SINGLE_THREADS..]));
        let single = (cores / (singles + verifiers * VERIFIER_WEIGHT)).min(1.0);
        let verifier = ((cores - singles * single) / verifiers).min(1.0);
        std::iter::repeat_n(single, SINGLE_THREADS).chain(std::iter::repeat(verifier))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives each thread a task of 100 ms, and returns when the tasks end, in milliseconds.
    fn ends(cores: f64, threads: &[Thread]) -> Vec<u64> {
        let (mut processor, mut ends) = (Processor::new(), vec![0; threads.len()]);
        for (place, &thread) in threads.iter().enumerate() {
            processor.add(Time(0), cores, thread, Duration::from_millis(100), place);
        }
        while let Some(now) = processor.deadline(cores) {
            processor.take_done(now, cores).into_iter().for_each(|place| ends[place] = now.0 / 1000);
        }
        ends
    }

    #[test]
    fn a_thread_uses_one_core_at_most_and_verifiers_give_way() {
        use Thread::*;
        assert_eq!(ends(8.0, &[Ledger, Ledger, Verifier, Verifier]), [100, 200, 100, 100]);
        assert_eq!(ends(0.5, &[Ledger, Consensus]), [400, 400]);
        assert_eq!(ends(1.0, &[Consensus, Verifier]), [132, 200]);
        assert_eq!(ends(2.0, &[Consensus, Verifier, Verifier]), [100, 150, 150]);
    }
}
