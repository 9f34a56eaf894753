//! Open bugs of typed places. Each test asks for what should hold, and is expected to fail.

use alibi_places::{locate, parse_countries};

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_vast_citys_disc_holds_its_farthest_districts() {
    let (city, district) = (locate("Chongqing, CN").unwrap().disc, locate("30.81,108.41").unwrap().disc);
    let apart_m = city.centre.approx_distance_m(district.centre);
    assert!(apart_m <= city.radius_m.into(), "a known issue: Wanzhou is {apart_m} m from the middle of {city:?}");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_territory_may_name_its_country_in_brackets() {
    assert_eq!(parse_countries("Puerto Rico (US)"), Ok(parse_countries("PR").unwrap()), "a known issue");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_coordinates_are_read_as_maps_and_encyclopedias_write_them() {
    let typed = ["48.8566°, 2.3522°", "48.8566n 2.3522e", "–33.87, 151.21"];
    let refused = Vec::from_iter(typed.into_iter().filter(|text| locate(text).is_err()));
    assert_eq!(refused, [""; 0], "a known issue");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_town_may_name_its_state_by_its_usual_letters() {
    let plain = locate("Sao Paulo, BR").unwrap().name;
    assert_eq!(locate("Sao Paulo, SP").ok().map(|found| found.name), Some(plain), "a known issue");
}
