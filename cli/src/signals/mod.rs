//! Being told to stop.

#[cfg_attr(unix, path = "unix.rs")]
#[cfg_attr(windows, path = "windows.rs")]
mod own;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::task::Poll;
use std::time::Duration;

pub use own::prepare;

/// More than any command waits as it closes. One that is still there is stuck, as on a reader that has stalled.
const TIME_TO_CLOSE: Duration = Duration::from_secs(25);

/// A handler can never be removed, so this has it end the process as if there were none.
static IS_FATAL: AtomicBool = AtomicBool::new(true);
static IS_UNWATCHED: LazyLock<Arc<AtomicBool>> = LazyLock::new(|| Arc::new(true.into()));
static HAS_COME: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// Ends at Ctrl-C or the like, which from now on leaves the process [`TIME_TO_CLOSE`].
pub fn stop_signal() -> anyhow::Result<impl Future<Output = ()>> {
    let mut has_heard = own::listen()?;
    IS_FATAL.store(false, Ordering::SeqCst);
    end_after(Duration::ZERO, || ())?;
    Ok(std::future::poll_fn(move |context| {
        if has_heard(context) || HAS_COME.load(Ordering::SeqCst) { Poll::Ready(()) } else { Poll::Pending }
    }))
}

/// Gives `last_words` some time before a signal that nothing listens for ends the process, whatever either is waiting
/// for. Only the first call counts.
pub fn end_after(time: Duration, last_words: impl FnOnce() + Send + 'static) -> std::io::Result<()> {
    if !IS_UNWATCHED.swap(false, Ordering::SeqCst) {
        return Ok(());
    }
    let wait = own::watch()?;
    std::thread::spawn(move || {
        let Some(signal) = wait() else { return };
        // It is noted first, so a command that starts to listen just then sends nothing.
        HAS_COME.store(true, Ordering::SeqCst);
        if IS_FATAL.load(Ordering::SeqCst) {
            std::thread::spawn(last_words);
            std::thread::sleep(time);
        } else {
            std::thread::sleep(TIME_TO_CLOSE);
        }
        own::end_by(signal);
    });
    Ok(())
}

/// Set by the handler itself, from the first [`stop_signal`] or [`end_after`] on.
pub fn has_come() -> Arc<AtomicBool> {
    HAS_COME.clone()
}

/// Lets those signals end the process again, for a wait in which nothing listens. Returns whether one has come.
pub fn stop_listening() -> bool {
    IS_FATAL.store(true, Ordering::SeqCst);
    HAS_COME.load(Ordering::SeqCst)
}
