//! Signing under the network's generation, and the rule for signing a payment anew.

use std::sync::Arc;
use std::time::{Duration, Instant};

use switchyard_api::Cause;
use switchyard_types::limits::ID_LATE_MAX;
use switchyard_types::{
    Action, After, Content, Generation, Height, Name, SecretKey, Submission, SubmissionError, SubmissionId,
    Terms, Timestamp,
};

use crate::link::Link;
use crate::{Client, Confirmation, Error, Keys, Options, now};

/// The longest that the first [`Client::sign`] waits for a network that does not answer.
const LEARNING_WAIT_MAX: Duration = Duration::from_secs(2);
const LEARNING_PAUSE: Duration = Duration::from_millis(50);

impl Client {
    /// The time for a new id: this machine's, or that of the newest block which this client has proved if that is later.
    pub fn id_time(&self) -> Timestamp {
        let chain = &self.shared.chain;
        chain.header(chain.highest()).map_or_else(now, |newest| newest.time.max(now()))
    }

    /// The newest generation that this client has proved. A new client starts with that of its checkpoint or genesis.
    pub fn generation(&self) -> Generation {
        self.shared.chain.generation()
    }

    /// The terms of a submission for [that generation](Self::generation), with no further condition.
    pub fn terms(&self) -> Terms {
        Terms::of(self.generation())
    }

    /// Signs `action` under a new id, which can be ordered for the next 60 seconds.
    ///
    /// If the client has not heard from the network yet, the first call blocks while it asks for the generation, for two
    /// seconds at most. Await [`Self::connect`] first to avoid that.
    pub fn sign(&self, key: &SecretKey, name: Option<Name>, action: Action) -> Submission {
        self.block_on_generation();
        self.sign_under(self.terms(), key, name, action)
    }

    /// As [`Self::sign`], with any signer and the conditions of `terms`. It refuses what is beyond the limits, and
    /// blocks while a device signs.
    pub fn try_sign(
        &self,
        terms: Terms,
        keys: &dyn Keys,
        name: Option<Name>,
        action: Action,
    ) -> Result<Submission, Error> {
        self.block_on_generation();
        self.try_sign_as(self.new_id(), terms, keys, name, action)
    }

    /// As [`Self::try_sign`], under an `id` that has the [present time](Self::id_time) and that the key has never used.
    pub fn try_sign_as(
        &self,
        id: SubmissionId,
        terms: Terms,
        keys: &dyn Keys,
        name: Option<Name>,
        action: Action,
    ) -> Result<Submission, Error> {
        self.block_on_generation();
        let terms = self.terms_in(self.generation(), terms);
        let content = Content { id, terms, name, action };
        content.check_limits()?;
        keys.sign_content(self.network_id(), content).inspect(|signed| self.declare_unsent(signed.content.id))
    }

    /// Signs `action` under a new id and these `terms`, such as `Terms { not_after, ..client.terms() }`.
    pub fn sign_under(
        &self,
        terms: Terms,
        key: &SecretKey,
        name: Option<Name>,
        action: Action,
    ) -> Submission {
        let submission = Submission::sign(self.network_id(), key, self.content(terms, name, action));
        self.declare_unsent(submission.content.id);
        submission
    }

    /// Signs `actions` so that no block can include one before the one that precedes it. They are for
    /// [`Self::submit_in_order`], which then sends many at a time.
    pub fn sign_in_order(
        &self,
        key: &SecretKey,
        actions: impl IntoIterator<Item = Action>,
    ) -> Vec<Submission> {
        self.block_on_generation();
        let mut terms = self.terms();
        let sign = |action| {
            let submission = self.sign_under(terms, key, None, action);
            terms.after = Some(After { scope: submission.content.scope(), id: submission.content.id });
            submission
        };
        actions.into_iter().map(sign).collect()
    }

    /// As [`Self::sign_under`], with any signer. It refuses what is beyond the limits.
    pub async fn sign_with(
        &self,
        terms: Terms,
        keys: &dyn Keys,
        name: Option<Name>,
        action: Action,
    ) -> Result<Submission, Error> {
        self.sign_with_id(self.new_id(), terms, keys, name, action).await
    }

    /// As [`Self::sign_with`], under this `id`. Of the submissions that one account has under an id, at most one is included.
    pub async fn sign_with_id(
        &self,
        id: SubmissionId,
        terms: Terms,
        keys: &dyn Keys,
        name: Option<Name>,
        action: Action,
    ) -> Result<Submission, Error> {
        let content = Content { id, terms, name, action };
        content.check_limits()?;
        let signed = keys.sign_content_async(self.network_id(), content).await;
        signed.inspect(|signed| self.declare_unsent(signed.content.id))
    }

    fn content(&self, terms: Terms, name: Option<Name>, action: Action) -> Content {
        Content { id: self.new_id(), terms, name, action }
    }

