//! Open bugs that only a running network shows. Each test is expected to fail, at its last assertion.

#[path = "../common/mod.rs"]
mod common;

use std::fs;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use common::{Network, THIS_BUILD, eventually, own_ip};
use rustix::process::Signal;

/// Starts a proxy of ana's under this name, and gives its address.
fn start_proxy(network: &mut Network, name: &str) -> String {
    network.spawn(name, &["proxy", "--home", "ana", "--listen", "127.0.0.1:0"]);
    eventually("the proxy listens", || {
        let said = network.log_of(name);
        said.split_once("socks5h://").and_then(|(_, rest)| Some(rest.split_once(';')?.0.to_owned())).ok_or(said)
    })
}

/// The HTTP code of the proxy's answer.
fn code_of(connection: &TcpStream) -> io::Result<String> {
    let mut line = String::new();
    BufReader::new(connection).read_line(&mut line)?;
    Ok(line.split(' ').nth(1).unwrap_or_default().into())
}

/// A network with the reporter ana, and the service `wiki` on this listener.
fn with_wiki() -> (Network, TcpListener) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let network = Network::with_services(&format!("services.wiki.address = '{}'", listener.local_addr().unwrap()));
    network.join("ana");
    (network, listener)
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_killed_proxys_connections_keep_no_new_one_out() {
    let (mut network, wiki) = with_wiki();
    thread::spawn(move || wiki.incoming().for_each(drop));
    let connect = |proxy: &str| {
        let mut connection = TcpStream::connect(proxy).unwrap();
        connection.write_all(b"CONNECT wiki:80 HTTP/1.1\r\n\r\n").unwrap();
        code_of(&connection).is_ok_and(|code| code == "200").then_some(connection)
    };
    let (first, mut open, mut refusals) = (start_proxy(&mut network, "first"), Vec::new(), 0);
    eventually("she has all the connections that she may", || {
        let before = open.len();
        open.extend(std::iter::from_fn(|| connect(&first)));
        // A stall can refuse any one connection, and the cap depends on how many files a process may open.
        refusals = if open.len() == before { refusals + 1 } else { 0 };
        (refusals >= 10 && !open.is_empty()).then_some(()).ok_or(open.len())
    });
    network.kill("first");
    drop(open);

    let (second, began) = (start_proxy(&mut network, "second"), Instant::now());
    while connect(&second).is_none() {
        assert!(began.elapsed() < Duration::from_secs(20), "a known issue: {}", network.log_of("second"));
        thread::sleep(Duration::from_secs(1));
    }
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_program_that_sends_a_large_body_before_it_reads_gets_the_proxys_refusal() {
    let mut network = Network::start();
    network.join("ana");
    let proxy = start_proxy(&mut network, "proxy");
    let post = |length: u64| {
        let mut connection = TcpStream::connect(&proxy)?;
        write!(connection, "POST http://nowhere/ HTTP/1.1\r\nContent-Length: {length}\r\n\r\n")?;
        io::copy(&mut io::repeat(0).take(length), &mut connection)?;
        code_of(&connection)
    };
    eventually("a refusal", || post(0).ok().filter(|code| code == "403").ok_or(()));
    // More than both kernels' buffers hold.
    let large = post(256 << 20);
    assert!(large.is_ok(), "a known issue: {large:?}");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_an_instance_that_is_told_to_stop_passes_on_the_answer_that_it_awaits() {
    let (network, wiki) = with_wiki();
    let sent = thread::scope(|threads| {
        threads.spawn(|| {
            let mut connection = wiki.accept().unwrap().0;
            connection.read_to_end(&mut Vec::new()).unwrap();
            network.signal("endpoint-7400", Signal::TERM);
            thread::sleep(Duration::from_millis(100));
            connection.write_all(b"Got it.").ok();
        });
        eventually("her message leaves", || {
            let ran = network.run(&["send", "--home", "ana", "--service", "wiki", "--json", "news"]);
            let told: serde_json::Value = serde_json::from_str(&ran.out).unwrap();
            if told["delivery"] == "not_sent" { Err(told) } else { Ok(told) }
        })
    });
    assert_eq!(sent["delivery"], "delivered", "a known issue");
}

fn size_of(path: &Path) -> u64 {
    match path.read_dir() {
        Ok(entries) => entries.map(|entry| size_of(&entry.unwrap().path())).sum(),
        Err(_) => path.metadata().unwrap().len(),
    }
}

/// Every order first reads the whole ledger, in one reply of at most 128 MiB.
#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_prune_that_deletes_nothing_adds_no_copy_of_the_holds_to_the_ledger() {
    const HELD: u64 = 2_000;
    let network = Network::start();
    let keys = (0..HELD).map(|_| format!("--reporter={}", alibi_base::Identity::from_seed(rand::random()).public()));
    let hold = network.command(&["retention", "hold", "case", "--unseen"]).args(keys).output().unwrap();
    common::Ran::from(hold).ok();
    let [first, second] = ["first", "second"].map(|backup| {
        network.run(&["retention", "prune", "--keep-days", "365"]).ok();
        network.run(&["admin", "backup", backup]).ok();
        size_of(&network.path(backup).join("directory"))
    });
    assert!(second < first + 16 * HELD, "a known issue: {first} bytes, and then {second}");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_log_whose_cosigner_has_no_tls_starts_on_a_host_with_no_authorities() {
    let mut network = Network::empty(own_ip(), THIS_BUILD.into());
    let none = network.path("no-authorities");
    fs::create_dir(&none).and_then(|()| fs::write(none.join("empty"), "")).unwrap();
    network.environment = Box::new(move |_| {
        vec![("SSL_CERT_DIR", none.display().to_string()), ("SSL_CERT_FILE", none.join("empty").display().to_string())]
    });
    let mut network = network.found(&format!("services.echo.address = '{}'", common::echo_service()));
    network.kill("log-7100");
    let key = "example.org/cosigner+9c859227+BJq/Kt/5UWApLQ0dCIOMW7bAFE+mWlK5OvN911xSwNGD";
    let mut settings = fs::File::options().append(true).open(network.home_of("log-7100").join("node.toml")).unwrap();
    writeln!(settings, "\n[[cosigner]]\nurl = 'http://{}'\nkey = '{key}'", network.address(7999)).unwrap();
    fs::remove_file(network.path("log-7100.log")).unwrap();
    network.start_node("log-7100");
    let said = eventually("it starts, or says why not", || match network.log_of("log-7100") {
        said if said.contains("serving") || said.contains("certificates") => Ok(said),
        said => Err(said),
    });
    assert!(!said.contains("certificates"), "a known issue: {said}");
}
