//! Witnesses in place of proofs, for a flood of reads that has left the validator whose word the caller takes.
//!
//! A balance or a status has a few bytes, and its proof several hundred. So a long list costs far less from all the witnesses
//! needed than from one failover validator with proofs, and no one validator's uplink has to carry it.

use prost::Message;
use switchyard_api::question::Call;
use switchyard_types::ValidatorId;

use crate::Client;
use crate::link::Link;
use crate::observers::Route;
use crate::race::{Kind, Plan, Verdict};
use crate::witness::Words;

/// For fewer, the witnesses' calls and signatures would cost more than proofs.
const ITEMS_MIN: usize = 128;
/// One more witness is asked for each so many, so that a slow one delays nothing.
const WITNESSES_PER_SPARE: usize = 4;

impl Client {
    /// Whether witnesses should vouch for so many `items`, for which a `failover` has been asked. This client must have reached
    /// enough of them by itself.
    pub(crate) fn prefers_witnesses(&self, failover: &Link, items: usize) -> bool {
        let (committee, distances) = (self.committee(), &self.health(Kind::Read).distances);
        items >= ITEMS_MIN
            && self.only.is_none()
            && !self.is_institution()
            && matches!(failover.route, Route::Validator(_))
            && committee.validators().filter_map(|one| distances.to(one)).count() > 2 * committee.liars_max()
    }

    /// The `word` in the reply to `call` that more validators sign than can lie, if there is one. Release 0.8.0 may have none
    /// to give. The caller must see to it that the words [stand](Self::words_stand).
    pub(crate) async fn agreed_word<
        Reply: Message + Default + 'static,
        T: Clone + PartialEq + Send + 'static,
    >(
        &self,
        failover: ValidatorId,
        call: Call,
        word: impl Fn(Reply) -> Option<T> + Clone + Send + 'static,
    ) -> Option<T> {
        let client = Self { is_bulk: false, ..self.clone() };
        let ask = |validator| {
            let (link, call, word) = (client.link(validator).clone(), call.clone(), word.clone());
            async move { link.witness(call).await.map(|reply| (validator, word(reply))) }
        };
        let (mut words, mut heard, health) =
            (Words::new(self.live_witnesses()), Vec::new(), self.health(Kind::Read));
        let judge = move |(validator, word): (ValidatorId, Option<T>)| {
            heard.extend(word.clone().map(|word| (validator, word)));
            let verdict = words.hear(word);
            if let Verdict::Done(Some(agreed)) = &verdict {
                heard.iter().filter(|(_, its)| its != agreed).for_each(|(liar, _)| health.suspect(*liar));
            }
            verdict
        };
        let width = self.witnesses() + self.witnesses() / WITNESSES_PER_SPARE;
        client.race(Plan { kind: Kind::Read, prefer: Some(failover), width }, ask, judge).await.ok()?
    }
}
