//! Times many institutions that follow their feeds through a few observers, each with a certificate of its own:
//! `cargo run --release -p switchyard --example institution_feeds -- --binary target/release/switchyard --wan wan5.toml`.
//!
//! A whole client checks two sets of signatures for each commit, which a thousand cannot do on one machine. So most followers make
//! the same calls, and check only the rows against their headers. A wait runs from when the first follower had the block.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use switchyard_api::RowsRequest;
use switchyard_client::*;
use switchyard_harness::ports::Host;
use switchyard_harness::processes::Processes;
use switchyard_harness::testnet::Spec;
use switchyard_node::tls::{KeySource, write_identity};
use switchyard_types::{
    AccountId, BankNames, FaultModel, Finality, Height, InstitutionId, InstitutionPost, InstitutionRow,
    RegistryChange, RegistryMotion, RegistryOrder, RowsProof, ValidatorId,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const VALIDATORS: u16 = 4;
const WARM_UP: Duration = Duration::from_secs(8);

#[derive(Parser)]
struct Args {
    #[arg(long)]
    binary: PathBuf,
    #[arg(long)]
    wan: Option<PathBuf>,
    #[arg(long, default_value_t = 1000)]
    institutions: u16,
    /// So many of them use the whole client
    #[arg(long, default_value_t = 50)]
    whole: u16,
    #[arg(long, default_value_t = 3)]
    observers: usize,
    #[arg(long, default_value_t = 20_000)]
    rate: u32,
    #[arg(long, default_value_t = 20)]
    seconds: u64,
}

/// When a follower had a block, and how many rows that had for it.
type Arrivals = Arc<Mutex<Vec<(Height, Instant, usize)>>>;

fn bic(number: u16) -> String {
    format!("BANK{number:04}XXX")
}

fn credentials(folder: &Path, number: u16) -> Credentials {
    let [certificate, key] = ["pem", "key"].map(|kind| folder.join(format!("bank-{number}.{kind}")));
    Credentials { certificate, key, ..Credentials::in_folder(folder) }
}

fn processor_seconds(pid: u32) -> f64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    status.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap() / 100.0).sum()
}

/// Institution `n` has account `n - 1`.
async fn enrol(client: &Client, folder: &Path, count: u16) {
    let (keys, overseer) = (client.network().genesis.test.unwrap(), ValidatorId(0));
    let motion = RegistryMotion { number: 0, change: RegistryChange::Overseer { member: Some(overseer) } };
    let motion = RegistryOrder::Move(client.approved_by_all(motion).unwrap());
    client.change_registry(&keys, overseer, motion).await.unwrap();
    let enrol = async |number: u16| {
        let (member, names) = (
            ValidatorId(number % VALIDATORS),
            BankNames { bics: vec![bic(number)], clearing_ids: Vec::new() },
        );
        client.change_registry(&keys, overseer, RegistryOrder::Enrol { member, names }).await.unwrap();
    };
    stream::iter(0..count).for_each_concurrent(200, enrol).await;
    let registry = client.registry().await.unwrap();
    let open = async |number: u16| {
        let Credentials { certificate, key, .. } = credentials(folder, number);
        write_identity(&certificate, &key, "bank", &[], KeySource::Random).unwrap();
        let post = InstitutionPost {
            accounts: vec![AccountId(number.into())],
            adapter: Some("http://127.0.0.1:1".into()),
            adapter_certificates: None,
            client_certificates: Some(vec![certificate_fingerprint(&certificate).unwrap()]),
        };
        let (institution, record) = registry.named(&bic(number)).unwrap();
        client
            .change_registry(&keys, record.member, RegistryOrder::Post { institution, post })
            .await
            .unwrap();
    };
    stream::iter(0..count).for_each_concurrent(200, open).await;
}

async fn follow_whole(client: Client, member: ValidatorId, from: Height, arrivals: Arrivals) {
    let mut feed = client.feed(Holder::Member(member), from, None, None).await.unwrap();
    loop {
        let (first, run) = (feed.next_height(), feed.next().await.unwrap().unwrap());
        let rows = |height| run.iter().find(|its| its.height == height).map_or(0, |its| its.rows.len());
        arrivals
            .lock()
            .extend((first.0..feed.next_height().0).map(Height).map(|its| (its, Instant::now(), rows(its))));
    }
}

async fn follow_lightly(client: Client, id: InstitutionId, mut next: Height, arrivals: Arrivals) {
    let mut api = client.for_bulk().api(client.observers().next().unwrap()).unwrap();
    loop {
        let nonce = rand::random::<[u8; 16]>().to_vec().into();
        let request = RowsRequest { from_height: next.0, until_height: u64::MAX, waits: true, nonce };
        let Ok(reply) = api.get_rows(request).await.map(tonic::Response::into_inner) else {
            tokio::time::sleep(Duration::from_millis(100)).await;
            continue;
        };
        let finality = borsh::from_slice::<Finality>(&reply.finality).ok();
        for block in reply.blocks {
            let header = finality.as_ref().and_then(|its| its.header(next).cloned());
            let header = header.unwrap_or_else(|| borsh::from_slice(&block.header).unwrap());
            assert!(borsh::from_slice::<RowsProof>(&block.proof).unwrap().proves(&block.rows, id, &header));
            arrivals.lock().push((next, Instant::now(), InstitutionRow::all_in(&block.rows).unwrap().len()));
            next = next.next();
        }
    }
}

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

