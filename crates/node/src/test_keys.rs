//! The keys of a test network's accounts, which its genesis gives only as a seed.

use switchyard_types::{AccountId, TestKey, TestNetwork};

/// The file in a test network's folder that saves its validators from deriving the keys.
pub const ACCOUNT_KEYS_FILE: &str = "account-keys.bin";

/// Derives the accounts' different public keys, on all cores.
pub fn account_keys(test: TestNetwork) -> Vec<[u8; 32]> {
    let mut keys = vec![[0; 32]; test.key_count() as usize];
    let share = keys.len().div_ceil(crate::cores()).max(1);
    std::thread::scope(|scope| {
        for (first, keys) in (0..).step_by(share).zip(keys.chunks_mut(share)) {
            let derive = move |account| test.key(TestKey::Account(AccountId(account))).public_key().0;
            scope.spawn(move || keys.iter_mut().zip(first..).for_each(|(key, id)| *key = derive(id)));
        }
    });
    keys
}
