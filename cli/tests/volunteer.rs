//! A volunteer's walk through `docs/volunteers.md`, on a network that the operator's commands made.

mod common;

use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::time::{Duration, Instant};

use alibi_directory::calls::WriteNothing;
use alibi_onion::survey::Challenge;
use alibi_records::addresses::{Answer, Cursor, Question};
use common::{DIRECTORY_PORTS, Network, PLACE, THIS_BUILD, eventually};
use serde_json::Value;

const NETWORK_TOML: &str = "alibi-network/network.toml";

fn first_start(network: &mut Network, name: &str, port: u16, options: &[&str]) {
    let listen = network.address(port);
    let start = ["relay", "--home", name, "--network", NETWORK_TOML, "--listen", &listen];
    network.spawn(name, &[&start[..], options].concat());
}

fn restart(network: &mut Network, name: &str, options: &[&str]) {
    network.kill(name);
    network.spawn(name, &[&["relay", "--home", name], options].concat());
}

fn status(network: &Network, name: &str) -> Value {
    eventually("an answer", || {
        let ran = network.run(&["relay", "status", "--home", name, "--json"]);
        serde_json::from_str(&ran.out).ok().filter(|told: &Value| told["key"].is_string()).ok_or(ran)
    })
}

#[track_caller]
fn await_words(network: &Network, name: &str, code: i32, words: &str) {
    eventually(words, || match network.run(&["relay", "status", "--home", name]) {
        ran if ran.code == Some(code) && ran.out.contains(words) => Ok(()),
        ran => Err(ran),
    });
}

#[test]
fn a_relay_starts_with_one_command_carries_a_message_and_says_why_it_is_not_used() {
    let mut network = Network::start();
    // The test of reachability may be begun before the relay is.
    network.spawn("early", &["relay", "status", "--home", "mine", "--wait", "60"]);
    network.run(&["relay", "status", "--home", "mine", "--wait", "1"]).fails(2, "mine/node.toml");
    first_start(&mut network, "mine", 7600, &["--place", "Paris, FR", "--operator-key", "me.key"]);
    eventually("the early test passes", || network.log_of("early").find("reachable  yes").ok_or(()));
    await_words(&network, "mine", 0, "listed as a volunteer relay");
    let said = network.run(&["relay", "status", "--home", "mine", "--wait", "30"]).ok();
    assert!(said.contains("reachable  yes") && said.contains("no circuit needs it now"), "{said}");

    // With only two other volunteers left, some circuit soon needs it.
    (2..6).for_each(|number| network.kill(&format!("volunteer-{number}")));
    network.await_status("3 volunteer relays");
    network.join("reporter");
    eventually("a message through the relay", || {
        network.prove("reporter", "story", "hello");
        let totals = status(&network, "mine")["totals"].take();
        if totals["circuits_admitted"] != 0 { Ok(()) } else { Err(totals) }
    });

    let key = status(&network, "mine")["key"].take();
    restart(&mut network, "mine", &["--place", "-33.87,151.21"]);
    await_words(&network, "mine", 1, "too fast to be at its stated place");
    restart(&mut network, "mine", &["--place", PLACE]);
    await_words(&network, "mine", 0, "listed as a volunteer relay");
    assert_eq!(status(&network, "mine")["key"], key);

    network.run(&["admin", "ban", key.as_str().unwrap()]).ok();
    network.await_status("1 banned");
    network.run(&["relay", "status", "--home", "mine"]).fails(1, "banned");
    restart(&mut network, "mine", &[]);
    await_words(&network, "mine", 1, "banned");
    network.await_log("mine", "not in use: not listed: the network's operator banned it");
    network.kill("mine");
    network.run(&["relay", "status", "--home", "mine"]).fails(1, "not running");
}

