//! A payee that follows its credits as the manual says: it resumes after its last one, and undoes what is given up.

use std::io::{BufRead, BufReader};
use std::process::Child;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use serde_json::Value;

use super::model::{Line, WATCHED};
use crate::calendar::Calendar;
use crate::fixture::number;

/// A running `credits`, and the objects that it prints.
struct Follower(Child, Receiver<Value>);

impl Drop for Follower {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

#[derive(Default)]
pub struct Feed {
    follower: Option<Follower>,
    booked: Vec<Line>,
    /// The height to resume from, and the last block that was read.
    bookmark: Option<(u64, Value)>,
    /// A follower that resumes prints its first block's credits again.
    repeats: usize,
}

impl Feed {
    pub fn resume(&mut self, calendar: &Calendar) {
        let (height, block) = self.bookmark.clone().unwrap_or((1, Value::Null));
        let last_block = block.as_str().map_or(String::new(), |hash| format!("--last-block {hash}"));
        let mut child = calendar
            .spawn(&format!("credits --account {WATCHED} --from-height {height} {last_block} --timeout 5"));
        let (lines, (sender, objects)) = (BufReader::new(child.stdout.take().unwrap()).lines(), channel());
        let whole = lines.map_while(|line| serde_json::from_str(&line.ok()?).ok());
        std::thread::spawn(move || whole.map(|object| sender.send(object)).all(|sent| sent.is_ok()));
        self.follower = Some(Follower(child, objects));

        self.repeats = self.booked.len() - self.count_below(height);
    }

    fn count_below(&self, height: u64) -> usize {
        self.booked.partition_point(|credit| credit.place.as_ref().unwrap().height < height)
    }

    /// Reads until the books hold just the `expected` credits, or the feed is silent for a while.
    pub fn catch_up(&mut self, calendar: &Calendar, expected: &[Line]) -> bool {
        while self.booked != expected {
            let Ok(object) = self.follower.as_ref().unwrap().1.recv_timeout(Duration::from_secs(1)) else {
                return false;
            };
            match object["error"].as_str().inspect(|_| println!("  the feed stops: {object}")) {
                None => self.book(&object, expected),
                Some("given_up") => {
                    let next = number(&object["kept_height"]) + 1;
                    self.booked.truncate(self.count_below(next));
                    self.bookmark = Some((next, object["kept_block"].clone()));
                    self.resume(calendar);
                }

                Some(_) => {
                    let exit = self.follower.as_mut().unwrap().0.wait().unwrap().code();
                    assert!(matches!(exit, Some(3 | 4)), "the feed of credits cannot go on: {object}");
                    self.resume(calendar);
                    return false;
                }
            }
        }
        true
    }

    fn book(&mut self, object: &Value, expected: &[Line]) {
        let (credit, position) = (Line::of_credit(object), self.booked.len() - self.repeats);
        assert_eq!(Some(&credit), expected.get(position), "wrong credit number {position}");
        if self.repeats > 0 {
            self.repeats -= 1;
            assert_eq!(credit, self.booked[position], "an undone credit stays booked");
        } else {
            assert_eq!(self.booked.last(), expected[..position].last(), "an undone credit stays booked");
            self.booked.push(credit);
        }
        self.bookmark = Some((number(&object["height"]), object["block"].clone()));
    }
}
