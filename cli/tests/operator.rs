//! The operator's walk through docs/operators.md and docs/reference/runbook.md.

mod common;

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use common::{BUREAU, FAR, Network, PLACE, echo_service, eventually};

/// Audits a story as the editor, and returns how many receipts it has.
fn audited(network: &Network, story: &str) -> usize {
    network.run(&["audit", "--home", "editor", "--story", story, "--never", FAR, "--export", "receipts.jsonl"]).ok();
    network.run(&["verify", "receipts.jsonl", "--network", "editor/network.toml"]).ok();
    network.exported("receipts.jsonl").len()
}

/// A network with a reporter, an editor and one saved receipt.
fn in_use() -> Network {
    let network = Network::start();
    network.join("reporter");
    network.add_editor("editor");
    assert_eq!(network.prove("reporter", "harbour", "first").trim(), "first");
    network
}

#[test]
fn people_are_invited_once_and_revoked_and_relays_are_banned() {
    let network = in_use();
    let invitation = network.invite("stringer");
    network.run(&["join", &invitation, "--home", "stringer"]).ok();
    network.run(&["join", &invitation, "--home", "thief"]).fails(1, "invitation");
    assert!(network.run(&["admin", "members"]).ok().contains("stringer: reporter"));

    network.run(&["admin", "revoke", "reporter"]).ok();
    network.send("reporter", "harbour", "second").fails(1, "revoked");
    assert_eq!(audited(&network, "harbour"), 1);
    network.run(&["admin", "revoke", "editor"]).ok();
    assert_ne!(network.run(&["audit", "--home", "editor", "--story", "harbour"]).code, Some(0));
    network.run(&["admin", "revoke", "nobody"]).fails(2, "nobody is called");
    network.run(&["status", "--home", "elsewhere"]).fails(2, "the one that `alibi init` made");

    let release = format!(", release {},", env!("CARGO_PKG_VERSION").split('-').next().unwrap());
    let relays = common::eventually("each node's release", || match network.run(&["admin", "relays"]).ok() {
        relays if relays.lines().all(|line| line.contains(&release)) => Ok(relays),
        relays => Err(relays),
    });
    let key = relays.lines().find(|line| line.contains("volunteer")).unwrap().split(' ').next().unwrap();
    network.run(&["admin", "ban", key]).ok();
    assert!(network.await_status("1 banned").contains("5 volunteer relays"));
    network.run(&["admin", "revoke", key]).ok();
    network.await_status("6 volunteer relays");
}

#[test]
fn an_operator_is_banned_while_none_of_his_relays_is_listed() {
    let mut network = Network::start();
    network.kill("volunteer-0");
    network.spawn("volunteer-0", &["relay", "--home", "volunteer-0", "--operator-key", "his.key"]);
    let [relay, operator] = common::eventually("its new operator", || {
        let relays = network.run(&["admin", "relays"]).ok();
        let keys = |line: &str| [line[..12].to_owned(), line[line.len() - 12..].to_owned()];
        let mut volunteers = relays.lines().filter(|line| line.contains("listed as a volunteer")).map(keys);
        volunteers.find(|[relay, operator]| relay != operator).ok_or(relays.clone())
    });
    network.run(&["admin", "ban", &relay]).ok();
    network.await_status("5 volunteer relays");
    network.run(&["admin", "ban", &operator]).ok();
}

#[test]
fn revoking_a_landmark_does_not_take_the_bureau_of_its_name() {
    let network = Network::start();
    let more =
        format!("[[landmark]]\nname = \"{BUREAU}\"\naddress = \"{}\"\nplace = \"{PLACE}\"", network.address(7301));
    fs::write(network.path("more.toml"), more).unwrap();
    network.run(&["admin", "add", "more.toml"]).ok();
    network.run(&["admin", "revoke", BUREAU]).fails(2, "give a key");
    let members = network.run(&["admin", "members"]).ok();
    let landmark = members.lines().find(|line| line.contains(&format!("{BUREAU}: landmark"))).unwrap();
    network.run(&["admin", "revoke", &landmark[..12]]).ok();
    network.await_status("1 landmark, 1 endpoint");
}

