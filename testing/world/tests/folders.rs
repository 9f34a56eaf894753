//! Worlds written by hand, and the links that they describe.

use alibi_atlas::countries_at;
use alibi_world::{Action, FIBRE_M_PER_US, Hijack, Links, Node, Place, Settings, Which, World, WorldError};

const FILES: [(&str, &str); 5] = [
    ("world.toml", "seed = 3\nduration_s = 20\n[network]\nhop_ms = 0\n"),
    (
        "relays.csv",
        "name,lat,lon,claimed_lat,claimed_lon,operator,capacity,added_delay_ms,starts\n\
         a,50,8,,,,,,\nb,55.7,37.6,52,4,evil,500,2.5,down\n",
    ),
    ("endpoints.csv", "name,lat,lon\nparis,48.86,2.35\n"),
    ("clients.csv", "name,lat,lon,endpoint,never,never_twice\nc1,52.5,13.4,paris,RU by,\nc2,40,-3,paris,,TRUE\n"),
    (
        "events.csv",
        "at_s,action,target,args\n5,cut,log:leader,from=directory:* one_way\n1,policy,c1,never= never_twice=true\n\
         -2,hijack,RU,share=0.5 for_s=3\n",
    ),
];

fn read(edit: impl Fn(&str, &str) -> String) -> Result<World, WorldError> {
    let folder = tempfile::tempdir().unwrap();
    for (name, text) in FILES {
        std::fs::write(folder.path().join(name), edit(name, text)).unwrap();
    }
    World::read(folder.path())
}

#[test]
fn empty_cells_and_missing_columns_take_defaults() {
    let world = read(|_, text| text.into()).unwrap();
    let (a, b) = (&world.relays[0], &world.relays[1]);
    assert_eq!((a.claimed, &*a.operator, a.starts_up, a.added_delay_ms), (Place::new(50.0, 8.0), "a", true, 0.0));
    assert_eq!((b.claimed, b.capacity, b.claimed_capacity, b.starts_up), (Place::new(52.0, 4.0), 500, 500, false));
    assert_eq!(world.hostile_relays()[..3], [false, true, false]);
    assert_eq!((world.landmarks().count(), world.settings.network.jitter_ms), (64, 0.2));
    assert_eq!((world.clients[0].policy.never.to_string(), world.clients[0].max_unproved), ("BY RU".into(), None));
    assert!(world.clients[1].policy.never_twice && !world.clients[0].policy.never_twice);
    assert_eq!(world.events.iter().map(|event| event.at_s).collect::<Vec<_>>(), [-2.0, 1.0, 5.0]);
    let cut = Action::Cut { node: Node::Log(Which::Leader), from: Some(Node::Directory(Which::All)), one_way: true };
    assert_eq!(world.events[2].action, cut);
}

#[test]
fn events_may_name_any_landmark_of_the_first_release() {
    let world = read(|_, text| text.replace("log:leader,from=directory:*", "lm-anchorage,from=lm-halifax")).unwrap();
    let Action::Cut { node, from: Some(from), .. } = world.events[2].action else { panic!("it is a cut") };
    assert_eq!([node, from].map(|node| world.name(node)), ["lm-anchorage", "lm-halifax"]);
    assert_eq!(world.landmarks().count(), 66);
}

#[test]
fn files_saved_on_windows_read_like_clean_ones() {
    let saved = read(|_, text| format!("\u{feff}{}\r\n", text.replace('\n', "\r\n")));
    assert_eq!(saved.unwrap(), read(|_, text| text.into()).unwrap());
}