#[test]
fn a_replica_tells_the_listed_addresses_only_to_a_host_that_runs_a_node() {
    let (mut network, host) = (Network::start(), common::own_ip());
    let (question, registry) = (Question { nonce: 1, from: Cursor::default() }.encode(), network.address(7001));
    let [listed, stranger] = [network.address(0), format!("{host}:0")].map(|own| UdpSocket::bind(own).unwrap());
    let ask = |socket: &UdpSocket| {
        socket.set_read_timeout(Some(Duration::from_millis(200)))?;
        socket.send_to(&question, &registry).and_then(|_| socket.recv(&mut [0; 1200]))
    };
    for _ in 0..3 {
        eventually("an answer", || ask(&listed));
        assert!(ask(&stranger).is_err(), "a stranger was answered");
    }
    let listen = format!("{host}:7600");
    network.spawn("new", &["relay", "--home", "new", "--network", NETWORK_TOML, "--listen", &listen, "--place", PLACE]);
    eventually("an answer to the new relay's host", || ask(&stranger));
}

/// Whether the directory's replica at this port tells relays of the node at that one, if it answers.
fn lists(network: &Network, replica: u16, node: u16) -> Option<bool> {
    let (socket, mut bytes) = (UdpSocket::bind(network.address(0)).unwrap(), [0; 1200]);
    socket.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
    socket.send_to(&Question { nonce: 1, from: Cursor::default() }.encode(), network.address(replica + 1)).unwrap();
    let length = socket.recv(&mut bytes).ok()?;
    Some(Answer::decode(&bytes[..length])?.changes.contains(&(SocketAddr::from((network.ip, node)).into(), true)))
}

/// Has the directory commit more entries than a leader sends a follower at once.
fn outrun_one_batch(network: &Network) {
    let home = alibi_base::Home::new(network.path("alibi-network"));
    let peers = alibi_records::Network::of(&home).unwrap().directory_peers();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let node = alibi_rpc::Node::caller(&home.identity().unwrap(), peers[0].address).unwrap();
        let write = async |group: alibi_replica::Group| {
            for _ in 0..200 {
                group.call(&WriteNothing, Duration::from_secs(60)).await.unwrap();
            }
        };
        let writers = std::iter::repeat_n(alibi_replica::Group::new(&node, &peers), 21).map(write);
        tokio::task::JoinSet::from_iter(writers).join_all().await;
    });
}

/// It applies the first batch that it cannot log, gets no other, and goes on hearing its leader.
#[test]
fn a_replica_that_is_behind_on_a_full_disk_gives_relays_no_old_addresses() {
    let mut network = Network::empty(common::own_ip(), THIS_BUILD.into());
    network.environment = Box::new(|arguments| match arguments {
        ["directory", "--home", home, ..] => vec![("ALIBI_DISK_FAULTS", format!("{home}/faults"))],
        _ => Vec::new(),
    });
    let mut network = network.found(&format!("services.echo.address = \"{}\"", common::echo_service()));
    let leader = eventually("a leader", || {
        let status: Value = serde_json::from_str(&network.run(&["status", "--json"]).out)?;
        serde_json::from_value(status["groups"][0]["leader"].clone()).map(|it: SocketAddr| it.port())
    });
    let full = DIRECTORY_PORTS.into_iter().find(|port| *port != leader).unwrap();
    let name = format!("directory-{full}");
    let await_listed = |network: &Network, replica, node| {
        eventually("a listed address", || lists(network, replica, node).filter(|it| *it).ok_or((replica, node)))
    };
    await_listed(&network, full, 7500);
    std::fs::write(network.home_of(&name).join("faults"), "full").unwrap();
    network.await_log(&name, "a write failed");
    outrun_one_batch(&network);

    first_start(&mut network, "new", 7600, &["--place", PLACE]);
    await_listed(&network, leader, 7600);
    eventually("an end to old addresses", || {
        (0..50).all(|_| lists(&network, full, 7600) != Some(false)).then_some(()).ok_or(())
    });
    std::fs::write(network.home_of(&name).join("faults"), "").unwrap();
    await_listed(&network, full, 7600);
}

/// Challenges a relay as fast as it will answer, and returns how many answers came.
fn flood(network: &Network, port: u16, key: &Value, challenges: u32) -> u32 {
    let socket = UdpSocket::bind(network.address(0)).unwrap();
    socket.connect(network.address(port)).unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(1))).unwrap();
    let challenge = Challenge { node: key.as_str().unwrap().parse().unwrap(), nonce: 1 }.encode();
    let answered = |_: &u32| socket.send(&challenge).and_then(|_| socket.recv(&mut [0; 64])).is_ok();
    (0..challenges).filter(answered).count() as u32
}