#[test]
fn nodes_and_shards_are_added_and_metrics_name_no_reporter() {
    let mut network = in_use();
    let (ip, echo) = (network.ip, echo_service());
    let more = format!(
        "\u{feff}log_shards = [[\"{ip}:7110\", \"{ip}:7111\", \"{ip}:7112\"]]\r\n\
         [[landmark]]\r\nname = \"mast\"\r\naddress = \"{ip}:7301\"\r\nplace = \"{PLACE}\"\r\n\
         [[endpoint]]\r\nsteady = true\r\nname = \"annex\"\r\naddress = \"{ip}:7401\"\r\nplace = \"{PLACE}\"\r\n\
         services.echo = {{ address = \"{echo}\" }}\r\n"
    );
    fs::write(network.path("more.toml"), more).unwrap();
    let told = network.run(&["admin", "add", "more.toml"]).ok();
    network.run(&["admin", "add", "more.toml"]).fails(2, "already the address");
    network.start_listed(&told);
    assert!(network.await_status("2 landmarks, 2 endpoints").contains("log-1"));

    for number in 0..4 {
        network.join(&format!("reporter-{number}"));
        network.prove(&format!("reporter-{number}"), "harbour", "more");
    }
    network
        .run(&["send", "--home", "reporter", "--bureau", "annex", "--service", "echo", "--story", "harbour", "hi"])
        .ok();
    assert_eq!(audited(&network, "harbour"), 6);

    network.run(&["admin", "resurvey", "mast", "45.76,4.84"]).ok();
    eventually("the moved landmark is dropped", || match network.run(&["status"]) {
        status if status.out.contains("not the surveyed one") => Ok(()),
        status => Err(status),
    });
    network.run(&["admin", "resurvey", "mast", PLACE]).ok();
    network.await_status("2 landmarks");
    network.run(&["admin", "resurvey", "mast", PLACE, "--radius-m", "5000"]).ok();
    let recorded = network.run(&["admin", "resurvey", "mast", PLACE, "--steady", "true"]).ok();
    assert!(recorded.contains("within 5000 m"), "{recorded}");
    let members = network.run(&["admin", "members"]).ok();
    assert!(members.contains("steady landmark at"), "{members}");

    let metrics = eventually("the log publishes its metrics", || {
        let (mut stream, mut page) = (TcpStream::connect(network.address(7100)).unwrap(), String::new());
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        stream.read_to_string(&mut page).unwrap();
        let wanted = ["alibi_replica_quorum 1", "alibi_replica_disk_free_bytes", "alibi_receipts_total"];
        if wanted.iter().all(|name| page.contains(name)) { Ok(page) } else { Err(page) }
    });
    // A line's time, or the nodes' own address, may hold a latitude's digits by chance.
    let undated = |line: &str| {
        line.split_once("Z ").filter(|(time, _)| !time.contains(' ')).map_or(line, |(_, rest)| rest).to_owned()
    };
    // A volunteer's relay says where it stands itself, which here is where the reporters are.
    let said_by = |name: String| -> String {
        let log = network.log_of(&name);
        log.split_inclusive('\n').filter(|line| !line.contains("the relay's place is")).map(undated).collect()
    };
    let logs = network.names().into_iter().map(said_by);
    // The folder's name is random letters.
    let folder = network.path("").display().to_string();
    for said in logs.chain([metrics]).map(|said| said.replace(&ip.to_string(), "").replace(&folder, "")) {
        assert!(["Samoa", FAR, "harbour", "127.0.0.1"].iter().all(|secret| !said.contains(secret)), "{said}");
        let mut numbers = said.split(|it: char| !it.is_ascii_digit() && it != '.');
        assert!(!numbers.any(|number| number.starts_with("48.8")), "{said}");
    }
}

