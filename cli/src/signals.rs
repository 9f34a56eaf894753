//! Being told to stop.

use tokio::signal::unix::{SignalKind, signal};

/// Ends at Ctrl-C, a `kill` or the terminal's closing, none of which ends the process from now on.
pub fn stop_signal() -> anyhow::Result<impl Future<Output = ()>> {
    let [interrupt, terminate, hangup] = [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()];
    let (mut interrupt, mut terminate, mut hangup) = (signal(interrupt)?, signal(terminate)?, signal(hangup)?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            _ = hangup.recv() => {}
        }
    })
}
