//! Sums up calls, and writes one line for each client, kind of call and outcome.
//!
//! | Field | Meaning |
//! |---|---|
//! | `client`, `certificate` | The subject of the client's certificate, and its SHA-256 fingerprint. Go by the fingerprint, since two certificates can have one subject. |
//! | `from` | The client's IP address |
//! | `call` | The call, such as `GetAccounts`. `submission` counts the answers within a `SubmitStream`. |
//! | `outcome` | `ok`, the cause of a refusal, `not_admitted`, `cancelled` if the client left first, or `failed` for any other error. A submission is `ok` once a block includes it, even if the ledger then refuses its payment. |
//!
//! Beyond 1,000 lines of a kind in ten seconds, or 50 for strangers, further calls are counted under `others`.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::{Client, Outcome};

const INTERVAL: Duration = Duration::from_secs(10);
const ROWS_MAX: usize = 1_000;
/// Anyone can connect from many addresses, and must not thereby hide what the admitted clients do.
const STRANGER_ROWS_MAX: usize = 50;

/// Calls for which there is no room are counted without their client.
type Rows = HashMap<(Option<Arc<Client>>, &'static str, Outcome), u64>;

#[derive(Default)]
pub struct Log(Mutex<Table>);

#[derive(Default)]
struct Table {
    admitted: Rows,
    strangers: Rows,
}

impl Log {
    pub fn add(&self, client: &Arc<Client>, call: &'static str, outcome: Outcome, count: u64) {
        let table = &mut *self.0.lock();
        let (rows, rows_max) = match outcome {
            Outcome::NotAdmitted => (&mut table.strangers, STRANGER_ROWS_MAX),
            _ => (&mut table.admitted, ROWS_MAX),
        };
        let mut row = (Some(client.clone()), call, outcome);
        if rows.len() >= rows_max && !rows.contains_key(&row) {
            row.0 = None;
        }
        *rows.entry(row).or_default() += count;
    }

    /// Formatting the lines takes milliseconds, so the `readers` do it.
    pub async fn keep(&self, readers: &Handle) {
        loop {
            tokio::time::sleep(INTERVAL).await;
            let table = self.take();
            readers.spawn(async move { table.write() }).await.ok();
        }
    }

    pub fn flush(&self) {
        self.take().write();
    }

    fn take(&self) -> Table {
        std::mem::take(&mut *self.0.lock())
    }
}

impl Table {
    fn write(self) {
        for ((client, call, outcome), count) in self.admitted.into_iter().chain(self.strangers) {
            let name = client.as_ref().and_then(|client| client.name.as_ref());
            tracing::info!(
                target: "access",
                client = name.map(|name| name.subject.as_str()),
                certificate = name.map(|name| name.fingerprint.as_str()),
                from = client.as_ref().map_or("others".into(), |client| client.address.to_string()),
                call,
                outcome = outcome.name(),
                count,
                "access"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    #[test]
    fn a_crowd_is_counted_whole_in_bounded_room_and_strangers_take_none_from_clients() {
        let log = Log::default();
        for outcome in [Outcome::NotAdmitted, Outcome::Answered, Outcome::Answered] {
            for address in (0..5_000).map(Ipv4Addr::from_bits) {
                log.add(&Arc::new(Client { address: address.into(), name: None }), "GetBlock", outcome, 1);
            }
        }
        let Table { admitted, strangers } = log.take();
        assert_eq!((admitted.len(), admitted.values().sum()), (ROWS_MAX + 1, 10_000));
        assert_eq!((strangers.len(), strangers.values().sum()), (STRANGER_ROWS_MAX + 1, 5_000));
        assert!(log.take().admitted.is_empty());
    }
}
