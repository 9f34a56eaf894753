//! A new reporter's first day, as docs/reporters.md tells it, on a network that the lab did not start.

mod common;

use std::fs;
use std::io::Write;
use std::process::Stdio;
use std::time::{Duration, Instant};

use common::stalls::assert_speed;
use common::{BUREAU, FAR, LOG_PORTS, Network, PLACE, Ran, eventually};

/// Runs one of Ana's commands.
fn ana(network: &Network, arguments: &[&str]) -> Ran {
    network.run(&[arguments, &["--home", "ana"]].concat())
}

fn fed(network: &Network, arguments: &[&str], input: &[u8]) -> Ran {
    network.past_stalls(|| {
        let mut command = network.command(arguments);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        // A command that refuses its options never reads.
        child.stdin.take().unwrap().write_all(input).ok();
        child.wait_with_output().unwrap().into()
    })
}

#[test]
fn she_joins_sends_travels_and_is_told_what_is_wrong() {
    let network = Network::start();
    let invitation = network.invite("Ana");
    network.send("ana", "harbour", "hello").fails(2, "alibi join");

    // Mistakes do not spend the invitation, and a mail program's folding does not spoil it.
    ana(&network, &["join", &invitation[..invitation.len() - 9]]).fails(2, "cut short");
    ana(&network, &["join", &invitation, "--at", "Atlantis, XX"]).fails(2, "not a known city");
    ana(&network, &["join", &invitation, "--never", "Narnia"]).fails(2, "Narnia");
    ana(&network, &["join", &invitation, "--bureau", "rome"]).fails(2, "there are: paris");
    let folded = format!("\u{feff}{}\r\n{}\r\n", &invitation[..70], &invitation[70..]);
    assert!(fed(&network, &["join", "-", "--home", "ana"], folded.as_bytes()).ok().contains(BUREAU));
    network.run(&["join", &invitation, "--home", "thief"]).fails(1, "already used");
    assert!(ana(&network, &["join", &invitation]).ok().contains("had already joined"));
    ana(&network, &["join", &invitation, "--never", FAR]).fails(2, "joined with this invitation already");
    // A join that was cut short after the invitation was spent is finished by running it again.
    fs::remove_file(network.path("ana/node.toml")).unwrap();
    ana(&network, &["join", &invitation]).ok();

    network.send("ana", "harbour", "hello").fails(2, "no policy");
    assert!(ana(&network, &["settings", "--never", FAR]).ok().contains(FAR));
    assert!(ana(&network, &["position"]).ok().contains("not given"));
    network.prove("ana", "harbour", "hello");
    ana(&network, &["position", "Paris"]).fails(2, "Paris, FR");
    assert!(ana(&network, &["position", "Paris, FR"]).ok().contains("Paris"));
    assert!(ana(&network, &["doctor", "--service", "echo"]).ok().contains("ready"));

    let (began, sent) = (Instant::now(), network.send("ana", "harbour", "<b>héllo</b>"));
    assert!(sent.err.contains("Proved and saved"), "{sent:?}");
    assert_speed(began, &sent.err, "(at any speed)", "(in fibre)");
    assert_eq!(sent.ok(), "<b>héllo</b>");
    let (send, long) = (["send", "--home", "ana", "--service", "echo", "--story", "harbour"], "long ".repeat(13_000));
    assert_eq!(fed(&network, &send, long.as_bytes()).ok(), long);
    fed(&network, &send, format!("{long}!").as_bytes()).fails(2, "at most 65000 bytes");
    fed(&network, &send, b"").fails(2, "empty");
    network.add_editor("editor");
    network.run(&["audit", "--home", "editor", "--story", "harbour", "--never", FAR]).ok();

    ana(&network, &["send", "--service", "wire", "hello"]).fails(1, "it has: echo");
    ana(&network, &["send", "--bureau", "rome", "hello"]).fails(2, "there are: paris");
    ana(&network, &["send", "--never", "France", "hello"]).fails(1, "nothing was sent: the bureau is in FR");
    ana(&network, &["doctor", "--service", "echo", "--never-twice"]).fails(1, "different countries");
    assert!(ana(&network, &["settings", "--margin", "3"]).ok().contains(&format!("never {FAR}; margin 3%")));
    assert!(ana(&network, &["settings", "--new-policy", "--never", FAR]).ok().contains(&format!("never {FAR}\n")));

    // A wrong town costs at most a refusal, and her pings belie this one.
    ana(&network, &["position", "Dakar, SN"]).ok();
    network.prove("ana", "harbour", "hello");
    assert!(ana(&network, &["confirm"]).ok().contains("Circuit:  ready"));
    assert!(ana(&network, &["position", "--forget"]).ok().contains("not given"));
    ana(&network, &["confirm", "--fixed"]).fails(2, "--fixed");
}

