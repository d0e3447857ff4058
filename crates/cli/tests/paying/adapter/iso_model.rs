//! Three senders draw their messages from tiny pools, while their accounts, their entries and their adapter keep changing.
//! The oracle knows only which message has paid at which place of the chain.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use switchyard_types::FormatVersion;

use super::iso_banks::*;
use super::messages::send;
use super::service::{Adapter, Http};
use super::start_net_in;
use crate::fixture::Folder;
use crate::{OPENING, balance};

const BRANCH: &str = "AAAADEFF500";
const CLEARING_ID: &str = "0210";
/// The note of an adapter that has only the payee's word for the date under which a transaction has paid.
const PAID_ONCE: &str = "has been paid once";
const SENDERS: [&str; 3] = [A, BRANCH, CLEARING_ID];

#[derive(Clone, Copy, Debug, PartialEq)]
struct Transfer {
    sender: usize,
    uetr: Option<u32>,
    transaction: u32,
    euros: u64,
    day: u32,
}

impl Transfer {
    /// The pool of ids moves on with the `round`, so that each has some that are unused.
    fn draw(random: &mut StdRng, round: u32) -> Self {
        let (sender, id) = (random.random_range(0..3), (round + random.random_range(0..3)) / 2);
        let mut either = || random.random_range(1..3);
        let (has_uetr, euros) = (either() == 1, u64::from(either()));
        match has_uetr {
            true => Self { sender, uetr: Some(id), transaction: either(), euros, day: 1 },
            false => Self { sender, uetr: None, transaction: id, euros, day: either() },
        }
    }

    fn key(self) -> Result<u32, u32> {
        self.uetr.ok_or(self.transaction)
    }

    fn ids(self) -> String {
        element("TxId", &self.transaction.to_string()) + &self.uetr.map(uetr).unwrap_or_default()
    }

    fn message(self) -> String {
        let date = element("IntrBkSttlmDt", &format!("2025-01-0{}", self.day)) + "</GrpHdr>";
        let message = pacs_009(SENDERS[self.sender], B, &self.ids()).replace("</GrpHdr>", &date);
        by_clearing_id(&message.replace("5.00", &self.euros.to_string()), CLEARING_ID)
    }

    fn enquiry(self) -> String {
        let amount =
            element("OrgnlTxRef", &format!("<IntrBkSttlmAmt Ccy='EUR'>{}</IntrBkSttlmAmt>", self.euros));
        by_clearing_id(
            &pacs_028(&[&original(&self.ids()), &agents(SENDERS[self.sender], B), &amount]),
            CLEARING_ID,
        )
    }
}

/// Draws a directory, and gives each sender's account in it. A branch without an entry has its head office's.
fn draw_directory(random: &mut StdRng, banks: &mut Banks) -> [u32; 3] {
    let mut pool = [0, 8, 16, 24];
    pool.shuffle(random);
    let accounts = [pool[0], pool[random.random_range(0..2)], pool[2]];
    let mut directory =
        banks.entry_with(B, *[1, 9].choose(random).unwrap()) + &banks.entry_with(A, accounts[0]);
    directory.extend((accounts[1] != accounts[0]).then(|| banks.entry_with(BRANCH, accounts[1])));
    directory += &banks.entry_with([C, "DDDDDEFF"].choose(random).unwrap(), accounts[2]);
    banks.directory = format!("{directory}clearing_ids = ['{CLEARING_ID}']\n");
    accounts
}

/// Each caller lists only its bank's present account.
fn start_payer(banks: &Banks, folder: &Folder, dir: &str, accounts: [u32; 3]) -> (Adapter, [Http; 3]) {
    let token = |sender: usize| sender.to_string().repeat(32);
    let with_callers = |line: &str| {
        let entry = |sender: usize| {
            folder.write(&format!("{dir}/{sender}"), &token(sender));
            format!("[[callers]]\ntoken_file = '{sender}'\naccounts = '{}'\n", accounts[sender])
        };
        folder.write(&format!("{dir}/adapter.toml"), &String::from_iter((0..3).map(entry)));
        folder.command(line)
    };
    let adapter = banks.launch(with_callers, folder, 0, dir);
    let callers = [0, 1, 2].map(|sender| adapter.with("authorization", &format!("Bearer {}", token(sender))));
    await_status(&callers[0], 200);
    (adapter, callers)
}

