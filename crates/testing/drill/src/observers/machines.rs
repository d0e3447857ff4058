//! Samples each validator's `/metrics`, and its resident memory.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Empty};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use switchyard_types::{EpochNumber, ValidatorId};
use tokio::time::{sleep, timeout};

use crate::record::{Event, Metrics, Sample};
use crate::scene::Scene;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
const SAMPLE_PATIENCE: Duration = Duration::from_secs(1);

type Http = Client<HttpConnector, Empty<Bytes>>;

/// Runs until it is dropped.
pub async fn sample(scene: Arc<Scene>, validator: ValidatorId) {
    let http: Http = Client::builder(TokioExecutor::new()).pool_max_idle_per_host(0).build_http();
    let address = format!("http://{}/metrics", scene.client.network().validators[validator.index()].http);
    let machine = &scene.machines[validator.index()];
    loop {
        let began = scene.recorder.now();
        let page = timeout(SAMPLE_PATIENCE, fetch(&http, &address)).await.ok().and_then(Result::ok);
        let page = Page(page.unwrap_or_default());
        let (metrics, pid) = (page.metrics(), machine.lock().pid);
        let resident_bytes = match pid {
            Some(pid) => resident_bytes(pid),
            None => page.value("process_resident_memory_bytes").map(|bytes| bytes as u64),
        };
        machine.lock().metrics = metrics.clone().map(|metrics| (began, metrics));
        let span = scene.recorder.since(began);
        scene.recorder.note(Event::Sample(Sample { validator, span, resident_bytes, metrics }));
        sleep(SAMPLE_INTERVAL).await;
    }
}

async fn fetch(http: &Http, address: &str) -> anyhow::Result<String> {
    let body = http.get(address.parse()?).await?.into_body().collect().await?.to_bytes();
    Ok(String::from_utf8(body.into())?)
}

fn resident_bytes(pid: u32) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let kibibytes = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB"))?;
    Some(kibibytes.trim().parse::<u64>().ok()? << 10)
}

/// In the Prometheus text format.
struct Page(String);

impl Page {
    fn metrics(&self) -> Option<Metrics> {
        let value = |name: &str| self.value(&format!("switchyard_{name}"));
        let count = |name| value(name).map(|value| value as u64);
        let allocations = || self.series("switchyard_allocations_total");
        let offences = self.series("switchyard_peer_offences").filter(|(_, count)| *count > 0.0);
        let consensus = allocations().filter(|(labels, _)| label(labels, "thread") == Some("consensus"));
        Some(Metrics {
            protocol: label(self.series("switchyard_validator_info").next()?.0, "protocol")?.into(),
            epoch: EpochNumber(count("epoch")?),
            leader: Some(value("leader")?).filter(|id| *id >= 0.0).map(|id| ValidatorId(id as u16)),
            ready: count("ready")? == 1,
            voting: count("voting")? == 1,
            hears_quorum: count("voters")? >= count("quorum")?,
            buffered_bytes: count("buffered_bytes")?,
            buffer_cap_bytes: count("buffer_cap_bytes")?,
            leader_changes: count("leader_changes_total")?,
            view_changes: count("view_changes_total")?,
            backstop_turns: count("backstop_turns_total")?,
            quorums_relayed: count("quorums_relayed_total")?,
            narrow_quorums: count("narrow_quorums_total")?,
            blocks: count("blocks_total")?,
            allocations: allocations().map(|(_, count)| count as u64).sum(),
            consensus_allocations: consensus.map(|(_, count)| count as u64).sum(),
            longest_pause_us: (value("consensus_pause_max_seconds")? * 1e6) as u64,
            accused: offences.filter_map(|(labels, _)| label(labels, "peer")?.parse().ok()).collect(),
            equivocations: count("equivocations")?,
        })
    }

    fn value(&self, name: &str) -> Option<f64> {
        Some(self.series(name).next()?.1)
    }

    /// The labels and the value of each line of the metric `name`.
    fn series<'a>(&'a self, name: &'a str) -> impl Iterator<Item = (&'a str, f64)> {
        self.0.lines().filter_map(move |line| {
            let (labels, value) = line.strip_prefix(name)?.rsplit_once(' ')?;
            (labels.is_empty() || labels.starts_with('{')).then_some((labels, value.parse().ok()?))
        })
    }
}

fn label<'a>(labels: &'a str, name: &str) -> Option<&'a str> {
    labels.split_once(&format!("{name}=\""))?.1.split('"').next()
}
