//! Policies and places as people type and save them.

use std::io::Write;

use alibi_base::{BadInput, codec};
use alibi_places::{PolicyText, describe, describe_area, locate, nearest_town};
use alibi_proof::{Point, Policy};
use geographiclib_rs::{Geodesic, InverseGeodesic};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

fn never(list: &str) -> Result<Policy, BadInput> {
    PolicyText { never: vec![list.into()], ..PolicyText::default() }.parse()
}

fn area(geojson: &str) -> Result<Policy, BadInput> {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(geojson.as_bytes()).unwrap();
    PolicyText { areas: vec![file.path().into()], ..PolicyText::default() }.parse()
}

fn polygon(rings: &str) -> String {
    format!(r#"{{"type": "Polygon", "coordinates": {rings}}}"#)
}

const SQUARE: &str = "[[0,40],[10,40],[10,50],[0,50],[0,40]]";
const CENTRE: &str = r#""geometry":{"type":"Point","coordinates":[5,45]}"#;

fn beside_square(feature: &str) -> String {
    let square = format!(r#"{{"type":"Feature","geometry":{}}}"#, polygon(&format!("[{SQUARE}]")));
    format!(r#"{{"type":"FeatureCollection","features":[{{"type":"Feature",{feature}}},{square}]}}"#)
}

fn in_system(crs: &str) -> String {
    format!(r#"{{"type":"Polygon","crs":{crs},"coordinates":[{SQUARE}]}}"#)
}

fn forbids(policy: &Policy, lat: f64, lon: f64) -> bool {
    policy.areas.iter().any(|disc| {
        let metres: f64 = Geodesic::wgs84().inverse(lat, lon, disc.centre.lat(), disc.centre.lon());
        metres <= disc.radius_m.into()
    })
}

#[test]
fn lists_are_read_however_they_are_written() {
    for (typed, codes) in [
        ("ru, BY", "BY RU"),
        ("ru by", "BY RU"),
        ("RU+BY", "BY RU"),
        ("\u{feff}RU\r\nBY\r\n", "BY RU"),
        ("{uk},{us}", "GB US"),
        ("{US}{fr}", "FR US"),
        ("United Kingdom; the U.S.A.", "GB US"),
        ("russia china", "CN RU"),
        ("Cote d'Ivoire, Türkiye, St. Lucia, Trinidad & Tobago", "CI LC TR TT"),
        ("Papua New Guinea", "PG"),
        ("Guinea Bissau, Niger", "GW NE"),
        ("North Korea, Kosovo", "KP XK"),
        ("iran and iraq", "IQ IR"),
        ("China & Russia", "CN RU"),
        ("Russia, Trinidad and Tobago, and North Korea", "KP RU TT"),
        ("AUT AND BEL", "AD AT BE"),
        ("[\"RU\", “BY”]\rCN/IR", "BY CN IR RU"),
        ("five-eyes", "AU CA GB NZ US"),
        ("Korea, Republic of", "KR"),
        ("Iran, Islamic Republic of, Korea, North, Iraq", "IQ IR KP"),
        ("\"Congo, The Democratic Republic of the\"\nGambia, The\nVirgin Islands, British", "CD GM VG"),
        ("Russia and Trinidad and Tobago", "RU TT"),
        ("rus blr", "BY RU"),
        ("Republic of Ireland, Myanmar (Burma), West Bank and Gaza", "IE MM PS"),
        ("Bonaire, Sint Eustatius and Saba, Bolivia (Plurinational State of)", "BO BQ"),
        ("Papua New Guinea, Guinea, Guinea-Bissau", "GN GW PG"),
        ("Korea, Dem. People's Rep., Iran, Islamic Rep., Congo, Dem. Rep., Congo, Rep.", "CD CG IR KP"),
        ("Egypt, Arab Rep.; Venezuela, RB; Yemen, Rep.; Micronesia, Fed. Sts.; Lao PDR", "EG FM LA VE YE"),
        ("Hong Kong SAR, China", "CN HK"),
        ("EL, El Salvador", "GR SV"),
        ("DK NO SE", "DK NO SE"),
        ("('RU', 'BY')", "BY RU"),
        ("Tu\u{308}rkiye", "TR"),
        ("Puerto Rico (US), Greenland (Denmark)", "GL PR"),
        ("RU Five-Eyes", "AU CA GB NZ RU US"),
    ] {
        assert_eq!(describe(&never(typed).unwrap()), format!("never {codes}"), "{typed}");
    }
    assert_eq!(["9 eyes", "14 eyes", "EU", "nato"].map(|group| never(group).unwrap().never.len()), [9, 14, 27, 32]);
}

#[test]
fn a_list_that_could_be_misread_is_refused_with_the_cause() {
    for (typed, cause) in [
        ("RU, ZZ", "\"ZZ\" is not a country"),
        ("ru zz", "\"zz\" is not a country"),
        ("Rusia", "did you mean Russia?"),
        ("Korea", "KP (North Korea) or KR (South Korea)"),
        ("congo", "ambiguous"),
        ("EU except HU", "separate names with commas"),
        ("Iran and Korea", "ambiguous"),
        ("Cuba (US)", "is not a country"),
        ("PR (US)", "is not a country"),
        ("England", "write UK"),
        ("no russia", "is not a country"),
        ("EU only", "--only"),
        ("{??}", "is not a country"),
        (" , ", "is empty"),
        (&"RU,".repeat(20_000), "may have 32768 bytes"),
    ] {
        let error = never(typed).unwrap_err().0;
        assert!(error.contains(cause), "{error}");
    }
    assert!(PolicyText::default().parse().unwrap_err().0.contains("the policy is empty"));
}

#[test]
fn only_allows_the_listed_countries_and_their_territories() {
    let text = PolicyText { only: vec!["Finland, SE only".into()], never: vec!["SE".into()], ..PolicyText::default() };
    assert_eq!(describe(&text.parse().unwrap()), "only through AX FI");
}

#[test]
fn alliances_and_margins_are_checked() {
    let parse = |alliance: &str, margin: &str| {
        PolicyText { alliances: vec![alliance.into()], margin: Some(margin.into()), ..PolicyText::default() }.parse()
    };
    let policy = parse("nordics=Sweden,no", "45%").unwrap();
    assert_eq!(policy.alliances[0].name, "nordics");
    assert_eq!(describe(&policy), "never-twice; NO SE as one; margin 45%");
    assert!(parse("Sweden", "2").is_err());
    assert!(["1.9%", "101", "-5", "nan", "lots"].iter().all(|margin| parse("EU", margin).is_err()));
}

#[test]
fn a_city_is_found_only_when_one_fits() {
    for (typed, name) in [
        ("berlin, de", "Berlin, DE"),
        ("Paris, France", "Paris, FR"),
        ("Kiev", "Kyiv, UA"),
        ("sao paulo, SP", "São Paulo, BR"),
    ] {
        assert_eq!(locate(typed).unwrap().name, name);
    }
    assert!(locate("Portland, ME, US").unwrap().point.lon() > -71.0);
    assert!(locate("London").unwrap_err().0.contains(r#""London, GB" or "London, CA""#));
    assert!(
        ["Atlantis, GR", "Berlin, Narnia", "Berlin Heights", "", "95,10", "52.5"]
            .iter()
            .all(|typed| locate(typed).is_err())
    );
    let exact = locate("-33.92, 18.42").unwrap();
    assert_eq!(exact.point, Point::from_degrees(-33.92, 18.42).unwrap());
}

#[test]
fn discs_cover_all_of_a_drawn_triangle_in_a_small_policy() {
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..20 {
        let size = 89.0 * random.random::<f64>().powi(3);
        let (lon, lat) = (random.random_range(-180.0..180.0 - size), random.random_range(-90.0..90.0 - size));
        let [a, b, c] = [(); 3].map(|()| [lon + size * random.random::<f64>(), lat + size * random.random::<f64>()]);
        let policy = area(&polygon(&format!("{:?}", [[a, b, c, a]]))).unwrap();
        assert!(codec::encode(&policy).len() < 3_500);
        for _ in 0..100 {
            let [u, v] = [(); 2].map(|()| random.random_range(-0.2..1.2_f64).clamp(0.0, 1.0));
            let [lon, lat] = [0, 1].map(|axis| a[axis] * (1.0 - u) + u * (b[axis] * (1.0 - v) + v * c[axis]));
            assert!(forbids(&policy, lat, lon), "{a:?} {b:?} {c:?}");
        }
    }
}

#[test]
fn holes_stay_open_and_a_file_saved_on_windows_reads_the_same() {
    let ring = polygon("[[[0,40],[10,40],[10,50],[0,50],[0,40]],\n[[3,43,120],[7,43],[7,47],[3,47],[3,43,120]]]");
    let feature = format!(r#"{{"type":"FeatureCollection","features":[{{"type":"Feature","geometry":{ring}}}]}}"#);
    let policy = area(&ring).unwrap();
    assert!(forbids(&policy, 41.5, 1.5) && !forbids(&policy, 45.0, 5.0) && !forbids(&policy, 45.0, 11.0));
    assert_eq!(area(&format!("\u{feff}{}", feature.replace('\n', "\r\n"))).unwrap(), policy);
}

#[test]
fn a_file_that_encloses_nothing_certain_is_refused() {
    for (text, cause) in [
        ("<kml/>".into(), "is not GeoJSON"),
        (r#"{"type":"FeatureCollection","features":[]}"#.into(), "has no polygon"),
        (r#"{"type":"LineString","coordinates":[[0,0],[1,1]]}"#.into(), "encloses nothing"),
        (polygon("[[[0,0],[1,0],[1,1],[0,1]]]"), "end where it starts"),
        (polygon("[[[35,139],[36,139],[36,140],[35,139]]]"), "[longitude, latitude]"),
        (polygon("[[[-180,10],[180,10],[0,50],[-180,10]]]"), "add corners"),
        (polygon("[[[-180,5],[-60,-5],[60,5],[180,5],[-180,5]]]"), "either pole"),
        (polygon(&format!("[{SQUARE}, [[20,40],[21,40],[21,41],[20,40]]]")), "MultiPolygon"),
        (beside_square(r#""geometry":{"type":"Point","coordinates":[30,45]}"#), "encloses nothing"),
        (beside_square(&format!(r#""properties":{{"radius":900000}},{CENTRE}"#)), "radius"),
        (in_system(r#"{"type":"name","properties":{"name":"urn:ogc:def:crs:EPSG::4807"}}"#), "4807"),
        (in_system(r#"{"type":"EPSG","properties":{"code":3857}}"#), "3857"),
        (in_system(r#"{"type":"link","properties":{"href":"a.prj"}}"#), "a.prj"),
        (polygon("[[[170,0],[-170,0],[-170,5],[170,0]]]"), "antimeridian"),
    ] {
        let error = area(&text).unwrap_err().0;
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn nothing_drawn_beside_a_polygon_is_dropped_for_lying_in_its_box() {
    let triangle = "[[0,40],[10,40],[0,50],[0,40]]";
    let lake = "[[1,41],[5,41],[1,45],[1,41]]";
    for rings in [
        format!("[{triangle}, [[8,48],[9,48],[9,49],[8,48]]]"),
        format!("[{triangle}, [[1,41],[9,48],[9,49],[1,41]]]"),
        format!("[{triangle}, {triangle}]"),
        format!("[{triangle}, {lake}, [[2,42],[3,42],[2,43],[2,42]]]"),
    ] {
        assert!(area(&polygon(&rings)).unwrap_err().0.contains("MultiPolygon"), "{rings}");
    }
    assert!(area(&polygon(&format!("[{triangle}, [[0,40],[2,41],[1,42],[0,40]]]"))).is_ok(), "a hole may touch");
    let with_marker = |at: &str| {
        let shape = polygon(&format!("[{triangle}, {lake}]"));
        area(&format!(
            r#"{{"type":"GeometryCollection","geometries":[{shape},{{"type":"Point","coordinates":{at}}}]}}"#
        ))
    };
    assert!(["[9,49]", "[2,42]"].iter().all(|at| with_marker(at).unwrap_err().0.contains("encloses nothing")));
    assert!(["[6,41]", "[366,41]", "[10,40]"].iter().all(|at| with_marker(at).is_ok()));
}

#[test]
fn a_land_of_many_lakes_is_read() {
    let lake = |number: u32| {
        let (lon, lat) = (0.1 + f64::from(number % 60) / 6.1, 40.1 + f64::from(number / 60) / 6.1);
        let turns = (0..=40).map(|step| f64::from(step % 40) * std::f64::consts::TAU / 40.0);
        format!("{:?}", Vec::from_iter(turns.map(|turn| [lon + 0.05 * turn.cos(), lat + 0.05 * turn.sin()])))
    };
    let lakes = Vec::from_iter((0..3600).map(lake)).join(",");
    assert!(forbids(&area(&polygon(&format!("[{SQUARE},{lakes}]"))).unwrap(), 40.0, 0.0));
}

#[test]
fn a_hole_beyond_the_antimeridian_stays_open() {
    let outer = "[[150,-20],[180,-20],[-180,-20],[-150,-20],[-150,20],[-180,20],[180,20],[150,20],[150,-20]]";
    let policy = area(&polygon(&format!("[{outer}, [[-175,-10],[-155,-10],[-155,10],[-175,10],[-175,-10]]]"))).unwrap();
    assert!(forbids(&policy, 15.0, -165.0) && !forbids(&policy, 0.0, -165.0));
}

#[test]
fn coordinates_are_read_as_maps_write_them_or_refused() {
    for typed in [
        "-33.925,18.425",
        "(−33.925, 18.425)",
        "-33.925 18.425",
        "geo:-33.925,18.425",
        "geo:-33.925,18.425;u=35",
        "GEO:-33.925,18.425,120;crs=WGS84?z=11",
        "-33,925, 18,425",
        "-33,925 18,425",
        "-33,925;18,425",
        "-33.925 ,18.425",
        "33,925°S, 18,425°E",
        "33.925°S, 18.425°E",
        "33.925 S 18.425 E",
        "33°55′30″S\u{a0}18°25′30″E",
        "33°55'30.0\"S 18°25'30.0\"E",
        "-33.925°, 18.425°",
        "–33.925, 18.425",
        "33.925s 18.425e",
        "S 33.925, E 18.425",
        "S33°55.5' E18°25.5'",
        "33° 55.5' S, 18° 25.5' E",
    ] {
        assert_eq!(locate(typed).map(|place| place.name).as_deref(), Ok("-33.925,18.425"), "{typed}");
    }
    assert_eq!(locate("geo:48.85,2.35;u=50000").unwrap().name, "48.85,2.35");
    assert_eq!(locate("40°N 3°30′W").unwrap().name, "40,-3.5");
    for typed in [
        "-33.9S 18.4E",
        "33,9,18,4",
        "33,9, 18",
        "geo:0,0?q=Paris",
        "geo:1,2;crs=mars",
        "geo:1,2;u=-1",
        "33 55",
        "33°60′S 18°E",
        "33.5°5′S 18°E",
        "18.4E 33.9S",
        "91N 0E",
        "33.9–18.4",
        "33.9 – 18.4",
        "33°55'30s n 18°25'30s e",
        "S-33.9 E18.4",
        "S33.9N E18.4",
    ] {
        assert!(locate(typed).is_err(), "{typed}");
    }
    assert_eq!(nearest_town(locate("Cape Town").unwrap().point), "0 km from Cape Town, ZA");
}

#[test]
fn a_country_is_never_taken_for_a_town_of_its_name() {
    for country in ["Armenia", "Jordan", "colombia", "Holland", "USA", "Mexico", "France"] {
        assert!(locate(country).unwrap_err().0.contains("is a whole country"), "{country}");
    }
    assert!(locate("Armenia").unwrap_err().0.contains(r#""Armenia, CO""#));
    for (typed, name) in
        [("Armenia, CO", "Armenia, CO"), ("Singapore", "Singapore, SG"), ("Hong Kong", "Hong Kong, HK")]
    {
        assert_eq!(locate(typed).unwrap().name, name);
    }
}

#[test]
fn every_spelling_that_an_error_offers_is_accepted() {
    for typed in ["London", "Richmond, CA", "Springfield", "Hull", "Rostov, RU", "London, Narnia"] {
        let error = locate(typed).unwrap_err().0;
        let offered: Vec<&str> = error.split('"').skip(3).step_by(2).collect();
        assert!(!offered.is_empty() && offered.iter().all(|spelling| locate(spelling).is_ok()), "{error}");
    }
}

#[test]
fn a_country_that_she_meant_to_leave_out_is_never_allowed() {
    for out in [
        "-US",
        "- US",
        "−US",
        "–US",
        "US-",
        "(US)",
        "!US",
        "no US",
        "NO US",
        "no us",
        "not US",
        "U\u{336}S\u{336}",
        "СН",
    ] {
        let text = PolicyText { only: vec![format!("DE, FR, {out}")], ..PolicyText::default() };
        assert!(text.parse().unwrap_err().0.contains("is not a country"), "{out}");
    }
    for typed in ["EU -HU", "EU (HU)", "de fr no us", "EU no HU"] {
        assert!(never(typed).unwrap_err().0.contains("cannot leave a country out"), "{typed}");
    }
    assert!(never("DE to FR").is_err());
}

#[test]
fn a_name_that_ends_in_its_sovereign_never_allows_the_whole_country() {
    let only = |list: &str| PolicyText { only: vec![list.into()], ..PolicyText::default() }.parse();
    for name in ["Hong Kong, China", "Macao SAR, China", "Taiwan, China", "Greenland, Denmark", "Guam, USA"] {
        for list in [name.into(), format!("JP; {name}; FR"), format!("JP, {name}, FR")] {
            assert!(only(&list).unwrap_err().0.contains("one place or two"), "{list}");
        }
    }
    assert_eq!(describe(&only("Taiwan, Province of China").unwrap()), "only through TW");
    assert!(["HK, CN", "China, Hong Kong", "Hong Kong; China", "Hong Kong, Japan"].iter().all(|it| only(it).is_ok()));
}

#[test]
fn a_town_is_found_by_its_own_peoples_name_and_by_its_province() {
    for (typed, lat, lon) in [
        ("Genève", 46.2, 6.1),
        ("Київ", 50.5, 30.5),
        ("München", 48.1, 11.6),
        ("القاهرة, مصر", 30.1, 31.2),
        ("Washington, D.C.", 38.9, -77.0),
        ("Portland, Oregon", 45.5, -122.7),
        ("London, England", 51.5, -0.1),
        ("London, Ontario, Canada", 43.0, -81.2),
        ("Hull, UK", 53.7, -0.3),
        ("Seoul, Republic of Korea", 37.6, 127.0),
        ("Seoul, Korea, Republic of", 37.6, 127.0),
        ("Seoul, Korea", 37.6, 127.0),
        ("Genève, Suisse", 46.2, 6.1),
        ("Київ, Україна", 50.5, 30.5),
        ("London, ON", 43.0, -81.2),
        ("Sydney NSW, Australia", -33.9, 151.2),
        ("Portland OR", 45.5, -122.7),
        ("Paris France", 48.9, 2.3),
        ("Madrid; ES", 40.4, -3.7),
        ("Madrid\tES", 40.4, -3.7),
        ("Cape Town South Africa", -33.9, 18.4),
    ] {
        let point = locate(typed).unwrap().point;
        assert!(point.approx_distance_m(Point::from_degrees(lat, lon).unwrap()) < 10_000.0, "{typed}: {point}");
    }
}

#[test]
fn a_short_or_foreign_name_that_fits_two_towns_names_both() {
    for (typed, towns) in [
        ("Hull", ["Kingston upon Hull, GB", "Hull, CA"]),
        ("Kingston, UK", ["Kingston upon Hull, GB", "LAT,LON"]),
        ("Rostov, RU", ["Rostov-on-Don", "Rostov Veliky"]),
        ("Ростов", ["Rostov-on-Don", "Rostov Veliky"]),
        ("Frankfurt, DE", ["am Main", "(Oder)"]),
        ("Newcastle, GB", ["upon Tyne", "under Lyme"]),
        ("Syracuse", ["NY, US", "Siracusa"]),
    ] {
        let error = locate(typed).unwrap_err().0;
        assert!(towns.iter().all(|town| error.contains(town)), "{error}");
    }
}

#[test]
fn rings_that_wrap_around_the_earth_enclose_what_a_globe_shows() {
    for (ring, inside, outside) in [
        ("[-180,-80],[-90,-70],[0,-70],[90,-70],[180,-80],[-180,-80]", [(-90.0, 0.0), (-85.0, 180.0)], (-60.0, 0.0)),
        ("[0,70],[360,70],[240,70],[120,70],[0,70]", [(90.0, 0.0), (71.0, -100.0)], (60.0, 0.0)),
        ("[-180,-90],[180,-90],[180,-70],[-180,-70],[-180,-90]", [(-90.0, 0.0), (-71.0, 9.0)], (-60.0, 0.0)),
        ("[-180,10],[180,10],[180,20],[-180,20],[-180,10]", [(15.0, 0.0), (15.0, 180.0)], (80.0, 0.0)),
        (
            "[170,0],[180,0],[-180,0],[-170,0],[-170,5],[-180,5],[180,5],[170,5],[170,0]",
            [(2.0, 175.0), (2.0, -175.0)],
            (2.0, 0.0),
        ),
        ("[170,0],[190,0],[190,5],[170,5],[170,0]", [(2.0, 175.0), (2.0, -175.0)], (2.0, 0.0)),
        ("[170,0],[180.00000000000014,0],[180,5],[170,0]", [(1.0, 179.0), (0.0, 180.0)], (2.0, -175.0)),
    ] {
        let policy = area(&polygon(&format!("[[{ring}]]"))).unwrap();
        assert!(inside.iter().all(|&(lat, lon)| forbids(&policy, lat, lon)), "{ring}");
        assert!(!forbids(&policy, outside.0, outside.1), "{ring}");
    }
}

#[test]
fn a_ring_with_two_readings_is_refused_or_covers_both() {
    let read = |ring: &str| area(&polygon(&format!("[[{ring}]]")));
    // A band with a slanted side, or a cap with a notch.
    for pole in [1.0, -1.0] {
        let corners = [(-180.0, 30), (180.0, 30), (180.0, 60), (60.0, 60), (-60.0, 60), (-179.9, 60), (-180.0, 30)];
        let policy = read(&corners.map(|(lon, lat)| format!("[{lon},{}]", f64::from(lat) * pole)).join(",")).unwrap();
        assert!([31.0, 45.0, 80.0].iter().all(|lat| forbids(&policy, lat * pole, 2.0)) && !forbids(&policy, 0.0, 2.0));
    }
    for ring in [
        "[-180,30],[180,30],[181,30],[181,60],[180,60],[-180,60],[-180,30]",
        "[-180,30],[180,30],[181,29],[181,61],[180,60],[-180,60],[-180,30]",
        "[-180,30],[180,30],[179,45],[180,60],[-180,60],[-179,45],[-180,30]",
        "[-180,30],[180,30],[180,59],[179,59.5],[180,60],[-180,60],[-180,30]",
        "[170,0],[180,0],[180,1],[-180,1],[-180,0],[-170,0],[-170,5],[-180,5],[-180,4],[180,4],[180,5],[170,5],[170,0]",
    ] {
        assert!(read(ring).is_err_and(|why| why.0.contains("or across the antimeridian")), "{ring}");
    }
    let with_hole = |hole| area(&polygon(&format!("[[[-180,20],[180,20],[180,90],[-180,90],[-180,20]],[{hole}]]")));
    let dipping = with_hole("[-180,30],[-170,70],[-60,70],[60,70],[170,70],[180,30],[-180,30]");
    assert!(dipping.is_err_and(|why| why.0.contains("or across the antimeridian")));
    let crossing = with_hole("[-180,30],[-175,25],[-170,70],[-60,70],[60,70],[170,70],[180,30],[-180,30]").unwrap();
    assert!(forbids(&crossing, 55.0, 2.0));
    // Read as straight, its long edges would cut through its others.
    let island = read("[170,-2],[180,0],[-180,0],[-170,2],[-180,5],[180,5],[170,7],[170,-2]").unwrap();
    assert!(forbids(&island, 2.0, -175.0) && !forbids(&island, 2.0, 0.0));
}

#[test]
fn what_map_tools_add_to_a_boundary_changes_nothing() {
    let plain = area(&polygon(&format!("[{SQUARE}]"))).unwrap();
    for text in [
        beside_square(r#""geometry":null"#),
        beside_square(r#""geometry":{"type":"Polygon","coordinates":[]}"#),
        beside_square(r#""geometry":{"type":"Point","coordinates":[]}"#),
        polygon("[[[0,40],[10,40],[10,50],[0,50],[1e-13,40]]]"),
        beside_square(r#""geometry":{"type":"Polygon","coordinates":[[]]}"#),
        beside_square(r#""geometry":{"type":"MultiPolygon","coordinates":[[]]}"#),
        beside_square(r#""geometry":{"type":"LineString","coordinates":[]}"#),
        beside_square(CENTRE),
        in_system("null"),
        in_system(r#"{"type":"name","properties":{"name":"urn:ogc:def:crs:OGC:1.3:CRS84"}}"#),
        polygon("[[[360,40],[370,40],[370,50],[360,50],[360,40]]]"),
    ] {
        assert_eq!(area(&text).as_ref(), Ok(&plain), "{text}");
    }
}

#[test]
fn an_area_is_shown_back_with_where_it_lies() {
    let shown = |ring: &str| describe_area(&area(&polygon(&format!("[[{ring}]]"))).unwrap()).unwrap();
    let paris = shown("[2,48.5],[3,48.5],[3,49],[2,49],[2,48.5]");
    assert!(paris.contains("to 49.0°N, with Paris (FR)"), "{paris}");
    let swapped = shown("[48.5,2],[48.5,3],[49,3],[49,2],[48.5,2]");
    assert!(swapped.contains("with no town in it") && swapped.ends_with(", SO"), "{swapped}");
    assert!(shown("[-180,-80],[-60,-70],[60,-70],[180,-80],[-180,-80]").contains("from the South Pole"));
}

#[test]
fn an_option_replaces_only_its_own_part_of_a_saved_policy() {
    let text = PolicyText::default;
    let saved = PolicyText { never: vec!["RU".into()], margin: Some("45".into()), ..text() }.parse().unwrap();
    let over = |typed: PolicyText| describe(&typed.parse_over(Some(&saved)).unwrap());
    assert_eq!(over(PolicyText { never_twice: true, ..text() }), "never RU; never-twice; margin 45%");
    assert_eq!(over(PolicyText { never: vec!["CN".into()], ..text() }), "never CN; margin 45%");
    assert_eq!(over(PolicyText { margin: Some("10".into()), ..text() }), "never RU; margin 10%");
    let only = |list: &str, saved: &PolicyText| {
        let typed = PolicyText { only: vec![list.into()], ..text() };
        describe(&typed.parse_over(Some(&saved.parse().unwrap())).unwrap())
    };
    assert_eq!(only("AT, HU", &PolicyText { never: vec!["HU".into()], ..text() }), "only through AT");
    assert_eq!(only("AT, HU", &PolicyText { only: vec!["CZ".into()], ..text() }), "only through AT HU");
}
