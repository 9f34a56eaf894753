//! Several bureaus, and several instances of one.

use std::fs;

use crate::common::{Network, PLACE, echo_service, eventually, own_ip};
use crate::files::{Bureau, has_always_resumed};
use crate::{REPORTER, agrees_with_the_log};

/// Adds an endpoint, which brings their number to `count`.
pub fn add_endpoint(network: &mut Network, name: &str, count: u16, lines: &str) {
    let address = network.address(7399 + count);
    let site = format!(
        "[[endpoint]]\nsteady = true\nname = \"{name}\"\naddress = \"{address}\"\nplace = \"{PLACE}\"\n{lines}"
    );
    fs::write(network.path("more.toml"), site).unwrap();
    let told = network.run(&["admin", "add", "more.toml"]).ok();
    network.start_listed(&told);
    network.await_status(&format!("{count} endpoint"));
}

#[test]
fn any_bureau_is_one_that_can_prove_and_has_the_service_and_she_is_told_which() {
    let (mut network, echo) = (Network::start(), echo_service());
    // No distance is simulated here, so this bureau nears a border by the width of its disc.
    let both = format!("services.echo.address = \"{echo}\"\nservices.wire.address = \"{echo}\"");
    add_endpoint(&mut network, "wide", 2, &format!("radius_m = 9_500_000\n{both}"));
    add_endpoint(&mut network, "desk", 3, &format!("services.wire.address = \"{echo}\""));
    network.join(REPORTER);
    let send = |bureaus, service| {
        network.run(&["send", "hello", "--home", REPORTER, "--never", "JP", "--bureau", bureaus, "--service", service])
    };
    for (bureaus, service, chosen) in
        [("any", "echo", "paris"), ("any", "wire", "desk"), ("wide, desk", "wire", "desk")]
    {
        let sent = send(bureaus, service);
        assert!(sent.out == "hello" && sent.err.contains(&format!("Sent to the bureau {chosen}\n")), "{sent:?}");
    }
    send("wide,desk", "echo").fails(1, "nothing was sent: the bureau is in JP");
    send("paris,desk", "other").fails(1, "lists no such service");
    send("paris,rome", "echo").fails(2, "there are: desk, paris, wide");
    send("paris,", "echo").fails(2, "between commas");
}

#[test]
fn a_file_stays_with_the_bureau_that_it_began_at() {
    let ((mut bureau, gate, bytes), address) = (Bureau::gated(), format!("{}:7800", own_ip()));
    let network = &mut bureau.network;
    network.spawn("other-inbox", &["inbox", "--folder", "other", "--listen", &address]);
    network.run(&["settings", "--home", REPORTER, "--bureau", "any"]).ok();

    let sending = bureau.send("film", "leak");
    gate.pass(20);
    sending.interrupt().fails(1, "Sent to the bureau paris");
    add_endpoint(&mut bureau.network, "desk", 2, &format!("services.inbox.address = \"{address}\""));
    let sending = bureau.send("film", "leak");
    sending.says("Resuming");
    gate.pass(20);
    bureau.network.kill("endpoint-7400");
    sending.says("Waiting: ");
    let tip = || bureau.network.run(&["send", "--home", REPORTER, "a tip"]);
    bureau.network.past_stalls(tip).fails(0, "Sent to the bureau desk");

    bureau.network.start_node("endpoint-7400");
    gate.open();
    assert!(bureau.stored(&sending.wait()) == bytes);
    assert!(!bureau.network.path("other/partial").exists());

    bureau.network.kill("endpoint-7400");
    bureau.send("film", "leak").wait().fails(1, "resumes at the bureau paris");
    bureau.network.run(&["admin", "revoke", "paris"]).ok();
    eventually("a file that was stored can go elsewhere", || {
        let again = bureau.send("film", "leak").wait();
        (again.out.contains("Stored as") && again.out.contains("the bureau desk")).then_some(()).ok_or(again)
    });
}

#[test]
fn a_file_whose_last_answer_never_came_may_have_arrived() {
    let (bureau, gate, _) = Bureau::gated();
    fs::write(bureau.network.path("note"), "one piece").unwrap();
    let sending = bureau.send("note", "leak");
    // These return once she has sent all of it.
    gate.cut();
    gate.sees_a_key_withheld();
    sending.interrupt().fails(1, "may have arrived");
}

