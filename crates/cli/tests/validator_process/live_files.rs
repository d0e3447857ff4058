//! Changes to a validator's files that it takes while it runs.

use super::*;

const BALANCE: &str = "balance 0 --timeout 1";

/// It has a certificate that the network's folder trusts, and admits no client yet.
fn with_tls() -> Validator {
    let validator = Validator::among(1);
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
        ("config.toml", "verifiers =", "buffer_cap_mib = 512\nverifiers =", "needs a restart"),
    ] {
        validator.edit(file, |text| text.replace(from, to));
        validator.await_output("status", 0, words);
        validator.await_page("/metrics", "switchyard_files_not_in_force 1");
        validator.edit(file, |text| text.replace(to, from));
        validator.await_page("/metrics", "switchyard_files_not_in_force 0");
    }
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
