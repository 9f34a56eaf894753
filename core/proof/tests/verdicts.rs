//! The verdict on each side of every limit.

use alibi_base::{Hash, codec};
use alibi_places::cities;
use alibi_proof::Verdict::Unproved;
use alibi_proof::{Alliance, Borders, Country, Disc, LEASE_MS, Point, Policy, Reason, StageTimes, Terms, Timings};

const BERLIN: &str = "52.52,13.40";
const PARIS: &str = "48.86,2.35";
const LISBON: &str = "38.72,-9.14";
const DUBLIN: &str = "53.35,-6.26";

fn policy(never: &str, never_twice: bool) -> Policy {
    Policy::new(never.split_whitespace().map(|code| code.parse().unwrap()), never_twice)
}

fn allied(members: &str) -> Policy {
    let alliance = Alliance { name: "allies".into(), members: policy(members, false).never };
    Policy { alliances: vec![alliance], ..policy("", true) }
}

fn terms(policy: &Policy, anchors: &[&str]) -> Result<Terms, Reason> {
    let discs = Vec::from_iter(anchors.iter().map(|place| Disc::new(place.parse().unwrap(), 1_000)));
    Terms::new(Borders::current(), policy, &discs)
}

fn limits(terms: &Terms) -> Vec<u32> {
    terms.stages().iter().map(|stage| stage.max_rtt_us().unwrap()).collect()
}

#[test]
fn the_first_stage_is_a_loop_through_its_anchor_less_ten_kilometres() {
    let (russia, borders) = (policy("RU", false), Borders::current());
    let (terms, margin) = (terms(&russia, &[PARIS]).unwrap(), russia.check().unwrap());
    let most = limits(&terms)[0];
    let bound_m = 2 * (borders.regions(&russia).unwrap().gap(PARIS.parse().unwrap()).metres() - 1_000) - 10_000;
    assert!(margin.reach(most).metres() < bound_m && margin.reach(most + 1).metres() >= bound_m);

    let judge = |rtt_us, age_ms| terms.judge(&Timings::summed(&[rtt_us]), age_ms);
    assert!(judge(0, 0).is_proved() && judge(most, LEASE_MS).is_proved());
    assert_eq!([judge(most + 1, 0), judge(u32::MAX, 0)], [Unproved(Reason::TooSlow); 2]);
    assert_eq!(judge(most, LEASE_MS + 1), Unproved(Reason::StaleLease));
}

#[test]
fn nothing_proves_from_inside_a_forbidden_country() {
    for city in &cities()[..200] {
        let terms = terms(&Policy::new([city.country], false), &[LISBON, PARIS]).unwrap();
        // Light in the fastest fibre, straight to the first anchor and back.
        let first_us = 2.0 * city.point.approx_distance_m(LISBON.parse().unwrap()) * 0.9975 / 206.9;
        let times = Timings::summed(&[first_us as u32, terms.stages()[1].least_rtt_us()]);
        assert_eq!(terms.judge(&times, 0), Unproved(Reason::TooSlow), "{city:?}");
    }
}

#[test]
fn each_stage_answers_only_for_itself() {
    let terms = terms(&policy("TR", false), &[LISBON, DUBLIN, "59.9,10.7", BERLIN, "52.4,4.9", PARIS]).unwrap();
    let (judge, most) = (|times: &[u32]| terms.judge(&Timings::summed(times), 0), limits(&terms));
    assert!(judge(&most).is_proved());
    for (index, stage) in terms.stages().iter().enumerate() {
        // However quick the others are, they lend it nothing.
        let mut times = Vec::from_iter(terms.stages().iter().map(|stage| stage.least_rtt_us()));
        times[index] = most[index] + 1;
        assert_eq!(judge(&times), Unproved(Reason::TooSlow));
        if index > 0 {
            let mut times = most.clone();
            times[index] = stage.least_rtt_us() - 1;
            assert_eq!(terms.judge(&Timings::summed(&times), u32::MAX), Unproved(Reason::TooFast));
        }
    }
    assert_eq!(judge(&most[..5]), Unproved(Reason::WrongStages));
}

#[test]
fn a_detour_in_one_direction_only_is_not_proved() {
    // Berlin to Kaliningrad is 528 km, on to Paris 1,400 km, and straight back 878 km.
    let terms = terms(&policy("RU", false), &[BERLIN, PARIS]).unwrap();
    assert_eq!(terms.judge(&Timings::summed(&[0, (528 + 1_400 + 878) * 5]), 0), Unproved(Reason::TooSlow));
}