#[test]
fn her_clock_counts_only_on_a_physical_machine_or_while_she_states_that_it_is_steady() {
    let network = Network::start();
    network.join("ana");
    network.add_editor("editor");
    let unstated = alibi_client::timing(false).name();
    for (story, options, timing) in
        [("default", &[][..], unstated), ("stated", &["--steady"], "own"), ("withdrawn", &["--no-steady"], unstated)]
    {
        assert_eq!(ana(&network, &[&["settings"], options].concat()).ok().contains("Steady:"), story == "stated");
        assert!(ana(&network, &["doctor", "--service", "echo"]).ok().contains(&format!("Timing:   {timing}")));
        let told = ana(&network, &["send", "--service", "echo", "--story", story, "--json", "hello"]).ok();
        network.run(&["audit", "--home", "editor", "--story", story, "--never", FAR, "--export", story]).ok();
        let [receipt] = network.exported(story).try_into().unwrap();
        for object in [serde_json::from_str(&told).unwrap(), receipt] {
            assert!(object["timing"] == timing && object["client"].is_null(), "{object}");
        }
    }
}

/// No other test runs beside this one, so that the machine seldom gives a late message its excuse.
#[test]
fn no_new_command_is_late_of_itself() {
    let network = Network::start();
    network.join("ana");
    network.add_editor("editor");
    for timing in ["--no-steady", "--steady"] {
        ana(&network, &["settings", timing]).ok();
        (0..50).for_each(|_| assert_eq!(network.prove("ana", "harbour", "hello"), "hello"));
    }
    network.run(&["audit", "--home", "editor", "--story", "harbour", "--never", FAR]).ok();
}

#[test]
fn a_receipt_that_the_log_could_not_take_is_saved_by_a_later_command() {
    assert!((0..3).any(|_| is_proved_and_saved_later()), "each message was late");
}

/// The receipt of a message that met a stall must be saved all the same.
fn is_proved_and_saved_later() -> bool {
    let slow = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut network = Network::with_services(&format!("services.echo.address = \"{}\"", slow.local_addr().unwrap()));
    network.join("ana");
    let began = Instant::now();
    network.add_editor("editor");
    let mut send = network.command(&["send", "--home", "ana", "--service", "echo", "--story", "harbour", "hello"]);
    let send = send.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let (mut arrived, _) = slow.accept().unwrap();
    let logs = LOG_PORTS.map(|port| format!("log-{port}"));
    logs.iter().for_each(|name| network.kill(name));
    let message = std::io::read_to_string(&arrived).unwrap();
    arrived.write_all(message.as_bytes()).unwrap();
    drop(arrived);
    let sent = Ran::from(send.wait_with_output().unwrap());
    assert_eq!(sent.out, "hello");
    let is_proved = !sent.was_late();
    assert!(is_proved || common::stalls::was_delayed_since(began), "{sent:?}");
    assert!(!sent.err.contains("and saved"), "{sent:?}");
    sent.fails(1, if is_proved { "not saved yet" } else { "Unproved" });

    logs.iter().for_each(|name| network.start_node(name));
    eventually("the outbox is empty", || match ana(&network, &["doctor", "--service", "echo"]) {
        Ran { code: Some(0), .. } => Ok(()),
        other => Err(other),
    });
    let audit = network.run(&["audit", "--home", "editor", "--story", "harbour", "--never", FAR]);
    audit.fails(i32::from(!is_proved), if is_proved { "Audit passed" } else { "Unproved round trips" });
    is_proved
}

