//! A clock for tests with sockets, on which work takes no time, however busy the machine is.

use std::time::Duration;

const TICK: Duration = Duration::from_millis(1);

/// For a runtime that starts paused. Left alone, its clock would leap to a timeout while bytes are on their way.
pub fn tick_while_idle() {
    tokio::spawn(async {
        loop {
            std::thread::sleep(TICK / 4);
            tokio::time::sleep(TICK).await;
        }
    });
}
