//! What the client learns from dates and other clocks, since a host can stop all of a virtual machine's clocks for hours.
//!
//! They can age her position and hold payload back. No round trip's time rests on one: see `witness.rs`.

use std::time::Duration;

use alibi_base::Stamp;

use super::Core;
use super::circuit::Circuit;
use super::turn::Turn;
use crate::confirmation::sightings::{Reading, Sighting, Told};
use crate::store::Slot;

/// A time daemon corrects her date by more than this only after a stop, or a mistake.
const LEAP: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Clocks {
    own_date: Option<(Duration, Stamp)>,
    /// When her own date last leapt ahead.
    pub leapt: Stamp,
    /// When she last confirmed her position, if this program was running.
    pub confirmed: Stamp,
    /// What the next confirmation starts from if no bureau answers, once this program has heard any.
    kept: Option<Sighting>,
}

impl Circuit {
    /// What its endpoint's clocks read at a date by this circuit's reckoning.
    fn told(&self, date: Duration) -> Told<'_> {
        let [given_ms, steady_ms] = self.wire.dates().readings_ms(date);
        Told { endpoint: self.endpoint, leads: &self.leads, given_ms, steady_ms, date }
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
        // An earlier circuit carries no more payload, and its leads may be from before a replica's stop or restart.
        if self.circuits[index].built >= self.clocks.confirmed {
            self.watch.see_clocks(self.circuits[index].told(date), turn.now);
            self.look_at_position(turn);
        }
    }

    /// Keeps what a circuit that has just opened was told, unless that is no news.
    pub(super) fn keep_sighting(&mut self, index: usize, turn: &mut Turn) {
        let (circuit, Clocks { own_date, kept, .. }) = (&self.circuits[index], &mut self.clocks);
        let (Some(date), Some((own, at))) = (circuit.date(turn.now), *own_date) else { return };
        let now = Reading::new(turn.shared.boot.clone(), turn.now, own + turn.now.at_least_since(at));
        if kept.as_ref().is_none_or(|earlier| earlier.endpoint != circuit.endpoint || earlier.wants_a_call(&now)) {
            let sighting = Sighting::new(circuit.told(date), now).after(kept.take());
            turn.keep(Slot::Sightings, kept.insert(sighting));
        }
    }
}
