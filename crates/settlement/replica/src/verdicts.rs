//! Carries out the engine's checks of batches.

use switchyard_engine::{Doubt, Ground, Input};
use switchyard_ledger::name_key;
use switchyard_types::*;

use crate::{NameError, OldUses, Reader};

impl Reader {
    /// Answers [`Output::Check`](switchyard_engine::Output::Check). It may wait for the disk.
    pub fn check(&self, network: &NetworkId, job: u64, batches: &[Batch]) -> Input {
        let verdicts = Batch::check_all(network, batches);
        let checked = verdicts.iter().flatten().filter(|_| self.old_names.may_hold_forgotten(None));
        let doubted = checked.filter_map(|batch| self.doubt(batch)).collect();
        Input::Checked { job, verdicts, doubted }
    }

    fn doubt(&self, batch: &Batch) -> Option<Doubt> {
        let grounds =
            batch.submissions().filter_map(|(submission, _)| self.ground_against(&submission.content));
        Some(Doubt { batch: batch.id(), ground: grounds.max()? })
    }

    /// False only if this validator knows that the ledger has forgotten no use of the name which would keep it out.
    /// A gateway that knows as much passes on nothing for which this is true.
    pub fn may_pay_again(&self, content: &Content) -> bool {
        self.ground_against(content).is_some()
    }

    fn ground_against(&self, content: &Content) -> Option<Ground> {
        let is_at_risk = |_: &&Name| self.old_names.may_hold_forgotten(Some(content.id.time()));
        let name = content.name.as_ref().filter(is_at_risk)?;
        // The ledger takes the first payer's later part only after the one before.
        let own = (name.part() == 0).then_some((content.scope(), 0));
        let further = content.further_parts().into_iter().map(|(payer, part)| (Scope::Account(payer), part));
        let ground = |(scope, part)| match self.has_forgotten_use(name, scope, part) {
            Ok(is_used) => is_used.then_some(Ground::Record),
            Err(_) if self.old_names.may_list(&name_key(scope, &name.label, part)) => Some(Ground::Record),
            Err(_) => Some(Ground::Ignorance),
        };
        own.into_iter().chain(further).filter_map(ground).max()
    }

    fn has_forgotten_use(&self, name: &Name, scope: Scope, part: u32) -> Result<bool, NameError> {
        if self.old_uses(scope, &name.label, part)? == OldUses::default() {
            return Ok(false);
        }
        let recall = self.ledger.read().recall(scope, &name.label, part);
        let stands_in_the_way = |used: FirstUse| part == name.part() || used.job != job_mark(&name.job);
        Ok(recall.record()?.is_none()
            && self.first_use(scope, &name.label, part)?.is_some_and(stands_in_the_way))
    }
}
