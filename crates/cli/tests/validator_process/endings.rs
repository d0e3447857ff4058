//! How a validator ends, and whether its systemd unit then starts it again.

use std::borrow::Cow;
use std::os::fd::OwnedFd;

use switchyard_client::Network;
use switchyard_engine::wire::Message;
use switchyard_types::*;

use super::*;

fn is_restarted(status: Option<i32>) -> bool {
    let unit = include_str!("../../../../deploy/switchyard.service");
    let setting = |name| unit.lines().find_map(|line| line.strip_prefix(name)).unwrap();
    assert_eq!((setting("Restart="), setting("StartLimitIntervalSec=")), ("on-failure", "0"));
    let mut prevented = setting("RestartPreventExitStatus=").split(' ').map(|status| status.parse().ok());
    status != Some(0) && prevented.all(|prevented| prevented != status)
}

#[test]
fn sigterm_ends_a_start_that_takes_long() {
    let validator = Validator::among(1);
    let genesis = validator.net.path().join("genesis.json");
    fs::remove_file(&genesis).unwrap();
    assert!(Command::new("mkfifo").arg(&genesis).status().unwrap().success());
    let running = validator.start("");
    // This succeeds once the validator has begun to read its genesis, which then never comes.
    let flags = rustix::fs::OFlags::WRONLY | rustix::fs::OFlags::NONBLOCK;
    let _unwritten = eventually(|| rustix::fs::open(&genesis, flags, rustix::fs::Mode::empty()).ok());
    running.signal(Signal::TERM);
    assert_eq!(running.end().0, Some(0));
}

#[test]
fn signals_that_ask_for_a_reload_leave_it_running() {
    let validator = Validator::among(1);
    let running = validator.start("");
    validator.await_page("/readyz", "200 OK");
    [Signal::HUP, Signal::USR1, Signal::USR2].into_iter().for_each(|signal| running.signal(signal));
    assert_eq!(validator.transfer().end().0, Some(0));
    running.signal(Signal::QUIT);
    assert_eq!(running.end().0, Some(0));
}

#[test]
fn a_disk_that_is_full_at_the_start_is_tried_again() {
    let validator = Validator::among(1);
    let (status, log) = validator.start("ulimit -f 0;").end();
    assert!(is_restarted(status) && log.contains("File too large"), "{status:?}: {log}");
    let _running = validator.start("");
    validator.await_page("/readyz", "200 OK");
}

#[test]
fn the_data_of_another_network_is_not_tried_again() {
    let (validator, other) = (Validator::among(1), Validator::among(1));
    fs::remove_dir_all(validator.home.join("data")).unwrap();
    fs::rename(other.home.join("data"), validator.home.join("data")).unwrap();
    let (status, log) = validator.start("").end();
    assert!(!is_restarted(status) && log.contains("belongs to network"), "{status:?}: {log}");
}

#[test]
fn either_record_of_a_fork_keeps_it_down_even_if_empty() {
    let validator = Validator::among(1);
    for record in ["fork-in-epoch-1", "data/fork-in-epoch-7"] {
        fs::write(validator.home.join(record), "").unwrap();
        let (status, log) = validator.start("").end();
        assert!(!is_restarted(status) && log.contains("halted on a fork") && log.contains(record), "{log}");
        fs::remove_file(validator.home.join(record)).unwrap();
    }
}

/// Puts rival certificates in the place of a peer's frames, once the flag is set.
struct Rivals(Arc<AtomicBool>, std::iter::Cycle<std::vec::IntoIter<Vec<u8>>>);

impl Interposer for Rivals {
    fn receive<'a>(&mut self, _: ValidatorId, frame: &'a [u8]) -> Option<Cow<'a, [u8]>> {
        if self.0.load(Relaxed) { self.1.next().map(Cow::from) } else { Some(frame.into()) }
    }
}

fn rival_certificates(genesis: &Genesis) -> Vec<Vec<u8>> {
    let (epochs, test) = (EpochChain::new(genesis), genesis.test.unwrap());
    let epoch = epochs.current();
    let certificate = |mark: u8| {
        let header = Header {
            height: Height(1),
            epoch: epoch.config.number,
            state_root: Digest([mark; 32]),
            next_epoch: None,
            ..genesis.header()
        };
        let slot = Slot { kind: SEAL, round: Round(0), sequence: Sequence(1) };
        let statement = Statement { slot, subject: Digest([mark; 32]), claim: epoch.claim_of(&header) };
        let seal = |id| (id, epoch.sign(id, &test.key(TestKey::Validator(id)), statement).signature);
        let quorum = Quorum { statement, signatures: genesis.committee().validators().map(seal).collect() };
        Message::Proposals { epoch: epoch.config.number, proposals: Vec::new(), certificate: Some(quorum) }
            .encode()
            .to_vec()
    };
    vec![certificate(1), certificate(2)]
}