#[test]
fn landmarks_lead_around_a_country_but_not_out_of_one() {
    let (warsaw, munich, copenhagen) = ("52.23,21.01", "48.14,11.58", "55.68,12.57");
    let attainable = |never, anchors: &[&str]| terms(&policy(never, false), anchors).unwrap().attainable();
    assert!(!attainable("CZ", &[warsaw, munich]));
    assert!(attainable("CZ", &[warsaw, BERLIN, "50.11,8.68", munich]));
    assert!(!attainable("DE", &[BERLIN]) && !attainable("DE", &[BERLIN, copenhagen]));
    assert!(!attainable("DE", &[copenhagen, BERLIN]));
}

#[test]
fn a_wider_margin_or_policy_only_tightens_each_limit() {
    let most = |policy: &Policy| limits(&terms(policy, &[BERLIN, PARIS]).unwrap());
    let [both, russia, spain] = ["RU ES", "RU", "ES"].map(|never| most(&policy(never, false)));
    let radio = |policy| Policy { margin_ppm: 450_000, ..policy };
    for (stage, by_radio) in most(&radio(policy("RU", false))).into_iter().enumerate() {
        assert_eq!(both[stage], russia[stage].min(spain[stage]));
        assert!(by_radio.abs_diff(russia[stage] * 102 / 145) <= 1, "stage {stage}");
    }

    let ways = |policy| terms(&policy, &[LISBON, "47.90,1.90", PARIS]).unwrap().leg_limits().unwrap().to_vec();
    let (by_glass, by_radio) = (ways(policy("", true)), ways(radio(policy("", true))));
    assert!(!by_radio.is_empty() && by_radio.len() == by_glass.len());
    for (glass, radio) in by_glass.iter().zip(by_radio) {
        for (glass_us, radio_us) in [(glass.entry_rtt_us, radio.entry_rtt_us), (glass.exit_rtt_us, radio.exit_rtt_us)] {
            assert!(u64::from(radio_us).abs_diff(u64::from(glass_us) * 102 / 145) <= 1, "{glass:?}, {radio:?}");
        }
    }
}

#[test]
fn the_frontier_is_the_never_twice_rule_applied_to_every_country() {
    let (borders, mut attainable) = (Borders::current(), 0);
    for (round, three) in cities()[..24].chunks(3).enumerate() {
        let all = Vec::from_iter(three.iter().map(|city| Disc::coarse(city.point)));
        // A last stage is seldom long, so most rounds end it near where it starts.
        let beside = Disc::new(Point::from_degrees(all[1].centre.lat() + 1.0, all[1].centre.lon()).unwrap(), 500);
        let anchors = match round % 4 {
            0 => all,
            1 => all[..2].to_vec(),
            _ => vec![all[0], all[1], beside],
        };
        let twice = Terms::new(borders, &policy("", true), &anchors).unwrap();
        let outer_limits = |&country: &Country| {
            let most = limits(&Terms::new(borders, &Policy::new([country], false), &anchors).unwrap());
            // A limit of 0 stands for none.
            [most[0], most[most.len() - 1]].map(|most_us| (most_us > 0).then_some(most_us))
        };
        let each = Vec::from_iter(borders.countries().iter().map(outer_limits));
        let least_us = twice.stages().last().unwrap().least_rtt_us();
        let edges = twice.leg_limits().unwrap().iter().flat_map(|way| [way.entry_rtt_us, way.exit_rtt_us]);
        let times = Vec::from_iter(edges.flat_map(|us| [us, us.saturating_add(1)]).chain([1, 3_000, 40_000, least_us]));
        for (first, last) in times.iter().flat_map(|&first| times.iter().map(move |&last| (first, last))) {
            let rule = each.iter().all(|&[near, far]| Some(first) <= near || Some(last) <= far);
            assert!(last < least_us || twice.legs_allow(first, last) == rule, "{three:?} {first} {last}");
        }
        attainable += usize::from(twice.attainable());
    }
    assert!(attainable >= 2, "only {attainable} of the circuits have a frontier");
}