#[test]
fn errors_name_the_file_the_line_and_the_cause() {
    let mistakes = [
        ("b,55.7", "\nb,95.7", "relays.csv, line 4: lat is 95.7, and must be from -90 to 90"),
        ("a,50,8", "a,NaN,8", "relays.csv, line 2: lat is NaN"),
        ("added_delay_ms", "delay", "relays.csv, line 1: unknown column `delay`"),
        ("RU by", "UK", "clients.csv, line 2: never is `UK`: `UK` is not an ISO 3166"),
        ("RU by,", "RU,BY,false", "clients.csv, line 2: cell 7 (`false`) has no column"),
        ("c2,40,-3,paris", "c2,40,-3,rome", "clients.csv, line 3: endpoints.csv has no endpoint `rome`"),
        ("c2,", "a,", "clients.csv, line 3: another node is named `a` too"),
        ("log:leader", "log:3", "events.csv, line 2: there is no `log:3`"),
        ("policy,c1", "policy,a", "events.csv, line 3: `policy` applies to a client"),
        ("policy,c1,never= never_twice=true", "twin,lm-paris,lat=1 lon=1", "applies to a volunteer's relay"),
        ("share=0.5", "part=0.5", "events.csv, line 4: `hijack` has no argument `part`"),
        ("hop_ms = 0", "stretch = [0.5, 1]", "world.toml: the lower stretch is 0.5"),
        ("hop_ms", "hop", "unknown field `hop`"),
    ];
    for (right, wrong, wanted) in mistakes {
        for ending in ["\n", "\r\n"] {
            let error = read(|_, text| text.replace(right, wrong).replace('\n', ending)).unwrap_err().to_string();
            assert!(error.contains(wanted), "{error}");
        }
    }
}

const BERLIN: Place = Place::new(52.52, 13.40);
const PARIS: Place = Place::new(48.86, 2.35);

#[test]
fn stretch_is_drawn_once_for_each_ordered_pair_of_cells() {
    let links = Links::new(&Settings::default()).unwrap();
    let stretch = |a: Place, b| (links.plain(a, b).delay_us - 100.0) * FIBRE_M_PER_US / a.distance_m(b);
    assert!((stretch(BERLIN, PARIS) - stretch(Place::new(52.1, 13.9), PARIS)).abs() < 1e-9);
    assert!((stretch(BERLIN, PARIS) - stretch(PARIS, BERLIN)).abs() > 1e-6);
    let drawn: Vec<_> = (-170..170).map(|lon| stretch(BERLIN, Place::new(-10.5, lon.into()))).collect();
    assert!(drawn.iter().all(|stretch| (1.0..=1.15).contains(stretch)));
    assert!((drawn.iter().sum::<f64>() / 340.0 - 1.075).abs() < 0.01);
}

#[test]
fn a_hijack_touches_the_country_at_the_speed_of_fibre_and_a_graze_goes_one_way() {
    let links = Links::new(&Settings::default()).unwrap();
    let country = "RU".parse().unwrap();
    let hijack = Hijack { country, share: 0.25, for_s: 1.0, within_km: None, from: None, to: None };
    let ends = |relay| ((Node::Client(0), BERLIN), (Node::Relay(relay), PARIS));
    let taken: Vec<_> = (0..400).map(ends).filter_map(|(from, to)| links.hijacked(0, &hijack, from, to)).collect();
    assert!((75..125).contains(&taken.len()));
    let via = taken[0].via.unwrap();
    assert!(countries_at(via).contains(country) && via.distance_m(BERLIN) < 500_000.0, "by Kaliningrad");
    let way_us = (BERLIN.distance_m(via) + via.distance_m(PARIS)) / FIBRE_M_PER_US;
    assert_eq!((taken[0].delay_us, taken[0].jitter_us), (way_us, 0.0));

    for (within_km, directions) in [(1_000.0, 1), (500.0, 0)] {
        let graze = Hijack { share: 1.0, within_km: Some(within_km), ..hijack.clone() };
        for (a, b) in (0..50).map(ends) {
            let both = [links.hijacked(0, &graze, a, b), links.hijacked(0, &graze, b, a)];
            assert_eq!(both.iter().flatten().count(), directions);
        }
    }
    let everything = Hijack { share: 1.0, ..hijack };
    assert_eq!(links.hijacked(0, &everything, ends(0).0, (Node::Log(Which::Number(0)), PARIS)), None);
}

