//! The read-only pages, which have a port of their own. The metrics show balances, and other banks reach the main port.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::routing::get;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use switchyard_server::metrics;

use super::Labels;
use crate::books::follower::Progress;
use crate::http::Shared;
use crate::service::Adapter;

pub fn router(adapter: Arc<Adapter>) -> Router {
    Router::new()
        .route("/metrics", get(get_metrics))
        .route("/livez", get("alive\n"))
        .route("/readyz", get(get_readiness))
        .fallback((StatusCode::NOT_FOUND, "not found: try /metrics, /livez or /readyz\n"))
        .with_state(adapter)
}

async fn get_readiness(State(adapter): Shared) -> (StatusCode, String) {
    match adapter.readiness().await {
        Ok(()) => (StatusCode::OK, "ready\n".into()),
        Err(problem) => (StatusCode::SERVICE_UNAVAILABLE, format!("{problem}\n")),
    }
}

async fn get_metrics(State(adapter): Shared) -> impl IntoResponse {
    let page = metrics::render(|page| {
        let labels = [
            ("member", adapter.options.member.to_string()),
            ("network", adapter.client.network_id().to_string()),
            ("version", env!("CARGO_PKG_VERSION").into()),
        ];
        page.register("adapter", "Whose adapter this is, and what it runs", Info::new(labels));
        fill(page.sub_registry_with_prefix("adapter"), &adapter);
    });
    ([("content-type", metrics::CONTENT_TYPE)], page)
}

fn fill(page: &mut Registry, adapter: &Adapter) {
    let member = || [("member", adapter.options.member.to_string().into())];
    let is_mirrored = adapter.iso.mirror.is_copying();
    for (name, help, holds) in [
        ("ready", "1 while it pays, by its last look at the network", adapter.seems_ready()),
        ("standby", "1 while it waits to be promoted", adapter.require_active().is_err()),
        ("warm", "1 while it waits to be promoted, and could take over at once", adapter.is_warm()),
        ("mirrored", "1 while it copies the messages of the adapter that pays", is_mirrored),
    ] {
        page.register(name, help, gauges([(member(), u8::from(holds).into())]));
    }
    if let Progress::At(_, height) = *adapter.progress.borrow() {
        page.register("height", "The newest block in its index", ConstGauge::new(height.0 as f64));
    }
    let left = adapter.certificate.as_ref().map_or(f64::INFINITY, |its| its.valid_seconds() as f64);
    page.register("certificate_valid_seconds", "How long its certificate stays valid", ConstGauge::new(left));
    let open = ConstGauge::new(adapter.claims.count() as f64);
    page.register("claims", "Keys and messages that requests are working on", open);
    let failures = Family::<Labels<1>, Counter>::default();
    for (bic, count) in adapter.iso.failed_calls() {
        failures.get_or_create(&[("counterparty", bic.into())]).inc_by(count);
    }
    page.register("delivery_failures", "Failed dials of, and calls to, a bank's adapter", failures);
    let undelivered = adapter.undelivered_notices().into_iter();
    let undelivered = gauges(undelivered.map(|(bic, count)| ([("counterparty", bic.into())], count as f64)));
    page.register(
        "undelivered_notices",
        "Sent recalls and their answers that a bank's adapter lacks",
        undelivered,
    );
    let monitor = &adapter.monitor;
    page.register("stage_seconds", "Time in each stage of a payment's path", monitor.stages.clone());
    monitor.requests.register(page);
    monitor.outcomes.register(page);
    monitor.floors.register(page);
}

pub(super) fn gauges(
    values: impl IntoIterator<Item = (Labels<1>, f64)>,
) -> Family<Labels<1>, Gauge<f64, AtomicU64>> {
    let family = Family::<_, Gauge<f64, AtomicU64>>::default();
    values.into_iter().for_each(|(labels, value)| _ = family.get_or_create(&labels).set(value));
    family
}