    fn new_id(&self) -> SubmissionId {
        SubmissionId::new(self.id_time(), &rand::random())
    }

    /// Has `action` included exactly once without a name, under the conditions of `terms` and the present generation.
    ///
    /// `signings` are all the submissions that have ever been signed for this payment. It is signed anew only once every
    /// one of them has expired in one generation. `keep` must store each new signing durably, since it is sent next. Keep
    /// the expired ones too: a later recovery can return to a chain that holds one of them.
    pub async fn pay_unnamed(
        &self,
        keys: &dyn Keys,
        terms: Terms,
        action: &Action,
        signings: &[Submission],
        mut keep: impl FnMut(&Submission) -> Result<(), Error>,
    ) -> Result<Confirmation, Error> {
        if signings.iter().any(|signing| signing.content.action != *action) {
            return Err(
                SubmissionError::Inconsistent { reason: "a signing is that of another payment" }.into()
            );
        }
        self.ask_generation().await;
        let mut signings = signings.to_vec();
        loop {
            let (generation, mut expiry) = (self.generation(), None);
            // The newest is the likeliest to have a receipt.
            for signing in signings.iter().rev() {
                match self.submit(signing, None).await {
                    Err(error) if error.is_refusal(Cause::Expired) => expiry = expiry.or(Some(error)),
                    answer => return answer,
                }
            }
            if self.generation() != generation {
                continue;
            }
            let terms = self.terms_in(generation, terms);
            if let Some((expiry, Submission { content: newest, .. })) = expiry.zip(signings.last())
                && !(self.has_time(&terms) && (newest.terms != terms || self.is_stale(newest)))
            {
                return Err(expiry);
            }
            // Once it is stored, a signing holds the payment up until its time has come and gone.
            Box::pin(self.require_clock_not_fast()).await?;
            let signing = self.sign_with(terms, keys, None, action.clone()).await?;
            keep(&signing)?;
            signings.push(signing);
        }
    }

    /// Whether it may be the age of its id that has made `content` expire.
    pub(crate) fn is_stale(&self, content: &Content) -> bool {
        self.id_time() - content.id.time() > ID_LATE_MAX / 2
    }

    /// Whether the deadline, if there is one, lies ahead.
    pub(crate) fn has_time(&self, terms: &Terms) -> bool {
        terms.not_after.is_none_or(|deadline| self.id_time() <= deadline)
    }

    fn has_heard_generation(&self) -> bool {
        self.shared.asked_generation.is_completed() || self.height_seen() > Height(0)
    }

    /// Asks one validator for the generation, unless the client has heard from the network already. Its handoffs prove the
    /// answer. If it withholds some, the first submission expires, and the refusals then show the true generation.
    ///
    /// Validators that are restarting refuse connections at once, so it keeps asking until the timeout.
    pub async fn learn_generation(&self) {
        let began = Instant::now();
        loop {
            self.with_timeout(self.timeout.saturating_sub(began.elapsed())).ask_generation().await;
            if self.has_heard_generation() || began.elapsed() + LEARNING_PAUSE >= self.timeout {
                return;
            }
            tokio::time::sleep(LEARNING_PAUSE).await;
        }
    }

    /// One try is enough for a call that signs anew once it learns of a later generation.
    pub(crate) async fn ask_generation(&self) {
        if !self.has_heard_generation() && self.learn_through(self).await.is_ok() {
            self.shared.asked_generation.call_once(|| ());
        }
    }

    async fn learn_through(&self, asker: &Self) -> Result<(), Error> {
        let ask = |link: Arc<Link>| {
            let chain = self.shared.chain.clone();
            async move { chain.keep_up(&link.api).await }
        };
        asker.read(None, ask).await
    }

    /// The caller may be the only thread of its runtime, so the question has a thread and connections of its own.
    fn block_on_generation(&self) {
        let ask = || {
            let options = Options { only: self.only, timeout: LEARNING_WAIT_MAX.min(self.timeout) };
            let ask = async {
                let asker = Self::proving(self.shared.chain.clone(), self.network().clone(), options)?;
                // Validators that are restarting refuse connections at once, and `submit` would outlast that.
                while self.learn_through(&asker).await.is_err() {
                    tokio::time::sleep(LEARNING_PAUSE).await;
                }
                Ok::<_, Error>(())
            };
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().ok()?;
            // A read outlasts its timeout while bytes trickle in, and a dropped runtime waits for look-ups of host names.
            let answer = runtime.block_on(async { tokio::time::timeout(options.timeout, ask).await });
            runtime.shutdown_background();
            answer.ok()
        };
        if !self.has_heard_generation() {
            self.shared.asked_generation.call_once(|| std::thread::scope(|scope| drop(scope.spawn(ask))));
        }
    }
}
