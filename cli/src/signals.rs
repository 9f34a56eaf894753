//! Being told to stop.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};

use tokio::signal::unix::{SignalKind, signal};

/// A handler can never be removed, so this has it end the process as if there were none.
static IS_FATAL: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);
static HAS_COME: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// Ctrl-C and `kill`, and the terminal's closing unless `nohup` has had that ignored.
static STOPS: LazyLock<Vec<SignalKind>> = LazyLock::new(|| {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let ignored = status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    let is_ignored = |kind: &SignalKind| ignored.is_some_and(|mask| mask >> (kind.as_raw_value() - 1) & 1 == 1);
    let hangup = Some(SignalKind::hangup()).filter(|kind| !is_ignored(kind));
    [SignalKind::interrupt(), SignalKind::terminate()].into_iter().chain(hangup).collect()
});

/// Ends at one of those signals, none of which ends the process from now on.
pub fn stop_signal() -> anyhow::Result<impl Future<Output = ()>> {
    let mut streams = Vec::new();
    for &kind in STOPS.iter() {
        streams.push(signal(kind)?);
        signal_hook::flag::register(kind.as_raw_value(), HAS_COME.clone())?;
        signal_hook::flag::register_conditional_default(kind.as_raw_value(), IS_FATAL.clone())?;
    }
    IS_FATAL.store(false, Ordering::SeqCst);
    Ok(std::future::poll_fn(move |context| {
        let has_come = streams.iter_mut().any(|stream| stream.poll_recv(context).is_ready());
        if has_come { std::task::Poll::Ready(()) } else { std::task::Poll::Pending }
    }))
}

/// Set by the handler itself, from the first [`stop_signal`] on.
pub fn has_come() -> Arc<AtomicBool> {
    HAS_COME.clone()
}

/// Lets those signals end the process again, for a wait in which nothing listens. Returns whether one has come.
pub fn stop_listening() -> bool {
    IS_FATAL.store(true, Ordering::SeqCst);
    HAS_COME.load(Ordering::SeqCst)
}
