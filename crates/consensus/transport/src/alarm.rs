//! Ends a poll at a deadline, to the microsecond.

pub(crate) use platform::Alarm;

/// epoll's own timeout counts whole milliseconds, so a timer among the sockets stands in for it.
#[cfg(target_os = "linux")]
mod platform {
    use std::io;
    use std::os::fd::{AsRawFd, OwnedFd};
    use std::time::{Duration, Instant};

    use mio::unix::SourceFd;
    use mio::{Interest, Registry, Token};
    use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};

    pub struct Alarm {
        timer: OwnedFd,
        rings: Instant,
    }

    impl Alarm {
        pub fn new(registry: &Registry, token: Token) -> io::Result<Self> {
            let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
            registry.register(&mut SourceFd(&timer.as_raw_fd()), token, Interest::READABLE)?;
            Ok(Self { timer, rings: Instant::now() })
        }

        /// The timeout to poll with. The poll may end early: a timer that is set sooner is left alone.
        pub fn timeout(&mut self, now: Instant, deadline: Instant) -> io::Result<Option<Duration>> {
            if deadline <= now {
                return Ok(Some(Duration::ZERO));
            }
            if self.rings <= now || deadline < self.rings {
                let it_value = Timespec::try_from(deadline - now).map_err(io::Error::other)?;
                let once = Itimerspec { it_interval: Timespec::default(), it_value };
                rustix::time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
                self.rings = deadline;
            }
            Ok(None)
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod platform {
    use std::io;
    use std::time::{Duration, Instant};

    pub struct Alarm;

    impl Alarm {
        pub fn new(_: &mio::Registry, _: mio::Token) -> io::Result<Self> {
            Ok(Self)
        }

        pub fn timeout(&mut self, now: Instant, deadline: Instant) -> io::Result<Option<Duration>> {
            Ok(Some(deadline.saturating_duration_since(now)))
        }
    }
}
