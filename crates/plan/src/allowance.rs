//! A cap on the traffic that a client spends on finding circuits.
//!
//! When the whole network is slow, every circuit fails, and building the next makes it slower still. Back-off alone
//! does not break that loop, since each brief success resets it. So each step has a price in seconds, time and Proved
//! round trips pay it off, and a client that owes too much waits.

use std::time::Duration;

use alibi_base::Stamp;

/// A client may owe this much and still go on at once.
const CREDIT: Duration = Duration::from_secs(100);
const EARNED_BY_A_PROOF: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Copy)]
pub(crate) enum Expense {
    Scouting,
    Circuit,
    /// One that a full relay may refuse at once, and that is probed only once.
    CrowdedCircuit,
    /// On top of a circuit's price, when it turned out far slower than was predicted: the sign of congestion.
    Lateness,
}

#[derive(Debug, Default)]
pub(crate) struct Allowance {
    /// What is owed, as of a moment.
    debt: Duration,
    as_of: Stamp,
    last_price: Duration,
}

impl Allowance {
    pub fn spend(&mut self, now: Stamp, expense: Expense) {
        let price_s = match expense {
            Expense::CrowdedCircuit => 1,
            Expense::Scouting | Expense::Circuit => 6,
            Expense::Lateness => 20,
        };
        self.last_price = Duration::from_secs(price_s);
        (self.debt, self.as_of) = (self.owed(now) + self.last_price, now);
    }

    /// Takes back the last price. A relay that turns a circuit away is already holding the load down, cheaply.
    pub fn refund(&mut self) {
        self.debt = self.debt.saturating_sub(std::mem::take(&mut self.last_price));
    }

    pub fn earn(&mut self) {
        self.debt = self.debt.saturating_sub(EARNED_BY_A_PROOF);
    }

    /// How long until it may spend again.
    pub fn wait(&self, now: Stamp) -> Duration {
        self.owed(now).saturating_sub(CREDIT)
    }

    fn owed(&self, now: Stamp) -> Duration {
        self.debt.saturating_sub(now.at_most_since(self.as_of))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_whose_circuits_are_all_late_soon_builds_one_in_26_seconds_until_it_proves_again() {
        let (mut allowance, mut now, mut waits_s) = (Allowance::default(), Stamp::default(), Vec::new());
        for _ in 0..7 {
            allowance.spend(now, Expense::Circuit);
            allowance.spend(now, Expense::Lateness);
            waits_s.push(allowance.wait(now).as_secs());
            now = now + allowance.wait(now);
        }
        assert_eq!(waits_s, [0, 0, 0, 4, 26, 26, 26]);
        (0..26).for_each(|_| allowance.earn());
        allowance.spend(now, Expense::Circuit);
        allowance.spend(now, Expense::Lateness);
        assert_eq!(allowance.wait(now), Duration::ZERO);
    }
}
