//! What a client is told by its reporter and its machine.

use std::net::IpAddr;
use std::time::Duration;

use alibi_base::{Private, Stamp};
use alibi_proof::{Borders, Point, Policy};

use super::state::{Core, Phase, Status};
use crate::attempt::PATIENCE;
use crate::routing::circuit::Circuit;
use crate::slot::Slot;
use crate::turn::{Action, DriverState, Turn};
use crate::{Bureaus, Consent, Profile};

impl Core {
    /// Takes no more offers; then, once those in hand are done, signs the session's count.
    pub fn close(&mut self) {
        if self.phase == Phase::Open {
            self.phase = Phase::Closing;
        }
    }

    /// Until her next offer, claims go as promptly as when it closes.
    pub fn await_receipts(&mut self) {
        self.offers.are_awaited = true;
    }

    /// Gives up on whatever is in flight, and signs all that is owed, so that the next start can have it saved.
    pub fn abandon(&mut self) {
        self.close();
        self.circuits.close_all();
        self.offers.are_abandoned = true;
        self.progress.restart();
    }

    /// Round trips that have left finish under the old policy; the rest take the new one.
    pub fn set_policy(&mut self, policy: Policy, now: Stamp, shared: &mut DriverState) {
        self.amend(Profile { policy, ..self.profile.clone() }, now, shared);
    }

    /// Takes another profile's policy, bounds, consents, timing and counts, and keeps to the bureaus that both allow.
    ///
    /// No more payload leaves on the old terms. Without her consent, what is waived already stays so, and no more is.
    pub fn amend(&mut self, new: Profile, now: Stamp, shared: &mut DriverState) {
        let (turn, own) = (&mut Turn::new(now, shared), &mut self.profile);
        let is_replanned = (&own.policy, own.bounds(), own.timing, own.start_anywhere)
            != (&new.policy, new.bounds(), new.timing, new.start_anywhere);
        let is_hidden_anew = (own.bounds(), own.start_anywhere) != (new.bounds(), new.start_anywhere);
        match [own.anyway, new.anyway].map(|it| it != Consent::None) {
            [true, false] => own.waived = self.waiving.waived.clone(),
            [false, true] => own.waived = new.waived,
            _ => {}
        }
        self.waiving.most.take_if(|_| own.policy != new.policy && own.anyway == new.anyway);
        own.waived.areas &= own.policy.areas == new.policy.areas;
        (own.policy, own.bounds, own.anyway) = (new.policy, new.bounds, new.anyway);
        (own.timing, own.start_anywhere) = (new.timing, new.start_anywhere);
        (own.max_unproved, own.stop_after) = (new.max_unproved, new.stop_after);
        self.counts.limit(own.max_unproved, own.stop_after);
        self.heed_counts(turn);
        if is_hidden_anew {
            self.dialer.hide_from(Some(self.profile.hidden_from()));
        }
        if is_replanned {
            self.start_over(turn);
            self.close_out_of_bounds();
            // No count of a never-twice session may ever have faded.
            if self.profile.policy.never_twice && self.counts.has_faded() {
                self.close_session(turn);
                self.session = None;
                self.counts.new_session();
            }
        }
        let bureaus = self.profile.bureaus.within(&new.bureaus);
        if bureaus != self.profile.bureaus {
            self.keep_among(bureaus, turn);
        }
    }

    /// A circuit that she has left would go on showing her address to its entry, and her receipts to its bureau.
    fn close_out_of_bounds(&mut self) {
        let (dialer, bounds) = (&self.dialer, self.profile.bounds());
        let Ok(regions) = Borders::current().regions(bounds) else { return };
        let is_out = |circuit: &Circuit| {
            dialer.bureaus().any(|it| it.peer.key == circuit.endpoint && regions.touches(it.place))
                || match &circuit.proving {
                    Some(proving) => proving.hops.iter().any(|hop| regions.touches(hop.disc())),
                    None => !dialer.is_door(&circuit.entry.key),
                }
        };
        self.circuits.iter_mut().filter(|circuit| is_out(circuit)).for_each(Circuit::close);
    }

