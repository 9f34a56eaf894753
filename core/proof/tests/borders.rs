//! What the embedded regions must hold, and must not.

use alibi_base::Hash;
use alibi_places::cities;
use alibi_proof::{Borders, Point, Policy};
use rayon::prelude::*;

fn holds(code: &str, point: Point) -> bool {
    Borders::current().regions(&Policy::new([code.parse().unwrap()], false)).unwrap().touches(point.into())
}

#[test]
fn every_released_set_is_still_here_unchanged() {
    for hash in [
        "79b7da11004ec180d97d276f1f040e88a6b8b118ebc3d7b403cf85d2a2e1184f",
        "1b49e7c8823f13fe418aa9ca2f6de770b04359eccfbd99756f725819a3b4ddc2",
        "de008fea8cace0a522ecfa3f627d596578731fbe748f990e8f2f08da4a54f6c0",
        "47b446b22b4a2ec3185885d1a6dd059ed952f6856c068d72f446386384d070ad",
    ] {
        assert_eq!(Borders::by_hash(&hash.parse().unwrap()).unwrap().countries().len(), 250);
    }
    assert!(Borders::by_hash(&Hash::ZERO).is_none());
}

#[test]
fn every_city_is_in_its_country() {
    for city in cities() {
        assert!(holds(city.country.as_str(), city.point), "{city:?}");
    }
}

#[test]
fn territories_islets_and_disputed_land_belong_to_all_who_hold_or_claim_them() {
    for (name, place, codes) in [
        ("Simferopol", "44.95,34.10", "RU UA"),
        ("Mariupol", "47.10,37.55", "RU UA"),
        ("Baikonur", "45.96,63.30", "KZ RU"),
        ("Srinagar", "34.08,74.80", "IN PK"),
        ("Aksai Chin", "35.2,79.5", "CN IN"),
        ("Taipei", "25.03,121.56", "CN TW"),
        ("Matsu", "26.16,119.93", "CN TW"),
        ("Pristina", "42.66,21.16", "RS XK"),
        ("Laayoune", "27.15,-13.20", "EH MA"),
        ("Stanley", "-51.69,-57.86", "AR FK GB"),
        ("Cayenne", "4.92,-52.31", "FR GF"),
        ("Longyearbyen", "78.22,15.63", "NO SJ"),
        ("Bouvet", "-54.42,3.36", "BV NO"),
        ("Guam", "13.45,144.78", "GU US"),
        ("Okinotorishima", "20.42,136.08", "JP"),
        ("Saint Peter and Saint Paul", "0.92,-29.35", "BR"),
        ("Big Diomede", "65.78,-169.06", "RU"),
        ("Attu", "52.9,172.9", "US"),
        ("Middleton", "59.43,-146.33", "US"),
        ("Saint Matthew", "60.4,-172.7", "US"),
        ("Dry Tortugas", "24.63,-82.92", "US"),
        ("San Nicolas", "33.25,-119.5", "US"),
        ("Mount Desert Rock", "43.97,-68.13", "US"),
        ("Nihoa", "23.06,-161.92", "US"),
        ("Necker", "23.58,-164.70", "US"),
        ("French Frigate Shoals", "23.87,-166.28", "US"),
        ("Gardner Pinnacles", "25.0,-168.0", "US"),
        ("Maro Reef", "25.42,-170.59", "US"),
        ("Laysan", "25.77,-171.73", "US"),
        ("Lisianski", "26.06,-173.97", "US"),
        ("Kure", "28.4,-178.3", "US"),
        ("Middleton Reef", "-29.45,159.11", "AU"),
        ("Marion Reef", "-19.1,152.3", "AU"),
        ("Minerva Reefs", "-23.64,-178.9", "TO"),
        ("Indispensable Reefs", "-12.6,160.4", "SB"),
        ("Petrie Reef", "-18.5,164.42", "FR NC"),
        ("Quita Sueno", "14.3,-81.15", "CO"),
        ("Mangalum", "6.2,115.58", "MY"),
        ("Mischief Reef", "9.9,115.53", "CN PH TW VN"),
        ("Sabina Shoal", "9.75,116.47", "CN PH"),
        ("Scarborough Reef", "15.15,117.76", "CN PH TW"),
        ("Saint Jonas", "56.41,143.38", "RU"),
        ("Yaya", "73.99,133.09", "RU"),
        ("Leykina", "74.08,120.47", "RU"),
        ("Kolbeinsey", "67.15,-18.68", "IS"),
        ("Sofugan", "29.79,140.34", "JP"),
        ("The middle of Lake Superior", "47.5,-87.5", "US"),
        ("The northern Caspian", "44.5,48.3", "RU"),
        ("Ross Ice Shelf", "-80,-175", "AQ NZ"),
        ("South Pole", "-90,0", "AQ NZ"),
    ] {
        for code in codes.split(' ') {
            assert!(holds(code, place.parse().unwrap()), "{name} is not in {code}");
        }
    }
}

