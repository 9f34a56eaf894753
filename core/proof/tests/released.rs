//! The verdict on each side of every limit, under the rule of releases up to 0.6.0.

use alibi_base::{Hash, codec};
use alibi_places::cities;
use alibi_proof::Verdict::Unproved;
use alibi_proof::released::{Landmark, StageTimes, Terms, Timings};
use alibi_proof::{Alliance, AtLeast, Borders, Disc, LEASE_MS, Point, Policy, Reason};

const BERLIN: &str = "52.52,13.40";
const PARIS: &str = "48.86,2.35";

fn policy(never: &str, never_twice: bool) -> Policy {
    Policy::new(never.split_whitespace().map(|code| code.parse().unwrap()), never_twice)
}

fn allied(members: &str) -> Policy {
    let alliance = Alliance { name: "allies".into(), members: policy(members, false).never };
    Policy { alliances: vec![alliance], ..policy("", true) }
}

fn terms(policy: &Policy, route: &[&str]) -> Result<Terms, Reason> {
    let discs: Vec<Disc> = route.iter().map(|place| Disc::new(place.parse().unwrap(), 1_000)).collect();
    Terms::new(Borders::current(), policy, discs[0], &discs[1..discs.len() - 1], discs[discs.len() - 1])
}

fn timed(rtt_us: u32, legs: Option<(u32, u32)>) -> Timings {
    Timings {
        rtt_us,
        entry_rtt_us: legs.map(|legs| legs.0),
        exit_rtt_us: legs.map(|legs| legs.1),
        stages: Default::default(),
    }
}

#[test]
fn never_once_proves_only_between_its_limits_and_on_a_live_lease() {
    let terms = terms(&policy("RU", false), &[BERLIN, PARIS]).unwrap();
    let (least, most) = (terms.least_rtt_us(), terms.max_rtt_us().unwrap());
    let judge = |rtt_us, age_ms| terms.judge(&timed(rtt_us, None), age_ms);
    assert!(judge(least, 0).is_proved() && judge(most, LEASE_MS).is_proved());
    assert_eq!([judge(least - 1, 0), judge(0, u32::MAX)], [Unproved(Reason::TooFast); 2]);
    assert_eq!([judge(most + 1, 0), judge(u32::MAX, 0)], [Unproved(Reason::TooSlow); 2]);
    assert_eq!(judge(most, LEASE_MS + 1), Unproved(Reason::StaleLease));
}

/// Athens to Paris by Lisbon and Dublin, which only the first leg takes near Turkey.
fn around_turkey(steady: [bool; 2]) -> Terms {
    let [client, first, second, endpoint] =
        ["38.0,23.7", "38.7,-9.1", "53.3,-6.3", PARIS].map(|place| Disc::new(place.parse().unwrap(), 1_000));
    let landmarks = [Landmark { disc: first, steady: steady[0] }, Landmark { disc: second, steady: steady[1] }];
    Terms::staged(Borders::current(), &policy("TR", false), client, &landmarks, endpoint).unwrap()
}

#[test]
fn each_stage_answers_only_for_itself() {
    let terms = around_turkey([true; 2]);
    let judge =
        |times: &[u32]| terms.judge(&Timings { stages: StageTimes::new(times), ..timed(times.iter().sum(), None) }, 0);
    let most: Vec<u32> = terms.stages().iter().map(|stage| stage.max_rtt_us().unwrap()).collect();
    assert!(judge(&most).is_proved());
    assert_eq!(judge(&[most.iter().sum()]), Unproved(Reason::TooSlow), "one RTT has only the tightest leg's room");
    for (index, stage) in terms.stages().iter().enumerate() {
        // However quick the others are, they lend it nothing.
        let mut times: Vec<u32> = terms.stages().iter().map(|stage| stage.least_rtt_us() + 5).collect();
        times[index] = most[index] + 1;
        assert_eq!(judge(&times), Unproved(Reason::TooSlow));
        let mut times = most.clone();
        times[index] = stage.least_rtt_us() - 1;
        assert_eq!(judge(&times), Unproved(Reason::TooFast));
    }
    assert_eq!(judge(&most[..2]), Unproved(Reason::WrongStages));
}

#[test]
fn a_landmark_that_is_not_steady_is_a_waypoint_inside_a_stage() {
    let limits = |steady| around_turkey(steady).stages().to_vec();
    let (both, second, neither) = (limits([true; 2]), limits([false, true]), around_turkey([false; 2]));
    assert_eq!((second.len(), second[1]), (2, both[2]));
    let joined_us = both[0].max_rtt_us().unwrap() + both[1].least_rtt_us();
    assert!(second[0].max_rtt_us().unwrap().abs_diff(joined_us) <= 2);
    let staged = Timings { stages: StageTimes::Two([40_000, 10_000]), ..timed(neither.least_rtt_us(), None) };
    assert_eq!(neither.judge(&staged, 0), Unproved(Reason::WrongStages));
}