#[tokio::main(worker_threads = 8)]
async fn main() {
    switchyard_server::files::allow_many_files();
    let (args, root) = (Args::parse(), tempfile::tempdir().unwrap());
    let (folder, binary) = (root.path(), std::path::absolute(&args.binary).unwrap());
    let spec =
        Spec::local(VALIDATORS.into(), args.institutions.into(), "pbft", FaultModel::Byzantine).unwrap();
    Spec { wan: args.wan, ..spec }.write_with_tls(folder).unwrap();
    let network = Network::load(folder).unwrap();
    let (client, mut validators) = (
        Client::new(network.clone(), Options::default()).unwrap(),
        Processes::new(&binary, folder, network.committee()),
    );
    validators.start_all().unwrap();
    validators.wait_ready(&client, Duration::from_secs(60)).await.unwrap();
    enrol(&client, folder, args.institutions).await;
    let run = |line: String| {
        let mut command = Command::new(&binary);
        Running(
            command
                .args(line.split(' '))
                .current_dir(folder)
                .env("SWITCHYARD_NET", ".")
                .stderr(Stdio::null())
                .spawn()
                .unwrap(),
        )
    };
    let observe = |(number, host): (usize, Host)| {
        let (listen, home) = (host.listen(), folder.join(format!("observer-{number}")));
        create_folder(&home).unwrap();
        for (from, to) in [("api-ca.pem", "api.pem"), ("api.key", "api.key"), ("client.pem", "clients.pem")] {
            std::fs::copy(folder.join(from), home.join(to)).unwrap();
        }
        let line = format!(
            "observer --dir observer-{number} --sponsors 0,1,2,3 --listen-api {} --listen-http {}",
            listen.api, listen.http
        );
        (listen.api.to_string(), run(line))
    };
    let observers =
        Vec::from_iter(Host::free_on_loopback(args.observers).unwrap().into_iter().enumerate().map(observe));
    tokio::time::sleep(Duration::from_secs(3)).await;

    let (registry, from) =
        (client.registry().await.unwrap(), client.latest_header().await.unwrap().height.next());
    let mut followers = Vec::new();
    for number in 0..args.institutions {
        let own = Network { tls: Some(credentials(folder, number)), roster: None, ..network.clone() };
        let own =
            own.through([&observers[usize::from(number) % observers.len()].0]).for_institution(&bic(number));
        let (bank, arrivals) = (Client::new(own, Options::default()).unwrap(), Arrivals::default());
        let (id, record) = registry.named(&bic(number)).unwrap();
        let task = match number < args.whole {
            true => tokio::spawn(follow_whole(bank, record.member, from, arrivals.clone())),
            false => tokio::spawn(follow_lightly(bank, id, from, arrivals.clone())),
        };
        followers.push((task, arrivals));
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    let mut bench = run(format!(
        "bench --rate {} --warm-up {} --seconds {}",
        args.rate,
        WARM_UP.as_secs() - 2,
        args.seconds + 4
    ));
    tokio::time::sleep(WARM_UP).await;
    let pids = observers
        .iter()
        .map(|(_, its)| its.0.id())
        .chain(client.validators().flat_map(|its| validators.pid(its)));
    let pids = Vec::from_iter(pids);
    let mark = async || {
        (
            client.latest_header().await.unwrap().height,
            Vec::from_iter(pids.iter().copied().map(processor_seconds)),
        )
    };
    let (first, before) = mark().await;
    tokio::time::sleep(Duration::from_secs(args.seconds)).await;
    let (last, after) = mark().await;
    tokio::task::block_in_place(|| bench.0.wait()).unwrap();

    let timed = |(_, arrivals): &(_, Arrivals)| {
        Vec::from_iter(arrivals.lock().iter().copied().filter(|its| first < its.0 && its.0 <= last))
    };
    let (all, mut earliest) =
        (Vec::from_iter(followers.iter().map(timed)), HashMap::<Height, Instant>::new());
    assert!(
        all.iter().all(|its| its.len() as u64 == last.0 - first.0),
        "a follower has fallen behind for good"
    );
    all.iter().flatten().for_each(|&(height, at, _)| {
        _ = earliest.entry(height).and_modify(|its| *its = at.min(*its)).or_insert(at)
    });
    let waits = |own: &[Vec<(Height, Instant, usize)>]| {
        let mut waits = Vec::from_iter(own.iter().flatten().map(|(height, at, _)| *at - earliest[height]));
        waits.sort();
        [50, 99].map(|percent| waits[waits.len() * percent / 100])
    };
    let (whole, light) = all.split_at(args.whole.into());
    let worst = all.chunks(1).map(|own| waits(own)[1]).max().unwrap();
    let rows: usize = all.iter().flatten().map(|its| its.2).sum();
    println!("{} blocks and {} rows a second", (last.0 - first.0) / args.seconds, rows as u64 / args.seconds);
    println!(
        "p50 and p99: {:.0?} for whole clients, {:.0?} for the others, and a p99 of {worst:.0?} for the worst",
        waits(whole),
        waits(light)
    );
    let cores = Vec::from_iter(
        before.iter().zip(after).map(|(before, after)| (after - before) / args.seconds as f64),
    );
    println!(
        "cores: {:.2?} for the observers, {:.2?} for the validators",
        &cores[..args.observers],
        &cores[args.observers..]
    );
}