#[test]
fn never_twice_takes_two_landmarks_and_adds_to_never_once() {
    let (twice, orleans) = (policy("", true), "47.90,1.90");
    assert!(!terms(&twice, &[PARIS]).unwrap().attainable() && !terms(&twice, &[LISBON, PARIS]).unwrap().attainable());
    let judge = |policy: &Policy, times: [u32; 3]| {
        terms(policy, &[LISBON, orleans, PARIS]).unwrap().judge(&Timings::summed(&times), 0)
    };
    assert!(judge(&twice, [3_000, 900_000, 2_000]).is_proved());
    assert_eq!(judge(&twice, [12_000, 20_000, 2_000]), Unproved(Reason::LegTooSlow));
    assert_eq!(judge(&twice, [3_000, 20_000, 12_000]), Unproved(Reason::LegTooSlow));
    assert_eq!(judge(&policy("RU", true), [3_000, 900_000, 2_000]), Unproved(Reason::TooSlow));
}

#[test]
fn one_country_sovereign_or_alliance_at_both_ends_cannot_meet_never_twice() {
    let attainable = |policy: &Policy, first| terms(policy, &[first, "47.90,1.90", PARIS]).unwrap().attainable();
    assert!(!attainable(&policy("", true), "43.30,5.37") && !attainable(&policy("", true), "4.92,-52.31"));
    assert!(!attainable(&allied("DE FR"), BERLIN) && attainable(&allied("DE US"), BERLIN));
}

#[test]
fn a_policy_or_circuit_that_cannot_be_judged_gives_its_reason() {
    for (bad, reason) in [
        (Policy::default(), Reason::EmptyPolicy),
        (policy("UK", false), Reason::UnknownCountry),
        (allied("DE ZZ"), Reason::UnknownCountry),
        (Policy { margin_ppm: 19_999, ..policy("RU", false) }, Reason::BadMargin),
        (Policy { areas: vec![Disc::coarse(PARIS.parse().unwrap()); 257], ..Policy::default() }, Reason::PastLimits),
    ] {
        assert_eq!(terms(&bad, &[PARIS]), Err(reason));
    }
    for anchors in [&[][..], &[PARIS; 7]] {
        assert_eq!(terms(&policy("RU", false), anchors), Err(Reason::PastLimits));
    }
}

#[test]
fn huge_radii_prove_nothing() {
    let (everywhere, paris) = (Disc::new(BERLIN.parse().unwrap(), u32::MAX), Disc::coarse(PARIS.parse().unwrap()));
    for policy in [policy("RU", false), policy("", true)] {
        for anchors in [&[everywhere][..], &[everywhere, paris, paris], &[paris, paris, everywhere]] {
            assert!(!Terms::new(Borders::current(), &policy, anchors).unwrap().attainable());
        }
    }
    let own_area = Policy { areas: vec![everywhere], ..Policy::default() };
    assert!(!Terms::new(Borders::current(), &own_area, &[paris]).unwrap().attainable());
}

#[test]
fn stage_times_decode_only_if_a_circuit_could_have_them() {
    let decodes = |count| codec::decode::<StageTimes>(&codec::encode(&vec![7_u32; count])).is_ok();
    assert_eq!([0, 1, 6, 7].map(decodes), [false, true, true, false]);
}

/// Old receipts are rechecked with today's code, so a change of one bit here could change a verdict.
#[test]
fn terms_are_the_same_to_the_bit_on_every_platform_and_in_every_release() {
    let place = |i: u32| {
        Point::from_degrees(f64::from(i * 7_919 % 1_800) / 10.0 - 90.0, f64::from(i * 6_007 % 3_600) / 10.0 - 180.0)
    };
    let fourth = Borders::by_hash(&Hash::of_parts(&[include_bytes!("../borders/4.bin")])).unwrap();
    let digest = (0..500).fold(Hash::ZERO, |digest, i| {
        let [area, anchors @ ..] = [0, 1, 2, 3].map(|k| Disc::coarse(place(4 * i + k).unwrap()));
        let policy = Policy { areas: vec![area], ..Policy::new([fourth.countries()[i as usize % 250]], i % 10 == 0) };
        let terms = Terms::new(fourth, &policy, &anchors[i as usize % 3..]).unwrap();
        let stages = Vec::from_iter(terms.stages().iter().map(|stage| (stage.least_rtt_us(), stage.max_rtt_us())));
        Hash::of("terms", &(digest, stages, terms.leg_limits()))
    });
    assert_eq!(digest.to_string(), "acbeabbd957bb095b148daffc5693544593e195f9507d42383fc87efb3876880");
}
