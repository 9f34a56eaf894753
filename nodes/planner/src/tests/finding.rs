//! Serving a client from wherever she really is, whatever her town says.

use alibi_protocol::advice::Cause;

use super::*;

const NAIROBI: (f64, f64) = (-1.29, 36.82);
const TOKYO: (f64, f64) = (35.68, 139.69);
const SINGAPORE: (f64, f64) = (1.3, 103.8);
const BERLIN: (f64, f64) = (52.52, 13.4);
/// Each has three volunteers and a landmark.
const CITIES: [(f64, f64); 14] = [
    LISBON,
    MADRID,
    PARIS,
    BERLIN,
    NAIROBI,
    TOKYO,
    (41.9, 12.5),
    (59.3, 18.1),
    (40.7, -74.0),
    (37.8, -122.4),
    (-23.5, -46.6),
    (-26.2, 28.0),
    SINGAPORE,
    (-33.9, 151.2),
];

fn world() -> Map {
    let mut map = map_of([&endpoint(ENDPOINT, "paris", PARIS)]);
    for (number, city) in (0..).step_by(4).zip(CITIES) {
        (number..number + 3).for_each(|number| map.list(&volunteer(number, city)));
        map.list(&landmark(number + 3, city));
    }
    survey(&mut map, |_| 0);
    map
}

/// Pings whomever the planner names, as a client does. Returns its last answer, and how many relays she pinged.
fn ask(map: &Map, goal: Goal, ping_us: impl Fn(Point) -> u32) -> (Answer, usize) {
    let (planning, random) = (Planning::new(Settings::default()), &mut StdRng::seed_from_u64(1));
    let mut request = Request::new(goal);
    for round in 0.. {
        request.may_scout = round < 6;
        let relays: Vec<PublicKey> = match planning.answer(map, &request, random) {
            Answer::Scout(scouts) => scouts.iter().map(|scout| scout.key).collect(),
            // She pings the entry of a circuit that she tries, and asks again if that is news.
            Answer::Plan(plan) if request.pings.is_empty() => vec![plan.hops(&plan.routes[0]).unwrap()[0].key],
            answer => return (answer, request.pings.len()),
        };
        let ping = |key: &PublicKey| Ping { relay: key.into(), rtt_us: ping_us(map.find(key).unwrap().entry.place()) };
        request.pings.extend(relays.iter().map(ping));
    }
    unreachable!("a planner answers one who may not scout")
}

fn from(place: (f64, f64), last_mile_us: u32) -> impl Fn(Point) -> u32 {
    move |to| fibre_us(point(place), to) + last_mile_us
}

fn naming(town: Option<(f64, f64)>, never: &[&str], never_twice: bool) -> Goal {
    Goal { town: town.map(point).into(), ..goal(PARIS, never, never_twice) }
}

#[test]
fn with_no_town_or_any_wrong_one_she_is_served_from_where_she_is() {
    let map = world();
    for (place, never, last_mile_us) in [(LISBON, &["RU"][..], 0), (SINGAPORE, &[], 20_000), (TOKYO, &[], 6_000)] {
        for town in CITIES.into_iter().map(Some).chain([None, Some((55.75, 37.6))]) {
            let (answer, pinged) = ask(&map, naming(town, never, never.is_empty()), from(place, last_mile_us));
            let Answer::Plan(plan) = answer else { panic!("{place:?} as {town:?}: {answer:?}") };
            let entry = plan.hops(&plan.routes[0]).unwrap()[0].place();
            assert!(
                entry.approx_distance_m(point(place)) < 1.5e6 && pinged <= CITIES.len(),
                "{place:?} as {town:?}: {pinged}, {entry}"
            );
        }
    }
}

#[test]
fn a_right_town_with_room_to_spare_costs_no_ping_but_her_entrys() {
    let (answer, pinged) = ask(&world(), naming(Some(LISBON), &["CN"], false), from(LISBON, 6_000));
    assert!(matches!(answer, Answer::Plan(_)) && pinged == 1, "{pinged} {answer:?}");
}

#[test]
fn she_is_told_that_she_is_inside_only_if_she_is() {
    let (map, code) = (world(), |code: &str| vec![code.parse().unwrap()]);
    let cause = |town, place, never: &[&str], never_twice| match ask(
        &map,
        naming(town, never, never_twice),
        from(place, 0),
    )
    .0
    {
        Answer::Refused(refusal) => Some(refusal.cause),
        _ => None,
    };
    assert_eq!(cause(Some(BERLIN), BERLIN, &["DE"], false), Some(Cause::ClientInside(code("DE"))));
    assert_eq!(cause(Some(TOKYO), LISBON, &["JP"], false), None);
    assert_eq!(cause(Some(PARIS), LISBON, &[], true), None);
    assert_eq!([None, Some(LISBON)].map(|town| cause(town, PARIS, &[], true)), [const { Some(Cause::SameCountry) }; 2]);
}