#[test]
fn dead_replicas_are_replaced() {
    let mut network = in_use();
    network.run(&["admin", "backup", "backup"]).ok();
    let (replica, registry) = (network.address(7000), network.address(7003));
    network.run(&["admin", "replace-replica", &replica, "--new", &registry]).fails(2, "takes registrations");
    network.await_status(&replica);
    for (program, old, new) in [("log", 7101, 7103), ("directory", 7000, 7006)] {
        network.kill(&format!("{program}-{old}"));
        network.run(&["status"]).fails(1, &format!("replica {}: down", network.address(old)));
        let (old_address, new_address) = (network.address(old), network.address(new));
        let replace = ["admin", "replace-replica", &old_address, "--new", &new_address];
        network.spawn("replacing", &replace);
        eventually("the new home is ready", || network.log_of("replacing").find(&format!("{program}-{new}")).ok_or(()));
        network.start_node(&format!("{program}-{new}"));
        assert!(!network.await_status(&new_address).contains(&old_address));
        network.kill("replacing");
    }
    // Each group's majority now needs its new replica.
    network.kill("log-7100");
    network.kill("directory-7002");
    network.prove("reporter", "harbour", "second");
    assert_eq!(audited(&network, "harbour"), 2);

    // The backup is older than both replacements.
    let nodes = network.names().into_iter().filter(|name| !name.starts_with("volunteer") && name != common::WITNESS);
    let (replicas, others): (Vec<_>, Vec<_>) =
        nodes.partition(|name| name.starts_with("log") || name.starts_with("directory"));
    replicas.iter().chain(&others).for_each(|name| network.kill(name));
    let told = network.run(&["admin", "restore", "backup", "--group", "directory", "--group", "log-0"]).ok();
    network.start_listed(&told);
    others.iter().for_each(|name| network.start_node(name));
    network.survey(&common::ANCHORS);
    assert!(network.await_status("receipts: 1 Proved").contains(&network.address(7103)));
}

#[test]
fn revoking_a_reporter_ends_her_running_proxys_circuit() {
    let mut network = in_use();
    network.run(&["admin", "invite", BUREAU]).fails(2, "name of a node");
    network.run(&["admin", "stories", "editor", "--story", ""]).fails(2, "1 to 64 bytes");
    let listen = network.address(1080);
    network.spawn("proxy", &["proxy", "--home", "reporter", "--listen", &listen]);
    eventually("the proxy listens", || network.log_of("proxy").find("Listening").ok_or(()));
    let (mut stream, mut answers) = (TcpStream::connect(listen).unwrap(), [0; 13]);
    stream.write_all(b"\x05\x01\x00\x05\x01\x00\x03\x04echo\x00\x07!").unwrap();
    stream.read_exact(&mut answers).unwrap();
    assert_eq!(answers.last(), Some(&b'!'));

    network.run(&["admin", "revoke", "reporter"]).ok();
    eventually("the idle proxy is dismissed", || network.log_of("proxy").find("revoked").ok_or(()));
    stream.write_all(b"?").ok();
    stream.set_read_timeout(Some(std::time::Duration::from_secs(1))).unwrap();
    assert!(stream.read_exact(&mut [0]).is_err());
}

#[test]
fn a_closed_pipe_is_a_plain_failure() {
    let network = in_use();
    for arguments in
        [&["status"][..], &["admin", "members"], &["send", "--home", "reporter", "--service", "echo", "hi"]]
    {
        let (_, closed) = std::io::pipe().unwrap();
        let status = network.command(arguments).stdout(closed.try_clone().unwrap()).stderr(closed).status().unwrap();
        assert_eq!(status.code(), Some(1), "{arguments:?}");
    }
    network.run(&["audit", "--home", "editor"]).ok();
}

