//! Which of the kernel's congestion controls a connection uses.

use socket2::SockRef;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Control {
    /// For a clean path. BBR would hold a link to four packets in flight for 200 ms of every 10 s, which
    /// delays votes by up to a round trip.
    Cubic,
    /// For a lossy path. CUBIC would take each loss for congestion, and fall behind a busy member's batches.
    Bbr,
}

impl Control {
    #[cfg(target_os = "linux")]
    pub fn apply(self, socket: SockRef<'_>) {
        static WARNINGS: [std::sync::Once; 2] = [const { std::sync::Once::new() }; 2];
        let name = ["cubic", "bbr"][self as usize];
        if let Err(error) = socket.set_tcp_congestion(name.as_bytes()) {
            WARNINGS[self as usize].call_once(|| {
                tracing::warn!(%error, "cannot use {name}: add it to net.ipv4.tcp_allowed_congestion_control");
            });
        }
    }

    #[cfg(not(target_os = "linux"))]
    pub fn apply(self, _: SockRef<'_>) {}
}
