//! Fetches what a [verdict](super::verdict) needs. Every route that tells of a payment ends in a [`Fate`] or a [`Failure`].

use switchyard_client::{Hold, Proofs};
use switchyard_types::{AccountId, Line};

use super::claims::{Claim, Subject};
use super::verdict::{Inquiry, Look, Matter, Need, Present, Proof, Unpaid};
use crate::books::follower::Progress;
use crate::books::index::Index;
use crate::books::payment::{Payment, State};
use crate::caller::Caller;
use crate::problem::{Kind, Problem, Result};
use crate::service::Adapter;
use crate::tag::Tag;

/// What a caller is told of a payment that the chain has had.
pub enum Fate {
    Settled { amount: u64 },
    Held,
    Rejected(Unpaid<Rejection>),
}

pub struct Rejection {
    pub cause: &'static str,
    /// ISO 20022's code for the `cause`.
    pub reason: [u8; 4],
}

#[derive(Debug)]
pub enum Failure {
    /// There is no such payment, and none is on its way.
    Unpaid(Unpaid<Problem>),
    /// It says nothing of the payment.
    Open(Open),
}

/// A problem that no caller can take for the absence of its payment.
#[derive(Debug)]
pub struct Open(Problem);

impl<E: Into<Problem>> From<E> for Failure {
    fn from(error: E) -> Self {
        let mut problem = error.into();
        if matches!(problem.kind, Kind::NotFound | Kind::TooOld) {
            problem.kind = Kind::Unavailable;
        }
        Self::Open(Open(problem))
    }
}

impl Failure {
    pub fn problem(&self) -> &Problem {
        match self {
            Self::Unpaid(unpaid) => unpaid.reason(),
            Self::Open(Open(problem)) => problem,
        }
    }

    pub fn into_problem(self) -> Problem {
        match self {
            Self::Unpaid(unpaid) => unpaid.into_reason(),
            Self::Open(Open(problem)) => problem,
        }
    }
}

/// The payment that a caller may have sent. The caller's own request must be [open](super::requests) no more.
pub struct Question<'a> {
    pub caller: &'a Caller,
    pub keys: Vec<Tag>,
    /// The caller's accounts from which it may have been paid. Without any, one fence stands for all.
    pub payers: &'a [AccountId],
    pub age: Age<'a>,
}

/// How far back the index must reach.
#[derive(Clone, Copy)]
pub enum Age<'a> {
    FiveDays,
    /// It must have the payers' older holds too: those that this line may repeat, or else all.
    OfHolds(Option<&'a Line>),
}

/// The end of a look-up.
pub enum Sought<T> {
    Found(T),
    /// What the caller is told if that is final.
    Lacking(Problem),
}

impl<T> Sought<T> {
    pub fn or(found: Option<T>, lack: Problem) -> Self {
        found.map_or(Self::Lacking(lack), Self::Found)
    }
}

impl Adapter {
    /// What `look` finds, or else the proof that there is nothing to find. Without a `question` about its own payments, the
    /// caller asks as a payee. `look` must take no claim.
    pub async fn find_or_rule_out<T, F: Future<Output = Result<Sought<T>>>>(
        &self,
        question: Option<Question<'_>>,
        look: impl Fn() -> F,
    ) -> Result<T, Failure> {
        let mut inquiry = Inquiry::new(question.as_ref().map_or(Matter::Received, |_| Matter::Sent));
        let (mut claims, mut lack) = (Vec::new(), None);
        let keys = question.as_ref().map_or(&[][..], |its| &its.keys);
        // A standby, which can prove nothing, still finds what has been paid.
        let found_despite = async |problem: Problem| match look().await? {
            Sought::Found(found) => Ok(found),
            Sought::Lacking(_) => Err(problem.into()),
        };
        loop {
            let need = match inquiry.verdict(&self.present(keys, false)) {
                Ok(unpaid) => return Err(Failure::Unpaid(unpaid.because(lack.expect("it has looked")))),
                Err(need) => need,
            };
            match (need, &question) {
                (Need::Proof, _) => {
                    claims.clear();
                    match self.prove(question.as_ref()).await {
                        Ok(proof) => proof.into_iter().for_each(|proof| inquiry.proved(proof)),
                        Err(problem) => return found_despite(problem).await,
                    }
                }
                (Need::Quiet, Some(question)) => {
                    claims.clear();
                    match self.await_quiet(question).await {
                        Ok(taken) => claims.extend(taken),
                        Err(problem) => return found_despite(problem).await,
                    }
                    inquiry.quieted();
                }
                (Need::Look(proof), _) => match self.ready_index(question.as_ref(), proof).await {
                    Ok(None) => {}
                    Ok(Some(index)) => match look().await? {
                        Sought::Found(found) => return Ok(found),
                        Sought::Lacking(problem) => {
                            inquiry.looked(index);
                            lack = Some(problem);
                        }
                    },
                    Err(problem) => return found_despite(problem).await,
                },
                (Need::Quiet | Need::Sync, _) => unreachable!("no such payment needs it"),
            }
        }
    }

