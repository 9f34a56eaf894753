//! How often the volunteers at one address may change their entries. Every change is kept for ever, in a snapshot.
//!
//! Only the leader counts, in memory. A new one starts afresh, which a volunteer cannot bring about.

use std::collections::{HashMap, HashSet};
use std::net::IpAddr;
use std::time::{Duration, Instant};

use alibi_base::PublicKey;
use alibi_records::registration::Standing;
use alibi_replica::{Replica, Unavailable};
use parking_lot::Mutex;

use crate::Application;
use crate::state::{Command, State};

/// An address earns one change in this time.
const EARNED_EVERY: Duration = Duration::from_secs(60);
/// It can save up enough for the most relays that it may have to restart three times, and the reserve.
const MOST: usize = 256;
/// The last of these are for known relays that have made few of the others, so one that keeps restarting, or making keys,
/// shuts out no neighbour.
const RESERVE: usize = 64;
/// Few is less than this many, or than this part of another relay's.
const FEW: usize = 4;
/// Beyond this many addresses it forgets them all.
const MOST_ADDRESSES: usize = 200_000;

#[derive(Default)]
pub struct Allowances(HashMap<IpAddr, Debt>);

struct Debt {
    /// Who made each change that is still to be earned, the oldest first.
    changes: Vec<PublicKey>,
    /// When it began to earn the oldest.
    since: Instant,
    /// Those whose returns its last charge for one has covered.
    returned: HashSet<PublicKey>,
}

/// How a registration differs from what is on record.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Change {
    NewKey,
    Restart,
    /// The same run is back from a silence. A line that fails silences all at its address, so they share one charge.
    Return,
}

/// A volunteer whose address has changed too often is told that it is full, and asks again later.
pub async fn register(
    replica: &Replica<State>,
    allowances: &Mutex<Allowances>,
    all: Vec<Application>,
) -> Result<Vec<Option<Standing>>, Unavailable> {
    let change = |state: &State, it: &Application| match state.listing.is_as_recorded(it) {
        _ if state.view.roster.is_node(&it.key) || state.listing.settled(it, &state.view.roster).is_some() => None,
        None => Some(Change::NewKey),
        Some(false) => Some(Change::Restart),
        Some(true) => Some(Change::Return),
    };
    let changes = replica.local(|state| Vec::from_iter(all.iter().map(|it| change(state, it))))?;
    let spend = |it: &Application, change| allowances.lock().spend(it.ip, it.key, change, Instant::now());
    let allowed = Vec::from_iter(all.iter().zip(&changes).map(|(it, change)| change.is_none_or(|own| spend(it, own))));
    let free = changes.iter().map(|change| matches!(change, None | Some(Change::Return)));
    let taken = all.iter().zip(&allowed).filter(|(_, allowed)| **allowed).map(|(it, _)| it.clone());
    let outcome = replica.propose(&Command::Register(taken.collect())).await;
    let mut standings = outcome.iter().flatten().copied();
    let answer = |((it, is_free), is_allowed): ((&Application, bool), bool)| {
        let standing = if is_allowed { standings.next().flatten() } else { Some(Standing::Full) };
        if is_allowed && !is_free && standing.is_none_or(|standing| standing == Standing::Full) {
            allowances.lock().refund(it.ip, it.key);
        }
        standing
    };
    let answers = all.iter().zip(free).zip(allowed).map(answer).collect();
    outcome.map(|_| answers)
}

impl Allowances {
    /// Counts a change, unless the address has none to spare.
    pub fn spend(&mut self, ip: IpAddr, relay: PublicKey, change: Change, now: Instant) -> bool {
        if self.0.len() >= MOST_ADDRESSES {
            self.0.clear();
        }
        let Debt { changes, since, returned } =
            self.0.entry(ip).or_insert(Debt { changes: Vec::new(), since: now, returned: HashSet::new() });
        if change == Change::Return && (1..MOST).contains(&returned.len()) && returned.insert(relay) {
            return true;
        }
        let earned = (now.duration_since(*since).as_secs() / EARNED_EVERY.as_secs()).min(changes.len() as u64);
        changes.drain(..earned as usize);
        *since = if changes.is_empty() { now } else { *since + EARNED_EVERY * earned as u32 };
        let has_made_few = || {
            let mut counts = HashMap::<_, usize>::new();
            changes.iter().for_each(|key| *counts.entry(key).or_default() += 1);
            counts.get(&relay).is_none_or(|&own| own < FEW || counts.values().any(|&other| FEW * own < other))
        };
        let allowed =
            changes.len() < MOST - RESERVE || changes.len() < MOST && change != Change::NewKey && has_made_few();
        changes.extend(allowed.then_some(relay));
        if allowed && change == Change::Return {
            *returned = [relay].into();
        }
        allowed
    }

