//! Counts and times every request, for the metrics and for the access log.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::{MatchedPath, Request, State};
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;
use tokio::time::Instant;

use super::sums::Sums;
use super::{Labels, histograms};
use crate::http::{Shared, Visit};
use crate::problem::Kind;

pub struct Requests {
    counts: Family<Labels<3>, Counter>,
    times: Family<Labels<1>, Histogram>,
    sums: Sums<(Labels<3>, Option<IpAddr>)>,
}

impl Default for Requests {
    fn default() -> Self {
        Self { counts: Family::default(), times: histograms(), sums: Sums::default() }
    }
}

impl Requests {
    pub fn count(&self, visit: &Visit, call: String, outcome: &'static str) {
        let labels = [("caller", visit.caller().into()), ("call", call.into()), ("outcome", outcome.into())];
        self.counts.get_or_create(&labels).inc();
        self.sums.add((labels, Some(visit.address())), 1, |(labels, _)| (labels, None));
    }

    pub(super) fn flush(&self) {
        for ((labels, from), count) in self.sums.take() {
            let [caller, call, outcome] = labels.each_ref().map(|(_, value)| &**value);
            let from = from.map_or("others".into(), |address| address.to_string());
            tracing::info!(target: "access", caller, from, call, outcome, count, "access");
        }
    }

    pub(super) fn register(&self, page: &mut Registry) {
        page.register(
            "requests",
            "Requests, and the transactions of ISO 20022 messages",
            self.counts.clone(),
        );
        page.register("request_seconds", "Time until a request's answer", self.times.clone());
    }
}

/// It counts its request when it is dropped, so also one that its caller gives up.
struct Open<'a> {
    requests: &'a Requests,
    visit: Arc<Visit>,
    call: String,
    began: Instant,
    outcome: &'static str,
}

impl Drop for Open<'_> {
    fn drop(&mut self) {
        let (labels, time) = ([("call", self.call.clone().into())], self.began.elapsed());
        self.requests.times.get_or_create(&labels).observe(time.as_secs_f64());
        self.requests.count(&self.visit, std::mem::take(&mut self.call), self.outcome);
    }
}

/// Wraps every route.
pub async fn observe(State(adapter): Shared, request: Request, next: Next) -> Response {
    // A stranger chooses its method and its path, so only those of routes become labels.
    let method = Some(request.method()).filter(|its| [Method::GET, Method::PUT, Method::POST].contains(its));
    let call = match method.zip(request.extensions().get::<MatchedPath>()) {
        Some((method, path)) => [method.as_str(), path.as_str()].join(" "),
        None => "other".into(),
    };
    let visit = request.extensions().get::<Arc<Visit>>().expect("the server has added it").clone();
    let (requests, only_reads) = (&adapter.monitor.requests, request.method().is_safe());
    let mut open = Open { requests, visit, call, began: Instant::now(), outcome: "cancelled" };
    let response = tokio::select! {
        biased;
        response = next.run(request) => response,
        problem = adapter.shutdown.cut_off(only_reads) => problem.into_response(),
    };
    open.outcome = match (response.extensions().get::<Kind>(), response.status()) {
        (Some(kind), _) => kind.name(),
        (None, StatusCode::UNPROCESSABLE_ENTITY) => "rejected",
        (None, status) if status.is_success() => "ok",
        (None, _) => Kind::NoSuchRoute.name(),
    };
    response
}
