//! Records the lanes' results, on a thread of its own.
//!
//! A result goes into several histograms. Lanes that did that under one lock would queue for it, and would all stop whenever its
//! holder lost its core.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, TryRecvError, channel};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::bench::Progress;
use crate::lane::spawn_thread;
use crate::load::Answer;
use crate::reads::{self, Payment};

/// It looks for results this often, so that no lane has to wake it.
const LOOK_INTERVAL: Duration = Duration::from_millis(2);

#[allow(clippy::large_enum_variant, reason = "nearly all are writes")]
pub(crate) enum Entry {
    Write(Answer),
    Reads(reads::Results),
}

pub(crate) struct Scribe<O> {
    pub progress: Arc<Mutex<Progress>>,
    pub observe: O,
    /// Each lane of reads is told of its share of the payments.
    pub readers: Vec<Sender<Payment>>,
}

impl<O: Fn(&Answer) + Send + 'static> Scribe<O> {
    /// The future ends once every sender is dropped, and all is recorded.
    pub fn start(self) -> (Sender<Entry>, impl Future<Output = ()>) {
        let ((sender, entries), (done, ended)) = (channel(), oneshot::channel());
        spawn_thread("scribe", move || {
            self.run(&entries);
            done.send(())
        });
        (sender, async { ended.await.expect("recording does not panic") })
    }

    fn run(self, entries: &Receiver<Entry>) {
        let mut readers = self.readers.iter().cycle();
        loop {
            match entries.try_recv() {
                Ok(Entry::Write(answer)) => self.record(&answer, readers.next()),
                Ok(Entry::Reads(results)) => results.record(&mut self.progress.lock()),
                Err(TryRecvError::Empty) => std::thread::sleep(LOOK_INTERVAL),
                Err(TryRecvError::Disconnected) => return,
            }
        }
    }

    fn record(&self, answer: &Answer, reader: Option<&Sender<Payment>>) {
        (self.observe)(answer);
        let Progress { tally, cited } = &mut *self.progress.lock();
        tally.record(answer);
        if answer.is_shed {
            cited.shed.push_back(answer.submission.content.id);
        }
        if let Ok(receipt) = &answer.result {
            cited.note(receipt);
            reader.and_then(|reader| reader.send(Payment::of(answer.ended, receipt)?).ok());
        }
    }
}