#[test]
fn the_doctor_tells_a_silent_bureau_from_blocked_udp() {
    let mut network = Network::start();
    network.join("ana");
    network.kill("endpoint-7400");
    ana(&network, &["doctor", "--service", "echo"]).fails(1, "the bureau does not");
    network.names().iter().for_each(|name| network.kill(name));
    ana(&network, &["doctor", "--service", "echo"]).fails(1, "blocks UDP");
}

#[test]
fn a_refusal_names_a_bureau_that_works() {
    let mut network = Network::start();
    // No distance is simulated here, so this bureau nears a border by the width of its disc.
    let (address, echo) = (network.address(7401), common::echo_service());
    let site = format!("name = \"wide\"\naddress = \"{address}\"\nplace = \"{PLACE}\"\nradius_m = 9_500_000");
    fs::write(
        network.path("more.toml"),
        format!("[[endpoint]]\nsteady = true\n{site}\nservices.echo.address = \"{echo}\""),
    )
    .unwrap();
    let told = network.run(&["admin", "add", "more.toml"]).ok();
    network.start_listed(&told);
    network.await_status("2 endpoints");
    network.join("ana");
    ana(&network, &["doctor", "--service", "echo", "--bureau", "wide", "--never", "JP"])
        .fails(1, "these bureaus should work: paris");
    ana(&network, &["doctor", "--service", "echo", "--bureau", BUREAU, "--never", "JP"]).ok();
}

#[test]
fn a_send_that_is_killed_in_flight_fails_its_storys_audit_and_its_bundle() {
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (echo, mute) = (common::echo_service(), silent.local_addr().unwrap());
    let services = format!("services.echo.address = \"{echo}\"\nservices.mute.address = \"{mute}\"");
    let mut network = Network::with_services(&services);
    network.join("ana");
    network.add_editor("editor");
    network.prove("ana", "harbour", "first");

    let weaker = ["send", "--home", "ana", "--service", "mute", "--story", "harbour", "--never", "TO", "second"];
    network.spawn("send", &weaker);
    let _arrived = silent.accept().unwrap();
    network.kill("send");

    // Her machine never runs again.
    let audit = ["audit", "--home", "editor", "--story", "harbour", "--never", FAR, "--bundle", "b"];
    network.run(&audit).fails(1, "no closing count");
    network.run(&["verify", "b", "--network", "editor/network.toml"]).fails(1, "no closing count");
}

#[test]
fn a_reporter_can_choose_echo_on_a_steady_machine_and_an_audit_can_require_it() {
    let network = Network::start();
    network.join("ana");
    network.add_editor("editor");
    let audit = |story| {
        let tolerance = "long=99,lost=99,narrow=99";
        network.run(&[
            "audit",
            "--home",
            "editor",
            "--story",
            story,
            "--require-echo",
            "--tolerate",
            tolerance,
            "--bundle",
            "b",
        ])
    };
    ana(&network, &["settings", "--steady"]).ok();
    network.prove("ana", "own", "hello");
    audit("own").fails(1, "own clock");
    network.run(&["verify", "b", "--network", "editor/network.toml"]).fails(1, "own clock");

    assert!(ana(&network, &["settings", "--echo"]).ok().contains("Timing: echo"));
    let began = Instant::now();
    network.prove("ana", "echo", "hello");
    assert!(audit("echo").ok().contains("echo is required"));
    let said = network.run(&["verify", "b", "--network", "editor/network.toml"]).ok();
    assert_speed(began, &said, "1 Proved at any speed, and 0", "0 Proved at any speed, and 1");
}

