//! Lets threads work side by side, and yet pass on their results in the order in which they began.

use std::convert::Infallible;
use std::sync::mpsc::{Receiver, Sender, channel};

#[derive(Default)]
pub struct Turns {
    last: Option<Receiver<Infallible>>,
}

/// It ends when it is dropped, but never before those that were taken earlier.
pub struct Turn {
    previous: Option<Receiver<Infallible>>,
    _lasting: Sender<Infallible>,
}

impl Turns {
    pub fn take(&mut self) -> Turn {
        let (_lasting, end) = channel();
        Turn { previous: self.last.replace(end), _lasting }
    }
}

impl Turn {
    /// Returns once all earlier turns have ended.
    pub fn wait(&self) {
        if let Some(previous) = &self.previous {
            let Err(_ended) = previous.recv();
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.wait();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;
    use std::thread;

    use super::*;

    #[test]
    fn results_keep_their_order_although_some_turns_have_none() {
        let (mut turns, results) = (Turns::default(), &Mutex::new(Vec::new()));
        let taken = Vec::from_iter((0..30).map(|number| (number, turns.take())));
        thread::scope(|scope| {
            for (number, turn) in taken.into_iter().rev() {
                scope.spawn(move || {
                    if number % 2 == 0 {
                        turn.wait();
                        results.lock().unwrap().push(number);
                    }
                });
            }
        });
        assert_eq!(*results.lock().unwrap(), Vec::from_iter((0..30).step_by(2)));
    }
}
