//! Puts the rejections that a rollback has undone back on the chain, so that the bank's other adapters and its later databases
//! know of them too.
//!
//! Each line goes out as it was, linked to one for no amount. The ledger refuses that before it looks at anything else, even while
//! the accounts are suspended. So the line cannot settle, and uses up its key.

use std::collections::{BTreeMap, HashSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use switchyard_types::{AccountId, Action, Line, LineDetail, Transfer};
use tokio::time::sleep;

use crate::books::follower::Progress;
use crate::books::index::Index;
use crate::caller::Caller;
use crate::problem::Result;
use crate::service::Adapter;
use crate::tag::Tag;

/// A device may sign only a few kilobytes at once.
const SUBMISSION_REJECTIONS_MAX: usize = 8;
const SUBMISSIONS_AT_ONCE: usize = 256;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

fn doomed(line: &Line) -> [Line; 2] {
    let payer = line.transfer.from;
    let transfer = Transfer { from: payer, to: payer, amount: 0, reference: String::new() };
    [Line { transfer, detail: LineDetail { linked: true, ..LineDetail::default() } }, line.clone()]
}

/// By payer, the undone rejections under whose keys the chain has nothing.
fn lacking(index: &Index) -> Result<BTreeMap<AccountId, Vec<Line>>> {
    let (mut lines, mut seen) = (BTreeMap::<_, Vec<_>>::new(), HashSet::new());
    for payment in index.recent_undone_rejections()? {
        let (payer, line) = (payment.payer(), payment.first.line);
        // A linked line is no adapter's, and must not end a submission.
        let Some(key) = Tag::key_of(&line.detail).filter(|_| !line.detail.linked) else { continue };
        let is_used =
            index.with_key(key)?.iter().any(|its| its.is_payment() && its.line.transfer.from == payer)
                || index.retired_payers(key)?.contains(&payer);
        if !is_used && seen.insert((payer, key)) {
            lines.entry(payer).or_default().push(line);
        }
    }
    Ok(lines)
}

impl Adapter {
    /// A standby does it too, and nothing waits for a gap's acceptance, since the other adapter may accept its own at any time.
    pub async fn keep_reinstating_rejections(self: Arc<Self>) -> Infallible {
        let (mut progress, mut done) = (self.progress.subscribe(), None);
        loop {
            let is_new =
                |its: &Progress| matches!(its, Progress::At(generation, _) if Some(*generation) != done);
            progress.wait_for(is_new).await.ok();
            let generation = self.client.generation();
            match self.reinstate_rejections().await {
                Ok(()) => done = Some(generation),
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    async fn reinstate_rejections(&self) -> Result<()> {
        if self.index.recent_undone_rejections()?.is_empty() {
            return Ok(());
        }
        let lacking = self.read_fresh(|index| tokio::task::block_in_place(|| lacking(index))).await?;
        let groups = lacking.values().flat_map(|lines| lines.chunks(SUBMISSION_REJECTIONS_MAX));
        let sends = Vec::from_iter(groups.map(|lines| self.reinstate(lines)));
        let results: Vec<_> = stream::iter(sends).buffer_unordered(SUBMISSIONS_AT_ONCE).collect().await;
        results.into_iter().collect()
    }

    async fn reinstate(&self, lines: &[Line]) -> Result<()> {
        let payer = lines[0].transfer.from;
        self.accounts.forget_key(payer);
        let key = match self.key_for(&Caller::of_all_accounts(), payer).await {
            // The rollback has undone the account, or it is another program's.
            Err(problem) if problem.kind.is_refusal() => return Ok(()),
            key => self.keys.get(key?.0),
        };
        let action = Action::Lines(lines.iter().flat_map(doomed).collect());
        self.client.pay_unnamed(&*key.signer, self.client.terms(), &action, &[], |_| Ok(())).await?;
        tracing::info!(payer = payer.0, count = lines.len(), "undone rejections are on the chain again");
        Ok(())
    }
}
