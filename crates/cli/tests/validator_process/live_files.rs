//! Changes to a validator's files that it takes while it runs.

use switchyard_node::tls::{KeySource, write_identity};

use super::*;

const BALANCE: &str = "balance 0 --timeout 1";

/// It has a certificate that the network's folder trusts, and admits no client yet.
fn with_tls() -> Validator {
    add_tls(Validator::among(1))
}

fn add_tls(validator: Validator) -> Validator {
    let section = "[api_tls]\ncertificate = 'api.pem'\nkey = 'api.key'\nclient_authority = 'clients.pem'\n";
    validator.edit("config.toml", |text| text + section);
    reissue(&validator);
    fs::copy(validator.home.join("api.pem"), validator.home.join("clients.pem")).unwrap();
    assert_eq!(validator.run("keygen --client-tls .").0, Some(0));
    trust(&validator);
    validator
}

fn reissue(validator: &Validator) {
    assert_eq!(validator.run("keygen --api-tls validator-0 --host moved.invalid").0, Some(0));
}

fn trust(validator: &Validator) {
    fs::copy(validator.home.join("api.pem"), validator.net.path().join("api-ca.pem")).unwrap();
}

fn admit(validator: &Validator) {
    validator.edit("clients.pem", |text| {
        text + &fs::read_to_string(validator.net.path().join("client.pem")).unwrap()
    });
}

impl Validator {
    fn edit(&self, file: &str, change: impl FnOnce(String) -> String) {
        let path = self.home.join(file);
        fs::write(&path, change(fs::read_to_string(&path).unwrap())).unwrap();
    }

    #[track_caller]
    fn await_output(&self, line: &str, status: i32, words: &str) {
        eventually(|| {
            Some(self.run(line)).filter(|(code, text)| *code == Some(status) && text.contains(words))
        });
    }
}

#[test]
fn a_client_is_admitted_and_a_certificate_replaced_without_a_restart() {
    let validator = with_tls();
    let _running = validator.start("");
    validator.await_output(BALANCE, 3, "does not admit this client");
    admit(&validator);
    validator.await_output(BALANCE, 0, "");
    reissue(&validator);
    validator.await_output(BALANCE, 3, "not in api-ca.pem");
    trust(&validator);
    validator.await_output(BALANCE, 0, "");
    validator.await_output("keygen --api-tls validator-0 --host moved.invalid:7401", 2, "without a port");
}

/// Clients try a validator's listed address under their own list of authorities, even if its member has posted a certificate.
#[test]
fn a_client_that_distrusts_the_validator_is_not_counted_as_refused() {
    let validator = with_tls();
    admit(&validator);
    reissue(&validator);
    let _running = validator.start("");
    validator.await_output(BALANCE, 3, "not in api-ca.pem");
    trust(&validator);
    validator.await_output(BALANCE, 0, "");
    let metrics = validator.await_page("/metrics", "not_admitted");
    assert!(metrics.contains("switchyard_api_refusals_total{cause=\"not_admitted\"} 0\n"), "it was counted");
}

#[test]
fn the_only_client_is_shut_out_and_is_admitted_again_however_the_list_is_saved() {
    let validator = with_tls();
    let read = |path: PathBuf| fs::read_to_string(path).unwrap();
    let (client, other) =
        (read(validator.net.path().join("client.pem")), read(validator.home.join("api.pem")));
    validator.edit("clients.pem", |_| client.clone());
    let _running = validator.start("");
    validator.await_output(BALANCE, 0, "");
    for (without, with) in [
        ("", format!("\u{feff}{}", client.replace('\n', "\r\n"))),
        (
            &format!("# {}{client}", other.trim_end()).replace('\n', "\n# "),
            format!("{}{client}", other.trim_end()),
        ),
        ("\n", format!("  {}", client.replace('\n', "\n  "))),
    ] {
        validator.edit("clients.pem", |_| without.into());
        validator.await_output(BALANCE, 3, "does not admit this client");
        validator.edit("clients.pem", |_| with);
        validator.await_output(BALANCE, 0, "");
    }
}

#[test]
fn a_change_that_cannot_be_taken_is_reported_and_the_old_settings_stay() {
    let validator = with_tls();
    admit(&validator);
    let _running = validator.start("");
    validator.await_page("/readyz", "200 OK");
    for (file, from, to, words) in [
        ("clients.pem", "-----\nMI", "-----\nXX", "`api_tls.client_authority`"),
        ("config.toml", "peers = [", "peers = ['a.invalid:1',", "lists 2 addresses"),
        ("config.toml", "peers = [", "peers = ['a.invalid',", "not host:port"),
        ("config.toml", "verifiers =", "buffer_cap_mib = 512\nverifiers =", "needs a restart"),
    ] {
        validator.edit(file, |text| text.replace(from, to));
        validator.await_output("status", 0, words);
        validator.await_page("/metrics", "switchyard_files_not_in_force 1");
        validator.edit(file, |text| text.replace(to, from));
        validator.await_page("/metrics", "switchyard_files_not_in_force 0");
    }
}

