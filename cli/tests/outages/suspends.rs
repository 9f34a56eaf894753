//! An anchor whose machine was suspended starts afresh.

use std::io::Write;
use std::net::{TcpListener, UdpSocket};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use alibi_base::Home;
use alibi_net::seam::{Frame, Kind};
use alibi_onion::survey::{Answer, Challenge};
use rustix::process::Signal;

use crate::common::{DIRECTORY_PORTS, Network, Ran, eventually};
use crate::switch::{Switch, start, start_with};
use crate::{ENDPOINT, LANDMARK, await_problem};

/// As the node itself tells it.
fn circuit_key(network: &Network, switch: &Switch, name: &str, port: u16) -> [u8; 32] {
    let (socket, mut datagram) = (UdpSocket::bind((network.ip, 0)).unwrap(), Vec::new());
    let from = socket.local_addr().unwrap().to_string().parse().unwrap();
    let frame =
        Frame { kind: Kind::Packet, from, to: network.address(port).parse().unwrap(), stride: 0, tag: 0, sent_ns: 0 };
    let node = Home::new(network.home_of(name)).identity().unwrap().public();
    frame.write(&Challenge { node, nonce: 1 }.encode(), &mut datagram);
    socket.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
    eventually("its answer", || {
        socket.send_to(&datagram, switch.address).unwrap();
        let mut answer = [0; 2048];
        let length = socket.recv(&mut answer).map_err(drop)?;
        Frame::read(&answer[..length])
            .and_then(|(_, bytes, _)| Answer::decode(bytes))
            .map(|it| it.circuit_key)
            .ok_or(())
    })
}

fn suspend(network: &Network, switch: &Switch, name: &str, port: u16) {
    let before = circuit_key(network, switch, name, port);
    switch.suspend(port);
    eventually("a new circuit key", || (circuit_key(network, switch, name, port) != before).then_some(()).ok_or(()));
    network.await_log(name, "was suspended");
}

fn start_every_replica_anew(network: &mut Network, start: fn(&mut Network, &str)) {
    let names = DIRECTORY_PORTS.map(|port| format!("directory-{port}"));
    names.iter().for_each(|name| network.kill(name));
    names.iter().for_each(|name| start(network, name));
}

fn start_again(network: &mut Network, anchor: &str) {
    std::fs::remove_file(network.path(&format!("{anchor}.log"))).unwrap();
    network.start_node(anchor);
    network.await_log(anchor, "place is confirmed");
}