#[test]
fn a_detour_in_one_direction_only_is_not_proved() {
    // Berlin to Kaliningrad is 528 km, on to Paris 1,400 km, and straight back 878 km.
    let terms = terms(&policy("RU", false), &[BERLIN, PARIS]).unwrap();
    assert_eq!(terms.judge(&timed((528 + 1_400 + 878) * 5, None), 0), Unproved(Reason::TooSlow));
}

#[test]
fn a_landmark_leads_around_a_country_but_not_out_of_one() {
    let (warsaw, copenhagen, rome) = ("52.23,21.01", "55.68,12.57", "41.9,12.5");
    let attainable = |never, route: &[&str]| terms(&policy(never, false), route).unwrap().attainable();
    assert!(!attainable("CZ", &[warsaw, "48.14,11.58"]));
    assert!(attainable("CZ", &[warsaw, BERLIN, "50.11,8.68", "48.14,11.58"]));
    assert!(!attainable("DE", &[copenhagen, BERLIN, rome]));
    assert!(!attainable("DE", &[BERLIN, copenhagen, rome]));
}

#[test]
fn a_wider_margin_or_policy_only_tightens_the_limit() {
    let limit = |policy: &Policy| terms(policy, &[BERLIN, PARIS]).unwrap().max_rtt_us().unwrap();
    assert_eq!(limit(&policy("RU ES", false)), limit(&policy("RU", false)).min(limit(&policy("ES", false))));
    let radio = Policy { margin_ppm: 450_000, ..policy("RU", false) };
    assert!(limit(&radio).abs_diff(limit(&policy("RU", false)) * 102 / 145) <= 1);
}

#[test]
fn the_frontier_is_the_never_twice_rule_applied_to_every_country() {
    let borders = Borders::current();
    let margin = policy("", true).check().unwrap();
    for pair in cities()[..60].windows(2) {
        let ends = [&pair[0], &pair[1]].map(|city| Disc::coarse(city.point));
        let terms = Terms::new(borders, &policy("", true), ends[0], &[], ends[1]).unwrap();
        let misses =
            |end: Disc, gap: AtLeast, rtt_us| margin.reach(rtt_us).metres() < 2 * (gap - end.radius()).metres();
        let [near, far] = ends.map(|end| borders.gaps(end.centre));
        let limits = terms.leg_limits().unwrap().iter().flat_map(|way| [way.entry_rtt_us, way.exit_rtt_us]);
        let times: Vec<u32> = limits.flat_map(|us| [us, us.saturating_add(1)]).chain([0, 3_000, 40_000]).collect();
        for (entry, exit) in times.iter().flat_map(|&entry| times.iter().map(move |&exit| (entry, exit))) {
            let rule =
                near.iter().zip(&*far).all(|(&near, &far)| misses(ends[0], near, entry) || misses(ends[1], far, exit));
            assert_eq!(terms.legs_allow(entry, exit), rule, "{pair:?} {entry} {exit}");
        }
    }
}

#[test]
fn never_twice_needs_both_legs_and_adds_to_never_once() {
    let both = terms(&policy("RU", true), &[BERLIN, PARIS]).unwrap();
    assert!(both.judge(&timed(10_000, Some((1_000, 1_000))), 0).is_proved());
    assert_eq!(both.judge(&timed(10_000, Some((1_000, 5_000))), 0), Unproved(Reason::LegTooSlow));
    assert_eq!(both.judge(&timed(20_000, Some((1_000, 1_000))), 0), Unproved(Reason::TooSlow));
    let no_trailer = Timings { exit_rtt_us: None, ..timed(10_000, Some((1_000, 1_000))) };
    assert_eq!(both.judge(&no_trailer, 0), Unproved(Reason::MissingLegTime));
    let alone = terms(&policy("", true), &[BERLIN, PARIS]).unwrap();
    assert!(alone.judge(&timed(900_000, Some((1_000, 1_000))), 0).is_proved());
}

#[test]
fn one_country_sovereign_or_alliance_at_both_ends_cannot_meet_never_twice() {
    let attainable = |policy: &Policy, route: &[&str]| terms(policy, route).unwrap().attainable();
    assert!(!attainable(&policy("", true), &[BERLIN, "48.14,11.58"]));
    assert!(!attainable(&policy("", true), &["4.92,-52.31", PARIS]));
    assert!(!attainable(&allied("DE FR"), &[BERLIN, PARIS]));
    assert!(attainable(&allied("DE US"), &[BERLIN, PARIS]));
}

