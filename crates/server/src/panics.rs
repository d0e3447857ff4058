//! A panic ends the process, since a server with a dead thread would hang, or go on from half-changed state. The exception is
//! work that changes nothing, such as a client's read: whoever could make that panic could stop every server at once.

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// From now on, a panic on any thread aborts the process, unless it is within [`contain`].
pub fn abort_unless_contained() {
    let print = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        if IS_CONTAINED.get() {
            // The log never blocks, as standard error may.
            return tracing::error!(%panic, "a read has panicked");
        }
        print(panic);
        std::process::abort();
    }));
}

/// None if `read` has panicked. Locks do not poison, so the caller must discard whatever it may have left half changed.
pub fn contain<T>(read: impl FnOnce() -> T) -> Option<T> {
    marked(true, || panic::catch_unwind(AssertUnwindSafe(read)).ok())
}

/// For a step within [`contain`] that changes state which others rely on. A panic in it ends the process.
pub fn uncontained<T>(change: impl FnOnce() -> T) -> T {
    marked(false, change)
}

fn marked<T>(is_contained: bool, work: impl FnOnce() -> T) -> T {
    let outer = IS_CONTAINED.replace(is_contained);
    let done = work();
    IS_CONTAINED.set(outer);
    done
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;
    use std::thread;

    use rustix::process::{Resource, Rlimit, Signal, setrlimit};

    use super::*;

    const CASE: &str = "SWITCHYARD_TEST_PANIC";

    /// The hook belongs to the process, so each case runs this test again in a process of its own.
    #[test]
    fn only_a_contained_panic_leaves_the_process_running() {
        let Ok(case) = std::env::var(CASE) else {
            let ending = |case| {
                let mut again = Command::new(std::env::current_exe().unwrap());
                let status =
                    again.arg(thread::current().name().unwrap()).env(CASE, case).output().unwrap().status;
                (status.code(), status.signal())
            };
            assert_eq!(ending("contained"), (Some(0), None));
            for case in ["afterwards", "on another thread", "in a change"] {
                assert_eq!(ending(case), (None, Some(Signal::ABORT.as_raw())), "{case}");
            }
            return;
        };
        setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
        abort_unless_contained();
        let fail = || -> u8 { panic!("on purpose") };
        assert_eq!(contain(|| (contain(fail), uncontained(|| 1), fail())), None);
        match &case[..] {
            "afterwards" => _ = panic::catch_unwind(fail),
            "on another thread" => _ = contain(|| thread::spawn(fail).join()),
            "in a change" => _ = contain(|| uncontained(fail)),
            _ => assert_eq!(contain(|| 7), Some(7)),
        }
    }
}
