//! What the client told of each round trip, and the checks that hold in every test.

use std::collections::BTreeMap;

use alibi_base::Stamp;
use alibi_proof::Verdict;
use alibi_protocol::advice::Hops;
use alibi_protocol::service::Reply;
use alibi_records::receipts::{ClaimId, SessionId};

use super::sim::Sim;
use crate::{Event, Refusal};

#[derive(Debug, Default, Clone)]
pub struct Trip {
    pub refused: Option<Refusal>,
    pub sent: Option<Departure>,
    pub retry: Option<u64>,
    pub replied: Option<Stamp>,
    /// The number of the event that told it.
    pub counted: Option<usize>,
    pub saved: Option<(Stamp, Verdict)>,
}

#[derive(Debug, Clone, Copy)]
pub struct Departure {
    pub at: Stamp,
    pub id: ClaimId,
    /// As nodes of the simulation.
    pub relays: Hops<usize>,
    pub snapshot: u64,
}

impl Trip {
    pub fn verdict(&self) -> Option<Verdict> {
        self.saved.map(|(_, verdict)| verdict)
    }

    pub fn is_proved(&self) -> bool {
        self.verdict().is_some_and(Verdict::is_proved)
    }

    pub fn circuit(&self) -> Option<(SessionId, Hops<usize>)> {
        self.sent.map(|sent| (sent.id.session, sent.relays))
    }
}

impl Sim {
    /// Every round trip so far, by its tag, having checked P3, P4 and P6 on them.
    pub fn history(&self) -> BTreeMap<u64, Trip> {
        let mut trips = BTreeMap::<u64, Trip>::new();
        let mut newest = 0;
        for (number, (at, event)) in self.events.iter().cloned().enumerate() {
            match event {
                Event::Refused { tag, cause } => trips.entry(tag).or_default().refused = Some(cause),
                Event::Sent { tag, id, relays, snapshot, .. } => {
                    assert!(snapshot >= newest, "snapshot {snapshot} was used after {newest}");
                    newest = snapshot;
                    let relays = relays.iter().map(|key| self.node(key)).collect();
                    let again = trips.entry(tag).or_default().sent.replace(Departure { at, id, relays, snapshot });
                    assert!(again.is_none());
                }
                Event::Replied { tag, reply } => {
                    assert!(
                        [400, self.request_bytes].iter().any(|&bytes| reply == Reply::Body(vec![tag as u8; bytes]))
                    );
                    trips.entry(tag).or_default().replied = Some(at);
                }
                Event::Ended { tag, retry, .. } => trips.entry(tag).or_default().retry = retry,
                Event::Counted { tag } => assert!(trips.entry(tag).or_default().counted.replace(number).is_none()),
                Event::Saved { tag: Some(tag), id, verdict, .. } => {
                    let (trip, (claim, logged)) = (trips.entry(tag).or_default(), self.bureau.receipts[&id]);
                    assert_eq!((logged, claim.snapshot.number), (verdict, trip.sent.unwrap().snapshot));
                    assert!(verdict.is_proved() != trip.counted.is_some());
                    assert!(trip.saved.replace((at, verdict)).is_none());
                }
                _ => {}
            }
        }
        let counted: Vec<_> = trips.values().filter_map(|trip| trip.circuit().zip(trip.counted)).collect();
        for (told, tag) in &self.payload_cells {
            assert_eq!(trips[tag].refused, None, "payload left for a refused round trip");
            let circuit = trips[tag].circuit().unwrap();
            let count = counted.iter().filter(|(on, number)| *on == circuit && number < told).count();
            let passed = self.profile.max_unproved.is_some_and(|most| count > most as usize);
            assert!(!passed, "payload left after {count} Unproved round trips");
        }
        trips
    }

    /// Offers one round trip, and waits until it must have been refused or saved.
    pub fn try_one(&mut self) -> Trip {
        let tag = self.offer();
        self.run_s(14);
        self.history()[&tag].clone()
    }
}
