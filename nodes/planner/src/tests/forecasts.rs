//! What reporters and the operator are told beforehand.

use alibi_protocol::advice::{Cause, Forecast, LastMile, Purpose};

use super::*;
use crate::{Addition, Demand, Gains, Lot, Siting};

const SETUBAL: (f64, f64) = (38.6, -8.9);

/// With a second bureau, and volunteers, in Lisbon.
fn network() -> Iberia {
    let mut network = Iberia::new(|_, _| {});
    network.map.list(&endpoint(300, "lisbon", LISBON));
    (301..304).for_each(|number| network.map.list(&volunteer(number, LISBON)));
    network
}

fn forecast(network: &mut Iberia, never: &[&str], last_mile: LastMile) -> Forecast {
    match network.answer(&Request::forecast(goal(SETUBAL, never, false), last_mile)) {
        Answer::Forecast(forecast) => forecast,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_forecast_gives_each_bureaus_room_or_cause_for_her_kind_of_link() {
    let [wired, wifi, mobile] = LastMile::ALL.map(|it| forecast(&mut network(), &["DE"], it).bureaus);
    let spares_us = [&wired, &wifi].map(|bureaus| bureaus[0].spare_us.clone().unwrap());
    assert!(wired[0].bureau == "lisbon" && (5_500..6_500).contains(&(spares_us[0] - spares_us[1])), "{spares_us:?}");
    assert_eq!((&*wired[1].bureau, &wired[1].spare_us), ("paris", &Err(Cause::NoWayAround)));
    assert!(matches!(mobile[0].spare_us, Err(Cause::SlowLastMile { adds_us: 26_000 })), "{mobile:?}");
}

#[test]
fn only_the_countries_that_have_to_go_are_said_to_be_in_the_way() {
    let in_the_way = |never: &[&str]| forecast(&mut network(), never, LastMile::Wifi).in_the_way;
    assert_eq!(in_the_way(&["CN", "ES", "FR", "IR", "MA", "RU"]), ["ES", "FR", "MA"].map(|it| it.parse().unwrap()));
    assert_eq!(in_the_way(&["CN", "DE", "RU"]), []);

    let request = Request { purpose: Purpose::Examine, ..Request::new(goal(SETUBAL, &["CN", "DE"], false)) };
    let mut network = network();
    for _ in 0..30 {
        let Answer::Refused(refusal) = network.answer(&request) else { panic!("Paris is too near Germany") };
        assert_eq!((refusal.bureaus, refusal.waiver.unwrap().to_string()), (vec!["lisbon".into()], "DE".into()));
    }
}

#[test]
fn a_plan_to_send_anyway_needs_no_proof_but_has_no_relay_or_bureau_in_her_countries() {
    let anyway = |never| {
        let goal = goal(MADRID, &[never], true);
        Request { waived: alibi_proof::Waiver::of_all(&goal.policy), ..Request::new(goal) }
    };
    let Answer::Plan(plan) = network().answer(&anyway("ES")) else { panic!("no plan") };
    assert!(plan.relays.iter().all(|relay| relay.place() != point(MADRID)) && !plan.routes.is_empty());
    assert!(matches!(network().answer(&anyway("FR")), Answer::Refused(_)));
}

#[test]
fn a_refusal_names_the_least_to_waive_and_the_plan_then_has_no_relay_there() {
    let goal = goal(MADRID, &["CN", "DE", "ES", "IR"], false);
    let (mut request, mut network) = (Request { purpose: Purpose::SendAnyway, ..Request::new(goal) }, network());
    let Answer::Refused(refusal) = network.answer(&request) else { panic!("she is in Spain") };
    request.waived = refusal.waiver.unwrap();
    assert_eq!(request.waived.to_string(), "DE, ES");
    let Answer::Plan(plan) = network.answer(&request) else { panic!("no plan") };
    assert!(plan.relays.iter().all(|it| request.goal.policy.countries_touched(it.place().into()).is_empty()));
}

const SYDNEY: (f64, f64) = (-33.9, 151.2);
const SANTIAGO: (f64, f64) = (-33.4, -70.7);
const SINGAPORE: (f64, f64) = (1.3, 103.8);

/// After so many reporters in Sydney have each been refused ten times.
fn gains(reporters: u32, any_bureau: bool) -> Gains {
    gains_beside(reporters, any_bureau, SYDNEY, &[])
}

/// The same, with the three nearest volunteers in some place, and some additions taken as made.
fn gains_beside(reporters: u32, any_bureau: bool, volunteers: (f64, f64), made: &[((f64, f64), Addition)]) -> Gains {
    let (mut network, demand) = (Iberia::new(|_, _| {}), Demand::default());
    (200..203).for_each(|number| network.map.list(&volunteer(number, volunteers)));
    let request = Request { any_bureau, ..Request::new(goal(SYDNEY, &["CN"], false)) };
    for reporter in (0..10 * reporters).map(|number| key(number % reporters)) {
        let (answer, lot) = (network.answer(&request), Lot::new(&reporter, &request.goal.policy));
        demand.note(&network.planning, &network.map, &request, lot, &answer);
    }
    let (sites, made) = ([SANTIAGO, SINGAPORE, SYDNEY].map(point), made.iter().map(|it| (point(it.0), it.1)));
    let siting = Siting { sites: sites.into(), made: made.collect() };
    demand.gains(&Planning::new(Settings::default()), network.map.sketch(), &siting)
}

#[test]
fn the_operator_is_told_which_sites_would_serve_those_who_were_refused() {
    let Gains { refused, withheld, sites } = gains(30, false);
    assert!((24.0..37.0).contains(&refused) && withheld == 0.0, "{refused}");
    assert_eq!(sites, [[refused, 0.0, 0.0], [0.0; 3], [0.0; 3]]);
    assert_eq!(gains(30, true).sites, [[refused, refused, 0.0], [0.0; 3], [0.0, refused, 0.0]]);
}

#[test]
fn those_whom_a_chosen_site_serves_count_for_no_other() {
    let Gains { refused, sites, .. } = gains_beside(30, true, SYDNEY, &[(SANTIAGO, Addition::Landmark)]);
    assert_eq!((refused, sites), (0.0, vec![[0.0; 3]; 3]));
}

#[test]
fn volunteers_are_wanted_where_a_bureau_is_near_and_no_relay() {
    let Gains { refused, sites, .. } = gains_beside(30, true, MADRID, &[(SYDNEY, Addition::Bureau)]);
    assert!(refused > 0.0);
    assert_eq!(Vec::from_iter(sites.iter().map(|site| site[2])), [0.0, 0.0, refused]);
}

#[test]
fn no_site_shows_a_gain_from_a_few_reporters_however_often_they_ask() {
    let Gains { refused, withheld, sites } = gains(4, true);
    assert_eq!((refused, withheld.round(), sites), (0.0, 4.0, vec![[0.0; 3]; 3]));
}
