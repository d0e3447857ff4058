//! A network with TLS, and institutions that have nothing but their own certificates.

use switchyard_client::{Client, Network, Options};
use switchyard_harness::processes::Processes;
use switchyard_harness::testnet::Spec;

use crate::fixture::{BINARY, Folder, Net, PATIENCE};

/// Starts nothing. The folder's own certificate is a member's.
pub fn with_tls(spec: &Spec) -> Net {
    let folder = Folder::new();
    let network = spec.write_with_tls(&folder.path("")).unwrap();
    Net { processes: Processes::new(BINARY.as_ref(), &folder.path(""), network.committee()), folder }
}

/// Makes the folder `dir` of an observer, with TLS that admits no client.
pub fn prepare_observer(folder: &Folder, dir: &str) {
    std::fs::create_dir(folder.path(dir)).unwrap();
    for (from, to) in [("api-ca.pem", "api.pem"), ("api.key", "api.key")] {
        std::fs::copy(folder.path(from), folder.path(dir).join(to)).unwrap();
    }
    folder.write(&format!("{dir}/clients.pem"), "");
}

/// Makes the `--net` folder of a bank, which is named after its BIC.
pub fn prepare_bank(folder: &Folder, bic: &str) {
    std::fs::create_dir(folder.path(bic)).unwrap();
    for file in ["genesis.json", "network.toml", "api-ca.pem"] {
        std::fs::copy(folder.path(file), folder.path(bic).join(file)).unwrap();
    }
    folder.run(&format!("keygen --client-tls {bic}")).done();
}

/// The options with which a bank runs a command.
pub fn as_bank(bic: &str) -> String {
    format!("--net {bic} --as-institution {bic}")
}

/// Opens the record of a bank that has been enrolled.
pub fn open(folder: &Folder, bic: &str, account: u32, adapter: &str) {
    let certificates = format!("--client-certificates {bic}/client.pem");
    folder
        .run(&format!(
            "institution post {bic} --accounts {account} --adapter http://{adapter} {certificates}"
        ))
        .done();
    await_admission(folder, bic, true);
}

pub fn enrol(folder: &Folder, bic: &str, account: u32, adapter: &str) {
    prepare_bank(folder, bic);
    folder.run(&format!("institution enrol --bics {bic} --sponsor {}", account % 4)).done();
    open(folder, bic, account, adapter);
}

/// Until each of the first three validators admits the bank, or refuses its certificate.
#[track_caller]
pub fn await_admission(folder: &Folder, bic: &str, is_admitted: bool) {
    let began = std::time::Instant::now();
    for validator in 0..3 {
        loop {
            let ran =
                folder.run(&format!("institution list {} --validator {validator} --timeout 2", as_bank(bic)));
            if if is_admitted { ran.exit == 0 } else { ran.json.to_string().contains("does not admit") } {
                break;
            }
            assert!(began.elapsed() < PATIENCE, "{ran:?}");
            std::thread::sleep(std::time::Duration::from_millis(50));
        }
    }
}

/// It needs a runtime.
pub fn client_of(folder: &Folder, bic: &str) -> Client {
    Client::new(Network::load(&folder.path(bic)).unwrap().for_institution(bic), Options::default()).unwrap()
}