impl Validator {
    /// Gives the network's folder a client of a new authority, which expires in a week. Returns the authority's
    /// certificate, and a list that revokes the client.
    fn issue_client(&self) -> (String, String) {
        use rcgen::*;
        let (now, week) = (std::time::SystemTime::now(), Duration::from_secs(7 * 24 * 60 * 60));
        let (mut authority, mut client) = (CertificateParams::default(), CertificateParams::default());
        authority.distinguished_name.push(DnType::CommonName, "bank");
        (authority.is_ca, authority.not_after) =
            (IsCa::Ca(BasicConstraints::Unconstrained), (now + week).into());
        let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap()).unwrap();
        client.serial_number = Some(7.into());
        let key = KeyPair::generate().unwrap();
        let chain = client.signed_by(&key, &authority).unwrap().pem() + &authority.pem();
        fs::write(self.net.path().join("client.pem"), chain).unwrap();
        fs::write(self.net.path().join("client.key"), key.serialize_pem()).unwrap();
        let entry = RevokedCertParams {
            serial_number: 7.into(),
            revocation_time: now.into(),
            reason_code: None,
            invalidity_date: None,
        };
        let list = CertificateRevocationListParams {
            this_update: now.into(),
            next_update: (now + week).into(),
            crl_number: 1.into(),
            issuing_distribution_point: None,
            revoked_certs: vec![entry],
            key_identifier_method: KeyIdMethod::Sha256,
        };
        (authority.pem(), list.signed_by(&authority).unwrap().pem().unwrap())
    }
}

#[test]
fn a_running_client_is_shut_out_when_revoked_and_comes_back_with_renewed_files() {
    use switchyard_client::{Client, Network, Options};
    let (validator, runtime) = (with_tls(), tokio::runtime::Runtime::new().unwrap());
    let (authority, revocation) = validator.issue_client();
    validator.edit("clients.pem", |_| authority);
    let (_running, _context) = (validator.start(""), runtime.enter());
    let options = Options { only: None, timeout: Duration::from_secs(1) };
    let client = Client::new(Network::load(validator.net.path()).unwrap(), options).unwrap();
    let read = || runtime.block_on(client.latest_header());
    eventually(|| read().ok());

    validator.edit("clients.pem", |text| text + &revocation);
    eventually(|| read().err().filter(|error| error.to_string().contains("is revoked")));

    reissue(&validator);
    trust(&validator);
    validator.edit("clients.pem", |text| text + &validator.issue_client().0);
    eventually(|| read().ok());
}

/// A reader is refused a transfer, and asks for a statement, which ends with this `status` and these `words`. Neither makes a block.
fn serve_a_reader(version: FormatVersion, status: i32, words: &str) -> (Validator, Running) {
    let validator = add_tls(Validator::in_version(version, 1));
    fs::write(validator.home.join("readers.pem"), validator.issue_client().0).unwrap();
    validator.edit("config.toml", |text| text + "reader_authority = 'readers.pem'\n");
    let running = validator.start("");
    validator.await_output(BALANCE, 0, "");
    if version < FormatVersion::NEWEST {
        // It announces the newest version unasked, which makes a block.
        validator.await_page("/status.json", "\"ready\":[0]");
    }
    let before = validator.run("balance 0");

    let (code, text) = validator.run("transfer --from 0 --to 1 --amount 5");
    assert!(code != Some(0) && text.contains("read_only"), "{text}");
    validator.await_output("statement --member 0 --since 2020-01-01 --until now --timeout 1", status, words);
    assert_eq!(validator.run("balance 0"), before);
    (validator, running)
}

#[test]
fn before_version_4_a_reader_is_told_that_it_cannot_close_a_period() {
    serve_a_reader(FormatVersion::V3, 3, "may only read");
}

#[test]
fn a_reader_reads_but_does_not_pay_and_its_authoritys_expiry_is_announced() {
    let (validator, _running) = serve_a_reader(FormatVersion::NEWEST, 0, "");
    for file in ["`api_tls.reader_authority`", "client.pem"] {
        validator.await_output(
            "status",
            0,
            &format!("{file}, the certificate of `CN=bank` expires within 7 days"),
        );
    }
    validator.await_page("/metrics", "switchyard_client_authority_valid_seconds 60");
}

#[test]
fn a_peers_new_address_is_dialled_without_a_restart() {
    let (validator, moved) = (Validator::among(2), TcpListener::bind("127.0.0.1:0").unwrap());
    let _running = validator.start("");
    validator.await_page("/status.json", "no link to validator 1");
    let old = &Config::load(&validator.home.join("config.toml")).unwrap().peers[1];
    validator.edit("config.toml", |text| text.replace(old, &moved.local_addr().unwrap().to_string()));
    moved.set_nonblocking(true).unwrap();
    eventually(|| moved.accept().ok());
}