/// The client's own tests say how soon.
#[test]
fn an_upload_goes_on_at_another_instance() {
    let (mut bureau, gate, bytes) = Bureau::gated();
    let site = format!("name = \"paris\"\naddress = \"{}\"\nplace = \"{PLACE}\"", bureau.network.address(7401));
    fs::write(
        bureau.network.path("more.toml"),
        format!("[[endpoint]]\nsteady = true\n{site}\nservices.inbox.address = \"own:1\""),
    )
    .unwrap();
    bureau.network.run(&["admin", "add", "more.toml"]).fails(2, "would not share an inbox");
    let inbox = format!("services.inbox.address = \"{}\"", bureau.listed);
    add_endpoint(&mut bureau.network, "paris", 2, &inbox);

    let sending = bureau.send("film", "leak");
    // Whichever she began at, she loses it.
    for instance in ["endpoint-7400", "endpoint-7401"] {
        gate.pass(20);
        bureau.network.kill(instance);
        gate.pass(20);
        if instance == "endpoint-7400" {
            bureau.network.start_node(instance);
            bureau.network.await_status("2 endpoints");
        }
    }
    gate.open();
    let ran = sending.wait();
    assert!(bureau.stored(&ran) == bytes);
    has_always_resumed(&gate);
    agrees_with_the_log(&bureau.network, "leak", &ran);
}

/// The simulator's tests say how soon.
#[test]
fn a_new_command_passes_over_an_instance_that_is_dead() {
    let mut network = Network::start();
    add_endpoint(&mut network, "paris", 2, &format!("services.echo.address = \"{}\"", echo_service()));
    // Her key picks her instance, so among eight some have the dead one.
    let reporters = Vec::from_iter((0..8).map(|number| format!("reporter-{number}")));
    for reporter in &reporters {
        network.join(reporter);
        network.prove(reporter, "harbour", "before");
    }
    network.kill("endpoint-7400");
    let send = |reporter: &String| drop(network.prove(reporter, "harbour", "after"));
    std::thread::scope(|scope| reporters.iter().for_each(|reporter| _ = scope.spawn(|| send(reporter))));
}

#[test]
fn a_dead_bureau_is_named_although_another_serves_her_plans() {
    let mut network = Network::start();
    add_endpoint(&mut network, "desk", 2, &format!("services.echo.address = \"{}\"", echo_service()));
    network.join(REPORTER);
    let doctor = ["doctor", "--service", "echo", "--home", REPORTER, "--bureau", "paris"];
    network.run(&doctor).ok();
    network.kill("endpoint-7400");
    let ran = network.run(&doctor);
    let problem = ran.out.lines().find(|line| line.starts_with("Problem:"));
    assert!(problem.is_some_and(|it| it.contains("bureau")) && !ran.err.contains("landmark"), "{ran:?}");
}

#[test]
fn an_instance_advises_reporters_to_leave_for_as_long_as_it_cannot_reach_the_log() {
    let mut network = Network::start();
    add_endpoint(&mut network, "annex", 2, &format!("services.echo.address = \"{}\"", echo_service()));
    network.join(REPORTER);
    let replicas = crate::common::LOG_PORTS.map(|port| format!("log-{port}"));
    replicas.iter().for_each(|replica| network.kill(replica));
    network.spawn("send", &["send", "news", "--home", REPORTER, "--service", "echo"]);
    network.await_log("endpoint-7400", "to use another, since it cannot reach the log");
    replicas.iter().for_each(|replica| network.start_node(replica));
    network.await_log("endpoint-7400", "no longer finds that it cannot reach the log");
}

#[test]
fn the_first_message_to_meet_a_dead_inbox_goes_to_another_instance() {
    let inboxes = [7800, 7801].map(|port| format!("{}:{port}", own_ip()));
    let service = |inbox: &str| format!("services.inbox = {{ address = {inbox:?}, protocol = 'own_inbox' }}");
    let mut network = Network::with_services(&service(&inboxes[0]));
    add_endpoint(&mut network, "paris", 2, &service(&inboxes[1]));
    network.join(REPORTER);
    // Her key picks her instance, so each inbox is the dead one in turn.
    for inbox in &inboxes {
        network.spawn("inbox", &["inbox", "--folder", "inbox", "--listen", inbox]);
        eventually("the inbox listens", || std::net::TcpStream::connect(inbox));
        // It may take an instance a moment to find that its inbox is back.
        eventually("no instance is ailing by mistake", || {
            let log = network.log_of(&format!("endpoint-740{}", &inbox[inbox.len() - 1..]));
            (log.matches("advises reporters").count() == log.matches("no longer finds").count()).then_some(()).ok_or(())
        });
        let sent = network.past_stalls(|| network.run(&["send", "news", "--home", REPORTER]));
        assert!(sent.out.contains("Stored as"), "{sent:?}");
        network.kill("inbox");
    }
}
