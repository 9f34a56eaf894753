//! What the client learns from dates, since a host can stop all of a virtual machine's clocks for hours.
//!
//! A date can age her position and hold payload back. No round trip's time rests on one: see `witness.rs`.

use std::time::Duration;

use alibi_base::{PublicKey, Stamp};
use serde::{Deserialize, Serialize};

use super::turn::Turn;
use super::{Core, recall};
use crate::position::DateLeads;
use crate::store::{Kept, Slot};

/// A time daemon corrects her date by more than this only after a stop, or a mistake.
const LEAP: Duration = Duration::from_secs(2);

/// An endpoint's date at the earliest, and the machine's clocks then. Her next confirmation is dated by it.
#[derive(Serialize, Deserialize)]
pub(crate) struct LastDate {
    pub date: Duration,
    pub boot: String,
    pub raw_ns: u64,
    /// That and its time asleep.
    pub steady_ns: u64,
}

#[derive(Default)]
pub struct Clocks {
    /// The date that was last kept, and when.
    kept: Option<(Duration, Stamp)>,
    own_date: Option<(Duration, Stamp)>,
    /// When her own date last leapt ahead.
    pub leapt: Stamp,
    /// What the next confirmation of her position will start from.
    date_leads: DateLeads,
}

impl Clocks {
    pub fn new(kept: &Kept) -> Self {
        Self { date_leads: recall(kept, Slot::DateLeads).unwrap_or_default(), ..Self::default() }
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

    /// Keeps a circuit's date, unless it is what the last one kept has become.
    pub(super) fn keep_date(&mut self, index: usize, turn: &mut Turn) {
        let Some(date) = self.circuits[index].date(turn.now) else { return };
        if self.clocks.kept.is_none_or(|(then, at)| date.abs_diff(then + turn.now.at_least_since(at)) > LEAP) {
            self.clocks.kept = Some((date, turn.now));
            let (Stamp { raw_ns, asleep_ns, .. }, boot) = (turn.now, turn.shared.boot.clone());
            turn.keep(Slot::LastDate, &LastDate { date, boot, raw_ns, steady_ns: raw_ns + asleep_ns });
        }
    }

    /// Takes an endpoint's date, which it has just told.
    pub(super) fn see_endpoint_date(&mut self, endpoint: PublicKey, date: Duration, turn: &mut Turn) {
        if let Some((own, at)) = self.clocks.own_date
            && self.clocks.date_leads.note(endpoint, date, own + turn.now.at_least_since(at))
        {
            turn.keep(Slot::DateLeads, &self.clocks.date_leads);
        }
        self.watch.see_endpoint_date(endpoint, date, turn.now);
        self.look_at_position(turn);
    }
}
