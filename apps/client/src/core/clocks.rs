//! Checking the machine's clocks against others, since a host can stop all of a virtual machine's.
//!
//! A circuit sees a short stop by itself. A long one outlasts every circuit, and shows in the date of a new one's
//! endpoint, or in the machine's own date when that is set right.

use std::time::Duration;

use alibi_base::{PublicKey, Stamp};
use alibi_onion::client::{Lead, Stop};
use serde::{Deserialize, Serialize};

use super::turn::Turn;
use super::{Core, recall};
use crate::position::DateLeads;
use crate::store::{Kept, Slot};

/// Dates that time daemons keep differ by far less.
const DATE_TOLERANCE: Duration = Duration::from_secs(2);
/// Two clocks drift apart by at most one part in this many.
const DRIFT_PART: u32 = 2_500;

/// An endpoint's date at one moment, by which the next program checks the claims that this one leaves unsaved.
#[derive(Serialize, Deserialize)]
struct LastDate {
    date: Duration,
    boot: String,
    raw_ns: u64,
    boot_ns: u64,
}

impl LastDate {
    /// A restart of the machine leaves nothing to compare.
    fn shows_stop(&self, date: Duration, boot: &str, now: Stamp) -> bool {
        let passed = now.at_most_since(Stamp { raw_ns: self.raw_ns, boot_ns: self.boot_ns, ..now });
        self.boot == boot && date > self.date + passed + passed / DRIFT_PART + DATE_TOLERANCE
    }
}

#[derive(Default)]
pub struct Clocks {
    /// An earlier program's, until an endpoint has been heard.
    last_date: Option<LastDate>,
    /// For each endpoint, the latest first.
    leads: Vec<(PublicKey, Lead)>,
    own_date: Option<(Duration, Stamp)>,
    /// The last look before the machine's own date leapt, until a turn has dealt with it.
    leapt_after: Option<Stamp>,
    /// What the next confirmation of her position will start from.
    date_leads: DateLeads,
    stop_seen: Option<Stamp>,
}

impl Clocks {
    pub fn new(kept: &Kept) -> Self {
        let date_leads = recall(kept, Slot::DateLeads).unwrap_or_default();
        Self { last_date: recall(kept, Slot::LastDate), date_leads, ..Self::default() }
    }

    pub fn may_have_stopped_since(&self, earlier: Stamp) -> bool {
        self.stop_seen.is_some_and(|seen| earlier <= seen)
    }
}

fn leap(after: Stamp) -> Stop {
    Stop { after, is_certain: true }
}

impl Core {
    /// Takes the wall clock, which can only age the position and withdraw times.
    pub fn see_date(&mut self, date: Duration, now: Stamp) {
        self.watch.see_date(date, now);
        let before = self.clocks.own_date.replace((date, now));
        let leapt = before.filter(|&(then, at)| date > then + now.at_most_since(at) + DATE_TOLERANCE);
        self.clocks.leapt_after = self.clocks.leapt_after.or(leapt.map(|(_, at)| at));
    }

    pub(super) fn mind_own_date(&mut self, turn: &mut Turn) {
        self.clocks.leapt_after.take().into_iter().for_each(|after| self.clocks_stopped(leap(after), turn));
    }

    pub(super) fn see_lead(&mut self, index: usize, lead: Lead, stop: Option<Stop>, turn: &mut Turn) {
        let (endpoint, now, leads) = (self.circuits[index].endpoint, turn.now, &self.clocks.leads);
        let earlier = leads.iter().find(|(key, _)| *key == endpoint).or(leads.first()).map(|(_, earlier)| earlier);
        let leapt_after = earlier.filter(|it| lead.gain_on(it, now) > DATE_TOLERANCE).map(|earlier| earlier.sent);
        stop.or(leapt_after.map(leap)).into_iter().for_each(|stop| self.clocks_stopped(stop, turn));
        let (Stamp { raw_ns, boot_ns, .. }, boot) = (now, turn.shared.boot.clone());
        if self.clocks.last_date.take().is_some_and(|last| last.shows_stop(lead.earliest_date(now), &boot, now)) {
            self.outbox.disown_clocks(None, true);
        }
        turn.keep(Slot::LastDate, &LastDate { date: lead.date(now), boot, raw_ns, boot_ns });
        self.clocks.leads.retain(|(key, _)| *key != endpoint);
        self.clocks.leads.insert(0, (endpoint, lead));

        if let Some((date, at)) = self.clocks.own_date
            && self.clocks.date_leads.note(endpoint, lead.date(now), date + now.at_least_since(at))
        {
            turn.keep(Slot::DateLeads, &self.clocks.date_leads);
        }
        self.watch.see_endpoint_date(endpoint, lead.date(now), now);
        self.look_at_position(turn);
    }

    /// Every time since then may be too short, a lease's age included.
    fn clocks_stopped(&mut self, stop: Stop, turn: &mut Turn) {
        self.clocks.stop_seen = Some(turn.now);
        self.clocks.leads.clear();
        self.circuits.iter_mut().for_each(|circuit| circuit.wire.forget_lead(turn.now));
        self.leases.expire();
        self.outbox.disown_clocks(Some(stop.after), stop.is_certain);
    }
}