fn settled_at(reply: &str) -> Option<&str> {
    Some(reply.split_once("<TxSts>ACSC<")?.1.split_once("<ClrSysRef>")?.1.split_once('<')?.0)
}

/// Sends until the reply is final, as a bank does.
fn insist(bank: &Http, message: &str) -> String {
    let is_final = |reply: &String| {
        reply.contains(PAID_ONCE)
            || ["PDNG", "undelivered", "unknown:"].iter().all(|part| !reply.contains(part))
    };
    let reply = (0..20).map(|_| send(bank, message)).find(is_final);
    reply.unwrap_or_else(|| panic!("{message} keeps getting {}", send(bank, message)))
}

#[derive(Default)]
struct Oracle(BTreeMap<String, Transfer>);

impl Oracle {
    fn has_paid(&self, fits: impl Fn(Transfer) -> bool) -> bool {
        self.0.values().copied().any(fits)
    }

    fn check_payment(&mut self, one: Transfer, reply: &str) {
        let Some(place) = settled_at(reply) else {
            assert!(!self.has_paid(|paid| paid == one), "{one:?} is paid, and got {reply}");
            if reply.contains(PAID_ONCE) {
                return assert!(
                    self.has_paid(|paid| Transfer { day: one.day, ..paid } == one),
                    "{one:?} got {reply}"
                );
            }
            let is_taken = self.has_paid(|paid| paid.key() == one.key());
            return assert!(is_taken && reply.contains("AM05"), "{one:?} is new, and got {reply}");
        };
        let is_used = self.has_paid(|paid| (paid.sender, paid.key()) == (one.sender, one.key()));
        assert!(self.0.contains_key(place) || !is_used, "the key of {one:?} has paid twice");
        assert_eq!(*self.0.entry(place.into()).or_insert(one), one, "a false ACSC");
    }

    fn check_enquiry(&self, one: Transfer, accounts: [u32; 3], reply: &str) {
        let named = |it: Transfer| (accounts[it.sender], it.uetr, it.transaction, it.euros);
        let fitting = self.0.values().filter(|paid| named(**paid) == named(one)).count();
        match settled_at(reply) {
            Some(place) => assert_eq!(named(self.0[place]), named(one), "a false ACSC"),
            // A branch that has become one bank with its head office may share all that it names.
            None if self.has_paid(|paid| paid == one) => {
                assert!(fitting > 1 && reply.contains("several"), "{one:?} is paid, and got {reply}")
            }
            None => assert!(!reply.contains("<TxSts>"), "{one:?} is not on the chain, and got {reply}"),
        }
    }
}

#[test]
fn a_message_pays_once_and_gets_true_answers_whatever_becomes_of_its_bank() {
    check_a_history(FormatVersion::NEWEST);
}

#[test]
fn so_it_does_before_version_5() {
    check_a_history(FormatVersion::V4);
}

/// `ISO_SEED` chooses another.
fn check_a_history(version: FormatVersion) {
    let seed = std::env::var("ISO_SEED").map_or(0, |seed| seed.parse().unwrap());
    let (net, mut banks, random) = (start_net_in(version), Banks::new(), &mut StdRng::seed_from_u64(seed));
    let (mut oracle, mut sent) = (Oracle::default(), Vec::new());
    for round in 0..10 {
        let accounts = draw_directory(random, &mut banks);
        let _payee = banks.start(&net.folder, 1, "b");
        let dir = ["first".into(), "standby".into(), format!("new-{round}")].choose(random).unwrap().clone();
        let (_payer, callers) = start_payer(&banks, &net.folder, &dir, accounts);
        for _ in 0..16 {
            let repeat = sent.choose(random).copied().filter(|_| random.random_bool(0.4));
            let one = repeat.unwrap_or_else(|| Transfer::draw(random, round));
            oracle.check_payment(one, &insist(&callers[one.sender], &one.message()));
            sent.push(one);
            let one = *sent.choose(random).unwrap();
            oracle.check_enquiry(one, accounts, &insist(&callers[one.sender], &one.enquiry()));
        }
    }
    let euros: u64 = oracle.0.values().map(|paid| paid.euros).sum();
    assert_eq!(balance(&net.folder, 1) + balance(&net.folder, 9), 2 * OPENING + 100 * euros);
    assert!(oracle.0.len() >= 15, "only {} have paid", oracle.0.len());
}
