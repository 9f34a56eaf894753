//! What a reporter, her program and a service are told when something is cut short.

use std::fs;
use std::future::pending;
use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use alibi_base::Home;
use alibi_client::{Client, Reporter, Settings};
use alibi_newsroom::transfer::{Line, proxy};
use rustix::process::Signal;

use crate::bureaus::add_endpoint;
use crate::common::{LOG_PORTS, Network, echo_service, eventually};
use crate::files::Bureau;
use crate::proxy::{SUCCEEDED, by_name, connect, listen, start, start_joined};
use crate::{REPORTER, Running};

const ENDPOINT: &str = "endpoint-7400";
const GENERAL_FAILURE: u8 = 1;
const ESTABLISHED: &str = "01";

fn with_desk() -> (Network, TcpListener) {
    let desk = listen();
    (Network::with_services(&format!("services.desk.address = \"{}\"", desk.local_addr().unwrap())), desk)
}

/// A connection that has asked for `desk`, with these bytes behind its request, and has no answer yet.
fn opening(proxy: &str, bytes: &[u8]) -> TcpStream {
    let mut connection = TcpStream::connect(proxy).unwrap();
    connection.write_all(&[b"\x05\x01\x00\x05\x01\x00\x03\x04desk\x00\x50", bytes].concat()).unwrap();
    connection.read_exact(&mut [0; 2]).unwrap();
    connection
}

/// How many bytes wait at the other end of this connection, by the kernel's table.
fn unread(connection: &TcpStream) -> Option<usize> {
    let [own, other] =
        [connection.local_addr(), connection.peer_addr()].map(|it| format!(":{:04X}", it.unwrap().port()));
    fs::read_to_string("/proc/net/tcp").unwrap().lines().find_map(|line| {
        let [_, local, remote, ESTABLISHED, queues, ..] = Vec::from_iter(line.split_whitespace())[..] else {
            return None;
        };
        let (_, waiting) = queues.split_once(':').filter(|_| local.ends_with(&other) && remote.ends_with(&own))?;
        usize::from_str_radix(waiting, 16).ok()
    })
}

fn how_it_ends(mut connection: TcpStream) -> Result<usize, ErrorKind> {
    connection.read_to_end(&mut Vec::new()).map_err(|error| error.kind())
}

#[test]
fn a_connection_that_is_cut_as_it_opens_never_ends_in_good_order() {
    let (network, desk) = with_desk();
    let (proxy, address) = start(&network, "cut");
    let _warm = (connect(&address, "desk"), desk.accept().unwrap());

    network.signal(ENDPOINT, Signal::STOP);
    let program = opening(&address, b"half a mess");
    eventually("the proxy reads the request", || {
        unread(&program).filter(|&left| left <= b"half a mess".len()).ok_or(())
    });
    rustix::net::sockopt::set_socket_linger(&program, Some(Duration::ZERO)).unwrap();
    drop(program);
    network.signal(ENDPOINT, Signal::CONT);
    assert_eq!(how_it_ends(desk.accept().unwrap().0), Err(ErrorKind::ConnectionReset));

    network.signal(ENDPOINT, Signal::STOP);
    let programs = Vec::from_iter((0..30).map(|_| opening(&address, b"")));
    proxy.signal(Signal::INT);
    eventually("the proxy stops listening", || TcpStream::connect(&address).err().ok_or(()));
    network.signal(ENDPOINT, Signal::CONT);
    programs.into_iter().for_each(|program| assert_eq!(how_it_ends(program), Err(ErrorKind::ConnectionReset)));
}

/// A signal's handler hushes the client before the proxy hears of it.
#[test]
fn a_connection_is_reset_if_the_client_stops_before_the_proxy_does() {
    let ((network, _desk), runtime) = (with_desk(), tokio::runtime::Runtime::new().unwrap());
    network.join(REPORTER);
    let reporter = Reporter::open(Home::new(network.path(REPORTER))).unwrap();
    let client = Client::start(&reporter, reporter.profile(Settings::default(), None).unwrap()).unwrap();
    client.hush();
    let listener = runtime.block_on(proxy::listen(([127, 0, 0, 1], 0).into())).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    runtime.spawn(async { proxy::serve(listener, Vec::new(), &Line::new(client), pending::<()>(), drop).await });
    assert_eq!(how_it_ends(opening(&address, b"")), Err(ErrorKind::ConnectionReset));
}

