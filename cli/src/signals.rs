//! Being told to stop.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::task::Poll;
use std::time::Duration;

use signal_hook::iterator::Signals;
use tokio::signal::unix::{SignalKind, signal};

/// More than any command waits as it closes. One that is still there is stuck, as on a reader that has stalled.
const TIME_TO_CLOSE: Duration = Duration::from_secs(25);

/// A handler can never be removed, so this has it end the process as if there were none.
static IS_FATAL: AtomicBool = AtomicBool::new(true);
static IS_UNWATCHED: LazyLock<Arc<AtomicBool>> = LazyLock::new(|| Arc::new(true.into()));
static HAS_COME: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// Ctrl-C and `kill`, and the terminal's closing unless `nohup` has had that ignored.
static STOPS: LazyLock<Vec<SignalKind>> = LazyLock::new(|| {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let ignored = status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    let is_ignored = |kind: &SignalKind| ignored.is_some_and(|mask| mask >> (kind.as_raw_value() - 1) & 1 == 1);
    let hangup = Some(SignalKind::hangup()).filter(|kind| !is_ignored(kind));
    [SignalKind::interrupt(), SignalKind::terminate()].into_iter().chain(hangup).collect()
});

/// Call it first. A node outlives the hangup that log rotation and `reload` send, and a container's first process,
/// which gets only the signals that it has a handler for, ends as any other does.
pub fn prepare(is_node: bool) -> std::io::Result<()> {
    for kind in &*STOPS {
        let signal = kind.as_raw_value();
        if is_node && *kind == SignalKind::hangup() {
            signal_hook::flag::register(signal, Arc::default())?;
        } else if is_first_process() {
            signal_hook::flag::register_conditional_shutdown(signal, code_after(signal), IS_UNWATCHED.clone())?;
        }
    }
    Ok(())
}

fn is_first_process() -> bool {
    std::process::id() == 1
}

/// As a shell reports a process that a signal has ended.
fn code_after(signal: i32) -> i32 {
    128 + signal
}

/// Ends at one of those signals, which from now on leave the process [`TIME_TO_CLOSE`].
pub fn stop_signal() -> anyhow::Result<impl Future<Output = ()>> {
    let mut streams = STOPS.iter().map(|&kind| signal(kind)).collect::<Result<Vec<_>, _>>()?;
    IS_FATAL.store(false, Ordering::SeqCst);
    end_after(Duration::ZERO, || ())?;
    Ok(std::future::poll_fn(move |context| {
        let is_ready = streams.iter_mut().any(|stream| stream.poll_recv(context).is_ready());
        if is_ready || HAS_COME.load(Ordering::SeqCst) { Poll::Ready(()) } else { Poll::Pending }
    }))
}

/// Gives `last_words` some time before a signal that nothing listens for ends the process, whatever either is waiting
/// for. Only the first call counts.
pub fn end_after(time: Duration, last_words: impl FnOnce() + Send + 'static) -> std::io::Result<()> {
    if !IS_UNWATCHED.swap(false, Ordering::SeqCst) {
        return Ok(());
    }
    let mut signals = Signals::new(STOPS.iter().map(SignalKind::as_raw_value))?;
    for kind in STOPS.iter() {
        signal_hook::flag::register(kind.as_raw_value(), HAS_COME.clone())?;
    }
    std::thread::spawn(move || {
        let Some(signal) = signals.forever().next() else { return };
        // It is noted first, so a command that starts to listen just then sends nothing.
        HAS_COME.store(true, Ordering::SeqCst);
        if IS_FATAL.load(Ordering::SeqCst) {
            std::thread::spawn(last_words);
            std::thread::sleep(time);
        } else {
            std::thread::sleep(TIME_TO_CLOSE);
        }
        if is_first_process() {
            signal_hook::low_level::exit(code_after(signal));
        }
        signal_hook::low_level::emulate_default_handler(signal).ok();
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
