//! The BICs under which other adapters have known a bank. An adapter that never had the old directory needs them, since the key of
//! a `TxId` includes its bank's BIC. Nothing proves them, so they only say where to look, and never whose a line is.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use switchyard_types::{AccountId, encode};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use super::directory::{Bank, Directory};
use super::message::Ids;
use super::outgoing::DELIVERY_WAIT;

/// So long after the question, payments no longer wait for banks that are no party to them.
const BYSTANDERS_WAIT: Duration = Duration::from_millis(500);
/// Each costs every payment of the bank some look-ups, and a liar could name any number.
const BICS_FROM_ONE_MAX: usize = 4;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Question {
    /// A clearing id, or the BIC of an entry.
    name: String,
    accounts: Vec<AccountId>,
}

struct Answers {
    asked: Instant,
    /// The addresses of the adapters that have not answered.
    awaited: BTreeSet<String>,
    bics: BTreeSet<String>,
}

/// By the name that has been asked about.
#[derive(Default)]
pub struct Hearsay(Mutex<HashMap<String, watch::Sender<Answers>>>);

impl Directory {
    /// A branch that is not listed is asked about as its head office.
    fn subject<'a>(&'a self, name: &'a str) -> Option<(&'a str, &'a Bank)> {
        self.bank(name).ok().map(|bank| (if self.is_clearing_id(name) { name } else { &bank.bic }, bank))
    }

    pub fn heard_bics(&self, name: &str) -> BTreeSet<String> {
        let heard = |(name, _)| Some(self.hearsay.0.lock().get(name)?.borrow().bics.clone());
        self.subject(name).and_then(heard).unwrap_or_default()
    }

    /// Whether the bank's own adapter has answered [the question](Self::learn_bics).
    pub fn has_told_its_bics(&self, name: &str) -> bool {
        let has_told = |(name, bank): (_, &Bank)| {
            Some(!self.hearsay.0.lock().get(name)?.borrow().awaited.contains(&bank.address))
        };
        self.subject(name).and_then(has_told).unwrap_or(false)
    }

    /// The first call for a `payer` asks all adapters, until each has answered. Calls wait for that of the bank `peer`, but only
    /// in the first seconds, since a payment does not need its payee's adapter.
    pub async fn learn_bics(&self, ids: &Ids, payer: &str, peer: &str) {
        let Some((name, bank)) = self.subject(payer).filter(|_| ids.uetr.is_none()) else { return };
        let mut answers =
            self.hearsay.0.lock().entry(name.into()).or_insert_with(|| self.ask_all(name, bank)).subscribe();
        let asked = answers.borrow().asked;
        if let Ok(peer) = self.bank(peer) {
            let peers = answers.wait_for(|so_far| !so_far.awaited.contains(&peer.address));
            timeout_at(asked + DELIVERY_WAIT, peers).await.ok();
        }
        timeout_at(asked + BYSTANDERS_WAIT, answers.wait_for(|so_far| so_far.awaited.is_empty())).await.ok();
    }

    fn ask_all(&self, name: &str, bank: &Bank) -> watch::Sender<Answers> {
        let couriers: HashMap<_, _> =
            self.banks().map(|its| (its.address.clone(), its.courier.clone())).collect();
        let awaited = couriers.keys().cloned().collect();
        let answers = watch::Sender::new(Answers { asked: Instant::now(), awaited, bics: BTreeSet::new() });
        // A clearing id may have come from an entry that is still listed. A BIC has replaced none that is.
        let others = self.banks().map(|its| its.bic.clone()).filter(|_| !self.is_clearing_id(name));
        let no_news = Arc::new(BTreeSet::from_iter(others.chain(self.known_bics(name))));
        let question =
            encode(&Question { name: name.into(), accounts: bank.accounts.values().copied().collect() });
        for (address, courier) in couriers {
            let (answers, no_news, question) = (answers.clone(), no_news.clone(), question.clone());
            tokio::spawn(async move {
                let bics = courier.bics_of(question.into()).await;
                answers.send_modify(|so_far| {
                    let news = bics.into_iter().filter(|bic| bic.len() == 11 && !no_news.contains(bic));
                    so_far.bics.extend(news.take(BICS_FROM_ONE_MAX));
                    so_far.awaited.remove(&address);
                });
            });
        }
        answers
    }

    /// It passes no hearsay on. If it lacks the name's entry, its directory may be the old one, where the accounts show the bank.
    pub fn answer(&self, Question { name, accounts }: &Question) -> Vec<String> {
        let has_account = |bank: &&Bank| !self.has_entry(name) && accounts.iter().any(|its| bank.has(*its));
        let names = BTreeSet::from_iter(self.banks().filter(has_account).map(|bank| &bank.bic));
        names.into_iter().chain([name]).flat_map(|name| self.known_bics(name)).collect()
    }
}

#[cfg(test)]
mod tests {
    use switchyard_client::now;

    use super::*;
    use crate::config::Config;

    #[test]
    fn hearsay_gives_a_bank_no_account_and_is_not_passed_on() {
        let folder = tempfile::tempdir().unwrap();
        let load = |bic: &str, account: u32, rest: &str| {
            let entry = format!(
                "[[banks]]\nbic = '{bic}'\naccounts.EUR = {account}\nadapter = 'http://127.0.0.1:1'\n{rest}"
            );
            std::fs::write(folder.path().join("directory.toml"), entry).unwrap();
            let config = Config::load(folder.path(), ([127, 0, 0, 1], 0).into()).unwrap();
            Directory::load(&config, folder.path(), |_| ()).unwrap()
        };
        load("LEAVDEFF", 8, "");
        let (directory, leaver) = (load("AAAADEFF", 0, "clearing_ids = ['0210']"), "LEAVDEFFXXX".to_string());
        let lie = Answers { asked: Instant::now(), awaited: BTreeSet::new(), bics: [leaver.clone()].into() };
        directory.hearsay.0.lock().insert("0210".into(), watch::Sender::new(lie));
        assert!(directory.heard_bics("0210").contains(&leaver));
        assert!(!directory.gave("0210", AccountId(8), now()));
        assert!(!directory.answer(&Question { name: "0210".into(), accounts: Vec::new() }).contains(&leaver));
    }
}
