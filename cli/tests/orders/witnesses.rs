//! The operator grows the set of witnesses and replaces one, and can run each command again.

use std::fs;
use std::process::Command;

use serde_json::Value;

use crate::common::{LOG_PORTS, Network, WITNESS, eventually, stalls};

#[test]
fn a_trial_networks_witness_is_joined_by_three_and_one_that_lost_its_disk_is_replaced() {
    let mut network = Network::start();
    network.join("ana");
    network.add_editor("eve");
    network.prove("ana", "harbour", "first");
    let status = network.await_status("a quorum is 1 of 1");
    assert!(status.contains("shares its host with a replica") && status.contains("run four"), "{status}");
    network.say("admin found-witnesses").fails(2, "replace-witness");
    network.say("admin add-witnesses").fails(2, "give their addresses");
    network.say(&format!("admin add-witnesses {}", network.address(7100))).fails(2, "already the address");
    network.say(&format!("admin replace-witness {0} --new {0}", network.address(7999))).fails(2, "no witness has");

    let before_upgrade = network.copy_folder();
    let file = alibi_records::Network { witnesses: None, ..network.keys() };
    alibi_base::files::write_toml(&network.path(before_upgrade).join("network.toml"), &file).unwrap();
    network.say(&format!("admin add-witnesses --home {before_upgrade}")).fails(2, "has its witnesses: copy");

    network.grow_witnesses();
    network.kill(WITNESS);
    fs::remove_dir_all(network.home_of(WITNESS).join("data")).unwrap();
    network.say("status --json").fails(1, "witness_down");
    network.prove("ana", "harbour", "second");

    let replace = format!("admin replace-witness {0} --new {0} --wait-s", network.address(7910));
    network.say(&format!("{replace} 0")).fails(1, "has not joined");
    let key = network.key_in(network.home_of(WITNESS));
    network.say(&format!("{replace} 0")).fails(1, "has not joined");
    assert_eq!(network.key_in(network.home_of(WITNESS)), key, "a second try makes no second witness");
    network.start_node(WITNESS);
    network.await_status("a quorum is 3 of 4");

    network.kill("witness-7911");
    network.prove("ana", "harbour", "third");
    // Her network.toml names only the witness that is gone.
    assert!(network.say("audit --home eve --story harbour").ok().contains("3 Proved"));
}

#[test]
fn a_witness_that_the_new_one_must_copy_from_keeps_its_address_and_its_home() {
    let network = Network::start();
    let (address, key) = (network.address(7910), network.key_in(network.home_of(WITNESS)));
    network.say(&format!("admin replace-witness {address} --new {address} --wait-s 0")).fails(2, "another address");
    assert_eq!(network.key_in(network.home_of(WITNESS)), key);
    network.await_status("a quorum is 1 of 1");
}

#[test]
fn an_audit_ends_while_the_shards_know_of_a_witness_that_has_yet_to_start() {
    let mut network = Network::start();
    network.join("ana");
    network.add_editor("eve");
    network.prove("ana", "harbour", "hello");
    network.say(&format!("admin add-witnesses {} --wait-s 0", network.address(7911))).fails(1, "has not joined");
    for name in LOG_PORTS.map(|port| format!("log-{port}")) {
        network.kill(&name);
        network.start_node(&name);
    }
    eventually("the shard", || network.say("status").out.find("receipts: 1 Proved").ok_or(()));
    network.spawn("audit", &["audit", "--home", "eve", "--story", "harbour"]);
    eventually("the audit", || network.log_of("audit").find("Audit passed").ok_or(()));
}

#[test]
fn a_lone_witness_that_runs_in_the_operators_folder_keeps_its_home_until_it_has_handed_over() {
    let mut network = Network::start();
    network.join("ana");
    let replace = format!("admin replace-witness {} --new {} --wait-s", network.address(7910), network.address(7911));
    network.say(&format!("{replace} 0")).fails(1, "has not joined");
    network.prove("ana", "harbour", "before");
    network.start_node("witness-7911");
    network.say(&format!("{replace} 60")).ok();
    assert!(!network.home_of(WITNESS).exists());
    network.kill(WITNESS);
    network.await_status("receipts: 1 Proved");
}

#[test]
fn the_folder_keeps_no_blank_disk_of_a_witness_that_runs_on_its_host() {
    let mut network = Network::start();
    network.say(&format!("admin add-witnesses {} --wait-s 0", network.address(7911))).fails(1, "has not joined");
    let deploy = |network: &Network, host: &str| {
        let paths = [network.home_of("witness-7911"), network.path(host)];
        assert!(Command::new("cp").arg("-r").args(paths).status().unwrap().success());
    };
    deploy(&network, "host");
    network.spawn("host", &["witness", "--home", "host"]);
    network.await_status("a quorum is 2 of 2");

    deploy(&network, "rebuilt");
    network.spawn("rebuilt", &["witness", "--home", "rebuilt"]);
    eventually("its refusal", || network.log_of("rebuilt").find("replace it").ok_or(()));
    // One that runs in the folder keeps its disk.
    network.kill(WITNESS);
    network.start_node(WITNESS);
    network.await_status("a quorum is 2 of 2");
}

