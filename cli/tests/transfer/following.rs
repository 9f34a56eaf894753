//! Programs that run for long, while other commands change her home.

use std::fs;
use std::time::Duration;

use alibi_base::{Home, Identity, files};
use alibi_client::{Client, Error, Refusal, Reporter};
use alibi_records::succession::NewKeys;
use serde_json::Value;

use crate::common::gate::Gate;
use crate::common::{FAR, Network, eventually};
use crate::files::Bureau;
use crate::proxy::{self, SUCCEEDED};
use crate::{REPORTER, Running};

fn set(network: &Network, options: &[&str]) -> String {
    network.run(&[&["settings", "--home", REPORTER], options].concat()).ok()
}

fn receipts(network: &Network, story: &str) -> Vec<Value> {
    network.run(&["audit", "--home", "eve", "--story", story, "--export", story]);
    fs::read_to_string(network.path(story)).unwrap().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Gives her home the keys of a change that the network knows nothing of. Returns what the file held.
fn retire_the_keys(home: &Home) -> Vec<u8> {
    let (before, mut file) = (fs::read(home.network_path()).unwrap(), alibi_records::Network::of(home).unwrap());
    let key = Identity::generate().public();
    file.succeed(key, NewKeys { directory: key, log: key, last_day: Default::default() });
    files::write_toml(&home.network_path(), &file).unwrap();
    before
}

#[test]
fn the_library_and_the_proxy_heed_each_setting_and_new_keys_before_more_payload_leaves() {
    let (network, runtime) = (Network::start(), tokio::runtime::Runtime::new().unwrap());
    network.join(REPORTER);
    network.add_editor("eve");
    set(&network, &["--steady"]);
    let home = Home::new(network.path(REPORTER));
    let reporter = Reporter::open(home.clone()).unwrap();
    let (proxy, address) = proxy::start_joined(&network, "web");
    let client = Client::open(&reporter, Some("library")).unwrap();
    let send = |client: &Client| runtime.block_on(client.send("echo", "hello").receipt(Duration::from_secs(60)));
    let both_send = || {
        eventually("the proxy sends", || (proxy::by_name(&address, "echo").1 == SUCCEEDED).then_some(()).ok_or(()));
        let id = eventually("the library sends", || send(&client)).id.to_string();
        eventually("it is read", || receipts(&network, "library").into_iter().find(|it| it["id"] == id).ok_or(()))
    };
    let both_refuse = |is_why: &dyn Fn(&Refusal) -> bool| {
        std::thread::scope(|scope| {
            scope.spawn(|| assert_ne!(proxy::by_name(&address, "echo").1, SUCCEEDED));
            let refused = send(&client);
            assert!(matches!(&refused, Err(Error::Refused(why)) if is_why(why)), "{refused:?}");
        });
    };
    assert_eq!(both_send()["timing"], "own");

    set(&network, &["--echo", "--never", "TO", "--margin", "3"]);
    let receipt = both_send();
    assert_eq!((&receipt["timing"], &receipt["margin_ppm"]), (&"echo".into(), &30_000.into()));
    assert_eq!(receipt["regions"]["never"], serde_json::json!(["TO", FAR]));
    eventually("the proxy follows", || {
        let is_alike = |it: &Value| ["timing", "regions", "margin_ppm"].iter().all(|field| it[field] == receipt[field]);
        receipts(&network, "web").into_iter().find(is_alike).ok_or(())
    });

    // Every node is there. A country that she takes off again costs no restart.
    set(&network, &["--never", "FR"]);
    both_refuse(&|_| true);
    set(&network, &["--never", FAR]);
    both_send();

    let settings = fs::read(home.config_path()).unwrap();
    fs::write(home.config_path(), "echo = tru").unwrap();
    both_refuse(&|why| why.to_string().contains("node.toml"));
    fs::write(home.config_path(), settings).unwrap();
    both_send();

    // Nor does a client that starts from a reporter who was opened earlier believe the old keys.
    let file = retire_the_keys(&home);
    let late = Client::open(&reporter, None).unwrap();
    both_refuse(&|_| true);
    fs::write(home.network_path(), file).unwrap();
    both_refuse(&|why| *why == Refusal::UnknownSigner);
    assert_eq!(send(&late), Err(Error::Refused(Refusal::UnknownSigner)));
    proxy.says("signs with a key that your network.toml lacks or has retired");

    let client = Client::open(&reporter, None).unwrap();
    eventually("it sends", || send(&client));
    set(&network, &["--bureau", "lyon"]);
    assert_eq!(send(&client), Err(Error::Refused(Refusal::BureauDropped)));
}

/// The gate may first pass on what had left already.
#[track_caller]
fn halts(gate: &Gate) {
    gate.cut();
    gate.open();
    let [before, after] = [(); 2].map(|()| (std::thread::sleep(Duration::from_secs(2)), gate.levels()).1);
    assert!(before == after && after.highest < 200, "{before:?}, {after:?}");
}

#[test]
fn an_upload_halts_for_new_keys() {
    let (bureau, gate, _) = Bureau::gated();
    let _sending = bureau.send("film", "leak");
    gate.pass(1);
    retire_the_keys(&Home::new(bureau.network.path(REPORTER)));
    halts(&gate);
}

#[test]
fn a_file_the_outbox_and_her_page_halt_for_her_new_country_and_take_her_new_timing() {
    for program in [&["send-file", "film", "--story", "leak"][..], &["outbox"], &["app"]] {
        let (bureau, gate, bytes) = Bureau::gated();
        let network = &bureau.network;
        network.add_editor("eve");
        set(network, &["--steady"]);
        if program[0] != "send-file" {
            network.run(&["post", "--later", "--home", REPORTER, "--story", "leak", "film"]).ok();
        }
        let sending = Running::start(network, &[program, &["--home", REPORTER]].concat());
        gate.pass(1);
        set(network, &["--no-steady", "--echo", "--never", "FR"]);
        halts(&gate);
        set(network, &["--never", "TO"]);
        // An item keeps the policy of its posting. A file does not go on without the proof that she now asks for.
        if program[0] == "send-file" {
            sending.says("your policy has become stricter");
            halts(&gate);
            set(network, &["--never", FAR]);
        }
        let by_echo = |all: &Vec<Value>| all.iter().any(|it| it["timing"] == "echo");
        let all = eventually("it goes on", || Some(receipts(network, "leak")).filter(by_echo).ok_or(program));
        assert!(all.iter().all(|it| it["regions"]["never"] == serde_json::json!([FAR])));
        if program[0] == "send-file" {
            assert!(bureau.stored(&sending.wait()) == bytes);
        }
    }
}

#[test]
fn her_word_that_a_machine_is_steady_counts_on_no_other() {
    let network = Network::start();
    network.join(REPORTER);
    let is_steady = || Reporter::open(Home::new(network.path(REPORTER))).unwrap().settings.steady == Some(true);
    let path = network.path(REPORTER).join("steady.toml");
    let elsewhere = format!("format = 1\nsalt = '{0}'\nmachine = '{0}'\n", "07".repeat(32));
    // Release 0.9.0 named no machine.
    for named in [Some(elsewhere), None] {
        assert!(set(&network, &["--steady"]).contains("you have stated") && is_steady());
        named.map_or_else(|| fs::remove_file(&path), |text| fs::write(&path, text)).unwrap();
        assert!(set(&network, &[]).contains("does not name this machine") && !is_steady());
        assert!(!set(&network, &["--never", FAR]).contains("you have stated") && !is_steady());
    }
}

#[test]
fn her_newest_snapshot_outlasts_her_ledgers_and_no_landmark_may_give_an_older_one() {
    let network = Network::start();
    network.join(REPORTER);
    network.prove(REPORTER, "harbour", "hello");
    let reporter = Reporter::open(Home::new(network.path(REPORTER))).unwrap();
    let newest = reporter.newest_snapshot().unwrap();
    fs::remove_dir_all(reporter.home.data()).unwrap();
    assert!(newest > 0 && reporter.newest_snapshot().unwrap() == newest);

    fs::write(network.path(REPORTER).join("newest/1000000"), "").unwrap();
    network.send(REPORTER, "harbour", "hello").fails(1, "older than snapshot 1000000");
    assert!(reporter.find_hosts(None).unwrap_err().to_string().contains("older than snapshot 1000000"));
}
