//! Lets a thread that simulates many validators check each signature once.
//!
//! Checks took about a fifth of the simulator's time (`journal/decisions/simulator-speed.md`). A validator meets few signatures twice
//! and would only lose by it, so no released program has this feature. Only a check that has passed is remembered, with
//! every byte that it covered, so no verdict changes.

use std::cell::RefCell;
use std::collections::HashMap;

use crate::signature::Signed;
use crate::{Context, PublicKey, Signature};

/// All is forgotten at this much.
const BYTES_MAX: usize = 16 << 20;

#[derive(Default)]
struct Memo {
    good: HashMap<Signature, (Context, PublicKey, Box<[u8]>)>,
    bytes: usize,
}

thread_local! {
    static MEMO: RefCell<Option<Memo>> = const { RefCell::new(None) };
}

/// Has the calling thread remember good signatures from now on.
pub fn remember_good_signatures() {
    MEMO.set(Some(Memo::default()));
}

/// Gives `check` those of the `items` that this thread has not found good before.
pub(crate) fn all_valid(context: &Context, items: &[Signed], check: fn(&Context, &[Signed]) -> bool) -> bool {
    MEMO.with_borrow_mut(|memo| {
        let Some(memo) = memo else { return check(context, items) };
        let new: Vec<_> = items.iter().copied().filter(|item| !memo.knows(context, item)).collect();
        let are_good = check(context, &new);
        new.iter().filter(|_| are_good).for_each(|item| memo.add(context, item));
        are_good
    })
}

impl Memo {
    fn knows(&self, context: &Context, item: &Signed) -> bool {
        let known = self.good.get(&item.signature);
        known
            .is_some_and(|(its, key, message)| (its, *key, &message[..]) == (context, item.key, item.message))
    }

    fn add(&mut self, context: &Context, item: &Signed) {
        if self.bytes > BYTES_MAX {
            *self = Self::default();
        }
        let entry = (*context, item.key, item.message.into());
        self.bytes += size_of::<Signature>() + size_of_val(&entry) + item.message.len();
        self.good.insert(item.signature, entry);
    }
}

#[cfg(test)]
mod tests {
    use crate::*;

    #[test]
    fn a_remembered_signature_serves_no_other_key_purpose_or_message() {
        remember_good_signatures();
        let [key, other_key] = [1, 2].map(|seed| SecretKey::from_seed(&[seed; 32]));
        let [context, other] = [Purpose::Mark, Purpose::Payload].map(|its| Context::new(its, &Digest::ZERO));
        let signature = key.sign(&context, b"pay");
        for _ in 0..2 {
            assert!(key.public_key().verifies(&context, b"pay", &signature));
            assert!(!key.public_key().verifies(&context, b"pay twice", &signature));
            assert!(!key.public_key().verifies(&other, b"pay", &signature));
            assert!(!other_key.public_key().verifies(&context, b"pay", &signature));
        }
    }
}
