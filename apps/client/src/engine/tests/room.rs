//! What a client holds follows what she does now, and not the most that she ever did.

use std::time::Duration;

use alibi_base::PublicKey;
use alibi_proof::Reason;
use rand::Rng;

use super::sim::Sim;
use super::working;
use crate::engine::counts::Counts;

#[test]
fn the_room_that_a_burst_took_is_given_back() {
    let mut sim = working(900);
    (0..100).for_each(|_| _ = sim.offer());
    assert!(sim.core.waiting.capacity() > 16);
    sim.run_s(70);
    let flights = sim.core.circuits.iter().flat_map(|circuit| &circuit.proving).map(|proving| proving.flights.capacity());
    assert_eq!(flights.sum::<usize>() + sim.core.waiting.capacity(), 0);
    assert!(sim.core.circuits.capacity() <= 4 && sim.try_one().is_proved());
}

#[test]
fn packed_counts_stop_each_circuit_at_the_same_round_trip() {
    let Sim { profile, mut random, mut now, .. } = Sim::new(901, |profile| profile.max_unproved = None);
    let [mut packing, mut plain] = [(); 2].map(|()| Counts::new(&profile));
    let keys = Vec::from_iter((0..14).map(|_| PublicKey(random.random())));
    let mut stopped = 0;
    for _ in 0..2500 {
        now = now + Duration::from_secs(random.random_range(1..20));
        let mut relays = [0..4, 4..9, 9..14].map(|some| keys[random.random_range(some)]);
        relays.rotate_left(usize::from(random.random_bool(0.02)));
        let draw = random.random_range(0..100);
        if plain.has_stopped(relays) {
            continue;
        }
        for counts in [&mut packing, &mut plain] {
            match draw {
                0..2 => counts.overruled(relays, Reason::TimedOut, 2, now),
                2..14 => {
                    let counted = counts.unproved(relays, Reason::TimedOut, 2, now);
                    counts.ended(relays, counted, 2, now);
                }
                _ => counts.proved(relays, 2, now),
            }
        }
        packing.give_back_room(now);
        assert_eq!(packing.has_stopped(relays), plain.has_stopped(relays));
        stopped += u32::from(plain.has_stopped(relays));
    }
    assert!(packing.has_faded() && stopped > 20);
    assert!(packing.unpacked() < 10 && plain.unpacked() > 30);
}