#[test]
fn what_waits_in_the_proxy_at_ctrl_c_never_leaves() {
    let (network, desk) = with_desk();
    let (proxy, address) = start(&network, "stopped");
    let signal_log = |signal| LOG_PORTS.iter().for_each(|port| network.signal(&format!("log-{port}"), signal));
    // Nothing leaves until the log has saved the session's opening.
    signal_log(Signal::STOP);
    let _program = opening(&address, b"second thoughts");
    proxy.signal(Signal::INT);
    eventually("the proxy stops listening", || TcpStream::connect(&address).err().ok_or(()));
    signal_log(Signal::CONT);
    assert_eq!(crate::tally(&proxy.wait().out), [0, 0]);
    desk.set_nonblocking(true).unwrap();
    assert_eq!(desk.accept().map(drop).map_err(|error| error.kind()), Err(ErrorKind::WouldBlock));
}

#[test]
fn one_connection_too_many_is_refused() {
    let (network, desk) = with_desk();
    let (proxy, address) = start(&network, "crowd");
    let (mut first, mut served) = (connect(&address, "desk"), desk.accept().unwrap().0);
    let others = Vec::from_iter((1..512).map(|_| (connect(&address, "desk"), drop(desk.accept()))));
    assert_eq!(by_name(&address, "desk").1, GENERAL_FAILURE);
    proxy.says("512 connections are open already");
    drop(others);
    eventually("room again", || Some(by_name(&address, "desk").1).filter(|code| *code == SUCCEEDED).ok_or(()));
    first.write_all(b"GET").unwrap();
    served.read_exact(&mut [0; 3]).unwrap();
}

#[test]
fn a_lost_reply_counts_as_full() {
    let (network, desk) = with_desk();
    // Under echo, nothing would leave for an endpoint that gives no cue.
    network.join(REPORTER);
    network.run(&["settings", "--home", REPORTER, "--steady"]).ok();
    let (proxy, address) = start_joined(&network, "lost");
    let (mut first, _served) = (connect(&address, "desk"), desk.accept().unwrap());
    network.signal(ENDPOINT, Signal::STOP);
    first.write_all(b"GET").unwrap();
    eventually("the reply is counted", || {
        let said = proxy.said();
        let count = said.rsplit_once(" Unproved (").and_then(|(_, rest)| Some(rest.split_once(')')?.0));
        count.filter(|count| count.ends_with(" kB") || count.ends_with(" MB")).map(drop).ok_or(said.clone())
    });
}

#[test]
fn a_connection_that_failed_to_open_keeps_her_at_no_bureau() {
    let mut network = Network::start();
    let (echo, other) = (echo_service(), listen());
    let services =
        format!("services.echo.address = \"{}\"\nservices.wire.address = \"{echo}\"", other.local_addr().unwrap());
    add_endpoint(&mut network, "desk", 2, &services);
    network.join(REPORTER);
    let proxy = Running::start(&network, &["proxy", "--home", REPORTER, "--listen", "127.0.0.1:0", "--bureau", "any"]);
    let address = proxy.says("socks5h://").split(';').next().unwrap().to_owned();
    // Only the second bureau has this, so she is there now, and no connection stays open.
    let connection = connect(&address, "wire");
    connection.shutdown(std::net::Shutdown::Write).unwrap();
    assert_eq!(how_it_ends(connection), Ok(0));
    thread::sleep(Duration::from_millis(500));

    network.kill("endpoint-7401");
    eventually("the other bureau", || Some(by_name(&address, "echo").1).filter(|code| *code == SUCCEEDED).ok_or(()));
}

#[test]
fn send_says_delivered_once_a_service_has_answered_and_not_before() {
    let (network, desk) = with_desk();
    network.join(REPORTER);
    let send = || Running::start(&network, &["send", "--home", REPORTER, "--service", "desk", "hello"]);
    let (sending, mut served) = (send(), desk.accept().unwrap().0);
    served.read_to_end(&mut Vec::new()).unwrap();
    drop(served);
    sending.wait().fails(1, "may have arrived: the service closed the connection and answered nothing");

    let (sending, mut served) = (send(), desk.accept().unwrap().0);
    served.read_to_end(&mut Vec::new()).unwrap();
    LOG_PORTS.iter().for_each(|port| network.signal(&format!("log-{port}"), Signal::STOP));
    served.write_all(b"got it\n").unwrap();
    drop(served);
    sending.says("got it");
    sending.interrupt().fails(1, "delivered, but");
}

