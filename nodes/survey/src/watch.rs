//! Ties an anchor's [`Timekeeping`] to the directory's replicas, and to its disk.

mod released;

use std::io;
use std::time::Duration;

use alibi_base::{Home, PublicKey, Stamp};
use alibi_directory::Follower;
use alibi_directory::clocks::{ClockId, Logbook, Round};
use alibi_directory::surveys::Boot;
use alibi_net::suspend;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use crate::note::Note;
use crate::timekeeping::{End, Left, Start, Timekeeping};

const NAME: &str = "clock-2";
/// A woken anchor whose counter shows nothing, and that the directory never dropped, works on until its next round.
const ROUND_EVERY: Duration = Duration::from_secs(1);
const LEAST_GAP: Duration = Duration::from_millis(30);
const EAGER_GAP: Duration = Duration::from_millis(100);
/// How long it works while most replicas are silent. A reporter's lease lasts no longer.
const UNVOUCHED_FOR_MS: u64 = 30_000;
/// A tie of this age tolerates less than a second more than a new one does.
const WRITE_EVERY: Duration = Duration::from_secs(900);

pub(crate) struct Watch {
    pub timekeeping: Timekeeping,
    directory: Follower,
    runtime: Handle,
    round: Option<JoinHandle<Round>>,
    asked: Stamp,
    note: Note,
    /// The name and the tied clocks of the logbook that it last wrote, and when.
    written: Option<((Boot, Vec<ClockId>), Stamp)>,
}

pub(crate) fn ms(stamp: Stamp) -> u64 {
    stamp.raw_ns / 1_000_000
}

impl Watch {
    pub fn start(
        (key, boot, start): (PublicKey, Boot, Start),
        (home, has_run): (&Home, bool),
        directory: Follower,
        runtime: Handle,
    ) -> io::Result<Self> {
        let (clock, note) = (ClockId::own()?, Note::new(home, NAME, runtime.clone()));
        let left = note.read().and_then(|own| match own {
            Some(logbook) => Ok(Left::Own(logbook)),
            None if has_run => released::logbook(home, clock, boot).map(Left::Released),
            None => Ok(Left::Nothing),
        });
        let left = left.unwrap_or_else(|why| {
            tracing::error!("{why}; this node keeps its survey only if a directory replica has a copy of that file");
            Left::Nothing
        });
        let timekeeping = Timekeeping::new(key, clock, boot, start, left);
        Ok(Self { timekeeping, directory, runtime, round: None, asked: Stamp::default(), note, written: None })
    }

    /// When to call [`Self::turn`].
    pub fn deadline(&self, now: Stamp) -> Stamp {
        if self.round.is_some() || self.timekeeping.vouched_ms().is_none() { now } else { self.asked + ROUND_EVERY }
    }

    /// Whether the anchor may rely on its place.
    pub fn keeps_time(&self, now: Stamp) -> bool {
        self.timekeeping.vouched_ms().is_some_and(|vouched_ms| ms(now) < vouched_ms + UNVOUCHED_FOR_MS)
    }

    /// Takes the round that has ended, and begins the next if that is due or `is_wanted`.
    pub fn turn(&mut self, now: Stamp, is_wanted: bool) {
        if let Some(round) = self.round.take_if(|round| round.is_finished()) {
            let round = self.runtime.block_on(round).expect("a round does not panic");
            let roster = self.directory.view().roster.clone();
            let anchors = Vec::from_iter(roster.nodes().filter(|it| it.role.surveyed().is_some()).map(|it| it.key));
            match self.timekeeping.hear(&round, &anchors, &mut rand::rng()) {
                Some(End::StoodStill) => tracing::warn!("this machine's clocks stood still, which counts as a suspend"),
                Some(End::Unvouched) => tracing::warn!(
                    "too few other machines can say that this one's clocks never stood still, which counts as a suspend"
                ),
                None => {}
            }
        }
        let is_kept = self.keep(now);
        if self.timekeeping.has_ended() {
            is_kept.then(|| suspend::note_missed(ROUND_EVERY));
            return;
        }
        let gap = match self.timekeeping.is_eager() {
            _ if is_wanted && self.keeps_time(now) => LEAST_GAP,
            true => EAGER_GAP,
            false => ROUND_EVERY,
        };
        if self.round.is_none() && self.asked + gap <= now {
            let (directory, question) = (self.directory.clone(), self.timekeeping.question());
            self.round = Some(self.runtime.spawn(async move { directory.read_clocks(question).await }));
            self.asked = now;
        }
    }

    /// Writes the logbook if that is due. Returns whether no write is left to do or to wait for.
    fn keep(&mut self, now: Stamp) -> bool {
        let Some(logbook) = self.timekeeping.logbook().filter(|_| self.note.is_idle()) else { return false };
        let gist = gist(logbook);
        let is_kept = self.written.as_ref().is_some_and(|(old, at)| *old == gist && now < *at + WRITE_EVERY);
        if !is_kept {
            self.note.write(logbook);
            self.written = Some((gist, now));
        }
        is_kept
    }
}

fn gist(logbook: &Logbook) -> (Boot, Vec<ClockId>) {
    let mut clocks = Vec::from_iter(logbook.ties.iter().map(|tie| tie.clock));
    clocks.sort();
    (logbook.name, clocks)
}
