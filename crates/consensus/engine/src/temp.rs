use std::io::Write;
use std::sync::{LazyLock, Mutex};
static OUT: LazyLock<Option<Mutex<std::io::BufWriter<std::fs::File>>>> = LazyLock::new(|| {
    Some(Mutex::new(std::io::BufWriter::new(std::fs::File::create(std::env::var("T").ok()?).ok()?)))
});
pub fn put(args: std::fmt::Arguments) {
    if let Some(out) = &*OUT {
        let t = std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() / 100 % 100_000_000;
        writeln!(out.lock().unwrap(), "{t} {args}").ok();
    }
}
pub fn id(id: switchyard_types::BatchId) -> u32 { u32::from_le_bytes(*id.digest.0.first_chunk().unwrap()) }
pub fn on(b: switchyard_types::BatchId) -> bool { id(b) % (if b.bytes > 12000 { 2 } else { 16 }) == 0 }
pub fn set(s: impl Iterator<Item = switchyard_types::ValidatorId>) -> u64 { s.map(|v| 1u64 << (v.0 % 64)).fold(0, |a, b| a | b) }
macro_rules! tr { ($($a:tt)*) => { crate::temp::put(format_args!($($a)*)) } }
macro_rules! knob { ($n:literal, $d:expr) => {{ static K: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| std::env::var($n).map_or($d, |v| v.parse().unwrap())); *K }} }
