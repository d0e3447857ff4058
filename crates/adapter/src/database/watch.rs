//! Hears from the kernel when a file that was open for writing is closed. The adapter closes none of its own while it uses
//! them, so that was somebody else.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::PathBuf;

use foldhash::HashMap;
use parking_lot::RwLock;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::{Errno, ioctl_fionread};

/// A user may have only 128 queues by default, so the process shares one.
static QUEUE: RwLock<Option<Queue>> = RwLock::new(None);

struct Queue {
    events: OwnedFd,
    /// Whether anything has been heard of each watched file.
    heard: HashMap<i32, bool>,
}

impl Queue {
    fn read_events(&mut self) {
        let mut buffer = [MaybeUninit::uninit(); 1024];
        let mut reader = inotify::Reader::new(&self.events, &mut buffer);
        loop {
            match reader.next() {
                Err(Errno::AGAIN) => return,
                Ok(event) if !event.events().contains(ReadFlags::QUEUE_OVERFLOW) => {
                    self.heard.entry(event.wd()).and_modify(|heard| *heard = true);
                }
                _ => return self.heard.values_mut().for_each(|heard| *heard = true),
            }
        }
    }
}

pub struct Watch(Vec<i32>);

impl Watch {
    pub fn begin(files: &[PathBuf]) -> io::Result<Self> {
        let mut watch = Self(Vec::new());
        for file in files {
            let queue = &mut *QUEUE.write();
            let Queue { events, heard } = match queue {
                Some(queue) => queue,
                None => queue.insert(Queue {
                    events: inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?,
                    heard: HashMap::default(),
                }),
            };
            let number = inotify::add_watch(&*events, file, WatchFlags::CLOSE_WRITE | WatchFlags::MOVE_SELF)?;
            heard.insert(number, false);
            watch.0.push(number);
        }
        Ok(watch)
    }

    /// It counts every close that has returned before this call.
    pub fn has_heard(&self) -> bool {
        let has_heard = |queue: &Queue| self.0.iter().any(|number| queue.heard.get(number) != Some(&false));
        if let Some(queue) = QUEUE.read().as_ref().filter(|queue| ioctl_fionread(&queue.events) == Ok(0)) {
            return has_heard(queue);
        }
        QUEUE.write().as_mut().is_none_or(|queue| {
            queue.read_events();
            has_heard(queue)
        })
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        if let Some(Queue { events, heard }) = &mut *QUEUE.write() {
            for number in &self.0 {
                heard.remove(number);
                inotify::remove_watch(&*events, *number).ok();
            }
        }
    }
}
