use alibi_base::{Identity, Stamp};
use rand::prelude::*;

use super::*;

/// An instance and its watcher, a millisecond at a time.
struct Pair {
    now: Stamp,
    pulse: Pulse,
    vigil: Vigil,
    beats: Vec<Vec<u8>>,
    warned: Vec<LastLink>,
}

fn keys(seed: u8) -> NodeKeys {
    NodeKeys::new(&Identity::from_seed([seed; 32]), &mut StdRng::seed_from_u64(seed.into()))
}

fn link(number: u64) -> LastLink {
    LastLink {
        exit: (std::net::Ipv6Addr::from_bits(u128::MAX - u128::from(number % 3)), 65_000).into(),
        id: LinkId(!number),
    }
}

impl Pair {
    fn new(links: u64) -> Self {
        let (mut pulse, mut vigil) = (Pulse::new(keys(1)), Vigil::new(keys(2)));
        pulse.set_watcher(Some((keys(2).circuit_key(), ([192, 0, 2, 2], 7400).into())));
        vigil.listen_to([keys(1).circuit_key()].iter());
        (0..links).for_each(|number| pulse.opened(link(number)));
        let mut pair = Self { now: Stamp::default(), pulse, vigil, beats: Vec::new(), warned: Vec::new() };
        pair.run(1_000, [true, true]);
        pair
    }

    /// Returns the number of links that were warned of.
    fn run(&mut self, ms: u32, [instance_runs, watcher_runs]: [bool; 2]) -> usize {
        self.warned.clear();
        for _ in 0..ms {
            self.now = self.now + Duration::from_millis(1);
            if watcher_runs {
                self.vigil.transmit(self.now, &mut |packet| {
                    assert!(packet.bytes.len() <= CELL_BYTES);
                    self.warned.extend(warned(packet.bytes).map(|id| LastLink { exit: packet.to, id }));
                });
            }
            if instance_runs {
                self.pulse.transmit(self.now, &mut |packet| {
                    assert!(packet.bytes.len() <= CELL_BYTES);
                    self.vigil.receive(self.now, &mut packet.bytes.to_vec());
                    self.beats.push(packet.bytes.to_vec());
                });
            }
        }
        self.warned.len()
    }
}

#[test]
fn each_exit_hears_of_its_own_open_links_once_within_a_tenth_of_a_second() {
    let mut pair = Pair::new(1_000);
    pair.pulse.closed(&link(0));
    assert_eq!(pair.run(11_000, [true, true]), 0);
    pair.pulse.opened(link(1_000));
    pair.run(20, [true, true]);
    pair.run(75, [false, true]);
    let mut open = Vec::from_iter((1..=1_000).map(link).map(|it| LastLink { id: alias(it.id), ..it }));
    open.sort();
    pair.warned.sort();
    assert_eq!(pair.warned, open);
    assert_eq!((pair.run(2_000, [false, true]), pair.vigil.deadline()), (0, None));
}

#[test]
fn a_stall_of_both_warns_nobody_and_repeated_stalls_of_one_warn_once() {
    let mut pair = Pair::new(1);
    assert_eq!(pair.run(2_000, [false, false]) + pair.run(30, [false, true]) + pair.run(500, [true, true]), 0);
    let warnings: usize = (0..20).map(|_| pair.run(300, [false, true]) + pair.run(700, [true, true])).sum();
    assert_eq!(warnings, 1);
    pair.run(30_000, [true, true]);
    assert_eq!(pair.run(75, [false, true]), 1);
}

#[test]
fn an_instance_with_no_circuit_or_another_watcher_falls_quiet_without_alarm() {
    let leaves: [fn(&mut Pulse); 2] = [|pulse| pulse.closed(&link(0)), |pulse| pulse.set_watcher(None)];
    for leave in leaves {
        let mut pair = Pair::new(1);
        leave(&mut pair.pulse);
        assert_eq!((pair.run(200, [true, true]), pair.pulse.deadline(), pair.vigil.deadline()), (0, None, None));
    }
}

#[test]
fn no_beat_is_taken_twice_altered_cut_short_or_from_a_stranger() {
    let Pair { now, mut vigil, beats, .. } = Pair::new(1);
    assert!(!vigil.receive(now, &mut beats[0].clone()));
    let (mut fresh, mut third) = (Vigil::new(keys(2)), Vigil::new(keys(3)));
    assert!(!fresh.receive(now, &mut beats[0].clone()));
    for vigil in [&mut fresh, &mut third] {
        vigil.listen_to([keys(1).circuit_key()].iter());
    }
    for at in 0..beats[0].len() {
        let mut altered = beats[0].clone();
        altered[at] ^= 1;
        assert!(!fresh.receive(now, &mut altered) && !fresh.receive(now, &mut beats[0].clone()[..at]));
    }
    assert!(!third.receive(now, &mut beats[0].clone()) && fresh.receive(now, &mut beats[0].clone()));
}

#[test]
fn a_warning_shows_no_link_id() {
    let mut pair = Pair::new(100);
    assert_eq!(pair.run(75, [false, true]), 100);
    assert!((0..100).all(|number| !pair.warned.contains(&link(number))));
}
