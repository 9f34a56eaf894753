//! What the client learns from dates, since a host can stop all of a virtual machine's clocks for hours.
//!
//! A date can age her position and hold payload back. No round trip's time rests on one: see `witness.rs`.

use std::time::Duration;

use alibi_base::{PublicKey, Stamp};

use super::circuit::Circuit;
use super::turn::Turn;
use super::{Core, recall};
use crate::confirmation::sightings::{Reading, Sighting, Sightings, Told};
use crate::store::{Kept, Slot};

/// A time daemon corrects her date by more than this only after a stop, or a mistake.
const LEAP: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Clocks {
    own_date: Option<(Duration, Stamp)>,
    /// When her own date last leapt ahead.
    pub leapt: Stamp,
    /// What the next confirmation of her position will start from, and the part that this program heard.
    sightings: Sightings,
    noted: Vec<(PublicKey, Sighting)>,
}

impl Clocks {
    pub fn new(kept: &Kept) -> Self {
        Self { sightings: recall(kept, Slot::Sightings).unwrap_or_default(), ..Self::default() }
    }
}

impl Circuit {
    /// A date by this circuit's reckoning.
    pub fn told(&self, date: Duration) -> Told {
        Told { endpoint: self.endpoint, date, setting_s: self.wire.dates().setting_s() }
    }
}

impl Core {
    /// Takes the wall clock.
    pub fn see_date(&mut self, date: Duration, now: Stamp) {
        self.watch.see_date(date, now);
        let before = self.clocks.own_date.replace((date, now));
        if before.is_some_and(|(then, at)| date > then + now.at_most_since(at) + LEAP) {
            self.clocks.leapt = now;
        }
    }

    /// Takes a date that a circuit's endpoint has just told.
    pub(super) fn see_endpoint_date(&mut self, index: usize, date: Duration, turn: &mut Turn) {
        self.watch.see_endpoint_date(self.circuits[index].told(date), turn.now);
        self.look_at_position(turn);
        self.keep_date(index, turn);
    }

    /// Keeps the earliest that a circuit's date can be, unless that is no news.
    fn keep_date(&mut self, index: usize, turn: &mut Turn) {
        let (circuit, Clocks { own_date, sightings, noted, .. }) = (&self.circuits[index], &mut self.clocks);
        let (Some(date), Some((own, at))) = (circuit.date(turn.now), *own_date) else { return };
        let reading = Reading::new(turn.shared.boot.clone(), turn.now, own + turn.now.at_least_since(at));
        let sighting = Sighting::new(circuit.told(date), reading);
        if noted.iter().all(|(endpoint, earlier)| *endpoint != circuit.endpoint || sighting.is_news_after(earlier)) {
            noted.retain(|(endpoint, _)| *endpoint != circuit.endpoint);
            noted.push((circuit.endpoint, sighting.clone()));
            sightings.note(sighting);
            turn.keep(Slot::Sightings, sightings);
        }
    }
}
