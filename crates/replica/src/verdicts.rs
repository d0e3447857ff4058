//! Carries out the engine's checks of batches.

use switchyard_engine::Input;
use switchyard_types::*;

use crate::{NameError, OldUses, Reader};

impl Reader {
    /// Answers [`Output::Check`](switchyard_engine::Output::Check). It may wait for the disk.
    pub fn check(&self, network: &NetworkId, job: u64, batches: &[Batch]) -> Input {
        let verdicts = Batch::check_all(network, batches);
        let is_doubtful = |batch: &&Verified<Batch>| {
            self.old_names.may_hold_forgotten(None)
                && batch.submissions().any(|(submission, _)| self.may_pay_again(&submission.content))
        };
        let doubted = verdicts.iter().flatten().filter(is_doubtful).map(|batch| batch.id()).collect();
        Input::Checked { job, verdicts, doubted }
    }

    /// False only if this validator knows that the ledger has forgotten no use of the name which would keep it out.
    /// A gateway that knows as much passes on nothing for which this is true.
    pub fn may_pay_again(&self, content: &Content) -> bool {
        let is_at_risk = |_: &&Name| self.old_names.may_hold_forgotten(Some(content.id.time()));
        let Some(name) = content.name.as_ref().filter(is_at_risk) else { return false };
        // The ledger takes the first payer's later part only after the one before.
        let own = (name.part == 0).then_some((content.scope(), 0));
        let further = content.further_parts().into_iter().map(|(payer, part)| (Scope::Account(payer), part));
        own.into_iter()
            .chain(further)
            .any(|(scope, part)| self.has_forgotten_use(name, scope, part) != Ok(false))
    }

    fn has_forgotten_use(&self, name: &Name, scope: Scope, part: u32) -> Result<bool, NameError> {
        if self.old_uses(scope, &name.label, part)? == OldUses::default() {
            return Ok(false);
        }
        let recall = self.ledger.read().recall(scope, &name.label, part);
        let stands_in_the_way = |used: FirstUse| part == name.part || used.job != job_mark(&name.job);
        Ok(recall.record()?.is_none()
            && self.first_use(scope, &name.label, part)?.is_some_and(stands_in_the_way))
    }
}
