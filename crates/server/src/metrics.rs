//! The frame of `/metrics`.

use std::time::Duration;

use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use rustix::time::{ClockId, clock_gettime};

pub const CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

/// The page with the process's own metrics, and those that `fill` adds under the prefix `switchyard`.
pub fn render(fill: impl FnOnce(&mut Registry)) -> String {
    let mut registry = Registry::default();
    let processor = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    registry.register("process_cpu_seconds", "Processor time", ConstCounter::new(processor.as_secs_f64()));
    if let Some(bytes) = resident_bytes() {
        registry.register("process_resident_memory_bytes", "Resident memory", ConstGauge::new(bytes as f64));
    }
    let own = registry.sub_registry_with_prefix("switchyard");
    let dropped = ConstCounter::new(crate::log::dropped_lines());
    own.register("log_lines_dropped", "Lines for which standard error was too slow", dropped);
    fill(own);
    let mut text = String::new();
    prometheus_client::encoding::prometheus_text::encode(&mut text, &registry)
        .expect("writing to memory cannot fail");
    text
}

pub fn resident_bytes() -> Option<usize> {
    let pages: usize = std::fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size())
}
