//! Cuts a long list of reads into parts that each prefer one validator.

use std::collections::BTreeMap;

use futures_util::{StreamExt, stream};
use switchyard_types::{AccountId, Scope, ValidatorId};

use crate::Client;
use crate::sharing::ITEMS_AMPLE;

/// So many parts of one list are read at a time. More would only wait for their turn.
const PARTS_AT_ONCE: usize = 64;

impl Client {
    /// The answer to each of the `items`, in their order. `read` gives those of one part.
    pub(crate) async fn read_in_parts<Q: Copy, A, F: Future<Output = Vec<A>>>(
        &self,
        items: &[Q],
        account: fn(&Q) -> AccountId,
        read: impl Fn(Option<ValidatorId>, Vec<Q>) -> F,
    ) -> Vec<A> {
        let member = |item: &Q| self.first.or_else(|| self.network().member_of(account(item)));
        let read_part = |part: Vec<Q>| read(self.validator_for(Scope::Account(account(&part[0]))), part);
        if (1..=ITEMS_AMPLE).contains(&items.len()) && items.iter().map(member).is_sorted_by(|a, b| a == b) {
            return read_part(items.to_vec()).await;
        }
        let mut by_member = BTreeMap::<_, Vec<_>>::new();
        items
            .iter()
            .enumerate()
            .for_each(|(place, item)| by_member.entry(member(item)).or_default().push(place));
        let parts = Vec::from_iter(by_member.values().flat_map(|places| places.chunks(ITEMS_AMPLE)));
        let reads =
            Vec::from_iter(parts.iter().map(|part| read_part(part.iter().map(|its| items[*its]).collect())));
        let answers: Vec<_> = stream::iter(reads).buffered(PARTS_AT_ONCE).collect().await;
        let mut placed = Vec::from_iter(parts.concat().into_iter().zip(answers.into_iter().flatten()));
        placed.sort_by_key(|(place, _)| *place);
        placed.into_iter().map(|(_, answer)| answer).collect()
    }
}

/// Puts the answers of `rest` in the place of those that are missing. They are rare, so they are boxed.
pub(crate) async fn fill_in<A, F: Future<Output = A>>(
    answers: Vec<Option<A>>,
    rest: impl Fn(usize) -> F,
) -> Vec<A> {
    let missing = Vec::from_iter((0..answers.len()).filter(|place| answers[*place].is_none()).map(rest));
    let mut found = Vec::new().into_iter();
    if !missing.is_empty() {
        found = Box::pin(futures_util::future::join_all(missing)).await.into_iter();
    }
    answers.into_iter().filter_map(|answer| answer.or_else(|| found.next())).collect()
}
