//! What an anchor keeps of its [`Timekeeping`](alibi_records::lost_time::Timekeeping) for its next process.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;
use std::{fs, io};

use alibi_base::{Home, Stamp, checksummed, files};
use alibi_directory::surveys::Boot;
use alibi_net::{clock, suspend};
use alibi_records::Confirmation;
use alibi_records::lost_time::Reading;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;

use crate::note::{FORMAT, Note};

const NAME: &str = "clock-1";
/// A reading of this age tolerates less than a second more than a new one does.
const WRITE_EVERY: Duration = Duration::from_secs(900);

#[derive(Serialize, Deserialize)]
struct Kept {
    /// With no time asleep, so that it stays the same through suspends.
    boot: Boot,
    /// In all, since that boot.
    lost: Duration,
    readings: BTreeMap<SocketAddr, Reading>,
}

pub(crate) struct LostTime {
    kept: Kept,
    written: Stamp,
    home: Home,
    note: Note,
    confirmation: Confirmation,
}

impl LostTime {
    pub fn recall(home: &Home, confirmation: Confirmation, runtime: Handle) -> io::Result<Self> {
        let (boot, note) = (crate::host::boot(Duration::ZERO)?, Note::new(home, NAME, runtime));
        let new = Kept { boot, lost: Duration::ZERO, readings: BTreeMap::new() };
        let kept = note.read().filter(|kept: &Kept| kept.boot.is(boot)).unwrap_or(new);
        confirmation.timekeeping().recall(kept.readings.clone());
        Ok(Self { kept, written: clock::now(), home: home.clone(), note, confirmation })
    }

    /// What earlier processes of this boot have found.
    pub fn total(&self) -> Duration {
        self.kept.lost
    }

    /// Keeps the readings, and turns lost time into a suspend. Returns whether none was lost.
    pub fn mind(&mut self, now: Stamp) -> bool {
        let clocks = self.confirmation.timekeeping();
        let runs = |readings: &BTreeMap<_, Reading>| Vec::from_iter(readings.values().map(|it| it.uptime.run));
        let is_due = self.written + WRITE_EVERY <= now || runs(clocks.readings()) != runs(&self.kept.readings);
        match clocks.lost() {
            _ if !self.note.is_idle() => {}
            // Until it is on disk the process stays held, since the next one would trust its survey again.
            Some(lost) => {
                let kept = Kept { boot: self.kept.boot, lost: self.kept.lost + lost, readings: BTreeMap::new() };
                if self.write(&kept).is_ok() {
                    tracing::warn!("this machine's clocks stood still for {lost:.0?}, which counts as a suspend");
                    suspend::note_missed(lost);
                }
            }
            None if is_due && !clocks.is_in_doubt() => {
                (self.kept.readings, self.written) = (clocks.readings().clone(), now);
                self.note.write(&self.kept);
            }
            None => {}
        }
        clocks.lost().is_none()
    }

    fn write(&self, kept: &Kept) -> io::Result<()> {
        fs::create_dir_all(self.home.data())?;
        files::write_durably(&self.home.data().join(NAME), &checksummed::encode(FORMAT, kept))
    }
}