#[test]
fn caps_hold_across_restarts() {
    let mut network = Network::start();
    first_start(&mut network, "capped", 7600, &["--place", PLACE, "--rate-mbit", "0.1", "--monthly-gb", "0.0002"]);
    await_words(&network, "capped", 0, "of 0.0002 GB");
    let (key, started) = (status(&network, "capped")["key"].take(), Instant::now());
    let answers = flood(&network, 7600, &key, 500);
    let allowed_bits = 0.1e6 * (started.elapsed().as_secs_f64() + 0.3);
    assert!(answers > 0 && f64::from(answers * (64 + 28) * 8) <= allowed_bits, "{answers} answers");

    flood(&network, 7600, &key, 2000);
    await_words(&network, "capped", 1, "spent its monthly cap");
    restart(&mut network, "capped", &[]);
    await_words(&network, "capped", 1, "spent its monthly cap");
    assert_eq!(flood(&network, 7600, &key, 50), 0);
    assert_eq!(status(&network, "capped")["totals"]["bytes"], 0);

    // It rests from the start, and learns from the directory that the month which it spent is over.
    network.kill("capped");
    std::fs::write(network.path("capped/data/month.toml"), "format = 1\nyear = 2001\nmonth = 1\nbytes = 999999999")
        .unwrap();
    network.spawn("capped", &["relay", "--home", "capped", "--monthly-gb", "0.5"]);
    await_words(&network, "capped", 0, "of 0.5 GB");
    eventually("a TCP call in the new month", || {
        TcpStream::connect_timeout(&network.address(7600).parse().unwrap(), Duration::from_secs(1))
    });

    restart(&mut network, "capped", &["--monthly-gb", "1"]);
    await_words(&network, "capped", 0, "of 1 GB");
    restart(&mut network, "capped", &["--no-monthly-cap"]);
    await_words(&network, "capped", 0, "no cap");
}

#[test]
fn a_relay_that_has_spent_its_cap_answers_no_tcp_caller() {
    let mut network = Network::start();
    first_start(&mut network, "capped", 7600, &["--place", PLACE, "--monthly-gb", "0.0001"]);
    flood(&network, 7600, &status(&network, "capped")["key"], 2000);
    await_words(&network, "capped", 1, "spent its monthly cap");
    let is_silent = |network: &Network| {
        let call = TcpStream::connect_timeout(&network.address(7600).parse().unwrap(), Duration::from_secs(10));
        call.is_err_and(|why| why.kind() == std::io::ErrorKind::TimedOut)
    };
    assert!(is_silent(&network));
    restart(&mut network, "capped", &[]);
    await_words(&network, "capped", 1, "spent its monthly cap");
    assert!(is_silent(&network), "after a restart");
}

#[test]
fn mistakes_are_named_and_leave_nothing_behind() {
    let mut network = Network::start();
    let mistakes: [(&[&str], &str); 6] = [
        (&["--place", PLACE], "--network"),
        (&["--network", NETWORK_TOML], "--place"),
        (&["--network", "layout.toml", "--place", PLACE], "layout.toml"),
        (&["--network", NETWORK_TOML, "--place", "Paris"], "Paris, FR"),
        (&["--network", NETWORK_TOML, "--place", PLACE, "--rate-mbit", "0"], "the rate in Mbit/s"),
        (&["--network", NETWORK_TOML, "--place", PLACE, "--monthly-gb", "NaN"], "the monthly cap"),
    ];
    for (options, words) in mistakes {
        network.run(&[&["relay", "--home", "new"], options].concat()).fails(2, words);
        assert!(!network.path("new").exists());
    }
    network.run(&["relay", "--home", "volunteer-0"]).fails(1, "cannot listen");

    // A file saved on Windows, which names a directory that is not there.
    let text = std::fs::read_to_string(network.path(NETWORK_TOML)).unwrap();
    std::fs::write(network.path("stale.toml"), format!("\u{feff}{}", text.replace(":70", ":79").replace('\n', "\r\n")))
        .unwrap();
    let listen = network.address(7600);
    network
        .spawn("lost", &["relay", "--home", "lost", "--network", "stale.toml", "--place", PLACE, "--listen", &listen]);
    await_words(&network, "lost", 1, "the directory has not answered");
}