    /// For the second of two equal transactions in one message.
    pub fn rule_out_duplicate(&self, problem: Problem) -> Failure {
        let verdict = Inquiry::new(Matter::Duplicate).verdict(&self.present(&[], false));
        Failure::Unpaid(verdict.expect("it needs nothing").because(problem))
    }

    pub async fn fate(&self, payment: &Payment) -> Result<Fate> {
        self.fate_in(payment.state(), |index| index.has_synced(payment)).await
    }

    pub async fn fate_of_hold(&self, hold: &Hold) -> Result<Fate> {
        self.fate_in(hold.state.into(), |index| index.has_synced_end(hold)).await
    }

    pub(super) async fn fate_in(
        &self,
        state: State,
        is_synced: impl Fn(&Index) -> Result<bool>,
    ) -> Result<Fate> {
        let rejection = match state {
            State::Settled { amount } => return Ok(Fate::Settled { amount }),
            State::Held => return Ok(Fate::Held),
            State::Rejected { cause, reason } => Rejection { cause, reason },
        };
        let is_synced = is_synced(&self.index)? || Box::pin(self.read_fresh(is_synced)).await?;
        match Inquiry::new(Matter::Rejected).verdict(&self.present(&[], is_synced)) {
            Ok(unpaid) => Ok(Fate::Rejected(unpaid.because(rejection))),
            Err(_) => {
                Err(Kind::Unknown.because("its result has not been stored. Send the same request again"))
            }
        }
    }

    fn present(&self, keys: &[Tag], is_synced: bool) -> Present {
        Present {
            generation: self.client.generation(),
            tenure: self.running_tenure().map(|tenure| tenure.began),
            unread: self.unread_with_all_keys(),
            has_stray: keys.iter().any(|key| self.sender.strays.has(*key)),
            is_synced,
        }
    }

    /// Proves that each payer has a key whose fence shuts out all other adapters. None if the tenure has ended.
    async fn prove(&self, question: Option<&Question<'_>>) -> Result<Option<Proof>> {
        let Some(Question { payers, .. }) = question else {
            let generation = self.client.generation();
            let height = Box::pin(self.client.latest_header()).await?.height;
            return Ok(Some(Proof { generation, height, tenure: None }));
        };
        let tenure = self.tenure().await?;
        tenure.require_a_fence()?;
        if payers.is_empty() && !self.lasts(&tenure, None).await? {
            return Ok(None);
        }
        // An account may have been under another adapter's key since the tenure began.
        let mut height = tenure.began;
        for &id in *payers {
            let (read_at, account) = Box::pin(self.client.latest_account(id, Proofs::Checked)).await?;
            let unlisted = || {
                Kind::WrongKey.because(format!(
                    "adapter.toml does not list the key of account {id}, and only an adapter with that key can tell"
                ))
            };
            let key = self.keys.find(&account.key).ok_or_else(unlisted)?;
            if !self.is_fenced(&tenure, key, id).await? || !self.lasts(&tenure, Some(key)).await? {
                return Ok(None);
            }
            height = height.max(read_at);
        }
        Ok(Some(Proof { generation: tenure.generation, height, tenure: Some(tenure.began) }))
    }

    async fn await_quiet(&self, Question { caller, keys, .. }: &Question<'_>) -> Result<Vec<Claim>> {
        self.requests.outlast(caller, keys).await;
        // Two questions must not wait for each other's claims.
        let (mut keys, mut claims) = (keys.clone(), Vec::new());
        keys.sort_by_key(|key| key.0);
        keys.dedup();
        for key in keys {
            claims.push(self.claims.take(Subject::Key(key)).await?);
            self.outlast_strays(key).await?;
        }
        Ok(claims)
    }

    /// Waits until a look-up can count. None if a recovery has come in between.
    async fn ready_index(&self, question: Option<&Question<'_>>, proof: Proof) -> Result<Option<Look>> {
        let unread = match question {
            Some(&Question { payers, age: Age::OfHolds(line), .. }) => {
                self.require_history(payers, line).await?
            }
            _ => self.require_five_days().await?.unread,
        };
        self.reach(proof.generation, proof.height).await?;
        Ok(match *self.progress.borrow() {
            Progress::At(generation, tip) => Some(Look { generation, tip, unread }),
            _ => None,
        })
    }
}
