//! What release 0.9 kept of an anchor's clock. Those before it kept nothing.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::{BadInput, Home, checksummed};
use alibi_directory::clocks::{ClockId, Logbook, Reading};
use alibi_directory::surveys::Boot;
use alibi_records::registration::Uptime;

use crate::note::FORMAT;

const NAME: &str = "clock-1";

/// Its boot with no time asleep, the time that it had lost, and each replica's uptime between two readings of its own clock.
type Kept = (Boot, Duration, BTreeMap<SocketAddr, (Uptime, u64, u64)>);

pub(super) fn logbook(home: &Home, clock: ClockId, boot: Boot) -> Result<Logbook, BadInput> {
    let kept: Option<Kept> = checksummed::read(FORMAT, &home.data().join(NAME))?;
    let (_, lost, readings) =
        kept.filter(|(its, ..)| its.shares_id(boot)).unwrap_or((boot, Duration::ZERO, BTreeMap::new()));
    let tie = |(Uptime { run, ms }, asked_ms, heard_ms)| Reading { clock: ClockId(run), ms, asked_ms, heard_ms };
    let (name, ties) = (boot.after_sleep(lost), Vec::from_iter(readings.into_values().map(tie)));
    Ok(Logbook {
        clock,
        boot,
        name,
        is_first: lost.is_zero(),
        replicas: ties.len(),
        ties,
        latest: Vec::new(),
        is_one_machine: false,
        jumps: Vec::new(),
        count: None,
    })
}