#[test]
fn a_stored_file_is_told_of_although_her_record_cannot_be_written_and_its_attempt_counts_once_that_is_lost() {
    let bureau = Bureau::start();
    let (network, uploads) = (&bureau.network, bureau.network.path(REPORTER).join("uploads"));
    fs::write(network.path("note"), "a note").unwrap();
    network.signal("inbox", Signal::STOP);
    let sending = bureau.send("note", "leak");
    let record = eventually("the upload begins", || {
        let paths = uploads.read_dir().into_iter().flatten().flatten().map(|entry| entry.path());
        let mut records = paths.filter(|path| path.extension().is_some_and(|it| it == "toml"));
        records.find(|path| fs::read_to_string(path).is_ok_and(|text| text.contains("paris"))).ok_or(())
    });
    // That write may not be over yet, and still needs the folder. No later one can replace this.
    fs::remove_file(&record).and_then(|()| fs::create_dir(&record)).unwrap();
    network.signal("inbox", Signal::CONT);
    let ran = sending.wait();
    assert!(bureau.stored(&ran) == b"a note", "{ran:?}");
    fs::remove_dir_all(&uploads).unwrap();
    let again = bureau.send("note", "leak").wait();
    assert!(bureau.stored(&again) == b"a note" && again.out.contains("Earlier attempts: 2"), "{again:?}");
    assert_eq!(network.path("inbox/files").read_dir().unwrap().count(), 1, "it is the same upload");
    let is_all_proved = again.out.contains("this upload, 0 bytes went Unproved");
    assert_eq!(again.code, Some(if is_all_proved { 0 } else { 1 }), "{again:?}");
}

#[test]
fn a_connection_outlasts_a_silence_of_either_instance_or_both_but_not_a_restart_of_its_own() {
    let (mut network, instances) = (Network::start(), [ENDPOINT, "endpoint-7401"]);
    add_endpoint(&mut network, "paris", 2, &format!("services.echo.address = \"{}\"", echo_service()));
    let (_proxy, address) = start(&network, "blip");
    let mut connection = connect(&address, "echo");
    let echoes = |connection: &mut TcpStream| connection.write_all(b"x").and_then(|()| connection.read_exact(&mut [0]));
    (0..60).for_each(|_| echoes(&mut connection).unwrap());
    for silence_ms in [3000, 4000] {
        instances.iter().for_each(|name| network.signal(name, Signal::STOP));
        connection.write_all(b"x").unwrap();
        thread::sleep(Duration::from_millis(silence_ms));
        instances.iter().for_each(|name| network.signal(name, Signal::CONT));
        connection.read_exact(&mut [0]).unwrap();
    }
    // Her key picks her instance, so each is silent in turn. What waits for it must leave the window to a new connection.
    let (bulk, mut echoed) = (vec![7; 200_000], vec![0; 200_000]);
    for name in instances {
        network.signal(name, Signal::STOP);
        connection.write_all(&bulk).unwrap();
        let mut other = eventually("another instance serves", || {
            Some(by_name(&address, "echo")).filter(|it| it.1 == SUCCEEDED).ok_or(())
        })
        .0;
        other.write_all(&bulk).and_then(|()| other.read_exact(&mut echoed)).unwrap();
        network.signal(name, Signal::CONT);
        connection.read_exact(&mut echoed).unwrap();
        echoes(&mut other).unwrap();
        network.await_status("2 endpoints");
    }
    for name in instances {
        network.kill(name);
        network.start_node(name);
        network.await_status("2 endpoints");
    }
    assert_eq!(echoes(&mut connection).unwrap_err().kind(), ErrorKind::ConnectionReset);
}

#[test]
fn an_upload_ends_as_soon_as_its_session_has_stopped() {
    let (Bureau { network, .. }, gate, _) = Bureau::gated();
    let sending = Running::start(&network, &["send-file", "film", "--home", REPORTER, "--stop-after", "1"]);
    sending.says("Forecast");
    eventually("it gives up", || {
        gate.cut();
        network.stall(ENDPOINT, Duration::from_millis(500));
        sending.said().find("not delivered yet").ok_or(())
    });
    sending.wait().fails(1, "stopped");
}