#[test]
fn a_wrong_town_has_her_told_nothing_false_of_her_place_or_her_connection() {
    let (map, mut blamed_on_town) = (world(), 0);
    let places = [LISBON, NAIROBI, SINGAPORE, (64.1, -21.9), (21.3, -157.9), (14.7, -17.4)];
    for (place, last_mile_us) in places.into_iter().flat_map(|place| [0, 40_000, 300_000].map(|us| (place, us))) {
        for (town, never) in [(BERLIN, "DE"), (TOKYO, "JP"), (MADRID, "ES"), (MADRID, "RU"), (BERLIN, "CN")] {
            let (Answer::Refused(refusal), _) =
                ask(&map, naming(Some(town), &[never], false), from(place, last_mile_us))
            else {
                continue;
            };
            assert!(!matches!(refusal.cause, Cause::ClientInside(_)), "{place:?} as {town:?}");
            let words = refusal.to_string();
            assert!(!words.contains("connection adds") || words.contains("or you are not in the town"), "{words}");
            blamed_on_town += usize::from(words.contains("the town that you gave"));
        }
    }
    assert!(blamed_on_town > 0);
}

#[test]
fn with_no_town_and_no_ping_she_gets_a_plan_as_if_beside_the_bureau_or_is_told_why_not() {
    let (map, planning) = (world(), Planning::new(Settings::default()));
    let answer = |goal| planning.answer(&map, &Request::new(goal), &mut StdRng::seed_from_u64(1));
    assert!(matches!(answer(naming(None, &["CN"], false)), Answer::Plan(_)));
    assert_eq!(answer(naming(None, &[], true)), Answer::Refused(Cause::Unplaced.into()));
}

/// The only long links that a surveyor has timed are Nairobi's, which are slow. Hers from Dar es Salaam is faster.
#[test]
fn no_refusal_rests_on_a_first_link_that_she_has_not_pinged() {
    const DAR: (f64, f64) = (-6.8, 39.28);
    let mut map = map_of([&endpoint(ENDPOINT, "paris", PARIS), &landmark(200, NAIROBI)]);
    let towns = (0..30).map(|number| volunteer(number, (40.0 + f64::from(number / 3), 2.0)));
    let towns = Vec::from_iter(towns.inspect(|relay| map.list(relay)));
    survey(&mut map, |_| 0);
    let slow = |relay: &Entry| Heard::Far { rtt_us: 4 * fibre_us(point(NAIROBI), relay.place()) };
    let timings = Vec::from_iter(towns.iter().map(|it| Timing { node: (&it.key).into(), heard: slow(it) }));
    map.surveyed(&key(200), &timings);
    (0..5).for_each(|_| drop(map.tick()));
    let asking = |stretch: u32| ask(&map, goal(DAR, &["FJ"], false), move |to| stretch * fibre_us(point(DAR), to)).0;
    assert!(matches!(asking(2), Answer::Plan(_)), "{:?}", asking(2));
    let Answer::Refused(refusal) = asking(3) else { panic!("that is too slow") };
    assert!(matches!(refusal.cause, Cause::TooSlow { by_us: 50_000..75_000 }), "{refusal:?}");
}

#[test]
fn her_scouts_are_those_who_have_seen_her_address_wherever_one_will_do() {
    let (map, planning) = (world(), Planning::new(Settings::default()));
    let lost = Goal { town: None.into(), ..goal(PARIS, &["CN"], true) };
    let scouts = |sample: &[RelayId], shunned: &[RelayId]| {
        let (sample, shunned) = (sample.to_vec(), shunned.to_vec());
        let request = Request { may_scout: true, sample, shunned, ..Request::new(lost.clone()) };
        let Answer::Scout(scouts) = planning.answer(&map, &request, &mut StdRng::seed_from_u64(1)) else { panic!() };
        Vec::from_iter(scouts.iter().map(|scout| RelayId::from(&scout.key)))
    };
    let needed = scouts(&[], &[]).len();
    let [first, second, third, landmarks] =
        [0, 1, 2, 3].map(|nth| Vec::from_iter((nth..).step_by(4).take(CITIES.len()).map(id)));
    for sample in [first, second, third] {
        let (named, instead) = (scouts(&sample, &[]), scouts(&sample, &sample));
        assert!(named.len() == needed && named.iter().all(|scout| sample.contains(scout)));
        assert!(instead.len() == needed && instead.iter().all(|scout| !sample.contains(scout)));
    }
    assert!(needed > 3 && scouts(&landmarks, &[]).iter().all(|scout| !landmarks.contains(scout)));
}
