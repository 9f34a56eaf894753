use alibi_proof::Disc;
use alibi_records::roster::{Member, Role};

use super::*;

const LONDON: [u8; 2] = [0, 1];
const ROME: u8 = 2;
const ATHENS: u8 = 3;
const ALGIERS: u8 = 4;
const PLACES: [&str; 5] = ["51.5,-0.1", "51.5,-0.2", "41.9,12.5", "38.0,23.7", "36.8,3.1"];

fn key(number: u8) -> PublicKey {
    PublicKey([number; 32])
}

fn roster() -> Roster {
    let mut roster = Roster::default();
    for (number, place) in (0..).zip(PLACES) {
        let role = Role::Landmark { surveyed: Disc::new(place.parse().unwrap(), 1000), steady: false };
        roster.insert(Member { key: key(number), name: String::new(), role });
    }
    roster
}

impl Charges {
    fn sight(&mut self, timer: u8, target: u8, firm: bool, position: u64) -> Vec<u8> {
        self.sight_at(0, timer, Sighting { target: key(target), firm, position })
    }

    fn firm_at(&mut self, second: u64, timer: u8, target: u8) -> Vec<u8> {
        self.sight_at(second, timer, Sighting { target: key(target), firm: true, position: second })
    }

    fn sight_at(&mut self, second: u64, timer: u8, sighting: Sighting) -> Vec<u8> {
        let address = Some(([127, 0, 0, timer], 1).into());
        let date = Duration::from_secs(second);
        self.hear(&Accusation { timer: key(timer), address, sightings: vec![sighting], date }, &roster());
        self.suspended()
    }

    fn survey(&mut self, anchor: u8, position: u64) -> Vec<u8> {
        self.surveyed(&key(anchor), position);
        self.suspended()
    }

    fn suspended(&self) -> Vec<u8> {
        (0..5).filter(|&number| self.suspension(&key(number)).is_some()).collect()
    }
}

#[test]
fn instances_at_one_site_do_not_outvote_their_witness() {
    let mut charges = Charges::default();
    charges.sight(ROME, LONDON[0], true, 0);
    assert_eq!(charges.sight(ROME, LONDON[1], true, 0), [LONDON[0], LONDON[1], ROME]);
}

#[test]
fn an_anchor_that_two_sites_contradict_goes_alone_whoever_reports() {
    let mut charges = Charges::default();
    assert_eq!(charges.sight(ROME, LONDON[0], true, 0), [LONDON[0], ROME]);
    assert_eq!(charges.sight(LONDON[0], ATHENS, true, 0), [LONDON[0]]);
    for witness in [ROME, ATHENS] {
        assert_eq!(charges.survey(witness, 1), [LONDON[0]]);
    }
    assert_eq!(charges.sight(ALGIERS, LONDON[0], true, 1), [LONDON[0]]);
    assert_eq!(charges.survey(LONDON[0], 2), [0; 0]);
}

#[test]
fn those_that_are_spared_are_told_of_each_other_until_the_one_that_took_the_blame_is_surveyed() {
    let mut charges = Charges::default();
    let fellows = |charges: &Charges| Vec::from_iter(charges.case(&key(ATHENS), &roster(), |_| None).fellows);
    charges.sight(ROME, ALGIERS, false, 0);
    charges.sight(ROME, ATHENS, true, 0);
    assert_eq!(charges.sight(LONDON[0], ROME, true, 0), [ROME]);
    assert_eq!(fellows(&charges), [key(LONDON[0])]);
    charges.survey(ROME, 1);
    assert_eq!(fellows(&charges), []);
}

#[test]
fn a_survey_clears_only_the_anchor_that_was_surveyed() {
    let mut charges = Charges::default();
    charges.sight(ROME, LONDON[0], true, 0);
    assert_eq!(charges.survey(ROME, 5), [LONDON[0]]);
    assert_eq!(charges.sight(ROME, LONDON[0], true, 4), [LONDON[0]], "a late copy");
    // Nor is it excused when Rome itself is moved later.
    charges.sight(ROME, ATHENS, true, 5);
    assert_eq!(charges.sight(ROME, ALGIERS, true, 5), [LONDON[0], ROME]);
}

#[test]
fn a_clock_that_may_have_stopped_convicts_nobody_else_and_excuses_nobody() {
    let mut charges = Charges::default();
    for target in [LONDON[0], LONDON[0], ATHENS, ALGIERS] {
        assert_eq!(charges.sight(ROME, target, false, 0), [ROME]);
    }
    assert_eq!(charges.sight(ATHENS, LONDON[1], false, 0), [ROME, ATHENS]);
    let told = charges.case(&key(LONDON[0]), &roster(), |_| None).disputes;
    assert_eq!(told, [(Peer { key: key(ROME), address: ([127, 0, 0, ROME], 1).into() }, Dispute::Accused)]);
    assert_eq!(charges.sight(LONDON[0], ROME, false, 0), [LONDON[0], ROME, ATHENS], "both clocks have shown it");
}

#[test]
fn an_anchor_at_a_suspended_one_s_site_must_time_its_witness_until_either_is_surveyed() {
    for surveyed in LONDON {
        let mut charges = Charges::default();
        let to_time =
            |charges: &Charges| [LONDON[1], ATHENS].map(|it| charges.case(&key(it), &roster(), |_| None).to_time.len());
        charges.sight(ROME, LONDON[0], true, 0);
        assert_eq!(to_time(&charges), [1, 0]);
        charges.survey(surveyed, 1);
        assert_eq!(to_time(&charges), [0, 0]);
    }
}

#[test]
fn a_stopped_clock_suspends_its_own_anchor_until_its_survey() {
    let mut charges = Charges::default();
    assert_eq!(charges.sight(ROME, ROME, true, 0), [ROME]);
    assert_eq!(charges.suspension(&key(ROME)), Some(Standing::Unsteady));
    assert_eq!(charges.survey(ROME, 1), [0; 0]);
}

#[test]
fn an_earlier_dispute_of_its_witness_excuses_no_anchor_and_a_later_one_frees_none() {
    for is_surveyed in [false, true] {
        let mut charges = Charges::default();
        charges.firm_at(0, ROME, ALGIERS);
        if is_surveyed {
            charges.survey(ALGIERS, 1);
        }
        assert!(charges.firm_at(if is_surveyed { 1 } else { 10 }, ROME, LONDON[0]).starts_with(&[LONDON[0], ROME]));
    }
    let mut charges = Charges::default();
    charges.firm_at(0, ROME, LONDON[0]);
    charges.firm_at(10, ROME, ATHENS);
    assert_eq!(charges.firm_at(11, ROME, ALGIERS), [LONDON[0], ROME]);
}

#[test]
fn a_third_site_is_enough_however_late_it_speaks() {
    let mut charges = Charges::default();
    for (second, witness) in [(0, ROME), (100, ATHENS), (200, ALGIERS)] {
        charges.firm_at(second, witness, LONDON[0]);
    }
    assert_eq!(charges.suspended(), [LONDON[0], ROME, ATHENS]);
}