#[test]
fn a_policy_that_cannot_be_judged_gives_its_reason() {
    for (bad, reason) in [
        (Policy::default(), Reason::EmptyPolicy),
        (policy("UK", false), Reason::UnknownCountry),
        (allied("DE ZZ"), Reason::UnknownCountry),
        (Policy { margin_ppm: 19_999, ..policy("RU", false) }, Reason::BadMargin),
        (Policy { areas: vec![Disc::coarse(PARIS.parse().unwrap()); 257], ..Policy::default() }, Reason::PastLimits),
    ] {
        assert_eq!(terms(&bad, &[BERLIN, PARIS]), Err(reason));
    }
    assert_eq!(terms(&policy("RU", false), &[PARIS; 6]), Err(Reason::PastLimits));
}

#[test]
fn huge_radii_prove_nothing() {
    let (everywhere, paris) = (Disc::new(BERLIN.parse().unwrap(), u32::MAX), Disc::coarse(PARIS.parse().unwrap()));
    let own_area = Policy { areas: vec![everywhere], ..Policy::default() };
    let madrid = Disc::coarse("40.4,-3.7".parse().unwrap());
    for (policy, client) in [(policy("RU", false), everywhere), (policy("", true), everywhere), (own_area, madrid)] {
        assert!(!Terms::new(Borders::current(), &policy, client, &[], paris).unwrap().attainable());
    }
}

#[test]
fn a_policy_covers_only_weaker_ones() {
    let strong = Policy { never: policy("RU BY", false).never, margin_ppm: 30_000, ..allied("US GB CA") };
    for weaker in [policy("RU", false), policy("BY", true), allied("US GB")] {
        assert!(strong.covers(&weaker) && !weaker.covers(&strong));
    }
    let own_area = Policy { areas: vec![Disc::coarse(PARIS.parse().unwrap())], ..Policy::default() };
    for other in [policy("CN", false), allied("US NZ"), Policy { margin_ppm: 30_001, ..strong.clone() }, own_area] {
        assert!(!strong.covers(&other));
    }
}

#[test]
fn positions_survive_both_encodings_and_bad_ones_are_refused() {
    let disc = Disc::new("-33.9248685,-180".parse().unwrap(), 15_000);
    let json = serde_json::to_string(&disc).unwrap();
    assert_eq!(json, r#"{"lat":-33.9248685,"lon":-180.0,"radius_m":15000}"#);
    assert_eq!(serde_json::from_str::<Disc>(&json).unwrap(), disc);
    assert_eq!(codec::decode(&codec::encode(&disc)), Ok(disc));
    assert!(codec::decode::<Point>(&[0xff, 0xff, 0xff, 0x7f, 0, 0, 0, 0]).is_err());
    assert!(["91,0", "0,181", "nan,0", "1", "1,2,3"].iter().all(|text| text.parse::<Point>().is_err()));
}

/// Old receipts are rechecked with today's code, so a change of one bit here could change a verdict.
#[test]
fn terms_are_the_same_to_the_bit_on_every_platform_and_in_every_release() {
    let place = |i: u32| {
        Point::from_degrees(f64::from(i * 7_919 % 1_800) / 10.0 - 90.0, f64::from(i * 6_007 % 3_600) / 10.0 - 180.0)
    };
    for (set, pinned) in [
        (
            "79b7da11004ec180d97d276f1f040e88a6b8b118ebc3d7b403cf85d2a2e1184f",
            "868d1a1ceedb773a1ab42dbb7952a8f2cef0742f49582e22a5eb9d48b650f932",
        ),
        (
            "1b49e7c8823f13fe418aa9ca2f6de770b04359eccfbd99756f725819a3b4ddc2",
            "e6092749e2da8c96605d57135cb3f2f47a756c69bbb0f4630da47791db177abc",
        ),
        (
            "de008fea8cace0a522ecfa3f627d596578731fbe748f990e8f2f08da4a54f6c0",
            "4266d121607de90e6f6baa54413002e79ac44dc6c6e7938b85c5dcd5cdbe714c",
        ),
        (
            "47b446b22b4a2ec3185885d1a6dd059ed952f6856c068d72f446386384d070ad",
            "ebc0ec526ecc90bfaaa2ac6708c23c97710f8f6bfdd74ffc08e8a57a1d5df43c",
        ),
    ] {
        let borders = Borders::by_hash(&set.parse().unwrap()).unwrap();
        let digest = (0..500).fold(Hash::ZERO, |digest, i| {
            let [a, b, c, area] = [0, 1, 2, 3].map(|k| Disc::coarse(place(4 * i + k).unwrap()));
            let policy =
                Policy { areas: vec![area], ..Policy::new([borders.countries()[i as usize % 250]], i % 10 == 0) };
            let detour_m = borders.regions(&policy).unwrap().detour(a.centre, c.centre).metres();
            let terms = Terms::new(borders, &policy, a, &[b], c).unwrap();
            let too_slow_us = terms.max_rtt_us().map(|max_us| max_us.saturating_add(u32::from(max_us > 0)));
            Hash::of("terms", &(digest, detour_m, terms.least_rtt_us(), too_slow_us, terms.leg_limits()))
        });
        assert_eq!(digest.to_string(), pinned);
    }
}
