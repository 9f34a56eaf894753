//! Keeping each peer to its share of a node's CPU time.

use std::collections::HashMap;
use std::sync::Mutex;
use std::time::Duration;

use crate::{PublicKey, Stamp};

/// What each peer has lately used. Threads may share it.
#[derive(Default)]
pub struct Shares(Mutex<Debts>);

#[derive(Default)]
struct Debts {
    /// When each peer's share will have paid for its work so far, by the raw clock.
    paid_at_ns: HashMap<PublicKey, u64>,
    sweep_at_len: usize,
}

impl Shares {
    /// A peer may use this much at once.
    pub const BURST: Duration = Duration::from_secs(3);
    /// And over time, one core divided by this.
    pub const PARTS: u32 = 10;

    pub fn is_spent(&self, peer: &PublicKey, now: Stamp) -> bool {
        let debts = self.0.lock().expect("nothing panics under this lock");
        debts.paid_at_ns.get(peer).is_some_and(|&paid_at_ns| paid_at_ns > now.raw_ns + price_ns(Self::BURST))
    }

    pub fn charge(&self, peer: PublicKey, now: Stamp, work: Duration) {
        let debts = &mut *self.0.lock().expect("nothing panics under this lock");
        if debts.paid_at_ns.len() >= debts.sweep_at_len {
            debts.paid_at_ns.retain(|_, paid_at_ns| *paid_at_ns > now.raw_ns);
            debts.sweep_at_len = 2 * debts.paid_at_ns.len() + 64;
        }
        let paid_at_ns = debts.paid_at_ns.entry(peer).or_default();
        *paid_at_ns = now.raw_ns.max(*paid_at_ns) + price_ns(work);
    }
}

fn price_ns(work: Duration) -> u64 {
    (work * Shares::PARTS).as_nanos() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_greedy_peer_gets_a_tenth_of_a_core_and_a_modest_one_is_never_refused() {
        let (shares, [greedy, modest], mut used) = (Shares::default(), [1, 2].map(|it| PublicKey([it; 32])), 0);
        for second in 0..100 {
            let now = Stamp::default() + Duration::from_secs(second);
            while !shares.is_spent(&greedy, now) {
                shares.charge(greedy, now, Duration::from_millis(50));
                used += 50;
            }
            assert!(!shares.is_spent(&modest, now));
            shares.charge(modest, now, Duration::from_millis(90));
        }
        assert!((12_800..=13_100).contains(&used), "{used} ms");
    }
}