#[test]
fn islets_outside_the_outlines_have_their_full_thirty_kilometres() {
    for (name, lat, lon, codes) in [
        ("Mangalum", 6.2, 115.59, "MY PH"),
        ("Pulau Perak", 5.68, 98.94, "MY"),
        ("Pedra Branca", 1.33, 104.405, "MY SG"),
        ("Sabina Shoal", 9.75, 116.47, "CN PH TW VN"),
        ("The east of Sabina Shoal", 9.72, 116.65, "CN PH TW VN"),
        ("Louisa Reef", 6.33, 113.25, "BN CN MY TW"),
        ("Luconia Breakers", 5.0, 112.65, "CN MY TW"),
        ("An offshore site of the Emirates", 25.26, 54.2, "AE"),
        ("Upper Zakum", 24.89, 53.72, "AE"),
        ("Shira'wa", 25.03, 52.23, "QA"),
        ("Kachchatheevu", 9.38, 79.52, "LK"),
        ("Machias Seal Island", 44.5, -67.1, "CA US"),
        ("Geyser Reef", -12.35, 46.43, "FR KM MG TF"),
        ("Kure", 28.39, -178.33, "UM US"),
    ] {
        // A degree of latitude is at least 110.5 km, so this ring has a radius of 30 km, or up to 1% more.
        let radius = 30.0 / 110.5;
        for bearing in (0..360).step_by(10).map(|degrees| f64::from(degrees).to_radians()) {
            let (north, east) = (radius * bearing.cos(), radius * bearing.sin() / f64::to_radians(lat).cos());
            let point = Point::from_degrees(lat + north, lon + east).unwrap();
            for code in codes.split(' ') {
                assert!(holds(code, point), "{code} lacks {point:?}, near {name}");
            }
        }
    }
}

#[test]
fn a_spot_that_any_map_calls_land_is_in_a_country() {
    for place in ["15.25,41.29", "41.01,139.03", "-53.95,-38.95", "17.35,-102.94", "26.23,-79.72", "21.2,-91.98"] {
        assert_ne!(Borders::current().countries_at(place.parse().unwrap()), [], "{place}");
    }
}

#[test]
fn a_shared_time_zone_gives_a_country_no_land() {
    for (place, code) in [("20.13,107.73", "TH"), ("17.93,106.55", "TH"), ("-70.85,-4.95", "ZA")] {
        assert!(!holds(code, place.parse().unwrap()), "{place} is in {code}");
    }
}

#[test]
fn a_place_far_from_any_border_is_in_one_country_or_none() {
    for (place, expected) in [("48.86,2.35", "[FR]"), ("55.75,37.62", "[RU]"), ("-29.5,28.3", "[LS]"), ("35,-45", "[]")]
    {
        assert_eq!(format!("{:?}", Borders::current().countries_at(place.parse().unwrap())), expected);
    }
}

#[test]
fn open_sea_is_in_no_country() {
    for place in ["54,149", "42,132", "18.5,112.5", "7,77", "56,0.5"] {
        assert_eq!(Borders::current().countries_at(place.parse().unwrap()), [], "{place}");
    }
}

#[test]
fn drawn_boxes_lie_in_their_region() {
    let boxes = Borders::current().boxes("FJ".parse().unwrap()).unwrap();
    assert!(boxes.iter().any(|sides| sides[0] == -180.0) && boxes.iter().any(|sides| sides[2] == 180.0));
    assert!(boxes.iter().all(|&[west, _, _, north]| holds("FJ", Point::from_degrees(north, west).unwrap())));
}

#[test]
#[ignore = "needs ALIBI_OUTLYING_LAND, a CSV file of iso_a2,lat,lon, as tools/borders/check makes"]
fn outlying_land_is_in_its_country() {
    let table = std::fs::read_to_string(std::env::var("ALIBI_OUTLYING_LAND").unwrap()).unwrap();
    let is_outside = |row: &&str| {
        let [code, lat, lon, ..] = row.split(',').collect::<Vec<_>>()[..] else { panic!("{row}") };
        !holds(code, Point::from_degrees(lat.parse().unwrap(), lon.parse().unwrap()).unwrap())
    };
    let rows = Vec::from_iter(table.lines().skip(1));
    assert!(rows.len() > 10_000);
    assert_eq!(rows.into_par_iter().filter(is_outside).collect::<Vec<_>>(), [""; 0]);
}