/// From their next start, the replicas and the landmark run with `slept.c`, on the files `KIND.slept` and `KIND.counted`.
fn let_sleep(network: &mut Network) {
    let (library, source) = (network.path("slept.so"), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/outages/slept.c"));
    assert!(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status().unwrap().success());
    let others = std::mem::replace(&mut network.environment, Box::new(|_| Vec::new()));
    network.environment = Box::new(move |arguments| {
        let kind = ["directory", "relay"].into_iter().find(|kind| arguments.first() == Some(kind));
        let own = kind.into_iter().flat_map(|kind| {
            let file = |ending| library.with_file_name(kind).with_extension(ending);
            [("LD_PRELOAD", library.clone()), ("SLEPT", file("slept")), ("COUNTED", file("counted"))]
        });
        others(arguments).into_iter().chain(own.map(|(name, path)| (name, path.display().to_string()))).collect()
    });
}

#[test]
fn a_suspend_of_the_directory_ends_no_survey_and_an_anchors_counter_shows_a_sleep_that_every_replica_shared() {
    const SLEEP_S: usize = 9;
    let (mut network, _) = start();
    let replicas = DIRECTORY_PORTS.map(|port| format!("directory-{port}"));
    let signal_replicas = |network: &Network, signal| replicas.iter().for_each(|name| network.signal(name, signal));
    let sleep = |network: &Network, totals: [(&str, usize); 2]| {
        signal_replicas(network, Signal::STOP);
        std::thread::sleep(Duration::from_secs(SLEEP_S as u64));
        totals.into_iter().for_each(|(file, seconds)| std::fs::write(network.path(file), vec![0; seconds]).unwrap());
    };
    let_sleep(&mut network);
    start_every_replica_anew(&mut network, Network::start_node);
    network.await_proved(0);
    sleep(&network, [("directory.slept", SLEEP_S), ("directory.counted", SLEEP_S)]);
    signal_replicas(&network, Signal::CONT);
    network.kill("relay-7300");
    start_again(&mut network, "relay-7300");
    network.await_proved(0);

    if alibi_net::counter::watch().unwrap().is_none() {
        return;
    }
    // The landmark stops before any replica has woken, and loses its survey although they all vouch for it.
    network.signal("relay-7300", Signal::STOP);
    sleep(&network, [("directory.slept", 2 * SLEEP_S), ("relay.slept", SLEEP_S)]);
    network.signal("relay-7300", Signal::CONT);
    network.await_log("relay-7300", "was suspended");
    signal_replicas(&network, Signal::CONT);
    network.await_log("relay-7300", "clocks stood still");
}

#[test]
fn a_survey_outlasts_a_reboot_of_every_replica_and_a_lost_disk_but_lost_conflicts_need_a_person() {
    let (mut network, _) = start();
    let data = network.home_of("relay-7300").join("data");
    let size = || std::fs::metadata(data.join("clock-2")).map_or(0, |file| file.len());
    let before = eventually("its first readings", || Some(size()).filter(|size| *size > 0).ok_or(()));
    start_every_replica_anew(&mut network, Network::boot);
    eventually("its ties with the new clocks", || (size() > before + 40).then_some(()).ok_or(()));
    network.await_proved(0);
    network.kill("relay-7300");
    std::fs::remove_dir_all(&data).unwrap();
    start_again(&mut network, "relay-7300");
    network.await_proved(0);

    network.kill("relay-7300");
    std::fs::write(data.join("conflicts-1"), "damaged").unwrap();
    network.start_node("relay-7300");
    network.await_log("relay-7300", "check the anchors' places before you delete it");
    await_problem(&network, &["landmark_down"], "tower");
}

#[test]
fn a_landmark_comes_back_from_a_suspend_with_a_new_circuit_key() {
    let (network, switch) = start();
    suspend(&network, &switch, "relay-7300", LANDMARK);
    network.await_status("All is well");
}

#[test]
fn a_sleep_that_none_of_an_anchors_clocks_counted_ends_its_survey_for_good() {
    let (mut network, switch) = start();
    let (library, source) =
        (network.path("lose_time.so"), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/outages/lose_time.c"));
    assert!(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status().unwrap().success());
    let home = network.home_of("relay-7300");
    eventually("its first readings", || {
        let kept = std::fs::metadata(home.join("data/clock-2"));
        kept.ok().filter(|file| file.len() > 120).ok_or(())
    });
    network.kill("relay-7300");
    start_every_replica_anew(&mut network, Network::start_node);
    let data = home.join("data");
    let (home, others) =
        (home.display().to_string(), std::mem::replace(&mut network.environment, Box::new(|_| Vec::new())));
    network.environment = Box::new(move |arguments| {
        let own = arguments.contains(&&*home).then(|| ("LD_PRELOAD", library.display().to_string()));
        others(arguments).into_iter().chain(own).collect()
    });
    network.start_node("relay-7300");
    network.await_log("relay-7300", "clocks stood still");
    network.await_proved(1);
    let faults: [fn(&Path); 3] = [
        |_| {},
        |data| std::fs::write(data.join("clock-2"), "damaged").unwrap(),
        |data| std::fs::remove_dir_all(data).unwrap(),
    ];
    for fault in faults {
        network.kill("relay-7300");
        fault(&data);
        start_again(&mut network, "relay-7300");
        network.await_proved(1);
    }
    network.run(&["admin", "resurvey", "tower"]).ok();
    network.await_proved(0);

    // So does one through which its process lives on, while a stepped date ends none.
    switch.step_date(LANDMARK, 1000);
    switch.stop_clocks(ENDPOINT, 8_000);
    network.await_log("endpoint-7400", "clocks stood still");
    network.await_log("endpoint-7400", "was suspended");
    network.await_status("has a proved disc");
    network.await_proved(1);
}

#[test]
fn a_round_trip_that_spans_its_bureaus_suspend_is_not_proved_and_a_later_one_is() {
    let service = TcpListener::bind("127.0.0.1:0").unwrap();
    let (network, switch) = start_with(service.local_addr().unwrap());
    let mut send = network.command(&["send", "--home", "ana", "--service", "echo", "hello"]);
    let send = send.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let (mut arrived, _) = service.accept().unwrap();
    let message = std::io::read_to_string(&arrived).unwrap();
    suspend(&network, &switch, "endpoint-7400", ENDPOINT);
    let _closed_by_the_bureau = arrived.write_all(message.as_bytes());
    drop(arrived);
    std::thread::spawn(move || {
        for mut arrived in service.incoming().flatten() {
            _ = std::io::read_to_string(&arrived).map(|message| arrived.write_all(message.as_bytes()));
        }
    });
    let sent = Ran::from(send.wait_with_output().unwrap());
    assert!(sent.code != Some(0) && sent.err.contains("Unproved"), "{sent:?}");

    let send = || Some(network.send("ana", "harbour", "again")).filter(|ran| ran.code == Some(0)).ok_or(());
    eventually("a Proved round trip", send);
}