#[test]
fn a_validator_that_has_seen_a_fork_does_not_start_again_even_without_its_data() {
    let (validator, forked) = (Validator::among(2), Arc::<AtomicBool>::default());
    let rivals = rival_certificates(&Network::load(validator.net.path()).unwrap().genesis);
    let halting = validator.embed(Rivals(forked.clone(), rivals.into_iter().cycle()));
    let _peer = validator.start("cd ../validator-1;");
    validator.await_page("/readyz", "200 OK");
    forked.store(true, Relaxed);
    eventually(|| halting.is_finished().then_some(()));
    assert!(matches!(halting.join().unwrap(), Err(NodeError::Halted(switchyard_engine::Halt::Fork { .. }))));

    let evidence: [Certificate; 2] =
        borsh::from_slice(&fs::read(validator.home.join("data/fork-in-epoch-1")).unwrap()).unwrap();
    assert_ne!(evidence[0].statement, evidence[1].statement);
    validator.assert_refuses(2, "halted on a fork");
    fs::remove_dir_all(validator.home.join("data")).unwrap();
    validator.assert_refuses(2, "halted on a fork");
}

#[test]
fn it_ends_although_nobody_reads_what_it_writes() {
    let validator = Validator::among(1);
    let start = |preamble: &str| {
        let (unread, full) = std::os::unix::net::UnixStream::pair().unwrap();
        full.set_nonblocking(true).unwrap();
        while (&full).write(&[0]).is_ok() {}
        full.set_nonblocking(false).unwrap();
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("{preamble} exec \"$0\" node --config config.toml --json >&2"), BINARY]);
        (Running(shell.current_dir(&validator.home).stderr(OwnedFd::from(full)).spawn().unwrap()), unread)
    };
    let (mut failing, _unread) = start("ulimit -f 1;");
    assert_eq!(eventually(|| failing.0.try_wait().unwrap()).code(), Some(1));
    let (mut running, _unread) = start("");
    validator.await_page("/readyz", "200 OK");
    running.signal(Signal::TERM);
    assert_eq!(eventually(|| running.0.try_wait().unwrap()).code(), Some(0));
}

#[test]
fn a_failing_disk_may_pass_and_a_forbidden_one_does_not() {
    use std::io::ErrorKind::*;
    let may_pass = |cause: std::io::ErrorKind| {
        NodeError::File { action: "write", path: "data".into(), cause: cause.into() }.may_pass()
    };
    assert_eq!([ReadOnlyFilesystem, PermissionDenied].map(may_pass), [true, false]);
}

/// The pid file stands in for any room that a start frees: it cannot be written until the drafts are gone.
#[test]
#[cfg(target_os = "linux")]
fn a_start_prunes_before_it_needs_room_for_its_pid_file() {
    let validator = Validator::among(1);
    let config = validator.home.join("config.toml");
    let text = fs::read_to_string(&config).unwrap();
    fs::write(config, text.replace("pid = \"pid\"", "pid = \"data/pid.draft\"")).unwrap();
    std::os::unix::fs::symlink("/dev/full", validator.home.join("data/pid.draft")).unwrap();
    let _running = validator.start("");
    validator.await_page("/readyz", "200 OK");
    assert!(!validator.home.join("data/pid.draft").is_symlink());
}

#[test]
fn it_reports_to_the_watchdog_of_its_unit() {
    let validator = Validator::among(1);
    let systemd = std::os::unix::net::UnixDatagram::bind(validator.home.join("notify")).unwrap();
    systemd.set_read_timeout(Some(PATIENCE)).unwrap();
    let _running = validator.start("export NOTIFY_SOCKET=\"$PWD/notify\";");
    for _ in 0..3 {
        let mut report = [0; 64];
        let length = systemd.recv(&mut report).unwrap();
        assert_eq!(&report[..length], b"READY=1\nWATCHDOG=1\n");
    }
}