    /// Takes word that the driver has other keys. No more payload leaves on the word of the old ones.
    pub fn keys_changed(&mut self) {
        self.leases.forget();
        self.listed = Default::default();
        self.renewal.forget_asks();
        self.renewal.ask_again();
        self.dialer.stale = true;
    }

    /// From now on, nothing goes to any bureau but this.
    pub fn keep_to(&mut self, bureau: &str, now: Stamp, shared: &mut DriverState) {
        self.keep_among(Bureaus::one(bureau), &mut Turn::new(now, shared));
    }

    fn keep_among(&mut self, bureaus: Bureaus, turn: &mut Turn) {
        self.profile.bureaus = bureaus;
        self.list_bureaus();
        if self.progress.goal().is_none_or(|goal| !self.is_her_bureau(goal.endpoint)) {
            self.start_over(turn);
        }
    }

    /// Stops all payload, and plans anew.
    fn start_over(&mut self, turn: &mut Turn) {
        self.rouse(turn.now);
        self.leave_all(turn);
        self.progress.restart();
        self.status = Status::Waiting(turn.now + PATIENCE);
    }

    /// Takes word that the program has just been kept from running for so long.
    pub fn stalled(&mut self, time: Duration, now: Stamp, shared: &mut DriverState) {
        self.traffic.stalled(time, &mut Turn::new(now, shared));
    }

    /// From now on only a stream's closing leaves, so that its service learns of the cut.
    pub fn hush(&mut self) {
        self.offers.are_hushed = true;
    }

    /// Closes, and refuses the offers that have not left.
    pub fn withdraw(&mut self, now: Stamp, shared: &mut DriverState) {
        self.close();
        self.hush();
        self.offers.abandon(&mut Turn::new(now, shared));
    }

    /// Takes her town, and measures afresh: it drops its pings, its plans and its waits. Her guards and counts stay, and
    /// round trips that have left finish where they are.
    pub fn confirm(&mut self, hint: Option<Point>, now: Stamp, shared: &mut DriverState) {
        (self.profile.hint, self.waiving.most) = (hint.map(Private), None);
        self.start_over(&mut Turn::new(now, shared));
        self.progress.memories.forget_plans();
        shared.actions.push(Action::Write(Slot::Choices, Some(self.progress.memories.encode(None))));
        self.forget_path();
    }

    /// Takes the address that the machine sends from. With `None`, as when it is offline, nothing changes.
    pub fn see_address(&mut self, address: Option<IpAddr>) {
        let Some(address) = address.map(Private) else { return };
        if self.address.replace(address) != Some(address) {
            // Entry relays still answer to the old address.
            self.circuits.close_all();
            self.progress.restart();
            self.forget_path();
        }
    }

    /// Takes whether her network translates, so that she reaches IPv4 relays from an IPv6 address.
    pub fn see_nat64(&mut self, has_nat64: bool) {
        if std::mem::replace(&mut self.way.has_nat64, has_nat64) != has_nat64 && self.circuits.chosen().next().is_none()
        {
            self.progress.restart();
            self.dialer.start_afresh();
        }
    }

    /// What she has learned of her own link, and of who answers, may be of another place.
    pub(super) fn forget_path(&mut self) {
        (self.traffic.own_link, self.traffic.queues) = Default::default();
        self.traffic.pace.forget();
        self.dialer.start_afresh();
    }

    /// Takes word that this snapshot's number is on disk.
    pub fn snapshot_stored(&mut self, number: u64) {
        self.renewal.is_doubted &= !self.leases.stored(number);
    }

    /// Takes word that another command of her home has used this snapshot.
    pub fn snapshot_used(&mut self, number: u64) {
        if self.leases.raise(number) {
            self.renewal.forget_asks();
        }
    }
}