    /// For a change that was not made after all.
    fn refund(&mut self, ip: IpAddr, relay: PublicKey) {
        if let Some(Debt { changes, .. }) = self.0.get_mut(&ip) {
            changes.iter().rposition(|key| *key == relay).map(|last| changes.remove(last));
        }
    }
}

#[cfg(test)]
mod tests {
    use alibi_records::registration::{Descriptor, Endorsement};
    use alibi_records::snapshot::CircuitKey;

    use super::*;
    use crate::state::tests::Lone;

    #[tokio::test(flavor = "multi_thread")]
    async fn the_leader_turns_away_an_address_that_keeps_changing() {
        let (Lone { replica, identity, folder: _folder, witness: _witness, .. }, allowances) =
            (Lone::start().await, Mutex::default());
        let application = |host: u8, run: u8, ticket_position| {
            let (key, claimed) = (PublicKey([host; 32]), "48.86,2.35".parse().unwrap());
            let (circuit_key, endorsement) = (CircuitKey([run; 32]), Endorsement::new(&identity, &key));
            let descriptor = Descriptor { port: 7500, ipv6: None, circuit_key, claimed, capacity: 1, endorsement };
            Application { key, ip: [192, 0, 2, host].into(), descriptor, ticket_position }
        };
        let register = async |all| register(&replica, &allowances, all).await.unwrap();
        register(vec![application(1, 255, 0)]).await;
        for _ in 0..2 {
            // Neither a stale ticket nor a repeat is a change.
            let unchanged = [vec![application(1, 254, 0); 150], vec![application(1, 255, 0); 150]].concat();
            assert!(!register(unchanged).await.contains(&Some(Standing::Full)));
        }
        let runs = (0..250).map(|run| application(1, run, u64::MAX));
        let standings = register(runs.chain([application(2, 0, 0)]).collect()).await;
        let [listed, full] = [Some(Standing::Volunteer), Some(Standing::Full)];
        assert_eq!(standings, [vec![listed; 191], vec![full; 59], vec![listed]].concat());
        replica.stop().await;
    }

    #[test]
    fn a_relay_that_keeps_restarting_shuts_out_only_itself() {
        let (mut allowances, start) = (Allowances::default(), Instant::now());
        let mut spend = |host: u8, relay: u8, second: u64| {
            allowances.spend(
                [192, 0, 2, host].into(),
                PublicKey([relay; 32]),
                Change::Restart,
                start + Duration::from_secs(second),
            )
        };
        assert_eq!((0..3600).filter(|&second| spend(1, 0, second)).count(), MOST - RESERVE + 59);
        assert!((0..63).all(|change| spend(1, 1 + change / 21, 3599)));
        assert!(!spend(1, 0, 3599) && spend(2, 0, 3599));
        assert!((0..3 * 64).all(|change| spend(1, change % 64, 86_400)));
    }

    #[test]
    fn a_relay_that_keeps_making_new_keys_shuts_out_no_neighbour() {
        let (mut allowances, ip, now) = (Allowances::default(), [192, 0, 2, 1].into(), Instant::now());
        for key in 0..2 * MOST {
            allowances.spend(ip, PublicKey(std::array::from_fn(|at| key.to_le_bytes()[at % 2])), Change::NewKey, now);
        }
        assert!(allowances.spend(ip, PublicKey([255; 32]), Change::Restart, now));
    }

    #[test]
    fn an_outage_costs_its_address_one_change_however_many_relays_it_silenced() {
        let (mut allowances, ip, now) = (Allowances::default(), [192, 0, 2, 1].into(), Instant::now());
        let mut all_return = || (0..64).all(|relay| allowances.spend(ip, PublicKey([relay; 32]), Change::Return, now));
        assert_eq!((0..MOST).take_while(|_| all_return()).count(), MOST - RESERVE);
    }
}
