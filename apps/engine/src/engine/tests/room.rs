//! What a client holds follows what she does now, and not the most that she ever did.

use super::working;

#[test]
fn the_room_that_a_burst_took_is_given_back() {
    let mut sim = working(900);
    (0..100).for_each(|_| _ = sim.offer());
    assert!(sim.core.offers.waiting.capacity() > 16);
    sim.run_s(70);
    let flights =
        sim.core.circuits.iter().flat_map(|circuit| &circuit.proving).map(|proving| proving.flights.capacity());
    assert_eq!(flights.sum::<usize>() + sim.core.offers.waiting.capacity(), 0);
    assert!(sim.try_one().is_proved());
}

#[test]
#[ignore = "under callgrind it gives the figures of journal/the-clients-cost.md"]
fn a_steady_load() {
    let mut sim = super::working_with(1, |profile| profile.max_unproved = None);
    sim.load(600, 2.5);
    assert!(sim.history().values().filter(|trip| trip.is_proved()).count() > 1_400);
}