#[test]
fn a_message_that_the_service_has_read_is_never_called_undelivered() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let network = Network::with_services(&format!("services.echo.address = \"{}\"", listener.local_addr().unwrap()));
    std::thread::spawn(move || {
        for mut connection in listener.incoming().flatten() {
            match std::io::read_to_string(&connection).unwrap().as_str() {
                "crash" => rustix::net::sockopt::set_socket_linger(&connection, Some(Duration::ZERO)).unwrap(),
                _ => drop(connection.write_all(&[b'x'; 70_000])),
            }
        }
    });
    network.join("ana");
    network.send("ana", "harbour", "crash").fails(1, "alibi: the message may have arrived");
    network.send("ana", "harbour", "ramble").fails(1, "alibi: delivered, but");
    assert!(ana(&network, &["position"]).ok().contains("km from Paris"));
}

/// A month at a twentieth an hour leaves none of the volunteers that she knew.
#[test]
fn after_every_volunteer_has_gone_a_landmark_is_used_only_if_she_says_so() {
    let mut network = Network::start();
    network.join("ana");
    network.prove("ana", "harbour", "hello");
    let invitation = network.invite("Bo");
    for number in 0..common::VOLUNTEERS {
        network.kill(&format!("volunteer-{number}"));
        network.start_volunteer(100 + number);
    }
    eventually("only the new volunteers are listed", || match network.run(&["admin", "relays"]).ok() {
        listed if listed.matches(":760").count() == 6 && !listed.contains(":750") => Ok(()),
        listed => Err(listed),
    });
    let (send, join) = (["send", "--service", "echo", "hello"], ["join", &invitation, "--home", "bo"]);
    // Silence alone is what a network that blocks UDP gives too.
    let is_not_advised = |ran: common::Ran| {
        assert!(!ran.err.contains("landmark"), "{ran:?}");
        ran.fails(1, "a new invitation");
    };
    std::thread::scope(|scope| {
        scope.spawn(|| is_not_advised(ana(&network, &send)));
        scope.spawn(|| network.run(&[&join[..], &["--via-landmark"]].concat()).ok());
        is_not_advised(network.run(&["join", &invitation, "--home", "thief"]));
    });
    let days_ago = std::time::SystemTime::now() - std::time::Duration::from_secs(2 * 24 * 3600);
    fs::File::open(network.path("ana/contacts.toml")).unwrap().set_modified(days_ago).unwrap();
    ana(&network, &send).fails(1, "--via-landmark");
    ana(&network, &[&send[..], &["--via-landmark"]].concat()).ok();
    ana(&network, &send).ok();
}

/// The simulator's tests say how soon.
#[test]
fn with_her_shard_down_she_sends_on_another_and_the_audit_finds_everything() {
    let (mut network, more_ports) = (Network::start(), [7110, 7111, 7112]);
    let addresses = more_ports.map(|port| network.address(port));
    fs::write(network.path("more.toml"), format!("log_shards = [{addresses:?}]")).unwrap();
    let told = network.run(&["admin", "add", "more.toml"]).ok();
    network.start_listed(&told);
    network.await_status("");
    network.join("ana");
    network.add_editor("editor");
    for shard in [LOG_PORTS, more_ports] {
        let logs = shard.map(|port| format!("log-{port}"));
        logs.iter().for_each(|name| network.kill(name));
        network.prove("ana", "harbour", "hello");
        logs.iter().for_each(|name| network.start_node(name));
        network.await_status("");
        ana(&network, &["doctor", "--service", "echo"]).ok();
    }
    network.run(&["audit", "--home", "editor", "--story", "harbour", "--never", FAR, "--export", "all.jsonl"]).ok();
    assert_eq!(network.exported("all.jsonl").len(), 2);
}
