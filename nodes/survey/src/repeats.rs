//! The one budget from which a surveyor pays for every challenge that comes before its turn.
//!
//! A queue makes relays look busy, late and missing, and more challenges would add to it. So only challenges refill the
//! budget, and nothing that goes wrong can raise their rate for long by more than a quarter.

/// What each challenge earns.
const EARNED: f32 = 0.2;
/// A second challenge to a node that has missed one, and two more before it could be dropped.
pub(crate) const FOR_A_MISS: u32 = 3;
/// What busy and late relays can use at once. The rest is kept for misses, so that a whole site's can be paid for.
const FOR_DOUBTS: f32 = 64.0;
/// The share of the estimate that each answer makes up.
const NEWEST_SHARE: f32 = 1.0 / 16.0;

#[derive(Debug, Default)]
pub(crate) struct Repeats {
    spent: f32,
    /// Of its latest answers.
    late_share: f32,
}

impl Repeats {
    pub fn challenged(&mut self) {
        self.spent = (self.spent - EARNED).max(0.0);
    }

    pub fn answered(&mut self, is_late: bool) {
        self.late_share += NEWEST_SHARE * (f32::from(is_late) - self.late_share);
    }

    /// When most answers are late, the cause is seldom the relays'.
    pub fn meet_a_queue(&self) -> bool {
        self.late_share > 0.5
    }

    /// Returns whether it could.
    pub fn pay_for_a_doubt(&mut self) -> bool {
        self.pay(1.0, FOR_DOUBTS)
    }

    /// The same, for a surveyor that watches so many nodes.
    pub fn pay_for_a_miss(&mut self, watched: u32) -> bool {
        self.pay(FOR_A_MISS as f32, FOR_DOUBTS + (FOR_A_MISS * watched) as f32)
    }

    fn pay(&mut self, cost: f32, most: f32) -> bool {
        let can = self.spent + cost <= most;
        self.spent += if can { cost } else { 0.0 };
        can
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};
    use std::time::Duration;

    use alibi_base::{Hash, PublicKey, Stamp};
    use alibi_onion::survey::{Answer, Load};
    use alibi_proof::{Disc, Point};
    use alibi_protocol::advice::{Heard, RelayId};
    use alibi_records::snapshot::{CircuitKey, Entry, Kind};
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use crate::Surveyor;

    const RELAYS: u32 = 4_000;
    const LIVING: PublicKey = PublicKey([200; 32]);
    const CAPACITY: u32 = 1_000;
    const STEP: Duration = Duration::from_millis(10);

    /// One of twenty landmarks, each in a town of its own with its share of the relays.
    struct Watch {
        surveyor: Surveyor,
        now: Stamp,
        answers: BTreeMap<(Stamp, u64), Answer>,
        /// When each node was first reported silent.
        silent: BTreeMap<RelayId, Stamp>,
        watched: BTreeSet<RelayId>,
        random: StdRng,
    }

    impl Watch {
        fn new() -> Self {
            let entry = |number: u32| {
                let (key, place) = (PublicKey(Hash::of("test", &number).0), number % 20);
                let place = Point::from_degrees(50.0, f64::from(place)).unwrap();
                let kind = match number {
                    ..20 => Kind::Landmark { surveyed: Disc::new(place, 1000), steady: true, root: None },
                    _ => Kind::Volunteer { claimed: place, ipv6: None },
                };
                let address = (number.to_be_bytes(), 1).into();
                Entry { key, address, circuit_key: CircuitKey(key.0), operator: key, capacity: CAPACITY, kind }
            };
            let (entries, mut random) = (Vec::from_iter((0..RELAYS).map(entry)), StdRng::seed_from_u64(1));
            let (mut surveyor, now) = (Surveyor::new(entries[0].key, &mut random), Stamp::default());
            surveyor.update(now, &[], entries.iter());
            let (answers, silent, watched) = Default::default();
            let mut watch = Self { surveyor, now, answers, silent, watched, random };
            watch.run(60, calm);
            watch
        }

        /// `answer` gives a node's milliseconds and load. Returns the challenges that were sent.
        fn run(&mut self, seconds: u32, answer: impl Fn(&PublicKey, &mut StdRng) -> Option<(u64, u32)>) -> usize {
            let mut count = 0;
            for _ in 0..seconds * 100 {
                self.now = self.now + STEP;
                while let Some(first) = self.answers.first_entry().filter(|first| first.key().0 <= self.now) {
                    let ((arrival, _), answer) = first.remove_entry();
                    self.surveyor.answered(arrival, &answer);
                }
                for (_, challenge) in self.surveyor.poll(self.now) {
                    count += 1;
                    let Some((ms, packets_per_s)) = answer(&challenge.node, &mut self.random) else { continue };
                    let (nonce, load) = (challenge.nonce, Load { packets_per_s, ..Load::default() });
                    let answer = Answer { nonce, circuit_key: challenge.node.0, load };
                    self.answers.insert((self.now + Duration::from_millis(ms), nonce), answer);
                }
                for timing in self.surveyor.take_timings(self.now) {
                    match timing.heard {
                        Heard::Nothing => _ = self.silent.entry(timing.node).or_insert(self.now),
                        Heard::Near { .. } => _ = self.watched.insert(timing.node),
                        Heard::Far { .. } => {}
                    }
                }
            }
            count
        }
    }

    fn calm(_: &PublicKey, _: &mut StdRng) -> Option<(u64, u32)> {
        Some((20, 0))
    }

    #[test]
    fn no_trouble_raises_the_rate_of_challenges_for_long_by_over_a_quarter() {
        type Trouble = fn(&PublicKey, &mut StdRng) -> Option<(u64, u32)>;
        let troubles: [Trouble; 5] = [
            |_, random| Some((random.random_range(20..900), 0)),
            |key, _| Some((if key.0[0] < 100 { 200 } else { 20 }, 0)),
            |_, random| Some((20, random.random_range(CAPACITY / 2..CAPACITY))),
            |_, random| random.random_bool(0.5).then_some((20, 0)),
            |key, _| (key.0[0] < 128).then_some((20, 0)),
        ];
        let usual = Watch::new().run(60, calm);
        for (number, trouble) in troubles.into_iter().enumerate() {
            let mut watch = Watch::new();
            watch.run(30, trouble);
            let count = watch.run(60, trouble);
            assert!(count <= usual * 13 / 10, "trouble {number}: {count} for {usual}");
        }
    }

    #[test]
    fn most_of_its_relays_die_at_once_and_each_is_reported_within_a_second_of_its_turn() {
        let (mut watch, is_dead) = (Watch::new(), |key: &PublicKey| *key < LIVING);
        let died = watch.now;
        watch.run(20, |key, _| (!is_dead(key)).then_some((20, 0)));
        let mut times = Vec::from_iter(watch.silent.values().map(|at| at.at_most_since(died)));
        times.sort();
        assert!(
            times.len() > 100
                && watch.silent.keys().eq(watch.watched.iter().filter(|it| **it < RelayId::from(&LIVING)))
        );
        assert!(times[times.len() / 2] < Duration::from_millis(3_500), "{times:?}");
        assert!(times[times.len() - 1] < Duration::from_millis(7_250), "{times:?}");
    }

    #[test]
    fn a_queue_of_under_a_second_has_nobody_reported_once_it_has_shown() {
        let mut watch = Watch::new();
        watch.run(2, |_, _| Some((100, 0)));
        watch.run(30, |_, random| Some((random.random_range(300..900), 0)));
        assert!(watch.silent.is_empty());
    }
}
