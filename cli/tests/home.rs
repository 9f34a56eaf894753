//! Several commands in one reporter's home, as docs/reporters.md allows.

mod common;

use std::fs;
use std::time::Duration;

use alibi_base::Home;
use alibi_client::{Client, Expiry, NoReply, Refusal, Reporter, Settings};
use alibi_protocol::service::Request;
use common::{FAR, Network, PLACE, Ran, VOLUNTEERS};

fn ana(network: &Network, arguments: &[&str]) -> Ran {
    network.run(&[arguments, &["--home", "ana"]].concat())
}

/// Replaces some text in whichever file holds her position.
fn edit_position(network: &Network, from: &str, to: &str) {
    let mut files = fs::read_dir(network.path("ana")).unwrap().map(|entry| entry.unwrap());
    let path = files.find(|file| file.file_name().to_string_lossy().starts_with("position")).unwrap().path();
    let text = fs::read_to_string(&path).unwrap();
    assert!(text.contains(from), "{text}");
    fs::write(path, text.replace(from, to)).unwrap();
}

#[test]
fn what_one_command_knows_of_her_home_a_running_one_heeds_at_once() {
    let (mut network, runtime) = (Network::start(), tokio::runtime::Runtime::new().unwrap());
    network.join("ana");
    network.add_editor("editor");
    let reporter = Reporter::open(Home::new(network.path("ana"))).unwrap();
    let profile = reporter.profile(Settings::default(), Some("running".into())).unwrap();
    let running = Client::start(&reporter, profile).unwrap();
    runtime.block_on(running.ready()).unwrap();
    let refusal = || {
        let trip = running.round_trip(Request::Message { service: "echo".into(), body: b"hello".to_vec() });
        runtime.block_on(trip.reply).unwrap().err()
    };

    network.start_volunteer(VOLUNTEERS);
    network.await_status(&format!("{} volunteer relays", VOLUNTEERS + 1));
    network.send("ana", "beside", "hello").ok();
    assert_eq!(refusal(), None);

    // The machine seems to be on another network for just one command.
    edit_position(&network, "source = \"127.", "source = \"126.");
    ana(&network, &["position"]).fails(1, "another network");
    edit_position(&network, "source = \"126.", "source = \"127.");
    assert_eq!(refusal(), Some(NoReply::Refused(Refusal::Position(Expiry::NetworkChanged))));
    network.send("ana", "beside", "hello").fails(1, "another network");
    ana(&network, &["confirm"]).ok();
    assert_eq!(refusal(), None);
    runtime.block_on(running.close(Duration::from_secs(30))).unwrap();

    let least_snapshot = |story: &str| {
        network.run(&["audit", "--home", "editor", "--story", story, "--export", story]);
        let export = fs::read_to_string(network.path(story)).unwrap();
        let receipts = export.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
        receipts.filter_map(|receipt| receipt["snapshot"]["number"].as_u64()).min().unwrap()
    };
    assert!(least_snapshot("running") >= least_snapshot("beside"));

    // An expiry needs none of what a client writes to its ledger.
    ana(&network, &["position", "Dakar, SN"]).ok();
    ana(&network, &["doctor"]).fails(1, "faster than light");
    fs::remove_dir_all(network.path("ana/data")).unwrap();
    ana(&network, &["position"]).fails(1, "faster than light");
    ana(&network, &["position", PLACE]).ok();

    for count in 1..=10 {
        let (count, never) = (count.to_string(), ["TO", FAR][count % 2]);
        std::thread::scope(|scope| {
            scope.spawn(|| ana(&network, &["settings", "--never", never]).ok());
            ana(&network, &["settings", "--max-unproved", &count]).ok();
        });
        let saved = Reporter::open(reporter.home.clone()).unwrap().settings;
        assert_eq!(saved.max_unproved, count.parse().ok());
        assert_eq!(saved.policy, Some(alibi_proof::Policy::new([never.parse().unwrap()], false)));
    }
}
