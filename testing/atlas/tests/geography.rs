//! The reference geometry against facts, and against a search of every vertex.

use alibi_atlas::{Countries, Country, Outline, Place, cities, countries_at, countries_crossed};

fn set(codes: &str) -> Countries {
    codes.parse().unwrap()
}

#[test]
fn places_lie_in_their_country_and_its_sovereign() {
    let places = [
        (52.52, 13.40, "DE"),
        (-29.5, 28.2, "LS"),
        (54.71, 20.9, "RU"),
        (66.5, -175.0, "RU"),
        (4.0, -53.0, "FR GF"),
        (18.2, -66.4, "PR US"),
        (-89.9, 40.0, "AQ"),
        (0.0, -25.0, ""),
        (90.0, 0.0, ""),
    ];
    for (lat, lon, codes) in places {
        assert_eq!(countries_at(Place::new(lat, lon)), set(codes), "at {lat}, {lon}");
    }
    assert_eq!(Country::all().count(), 250);
    assert!("UK".parse::<Country>().is_err());
    assert_eq!(set("ru+by  Ru").to_string(), "BY RU");
}

#[test]
fn geodesics_cross_what_lies_between() {
    let crossed = |a: [f64; 2], b: [f64; 2]| countries_crossed(a.into(), b.into());
    assert_eq!(crossed([38.72, -9.14], [48.86, 2.35]), set("PT ES FR"));
    assert!(crossed([60.17, 24.94], [35.68, 139.69]).covers(set("RU")));
    assert!(crossed([64.0, -165.0], [66.0, 170.0]).covers(set("RU")), "over the antimeridian");
    assert_eq!(crossed([0.0, -25.0], [-5.0, -20.0]), set(""));
}

#[test]
fn the_search_finds_the_best_vertex() {
    let countries: Vec<_> = set("RU US FR LS FJ CL SM AQ").into();
    for (turn, pair) in cities().chunks_exact(2).step_by(20).enumerate() {
        let (a, b, outline) = (pair[0].place, pair[1].place, Outline::of(countries[turn % countries.len()]));
        let (direct_m, found_m) = (a.distance_m(b), outline.detour_m(a, b));
        let best_m = outline.vertices().map(|via| a.distance_m(via) + via.distance_m(b)).fold(f64::MAX, f64::min);
        assert!(direct_m <= found_m + 1e-3 && found_m < best_m * 1.003, "{a:?} to {b:?}: {found_m} against {best_m}");
        if let Some(via) = outline.via(a, b) {
            assert!(outline.holds(via) && found_m >= best_m);
            let rough_m = outline.rough_extra_m(a, b, 0.0, 0.0);
            assert!((rough_m - (found_m - direct_m)).abs() < 0.006 * found_m);
        }
    }
}
