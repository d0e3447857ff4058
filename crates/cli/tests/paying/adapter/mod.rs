//! A bank's adapter, as its callers meet it.

mod access;
mod checkpoints;
mod closing;
mod crashes;
mod history;
mod institutions;
mod iso;
mod iso_banks;
mod iso_delivery;
mod iso_former;
mod iso_marks;
mod iso_mentions;
mod iso_mirror;
mod iso_model;
mod iso_notices;
mod iso_owners;
mod iso_salts;
mod iso_schemes;
mod json;
mod keys;
mod messages;
mod new_keys;
mod private;
mod pruned;
mod rivals;
mod roles;
mod service;
mod stale;
mod standby;
mod status;
mod strangers;
mod upgrade;
mod verdicts;

use switchyard_harness::testnet::Spec;
use switchyard_types::FaultModel;

use self::service::Adapter;
use crate::OPENING;
use crate::fixture::{Folder, Net, PATIENCE};

/// Accounts 0 to 3 have euros, 4 to 7 dollars, 8 to 11 euros again, and so on. Account `a` is held at member `a % 4`.
fn start_net() -> Net {
    start_net_in(switchyard_types::FormatVersion::NEWEST)
}

fn start_net_in(version: switchyard_types::FormatVersion) -> Net {
    let mut spec = Spec { version, ..Spec::local(4, 40, "pbft", FaultModel::Byzantine).unwrap() };
    (spec.test.opening_balance, spec.currencies) = (OPENING, vec![("EUR".into(), 2), ("USD".into(), 2)]);
    let mut net = Net::write(&spec);
    net.start_all();
    net
}

#[track_caller]
fn eventually<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
    let began = std::time::Instant::now();
    loop {
        if let Some(result) = attempt() {
            return result;
        }
        assert!(began.elapsed() < PATIENCE, "it has not come about");
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
}

fn start_adapter(folder: &Folder, member: u16, dir: &str) -> Adapter {
    Adapter::start(folder.command(&format!("adapter --member {member} --dir {dir} --listen 127.0.0.1:0")))
}
