//! An adapter that follows the chain and raises no fence until it is promoted. One that has been superseded is such a standby too.
//!
//! A promotion only lets the adapter begin a [tenure](super::tenure), as any start does. So it adds nothing on which paying once
//! would rest, and needs no word from the other adapter, which may be dead, paused or cut off.
//!
//! A standby that is restarted while it pays goes on by itself, since it then deposes nobody. It knows that by a note of its last
//! fences. The note also has the folder's identity, or a copy of the folder would take itself for the original.

use std::convert::Infallible;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, io};

use switchyard_types::encode;
use tokio::time::{sleep, timeout};

use super::contest::Fences;
use super::tenure::Phase;
use crate::books::index::Index;
use crate::caller::Caller;
use crate::problem::{Kind, Problem, Result, require};
use crate::service::Adapter;

const LAST_TENURE: &str = "data/last-tenure";
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// It outlasts the change of a leader.
const CHECK_WAIT: Duration = Duration::from_secs(5);

impl Phase {
    pub fn standing_by() -> Self {
        Self::Refusing(
            Kind::Standby.because("this adapter is a standby, and pays nothing until it is promoted"),
        )
    }

    pub fn awaits_promotion(&self) -> Option<&Problem> {
        match self {
            Self::Refusing(problem) if problem.kind.is_passive() => Some(problem),
            _ => None,
        }
    }
}

fn behind() -> Problem {
    Kind::Unavailable.because("the network does not answer, or the adapter has not caught up")
}

impl Adapter {
    /// The bank reads the inbox of the adapter that pays, so a message that any other took would reach nobody.
    pub fn require_active(&self) -> Result<()> {
        self.phase.borrow().awaits_promotion().cloned().map_or(Ok(()), Err)
    }

    pub fn is_warm(&self) -> bool {
        self.require_active().is_err() && self.readiness.last_look().is_ok()
    }

    /// Returns at once unless the adapter is a standby.
    pub(super) async fn await_promotion(&self) {
        let mut phase = self.phase.subscribe();
        tokio::select! {
            biased;
            _ = phase.wait_for(|phase| phase.awaits_promotion().is_none()) => {}
            never = self.keep_checking_warmth() => match never {},
        }
    }

    async fn keep_checking_warmth(&self) -> Infallible {
        let (path, mut reported, mut has_paid) = (self.config.path(LAST_TENURE), None, false);
        loop {
            let mut verdict = self.require_warm().await;
            if let (Ok(()), Ok(noted)) = (&verdict, fs::read(&path)) {
                match timeout(CHECK_WAIT, self.read_fences()).await.unwrap_or_else(|_| Err(behind())) {
                    Ok((_, fences)) if self.note_of(&fences).is_ok_and(|note| note == noted) => {
                        tracing::info!("no other adapter has taken over since this one paid, so it goes on");
                        self.leave_standby();
                        return std::future::pending().await;
                    }
                    Ok(_) => drop(fs::remove_file(&path)),
                    Err(problem) => verdict = Err(problem),
                }
            }
            if let (Ok(()), Err(lack)) = (&verdict, self.require_copies()) {
                has_paid = has_paid || self.may_have_paid().await;
                verdict = if has_paid { Err(lack) } else { Ok(()) };
            }
            let kind = Some(verdict.as_ref().err().map(|problem| problem.kind));
            match &verdict {
                _ if std::mem::replace(&mut reported, kind) == kind => {}
                Ok(()) => tracing::info!("standing by, and ready to take over"),
                Err(problem) => tracing::warn!("standing by, but not ready to take over: {problem}"),
            }
            self.readiness.note_look(verdict);
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// Until some adapter has raised a fence, there are no messages to copy.
    async fn may_have_paid(&self) -> bool {
        !matches!(timeout(CHECK_WAIT, self.read_fences()).await, Ok(Ok((_, fences))) if fences.values().all(|fence| *fence == 0))
    }

    fn leave_standby(&self) {
        self.phase.send_if_modified(|phase| {
            phase.awaits_promotion().is_some().then(|| *phase = Phase::Starting).is_some()
        });
    }

    /// If the note is lost, a restarted standby only waits to be promoted.
    pub(super) fn note_tenure(&self, fences: Option<&Fences>) {
        let path = self.config.path(LAST_TENURE);
        match fences.filter(|fences| !fences.is_empty()) {
            Some(fences) => self.note_of(fences).and_then(|note| fs::write(path, note)).ok(),
            None => fs::remove_file(path).ok(),
        };
    }

    /// The machine's name tells an image of the disk apart, whose inodes are the same.
    fn note_of(&self, fences: &Fences) -> io::Result<Vec<u8>> {
        let (folder, machine) = (self.config.path("data").metadata()?, rustix::system::uname());
        let born = folder
            .created()
            .ok()
            .and_then(|time| time.duration_since(UNIX_EPOCH).ok())
            .map(|age| age.as_nanos());
        let mut fences =
            Vec::from_iter(fences.iter().map(|(key, fence)| (encode(&self.keys.get(*key).public), *fence)));
        fences.sort();
        Ok(blake3::hash(&encode(&(machine.nodename().to_bytes(), folder.ino(), born, fences)))
            .as_bytes()
            .into())
    }

    /// Whether nothing but its fences keeps the adapter from paying.
    async fn require_warm(&self) -> Result<()> {
        let check = async {
            self.check_databases()?;
            self.iso.remembered.require_whole()?;
            self.read_fresh(Index::span).await?;
            self.require_five_days().await.map(drop)
        };
        timeout(CHECK_WAIT, check).await.unwrap_or_else(|_| self.require_keys().and(Err(behind())))
    }

    /// Returns once the adapter is proved to pay, and says whether it was a standby.
    ///
    /// One that is not warm stays a standby. It would otherwise depose the other adapter at some later time, when nobody expects it.
    pub async fn promote(&self, caller: &Caller) -> Result<bool> {
        let (mut phases, mut is_promoted) = (self.phase.subscribe(), false);
        loop {
            let phase = phases.borrow_and_update().clone();
            match phase {
                // It may have been paused or cut off while another took over.
                Phase::Paying(tenure) if self.lasts(&tenure, None).await? => {
                    return tenure.require_a_fence().map(|()| is_promoted);
                }
                _ if phase.awaits_promotion().is_some() && !is_promoted => {
                    self.require_warm().await.and(self.shutdown.require_running()).map_err(|problem| {
                        problem.kind.because(format!("the adapter stays a standby: {problem}"))
                    })?;
                    // The adapter may have been paused for long since the request came.
                    require!(caller.is_waiting(), Unavailable, "the request's connection was closed");
                    tracing::info!(caller = caller.name(), "promoted");
                    is_promoted = true;
                    self.leave_standby();
                    continue;
                }
                Phase::Refusing(problem) => return Err(problem),
                _ => {}
            }
            phases.changed().await.expect("the adapter holds the sender");
        }
    }
}