#[test]
fn with_an_expired_certificate_it_is_not_ready_until_that_is_replaced() {
    let validator = with_tls();
    admit(&validator);
    let (key, mut expired) =
        (rcgen::KeyPair::generate().unwrap(), rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap());
    expired.not_after = rcgen::date_time_ymd(2001, 1, 1);
    validator.edit("api.pem", |_| expired.self_signed(&key).unwrap().pem());
    validator.edit("api.key", |_| key.serialize_pem());
    trust(&validator);
    let _running = validator.start("");
    assert!(validator.await_page("/readyz", "certificate: ").contains("503"));
    validator.await_page("/metrics", "switchyard_certificate_valid_seconds 0");
    validator.await_output("status", 3, "expired");
    reissue(&validator);
    validator.await_page("/readyz", "200 OK");
}

#[test]
fn the_access_log_and_the_metrics_show_who_was_served_and_who_was_refused() {
    let (validator, subject) = (with_tls(), "teller\"}\n{\"message\":\"stopped");
    let [certificate, key] = ["client.pem", "client.key"].map(|name| validator.net.path().join(name));
    [&certificate, &key].iter().for_each(|path| fs::remove_file(path).unwrap());
    write_identity(&certificate, &key, subject, &[], KeySource::Random).unwrap();
    let running = validator.start("");
    validator.await_output(BALANCE, 3, "does not admit this client");
    admit(&validator);
    validator.await_output(BALANCE, 0, "");
    for _ in 0..3 {
        assert_eq!(validator.transfer().end().0, Some(0));
    }
    assert_eq!(validator.run("receipt --from 0 --name never").0, Some(1));
    let metrics = validator.await_page("/metrics", "\nswitchyard_oldest_height 1");
    let is_zero =
        |cause| metrics.contains(&format!("switchyard_api_refusals_total{{cause=\"{cause}\"}} 0\n"));
    assert_eq!(["not_admitted", "not_found", "bad_signature"].map(is_zero), [false, false, true]);

    running.signal(Signal::TERM);
    let (_, log) = running.end();
    let lines =
        Vec::from_iter(log.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap()));
    assert_eq!(lines.iter().filter(|line| line["message"] == "stopped").count(), 1);
    let with =
        |field: &'static str, value: &'static str| lines.iter().filter(move |line| line[field] == value);
    let stranger = with("outcome", "not_admitted").next().expect(&log);
    assert!(stranger["from"] == "127.0.0.1" && stranger["client"].is_null(), "{stranger}");
    let refused = with("outcome", "not_found").next().expect(&log);
    assert!(refused["client"].as_str().unwrap().starts_with(&format!("CN={subject} ")), "{refused}");
    assert_eq!(
        refused["certificate"],
        switchyard_client::certificate_fingerprint(&certificate).unwrap().to_string()
    );
    let paid =
        with("call", "submission").chain(with("call", "Submit")).filter(|line| line["outcome"] == "ok");
    assert!(paid.map(|line| line["count"].as_u64().unwrap()).sum::<u64>() >= 3, "{log}");
}

#[test]
fn a_client_is_shut_out_whatever_is_wrong_with_the_other_files() {
    let validator = with_tls();
    let _running = validator.start("");
    for (file, from, to) in [
        ("config.toml", "peers = [", "peers = ['a.invalid:1',"),
        ("config.toml", "verifiers =", "verifiers = ="),
        ("api.key", "-----\nMI", "-----\n!!"),
    ] {
        admit(&validator);
        validator.await_output(BALANCE, 0, "");
        validator.edit(file, |text| text.replace(from, to));
        validator.await_page("/metrics", "switchyard_files_not_in_force 1");
        validator.edit("clients.pem", |_| String::new());
        validator.await_output(BALANCE, 3, "does not admit this client");
        validator.edit(file, |text| text.replace(to, from));
        validator.await_page("/metrics", "switchyard_files_not_in_force 0");
    }
}

fn expired_certificate(name: &str) -> String {
    let mut parameters = rcgen::CertificateParams::default();
    parameters.distinguished_name.push(rcgen::DnType::CommonName, name);
    parameters.not_after = rcgen::date_time_ymd(2001, 1, 1);
    parameters.self_signed(&rcgen::KeyPair::generate().unwrap()).unwrap().pem()
}

#[test]
fn notices_of_expiry_hide_no_failed_change_from_status() {
    let validator = with_tls();
    admit(&validator);
    let expired = String::from_iter((0..5).map(|number| expired_certificate(&format!("old {number}"))));
    fs::write(validator.home.join("readers.pem"), &expired).unwrap();
    validator.edit("clients.pem", |text| text + &expired);
    validator.edit("config.toml", |text| text + "reader_authority = 'readers.pem'\n");
    let _running = validator.start("");
    validator.await_output("status", 0, "`CN=old 0` has expired");
    validator.edit("clients.pem", |text| text + "-----BEGIN X509 CRL-----\n");
    validator.await_output("status", 0, "is not in force");
}

#[test]
fn an_expired_spare_in_its_chain_is_named_and_leaves_it_ready() {
    let validator = with_tls();
    admit(&validator);
    validator.edit("api.pem", |text| text + &expired_certificate("older root"));
    let _running = validator.start("");
    validator.await_output(BALANCE, 0, "");
    validator.await_page("/readyz", "200 OK");
    validator.await_output(
        "status",
        0,
        "`api_tls.certificate`, the certificate of `CN=older root` has expired",
    );
}