#[test]
fn until_a_new_witness_starts_status_names_only_that_one() {
    let network = Network::start();
    network.say(&format!("admin add-witnesses {} --wait-s 0", network.address(7911))).fails(1, "has not joined");
    eventually("no other problem", || {
        let status: Value = serde_json::from_str(&network.say("status --json").out).unwrap();
        let subjects = Vec::from_iter(status["problems"].as_array().unwrap().iter().map(|it| &it["subject"]));
        if subjects == [&Value::from(format!("witness {}", network.address(7911)))] {
            Ok(())
        } else {
            Err(status.clone())
        }
    });
}

#[test]
fn no_change_starts_from_the_disk_that_a_witness_had_when_alone() {
    check_that_a_lone_disk_does_not_count_after(Network::grow_witnesses);
}

#[test]
fn status_notes_a_takeover_that_add_witnesses_did_not_wait_for() {
    check_that_a_lone_disk_does_not_count_after(|network| {
        let new = [7911, 7912, 7913].map(|port| network.address(port)).join(" ");
        let told = network.say(&format!("admin add-witnesses {new} --wait-s 0")).out;
        network.start_listed(&told);
        // The first may have read the registers just before they joined.
        network.await_status("a quorum is 3 of 4");
        network.await_status("a quorum is 3 of 4");
    });
}

fn check_that_a_lone_disk_does_not_count_after(grow: fn(&mut Network)) {
    let mut network = Network::start();
    let (data, alone) = (network.home_of(WITNESS).join("data"), network.path("alone"));
    network.kill(WITNESS);
    assert!(Command::new("cp").arg("-r").args([&data, &alone]).status().unwrap().success());
    network.start_node(WITNESS);
    network.await_status("a quorum is 1 of 1");
    grow(&mut network);
    network.names().iter().filter(|name| name.starts_with("witness")).for_each(|name| network.kill(name));
    std::fs::remove_dir_all(&data).and_then(|()| std::fs::rename(alone, &data)).unwrap();
    network.start_node(WITNESS);
    eventually("its answer", || network.say("status").out.find("it has yet to join the others").ok_or(()));
    let replace = format!("admin replace-witness {} --new {} --wait-s 0", network.address(7910), network.address(7915));
    network.say(&replace).fails(1, "too few witnesses answer");
}

#[test]
fn a_second_replacement_waits_for_the_first_and_a_second_try_replaces_nothing() {
    let mut network = Network::start();
    network.grow_witnesses();
    network.kill(WITNESS);
    let [lost, other, spare] = [7910, 7911, 7921].map(|port| network.address(port));
    let [first, second] = [(&lost, &lost), (&other, &spare)]
        .map(|(old, new)| format!("admin replace-witness {old} --new {new} --wait-s"));
    network.say(&format!("{second} 0")).fails(1, "has not joined");
    network.say(&format!("{first} 0")).fails(2, &format!("waits for the new one at {spare}"));
    network.say("admin add-witnesses --instead").ok();
    assert!(!network.home_of("witness-7921").exists());

    network.say(&format!("{first} 0")).fails(1, "has not joined");
    let key = network.key_in(network.home_of(WITNESS));
    network.start_node(WITNESS);
    network.await_status("a quorum is 3 of 4");
    network.say(&format!("{first} 60")).ok();
    assert_eq!(network.key_in(network.home_of(WITNESS)), key);
    // Once she has been told, the same words are a new order.
    network.say(&format!("{first} 0")).fails(1, "has not joined");
    assert_ne!(network.key_in(network.home_of(WITNESS)), key);
}

#[test]
fn the_first_status_after_a_replacement_in_place_calls_no_witness_cut_off() {
    let mut network = Network::start();
    network.grow_witnesses();
    network.kill(WITNESS);
    // So the endpoint gets no new file.
    let (copy, address) = (network.copy_folder(), network.address(7910));
    let replace = format!("admin replace-witness {address} --new {address} --home {copy} --wait-s");
    let told = network.say(&format!("{replace} 0")).out;
    network.spawn(WITNESS, &["witness", "--home", told.lines().find_map(|line| line.strip_prefix("  ")).unwrap()]);
    network.say(&format!("{replace} 60")).ok();
    let status = stalls::outlast(|| network.say(&format!("status --home {copy}"))).0;
    assert!(status.out.contains("3 of 4") && !status.out.contains(&format!("{address}: cut off")), "{status:?}");
}

#[test]
fn a_witness_refuses_any_setting_and_a_founder_an_unknown_one() {
    let mut network = Network::start();
    network.kill(WITNESS);
    fs::write(network.home_of(WITNESS).join("node.toml"), "listen = 7\n").unwrap();
    network.start_node(WITNESS);
    network.await_log(WITNESS, "`listen`");

    let home = alibi_base::Home::new(network.home_of("directory-7000"));
    let settings = fs::read_to_string(home.config_path()).unwrap();
    fs::write(home.config_path(), settings.replace("[[founders]]", "[[founders]]\nlisten = 7")).unwrap();
    assert!(home.config::<alibi_directory::Config>().unwrap_err().to_string().contains("`listen`"));
}

#[test]
fn an_audit_outlasts_the_last_witness_that_her_file_names() {
    let (mut network, runtime) = (Network::start(), tokio::runtime::Runtime::new().unwrap());
    network.add_editor("eve");
    let (file, key) = (network.keys(), alibi_base::Home::new(network.path("eve")).identity().unwrap());
    network.grow_witnesses();
    let shards = runtime.block_on(alibi_log::Shards::find(&file, &key)).unwrap();
    network.kill(WITNESS);
    assert_eq!(runtime.block_on(shards.registers_now()).unwrap().len(), 2);
}