#[test]
fn pings_set_each_links_delay_and_suspect_hosts_are_left_out() {
    let folder = tempfile::tempdir().unwrap();
    let write = |name, text| std::fs::write(folder.path().join(name), text).unwrap();
    write("hosts.csv", "id,name,lat,lon\n0,Berlin,52.52,13.40\n1,Paris,48.86,2.35\n2,Wrong,52.52,13.41\n");
    write("rtt.csv", "src,dst,min_ms\n0,1,20\n1,0,30\n2,1,1\n");
    write("suspect-hosts.csv", "id\n2\n");
    let mut settings = Settings::default();
    (settings.network.pings, settings.network.hop_ms) = (Some(folder.path().into()), 0.0);
    let links = Links::new(&settings).unwrap();
    let delays = [(BERLIN, PARIS), (PARIS, BERLIN), (Place::new(52.52, 13.41), PARIS)];
    assert_eq!(delays.map(|(a, b)| (links.plain(a, b).delay_us / 1e3).round()), [10.0, 15.0, 10.0]);
}

#[test]
fn only_a_virtual_clients_clock_stops_and_a_released_worlds_column_is_ignored() {
    let folder = tempfile::tempdir().unwrap();
    let write = |name: &str, text: &str| std::fs::write(folder.path().join(name), text).unwrap();
    write("world.toml", "");
    write("relays.csv", "name,lat,lon,behaviours\nr,1,2,withhold_doorbells\n");
    write("endpoints.csv", "name,lat,lon\nparis,48,2\n");
    write("clients.csv", "name,lat,lon,endpoint,fixed,virtual,town\nvm,1,2,*,,true,none\nmetal,1,2,*,true,,3 -4\n");
    let read = |events: &str| {
        write("events.csv", &format!("at_s,action,target,args\n{events}"));
        World::read(folder.path())
    };
    for event in ["1,clock,metal,stop_ms=5", "1,hurry,metal,ms=5 for_s=0"] {
        assert!(read(event).unwrap_err().to_string().contains("only a `virtual` client's"), "{event}");
    }
    let clocks = "1,clock,vm,stop_ms=5\n2,hurry,vm,ms=5 for_s=0\n3,sleep,metal,for_s=1\n";
    let world = read(&format!("{clocks}4,sleep,paris,for_s=1 lat=5 lon=6\n5,clone,paris,for_s=1 lat=5 lon=6")).unwrap();
    assert_eq!([0, 1].map(|client| world.clients[client].hint()), [None, Some(alibi_world::Place::new(3.0, -4.0))]);
    world.write(folder.path()).unwrap();
    assert!(World::read(folder.path()).unwrap() == world);
}

#[test]
fn a_single_link_takes_its_own_stretch_both_ways_and_no_other_does() {
    let with = |stretch: f64| {
        let link =
            format!("hop_ms = 0\n[[network.link]]\nfrom = [38.7, -9.1]\nto = [-7.1, -34.9]\nstretch = {stretch}");
        read(|_, text| text.replace("hop_ms = 0", &link))
    };
    let (world, folder) = (with(3.0).unwrap(), tempfile::tempdir().unwrap());
    world.write(folder.path()).unwrap();
    let links = Links::new(&World::read(folder.path()).unwrap().settings).unwrap();
    let (near, far, other) = (Place::new(38.9, -9.2), Place::new(-7.1, -34.9), Place::new(39.3, -9.1));
    let stretch = |from: Place, to| (links.plain(from, to).delay_us * FIBRE_M_PER_US / from.distance_m(to)).round();
    assert_eq!([stretch(near, far), stretch(far, near), stretch(other, far)], [3.0, 3.0, 1.0]);
    assert!(with(0.9).unwrap_err().to_string().contains("a link's stretch is 0.9"));
}
