//! Submissions whose tenure has ended before they did. The next tenure's fences usually shut them out. But a key that has lost
//! its accounts gets no new fence, and before version 5 its submissions settle if an account gets it back within their minute.
//!
//! So nothing is paid, refused or denied under the idempotency keys of such a stray until it has ended. An account can use an id
//! only once, so the adapter ends it by giving its id to an order that changes nothing. Without the account's new key, it waits.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use switchyard_types::{AccountOrder, Action, LineRef, Submission, Timestamp};
use tokio::time::sleep;

use super::sender::Stored;
use super::tenure::Tenure;
use crate::caller::Caller;
use crate::problem::Result;
use crate::service::Adapter;
use crate::tag::Tag;

const LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// The stray may settle in place of the order, which the index then shows.
const ORDER_WAIT: Duration = Duration::from_secs(5);

struct Stray {
    submission: Submission,
    /// Its lock lets one request at a time try to end it.
    has_ended: tokio::sync::Mutex<bool>,
    /// The next run must know of it too.
    _stored: Option<Arc<Stored>>,
}

/// By the keys of their lines, and by the tags of the payments that those return.
#[derive(Default)]
pub struct Strays(Mutex<HashMap<Tag, Vec<Arc<Stray>>>>);

impl Strays {
    /// The claims of its lines must not have been given up yet.
    pub fn add(&self, submission: Submission, stored: Option<Arc<Stored>>) {
        let (stray, all) =
            (Arc::new(Stray { submission, has_ended: false.into(), _stored: stored }), &mut *self.0.lock());
        for LineRef { detail, .. } in stray.submission.content.lines() {
            for tag in Tag::key_of(detail).into_iter().chain(detail.tag.filter(|_| detail.is_return).map(Tag))
            {
                all.entry(tag).or_default().push(stray.clone());
            }
        }
    }

    pub fn has(&self, key: Tag) -> bool {
        self.0.lock().contains_key(&key)
    }

    fn first(&self, key: Tag) -> Option<Arc<Stray>> {
        self.0.lock().get(&key)?.first().cloned()
    }

    fn remove(&self, key: Tag, stray: &Arc<Stray>) {
        let all = &mut *self.0.lock();
        if let Some(own) = all.get_mut(&key) {
            own.retain(|other| !Arc::ptr_eq(other, stray));
            own.is_empty().then(|| all.remove(&key));
        }
    }
}

impl Adapter {
    /// Forgets the strays that a new `tenure` shuts out, or whose time was over by a block that the index has.
    pub(super) fn forget_dead_strays(&self, tenure: &Tenure, block_time: Timestamp) {
        self.sender.strays.0.lock().retain(|_, own| {
            own.retain(|stray| {
                let submission = &stray.submission;
                !self.shuts_out(tenure, submission) && submission.content.last_time() >= block_time
            });
            !own.is_empty()
        });
    }

    fn shuts_out(&self, tenure: &Tenure, Submission { key, content, .. }: &Submission) -> bool {
        let terms = self.keys.find(key).and_then(|key| tenure.terms(key));
        content.terms.generation != Some(tenure.generation.mark())
            || terms.is_some_and(|terms| terms.fence > content.terms.fence)
    }

    /// Returns once the index shows all that the strays under `key` will ever pay.
    pub async fn outlast_strays(&self, key: Tag) -> Result<()> {
        while let Some(stray) = self.sender.strays.first(key) {
            let has_ended = &mut *stray.has_ended.lock().await;
            while !*has_ended {
                let tenure = self.tenure().await?;
                // No failure here may pass for a refusal of the payment.
                *has_ended = Box::pin(self.end_stray(&tenure, &stray.submission)).await.unwrap_or(false);
                if !*has_ended {
                    sleep(LOOK_INTERVAL).await;
                }
            }
            self.sender.strays.remove(key, &stray);
        }
        Ok(())
    }

    async fn end_stray(&self, tenure: &Tenure, stray: &Submission) -> Result<bool> {
        let (client, content) = (&self.client, &stray.content);
        let first = content.lines().next().expect("a payment has a line");
        let indexed = self.index.with_key(Tag::key_of(first.detail).expect("the line has been stamped"))?;
        if self.shuts_out(tenure, stray) || indexed.iter().any(|booked| booked.id == content.id) {
            return Ok(true);
        }
        if client.id_time() > content.last_time() {
            let closed = client.close_period(content.last_time().next()).await?;
            return self.reach(tenure.generation, closed.height).await;
        }
        let account = first.actor();
        self.accounts.forget_key(account);
        let (key, _) = self.key_for(&Caller::of_all_accounts(), account).await?;
        let Some(terms) = tenure.terms(key) else { return self.is_fenced(tenure, key, account).await };
        // The fence is higher, so the order lapses, and shows in no statement.
        let order = Action::Account { account, order: AccountOrder::RaiseFence { number: 1 } };
        let order = client.sign_with_id(content.id, terms, &*self.keys.get(key).signer, None, order).await?;
        let receipt = client.with_timeout(ORDER_WAIT).submit(&order, None).await?;
        self.reach(tenure.generation, receipt.height()).await
    }
}
