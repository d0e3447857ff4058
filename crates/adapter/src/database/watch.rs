//! Hears from the kernel when a database's main file or log is written or moved under its real name. The adapter's own writer uses an
//! [alias](super::alias), so that was somebody else.

use std::ffi::OsString;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::RwLock;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::{Errno, ioctl_fionread};

/// A user may have only 128 queues by default, so the process shares one.
static QUEUE: RwLock<Option<Queue>> = RwLock::new(None);

struct Queue {
    events: OwnedFd,
    watched: Vec<Weak<Watched>>,
}

struct Watched {
    folder: i32,
    names: [OsString; 2],
    has_heard: AtomicBool,
    touches: AtomicU64,
}

impl Queue {
    fn read_events(&self) {
        let mut buffer = [MaybeUninit::uninit(); 1024];
        let mut reader = inotify::Reader::new(&self.events, &mut buffer);
        loop {
            match reader.next() {
                Err(Errno::AGAIN) => return,
                // An event without a name concerns the whole folder.
                Ok(event) if !event.events().contains(ReadFlags::QUEUE_OVERFLOW) => {
                    self.tell(event.events(), |its| {
                        let is_its = |name: &std::ffi::CStr| {
                            its.names.iter().any(|own| own.as_bytes() == name.to_bytes())
                        };
                        its.folder == event.wd() && event.file_name().is_none_or(is_its)
                    })
                }
                _ => return self.tell(ReadFlags::QUEUE_OVERFLOW, |_| true),
            }
        }
    }

    fn tell(&self, events: ReadFlags, is_concerned: impl Fn(&Watched) -> bool) {
        let concerned = self.watched.iter().filter_map(Weak::upgrade).filter(|its| is_concerned(its));
        concerned.for_each(|its| match events - ReadFlags::ISDIR {
            ReadFlags::ATTRIB => _ = its.touches.fetch_add(1, Ordering::SeqCst),
            _ => its.has_heard.store(true, Ordering::SeqCst),
        });
    }
}

pub struct Watch(Arc<Watched>);

impl Watch {
    pub fn begin(database: &Path) -> io::Result<Self> {
        let queue = &mut *QUEUE.write();
        let queue = match queue {
            Some(queue) => queue,
            None => queue.insert(Queue {
                events: inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?,
                watched: Vec::new(),
            }),
        };
        // Another database may have had the folder watched while these files got their names.
        queue.read_events();
        let events = WatchFlags::MODIFY
            | WatchFlags::MOVE
            | WatchFlags::DELETE
            | WatchFlags::MOVE_SELF
            | WatchFlags::ATTRIB;
        let watched = Arc::new(Watched {
            folder: inotify::add_watch(
                &queue.events,
                database.parent().expect("a database is in a folder"),
                events,
            )?,
            names: ["db", "db-wal"]
                .map(|ending| database.with_extension(ending).file_name().unwrap_or_default().into()),
            has_heard: false.into(),
            touches: 0.into(),
        });
        queue.watched.retain(|its| its.strong_count() > 0);
        queue.watched.push(Arc::downgrade(&watched));
        Ok(Self(watched))
    }

    /// It counts every write that has returned before this call.
    pub fn has_heard(&self) -> bool {
        self.up_to_date().has_heard.load(Ordering::SeqCst)
    }

    /// How often the files have been given new times, owners or modes.
    pub fn touches(&self) -> u64 {
        self.up_to_date().touches.load(Ordering::SeqCst)
    }

    fn up_to_date(&self) -> &Watched {
        let is_quiet = QUEUE.read().as_ref().is_some_and(|queue| ioctl_fionread(&queue.events) == Ok(0));
        if !is_quiet {
            QUEUE.write().iter().for_each(Queue::read_events);
        }
        &self.0
    }
}
