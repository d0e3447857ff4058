//! Offers payments to an adapter at a steady rate, on a new network of four validators. A wait counts from the moment at
//! which its payment was due. The Rust client makes a few such payments beside them, which shows what the adapter adds.

mod bank;

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use clap::Parser;
use serde_json::Value;
use switchyard_client::{Client, HoldAnswer, Options};
use switchyard_harness::ports::Host;
use switchyard_harness::processes::Processes;
use switchyard_harness::testnet::Spec;
use switchyard_types::{
    AccountId, Action, FaultModel, HoldState, Line, Operation, Outcome, SecretKey, TestKey, Transfer,
};
use tokio::time::{Instant, sleep_until};

use self::bank::Bank;

const PAYMENT: &str = include_str!("../../samples/pacs.008.xml");
const ANSWER: &str = include_str!("../../samples/pacs.002.xml");
const UETR: &str = "5b0e7c1a-3d42-4f6e-9a10-000000000000";
const MESSAGES: &str = "/v1/iso20022/messages";
const DIRECT_RATE: u32 = 100;

#[derive(Parser)]
struct Args {
    /// The `switchyard` to run
    binary: PathBuf,
    /// Make instant payments in ISO 20022 between two adapters, and not plain ones in JSON
    #[arg(long)]
    iso: bool,
    /// Payments a second
    #[arg(long, default_value_t = 20_000)]
    rate: u32,
    #[arg(long, default_value_t = 20)]
    seconds: u32,
    /// A quarter of them are the paying member's. In JSON they all pay, but a few far more often than the rest
    #[arg(long, default_value_t = 4_000_000)]
    accounts: u32,
    /// A multiple of 4, so that members share none. With 0, each account has its own
    #[arg(long, default_value_t = 16)]
    account_keys: u32,
    /// Delay messages between validators as this file describes
    #[arg(long)]
    wan: Option<PathBuf>,
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let Args { binary, iso, rate, seconds, accounts, account_keys, wan } = Args::parse();
    let (binary, folder) = (binary.canonicalize().unwrap(), tempfile::tempdir().unwrap());
    let mut spec = Spec::local(4, accounts, "pbft", FaultModel::Byzantine).unwrap();
    (spec.currencies, spec.wan, spec.test.account_keys) =
        (vec![("EUR".into(), 2)], wan, NonZeroU32::new(account_keys));
    let network = spec.write(folder.path()).unwrap();
    let mut validators = Processes::new(&binary, folder.path(), network.genesis.committee());
    let client = Client::new(network, Options::default()).unwrap();
    validators.start_all().unwrap();
    validators.wait_ready(&client, Duration::from_secs(120)).await.unwrap();

    let port = Host::free_on_loopback(1).unwrap()[0].port;
    let address = |member| format!("127.0.0.1:{}", port + member);
    let entry = |bic, member| {
        format!("[[banks]]\nbic = '{bic}'\naccounts.EUR = {member}\nadapter = 'http://{}'\n", address(member))
    };
    let (directory, began) =
        (["full_history = true\n", &entry("AAAADEFF", 0), &entry("BBBBFRPP", 1)].concat(), Instant::now());
    let start = async |member| {
        Arc::new(Bank::start(&binary, folder.path(), member, &address(member), &directory).await)
    };
    let mut banks = vec![start(0).await];
    println!("the adapter started in {:.1?}", began.elapsed());
    if iso {
        banks.push(start(1).await);
        tokio::spawn(accept_all(banks[1].clone()));
    }

    let before = Vec::from_iter(banks.iter().map(|bank| bank.processor_time()));
    let key = Arc::new(spec.test.key(TestKey::Account(AccountId(0))));
    let payee_key = Arc::new(spec.test.key(TestKey::Account(AccountId(5))));
    let (through, direct) = tokio::join!(
        offer(rate, seconds, || pay(banks[0].clone(), iso, accounts)),
        offer(DIRECT_RATE, seconds, || pay_directly(
            client.clone(),
            key.clone(),
            iso.then(|| payee_key.clone())
        )),
    );
    let gained = client.account(AccountId(1), None).await.unwrap().1.balance - spec.test.opening_balance;
    assert_eq!(gained, u64::from(rate * seconds), "the payee has one cent for each payment");
    println!("through the adapter: {through}\nby the Rust client:  {direct}");
    for ((bank, before), whose) in banks.iter().zip(before).zip(["payer", "payee"]) {
        println!(
            "the {whose}'s adapter took {:.0?} of processor time a payment",
            (bank.processor_time() - before) / (rate * seconds)
        );
    }
}

