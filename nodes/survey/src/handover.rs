//! The times that a steady anchor on changed routes leaves for its next run.
//!
//! They count only on a machine that has been awake ever since, which a steady one cannot be while it is moved.

use std::time::Duration;

use alibi_base::{Home, PublicKey, Stamp};
use alibi_net::clock;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;

use crate::note::Note;

const FILE: &str = "handover-1";
/// Where Linux gives an id that is new at each boot.
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const ROUNDING: Duration = Duration::from_millis(1);

type Times = Vec<(PublicKey, Option<u32>)>;

/// A stretch of a machine's life with no reboot or suspend.
#[derive(Serialize, Deserialize)]
struct Waking {
    boot: String,
    asleep: Duration,
}

impl Waking {
    fn now() -> Option<Self> {
        Some(Self { boot: std::fs::read_to_string(BOOT_ID).ok()?, asleep: clock::asleep_since_boot() })
    }
}

pub(crate) struct Handover(Note);

impl Handover {
    pub fn new(home: &Home, runtime: Handle) -> Self {
        Self(Note::new(home, FILE, runtime))
    }

    pub fn read(&self) -> Option<Times> {
        let ((then, times), now): ((Waking, Times), _) = (self.0.read()?, Waking::now()?);
        (then.boot == now.boot && then.asleep.abs_diff(now.asleep) <= ROUNDING).then_some(times)
    }

    /// Leaves the times of an anchor that was in its place at that moment.
    pub fn write(&mut self, times: Times, confirmed: Stamp) {
        if let Some(waking) = Waking::now().filter(|_| self.0.is_idle() && !clock::now().slept_since(confirmed)) {
            self.0.write(&(waking, times));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn times_are_handed_over_across_no_reboot_or_suspend() {
        let (folder, times) = (tempfile::tempdir().unwrap(), vec![(PublicKey([1; 32]), Some(9))]);
        let mut handover = Handover::new(&Home::new(folder.path()), Handle::current());
        let read = async |handover: &Handover| {
            while !handover.0.is_idle() {
                tokio::task::yield_now().await;
            }
            handover.read()
        };
        handover.write(times.clone(), clock::now());
        assert_eq!(read(&handover).await, Some(times.clone()));
        let now = || Waking::now().unwrap();
        for other in [Waking { boot: "other".into(), ..now() }, Waking { asleep: now().asleep + 2 * ROUNDING, ..now() }]
        {
            handover.0.write(&(other, &times));
            assert_eq!(read(&handover).await, None);
        }
    }
}
