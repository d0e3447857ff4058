//! Tells new names from those that release 0.3.0 may have used. That takes the word of more validators than can lie,
//! so the names that are waiting share one question, and the number of questions does not grow with the load.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use switchyard_api::question::Call;
use switchyard_api::{OldName, OldNamesReply, OldNamesRequest};
use switchyard_types::Scope;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Instant, sleep_until, timeout};

use crate::link::Link;
use crate::names::name_part;
use crate::race::{Kind, Plan, Verdict};
use crate::setback::Setback;
use crate::{Client, Error};

/// So many of the longest fit in a request.
const NAMES_PER_QUESTION_MAX: usize = 2048;
const QUESTIONS_OPEN_MAX: usize = 32;
/// Questions are this far apart for each signed answer that one takes.
const PAUSE_PER_WITNESS: Duration = Duration::from_millis(1);

#[derive(Default)]
struct Question {
    names: Vec<OldName>,
    waiters: Vec<oneshot::Sender<Result<bool, Error>>>,
}

pub(crate) struct Sieve {
    /// Oldest first. Each has a task that waits for a turn.
    unasked: Mutex<VecDeque<Question>>,
    open: Semaphore,
    next_at: tokio::sync::Mutex<Instant>,
}

impl Sieve {
    pub fn new() -> Self {
        Self {
            unasked: Mutex::default(),
            open: Semaphore::new(QUESTIONS_OPEN_MAX),
            next_at: Instant::now().into(),
        }
    }
}

impl Client {
    pub(crate) async fn may_be_old(self, label: &str, part: (Scope, u32)) -> Result<bool, Error> {
        let (waiter, answer) = oneshot::channel();
        {
            let mut unasked = self.shared.sieve.unasked.lock();
            if unasked.back().is_none_or(|last| last.names.len() == NAMES_PER_QUESTION_MAX) {
                unasked.push_back(Question::default());
                tokio::spawn(Self { is_bulk: false, ..self.clone() }.ask_oldest_question());
            }
            let question = unasked.back_mut().expect("there is one with room");
            question.names.push(OldName { name: label.into(), part: Some(name_part(&part)) });
            question.waiters.push(waiter);
        }
        timeout(self.timeout, answer).await.ok().and_then(Result::ok).unwrap_or_else(|| {
            Err(Error::Unavailable {
                detail: "too few validators say whether release 0.3.0 has used the name".into(),
            })
        })
    }

    async fn ask_oldest_question(self) {
        let (sieve, witnesses) = (&self.shared.sieve, self.witnesses());
        let _open = sieve.open.acquire().await;
        let Question { names, waiters } = {
            let mut next_at = sieve.next_at.lock().await;
            if *next_at > Instant::now() {
                sleep_until(*next_at).await;
            }
            *next_at = Instant::now() + PAUSE_PER_WITNESS * witnesses as u32;
            sieve.unasked.lock().pop_front().expect("each task has one")
        };
        if waiters.iter().all(oneshot::Sender::is_closed) {
            return;
        }
        let (mut noes, mut heard) = (vec![0; names.len()], 0);
        let judge = |answer: Vec<bool>| {
            heard += 1;
            noes.iter_mut().zip(answer).for_each(|(count, may_be)| *count += usize::from(!may_be));
            // A liar's yes alone would cost each name a question of its own.
            match noes.iter().map(|&no| witnesses.saturating_sub(no.max(heard - no))).max() {
                Some(more @ 1..) => Verdict::Needs(more),
                _ => Verdict::Done(()),
            }
        };
        let plan = Plan { kind: Kind::Read, prefer: None, width: witnesses, queues: false };
        let ended =
            self.race(plan, |validator| ask(self.link(validator).clone(), names.clone()), judge).await;
        for (waiter, no) in waiters.into_iter().zip(noes) {
            waiter.send(ended.clone().map(|()| no < witnesses)).ok();
        }
    }
}

async fn ask(link: Arc<Link>, names: Vec<OldName>) -> Result<Vec<bool>, Setback> {
    let asked = names.len();
    let reply: OldNamesReply = link.witness(Call::GetOldNames(OldNamesRequest { names })).await?;
    Some(reply.may_be_used)
        .filter(|all| all.len() == asked)
        .ok_or_else(|| Setback::lie("it answers another question"))
}