async fn offer<F: Future<Output = ()> + Send + 'static>(
    rate: u32,
    seconds: u32,
    pay: impl Fn() -> F,
) -> String {
    let (began, (note, mut noted)) = (Instant::now(), tokio::sync::mpsc::unbounded_channel());
    for nth in 0..rate * seconds {
        let (due, payment, note) = (began + Duration::from_secs(nth.into()) / rate, pay(), note.clone());
        if due > Instant::now() {
            sleep_until(due).await;
        }
        tokio::spawn(async move {
            payment.await;
            note.send(due.elapsed())
        });
    }
    drop(note);
    let mut waits = Vec::new();
    while noted.recv_many(&mut waits, usize::MAX).await > 0 {}
    let carried = waits.len() as f64 / began.elapsed().as_secs_f64();
    waits.sort();
    format!(
        "{carried:.0}/s, median {:.1?}, p99 {:.1?}",
        waits[waits.len() / 2],
        waits[waits.len() * 99 / 100]
    )
}

async fn pay(bank: Arc<Bank>, iso: bool, accounts: u32) {
    let key = uuid::Builder::from_random_bytes(rand::random()).into_uuid().to_string();
    if iso {
        let answer = bank.call("POST", MESSAGES, PAYMENT.replace("10.50", "0.01").replace(UETR, &key)).await;
        assert!(answer.contains("<TxSts>ACSC<"), "{answer}");
    } else {
        let from = 4 * (rand::random::<f64>().powi(4) * f64::from(accounts / 4)) as u32;
        let order = format!(r#"{{"from": {from}, "to": 1, "amount": "0.01", "currency": "EUR"}}"#);
        let answer = bank.call("PUT", &format!("/v1/payments/{key}"), order).await;
        assert!(answer.contains(r#""status":"settled""#), "{answer}");
    }
}

async fn accept_all(bank: Arc<Bank>) {
    let mut cursor = "0".to_string();
    loop {
        let page =
            bank.call("GET", &format!("/v1/iso20022/inbox?after={cursor}&wait=60"), String::new()).await;
        let page: Value = serde_json::from_str(&page).unwrap();
        cursor = page["cursor"].as_str().unwrap().into();
        for inbox_message in page["letters"].as_array().unwrap() {
            let (bank, answer) = (bank.clone(), ANSWER.replace(UETR, inbox_message["tag"].as_str().unwrap()));
            tokio::spawn(async move { bank.call("POST", MESSAGES, answer).await });
        }
    }
}

/// With the payee's key, it holds the amount, accepts it, and then reads the end as the payer must.
async fn pay_directly(client: Client, key: Arc<SecretKey>, payee_key: Option<Arc<SecretKey>>) {
    let mut line =
        Line::from(Transfer { from: AccountId(0), to: AccountId(5), amount: 1, reference: String::new() });
    if payee_key.is_some() {
        line.detail.operation = Operation::Hold { until: client.id_time() + Duration::from_secs(10) };
    }
    let submission = client.sign(&key, None, Action::Lines(vec![line.clone()]));
    assert!(client.submit(&submission, None).await.unwrap().outcomes()[0].is_success());
    if let Some((key, hold)) = payee_key.zip(submission.content.record_ids()[0]) {
        let answered = client.answer_hold(&*key, hold, Some(line), HoldAnswer::Accept(None)).await.unwrap();
        assert_eq!(answered.outcome, Outcome::Settled);
        assert_eq!(client.hold(hold).await.unwrap().state, HoldState::Accepted { amount: 1 });
    }
}