#[test]
fn receipts_outlive_new_keys_a_rolling_restart_and_a_restore() {
    let mut network = in_use();
    assert_eq!(audited(&network, "harbour"), 1);
    fs::rename(network.path("receipts.jsonl"), network.path("old.jsonl")).unwrap();
    let signing_key = fs::read(network.home_of("log-7100").join("signing.key")).unwrap();
    network.run(&["admin", "change-keys"]).ok();
    assert_ne!(fs::read(network.home_of("log-7100").join("signing.key")).unwrap(), signing_key);

    let nodes: Vec<String> =
        network.names().into_iter().filter(|name| !name.starts_with("volunteer") && name != common::WITNESS).collect();
    for name in nodes.iter().map(String::as_str).chain([common::WITNESS]) {
        network.kill(name);
        network.start_node(name);
        network.await_status("1 endpoint");
    }
    network.prove("reporter", "harbour", "second");
    assert_eq!(audited(&network, "harbour"), 2);
    network.run(&["verify", "old.jsonl", "--network", "alibi-network/network.toml", "--trust-retired"]).ok();

    network.run(&["admin", "backup", "backup"]).ok();
    for name in &nodes {
        network.kill(name);
        if name.starts_with("log") || name.starts_with("directory") {
            fs::remove_dir_all(network.home_of(name).join("data")).unwrap();
        }
    }
    network.run(&["admin", "restore", "backup", "--group", "directory", "--group", "log-0"]).ok();
    nodes.iter().for_each(|name| network.start_node(name));
    network.survey(&common::ANCHORS);
    network.await_status("receipts: 2 Proved");
    network.prove("reporter", "harbour", "third");
    let audit = network.run(&["audit", "--home", "editor", "--story", "harbour"]);
    assert!(audit.out.contains("3 Proved") && !audit.out.contains("rewritten"), "{audit:?}");
    audit.ok();
}

#[test]
fn the_manuals_layout_founds_a_network_and_a_bad_one_is_refused() {
    let manual = include_str!("../../docs/operators.md");
    let layout = manual.split("```toml\n").nth(1).unwrap().split("```").next().unwrap();
    let folder = tempfile::tempdir().unwrap();
    let init = |layout: &str| {
        fs::write(folder.path().join("layout.toml"), layout).unwrap();
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_alibi"));
        common::Ran::from(command.args(["init", "layout.toml"]).current_dir(&folder).output().unwrap())
    };
    init(&layout.replace("planners", "planers")).fails(2, "unknown field `planers`");
    init(&layout.replace(":7200", ":7001")).fails(2, "used twice");
    init(&layout.replace(PLACE, BUREAU)).fails(2, "LAT,LON");
    init(&layout.replace("198.51.100.1:7910", "198.51.100.1:7300")).fails(2, "used twice");
    for (layout, last) in
        [(&*layout.replace("witnesses =", "#"), "192.0.2.3/witness-7913"), (layout, "100.5/witness-7910")]
    {
        fs::remove_dir_all(folder.path().join("alibi-network")).ok();
        let told = init(layout).ok();
        assert!(["endpoint-7400", "198.51.100.1/witness-7910", last].iter().all(|it| told.contains(it)), "{told}");
        assert_eq!(told.matches("/witness-").count(), 4);
    }
    init(layout).fails(2, "already exists");
}

#[test]
fn a_full_shard_takes_no_more_sessions_once_there_is_another() {
    let mut network = in_use();
    for name in ["log-7100", "log-7101", "log-7102"] {
        network.kill(name);
        fs::write(network.home_of(name).join("node.toml"), "full_gb = 1e-7").unwrap();
        network.start_node(name);
    }
    eventually("the log is full", || network.run(&["status"]).out.find("every shard is full").ok_or(()));
    network.prove("reporter", "harbour", "second");

    fs::write(network.path("more.toml"), format!("log_shards = [[\"{}\"]]", network.address(7110))).unwrap();
    let told = network.run(&["admin", "add", "more.toml"]).ok();
    network.start_listed(&told);
    network.await_status("log-0 is full");
    for name in ["ana", "bo", "cy", "di"] {
        network.join(name);
        network.prove(name, "harbour", "more");
    }
    network.await_status("receipts: 4 Proved");

    // It is still read, and a replica that is emptied is filled again.
    network.kill("log-7101");
    fs::remove_dir_all(network.home_of("log-7101").join("data")).unwrap();
    network.start_node("log-7101");
    network.await_status("receipts: 2 Proved");
    network.kill("log-7100");
    assert_eq!(audited(&network, "harbour"), 6);
}
