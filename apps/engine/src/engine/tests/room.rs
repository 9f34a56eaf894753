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
