//! Whether the probes, the metrics, the alerts and `status` tell the truth.

use switchyard_harness::ports::Host;
use switchyard_types::Time;
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_client::HealthClient;

use super::*;

impl Validator {
    #[track_caller]
    fn await_grpc_health(&self, wanted: ServingStatus) {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let check = async || {
            let endpoint = tonic::transport::Endpoint::new(format!("http://{}", self.listen.api)).unwrap();
            let reply = HealthClient::new(endpoint.connect_lazy()).check(HealthCheckRequest::default()).await;
            reply.ok().filter(|reply| reply.get_ref().status() == wanted)
        };
        eventually(|| runtime.block_on(check()));
    }
}

#[test]
fn grpc_health_follows_the_quorum() {
    let validator = Validator::among(2);
    let (_running, peer) = (validator.start(""), validator.start("cd ../validator-1;"));
    validator.await_grpc_health(ServingStatus::Serving);
    drop(peer);
    validator.await_grpc_health(ServingStatus::NotServing);
    assert_eq!(validator.run("status").0, Some(3));
}

struct Trap(Arc<AtomicBool>);

impl Interposer for Trap {
    fn deadline(&self) -> Time {
        while self.0.load(Relaxed) {
            std::thread::park();
        }
        Time(u64::MAX)
    }
}

#[test]
fn a_hung_consensus_thread_shows_everywhere() {
    let (validator, sprung) = (Validator::among(1), Arc::<AtomicBool>::default());
    validator.embed(Trap(sprung.clone()));
    validator.await_grpc_health(ServingStatus::Serving);
    sprung.store(true, Relaxed);
    validator.await_page("/livez", "503");
    validator.await_page("/metrics", "switchyard_alive 0");
    validator.await_grpc_health(ServingStatus::NotServing);
    let (status, text) = validator.run("status");
    assert!(status == Some(3) && text.contains("validator 0 has hung"), "{text}");
}

#[test]
fn a_probe_takes_the_place_of_a_silent_connection() {
    let validator = Validator::among(1);
    let _running = validator.start("");
    validator.await_page("/livez", "200 OK");
    let connect = |_| TcpStream::connect(validator.listen.http).unwrap();
    let mut silent: Vec<_> = (0..300).map(connect).collect();
    assert!(validator.ask("GET /livez").unwrap().contains("200 OK"));
    assert_eq!(silent[0].read(&mut [0]).unwrap(), 0);
    // Had the probe waited for their time to run out, this one would be closed too.
    silent[60].set_nonblocking(true).unwrap();
    assert_eq!(silent[60].read(&mut [0]).unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
}

#[test]
fn a_cloned_validator_is_named() {
    let validator = Validator::among(2);
    let (original, clone) = (validator.net.path().join("validator-1"), validator.net.path().join("clone"));
    assert!(Command::new("cp").arg("-a").args([&original, &clone]).status().unwrap().success());
    let (path, listen) = (clone.join("config.toml"), Host::free_on_loopback(1).unwrap()[0].listen());
    let config = Config { listen, ..Config::load(&path).unwrap() };
    fs::remove_file(&path).unwrap();
    config.create(&path).unwrap();
    let _running = ["", "cd ../validator-1;", "cd ../clone;"].map(|preamble| validator.start(preamble));
    validator.await_page("/metrics", "switchyard_cloned_peers 1");
    assert!(validator.run("status").1.contains("two processes hold the key of validator 1"));
}

#[test]
fn the_room_on_its_disk_is_a_metric() {
    let validator = Validator::among(1);
    let _running = validator.start("");
    let page = validator.await_page("/metrics", "switchyard_disk_size_bytes{folder=\"data\"}");
    let [free, size] = ["free", "size"].map(|what| {
        let name = format!("switchyard_disk_{what}_bytes{{folder=\"data\"}} ");
        page.lines().find_map(|line| line.strip_prefix(&name)?.parse::<f64>().ok()).unwrap()
    });
    assert!(0.0 < free && free < size, "{free} of {size}");
}

#[test]
#[ignore = "needs promtool"]
fn prometheus_accepts_the_metrics_and_the_alerts_fire() {
    let validator = Validator::among(2);
    let _running = ["", "cd ../validator-1;"].map(|preamble| validator.start(preamble));
    validator.await_page("/readyz", "200 OK");
    assert_eq!(validator.transfer().end().0, Some(0));
    let reply = validator.await_page("/metrics", "switchyard_transfers_total 1\n");
    let page = validator.net.path().join("metrics");
    fs::write(&page, reply.split_once("\r\n\r\n").unwrap().1).unwrap();
    let cases = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/validator_process/alerts.yml");
    let adapters = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/validator_process/adapter-alerts.yml");
    for arguments in [&["check", "metrics"][..], &["test", "rules", cases, adapters]] {
        let output =
            Command::new("promtool").args(arguments).stdin(fs::File::open(&page).unwrap()).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
}
