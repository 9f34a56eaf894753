//! The signals of Linux and macOS.

use std::io;
use std::sync::{Arc, LazyLock};
use std::task::Context;

use signal_hook::iterator::Signals;
use tokio::signal::unix::{SignalKind, signal};

use super::{HAS_COME, IS_UNWATCHED};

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
pub fn prepare(is_node: bool) -> io::Result<()> {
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

/// Returns what tells a task whether one has come.
pub fn listen() -> io::Result<impl FnMut(&mut Context) -> bool> {
    let mut streams = STOPS.iter().map(|&kind| signal(kind)).collect::<Result<Vec<_>, _>>()?;
    Ok(move |context: &mut Context| streams.iter_mut().any(|stream| stream.poll_recv(context).is_ready()))
}

/// Returns what has a thread wait for one.
pub fn watch() -> io::Result<impl FnOnce() -> Option<i32>> {
    let mut signals = Signals::new(STOPS.iter().map(SignalKind::as_raw_value))?;
    for kind in STOPS.iter() {
        signal_hook::flag::register(kind.as_raw_value(), HAS_COME.clone())?;
    }
    Ok(move || signals.forever().next())
}

pub fn end_by(signal: i32) {
    if is_first_process() {
        signal_hook::low_level::exit(code_after(signal));
    }
    signal_hook::low_level::emulate_default_handler(signal).ok();
}
