//! `alibi proxy`, driven by a bare SOCKS client.

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use crate::common::{Network, echo_service, eventually};
use crate::{REPORTER, Running, agrees_with_the_log, noise};

pub const SUCCEEDED: u8 = 0;
const NOT_ALLOWED: u8 = 2;
const CONNECTION_REFUSED: u8 = 5;
const ADDRESS_NOT_SUPPORTED: u8 = 8;

/// Starts a proxy for a new reporter, and gives its address.
pub fn start(network: &Network, story: &str) -> (Running, String) {
    network.join(REPORTER);
    start_joined(network, story)
}

pub fn start_joined(network: &Network, story: &str) -> (Running, String) {
    let proxy = Running::start(network, &["proxy", "--home", REPORTER, "--listen", "127.0.0.1:0", "--story", story]);
    let address = proxy.says("socks5h://").split(';').next().unwrap().to_owned();
    (proxy, address)
}

fn request(proxy: &str, target: &[u8], port: u16) -> (TcpStream, u8) {
    request_after(proxy, &[5, 1, 0], &[5, 0], target, port)
}

fn request_after(proxy: &str, login: &[u8], welcome: &[u8], target: &[u8], port: u16) -> (TcpStream, u8) {
    let (mut connection, mut answers) = (TcpStream::connect(proxy).unwrap(), vec![0; welcome.len() + 10]);
    connection.set_read_timeout(Some(Duration::from_secs(90))).unwrap();
    connection.write_all(&[login, &[5, 1, 0], target, &port.to_be_bytes()].concat()).unwrap();
    connection.read_exact(&mut answers).unwrap();
    (connection, answers.strip_prefix(welcome).unwrap()[1])
}

pub fn by_name(proxy: &str, name: &str) -> (TcpStream, u8) {
    request(proxy, &[&[3, name.len() as u8], name.as_bytes()].concat(), 80)
}

#[track_caller]
pub fn connect(proxy: &str, name: &str) -> TcpStream {
    let (connection, code) = by_name(proxy, name);
    assert_eq!(code, SUCCEEDED);
    connection
}

/// All that comes back for these bytes.
fn by_http(proxy: &str, request: &str) -> String {
    let (mut connection, mut answer) = (TcpStream::connect(proxy).unwrap(), String::new());
    connection.write_all(request.as_bytes()).and_then(|()| connection.shutdown(Shutdown::Write)).unwrap();
    connection.read_to_string(&mut answer).unwrap();
    answer
}

/// Whether `bytes` come back whole. `midway` runs once a tenth of them have.
fn echoes(connection: &TcpStream, bytes: &[u8], midway: impl FnOnce()) -> bool {
    let (mut reader, mut writer, mut heard) = (connection, connection, vec![0; bytes.len() / 10]);
    thread::scope(|threads| {
        threads.spawn(move || writer.write_all(bytes).and_then(|()| writer.shutdown(Shutdown::Write)).unwrap());
        reader.read_exact(&mut heard).unwrap();
        midway();
        reader.read_to_end(&mut heard).unwrap();
    });
    heard == bytes
}

pub fn listen() -> TcpListener {
    TcpListener::bind("127.0.0.1:0").unwrap()
}

#[test]
fn listed_services_are_reached_and_all_else_is_refused_with_its_cause() {
    let (unlisted, dead) = (listen(), "127.0.0.1:1");
    let services = format!("services.echo.address = \"{}\"\nservices.dead.address = \"{dead}\"", echo_service());
    let network = Network::with_services(&services);
    let (proxy, address) = start(&network, "walk");
    thread::scope(|threads| {
        for (seed, length) in [0, 1, 1_000, 32_000, 100_000, 3_000_000].into_iter().enumerate() {
            let connection = connect(&address, "echo");
            threads.spawn(move || assert!(echoes(&connection, &noise(seed as u64, length), || ())));
        }
    });

    for name_and_password in [&b"\x03ann\x06secret"[..], b"\x03ann\x00", b"\x00\x01\xff"] {
        let login = [&[5, 1, 2, 1], name_and_password].concat();
        let (connection, code) = request_after(&address, &login, &[5, 2, 1, 0], b"\x03\x04echo", 80);
        assert!(code == SUCCEEDED && echoes(&connection, b"logged in", || ()));
    }

    assert_eq!(by_name(&address, "elsewhere.example").1, NOT_ALLOWED);
    assert!(proxy.says("refused elsewhere.example:80").contains("it has: dead, echo"));
    assert_eq!(by_name(&address, "dead").1, CONNECTION_REFUSED);
    assert!(proxy.says("refused dead:80").contains("could not connect"));
    assert_eq!(request(&address, &[1, 127, 0, 0, 1], unlisted.local_addr().unwrap().port()).1, ADDRESS_NOT_SUPPORTED);
    assert!(proxy.says("which is an address").contains("socks5h://"));
    unlisted.set_nonblocking(true).unwrap();
    assert_eq!(unlisted.accept().unwrap_err().kind(), ErrorKind::WouldBlock, "something connected to it");

    assert_eq!(by_http(&address, "CONNECT echo:80 HTTP/1.1\r\n\r\nearly"), "HTTP/1.1 200 OK\r\n\r\nearly");
    let passed = by_http(&address, "GET http://echo/a HTTP/1.1\r\n\r\nGET http://dead/secret HTTP/1.1\r\n\r\n");
    assert_eq!(passed, "GET /a HTTP/1.1\r\nHost: echo\r\nConnection: close\r\n\r\n");
    assert_eq!(by_http(&address, "GET /http://echo/ HTTP/1.1\r\nHost: echo\r\n\r\n"), "");
    for (target, status) in [("http://nowhere/", "403"), ("http://dead/", "502"), ("https://echo/", "400")] {
        assert_eq!(by_http(&address, &format!("GET {target} HTTP/1.1\r\n\r\n")).split(' ').nth(1), Some(status));
    }
    proxy.says("refused nowhere:80");
    TcpStream::connect(&address).unwrap().write_all(b"\x04\x01\x00\x50\x00\x00\x00\x01\x00echo\x00").unwrap();
    proxy.says("did not speak SOCKS5");
    network.run(&["proxy", "--home", REPORTER, "--listen", "0.0.0.0:0"]).fails(2, "not a loopback address");

    let mut open = connect(&address, "echo");
    agrees_with_the_log(&network, "walk", &proxy.interrupt());
    assert_eq!(open.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
}

#[test]
fn streams_outlive_every_relay_and_are_reset_when_the_endpoint_dies() {
    let service = listen();
    let (echo, quiet) = (echo_service(), service.local_addr().unwrap());
    let mut network =
        Network::with_services(&format!("services.echo.address = \"{echo}\"\nservices.quiet.address = \"{quiet}\""));
    let (proxy, address) = start(&network, "faults");
    let (mut idle, mut server) = (connect(&address, "quiet"), service.accept().unwrap().0);

    let mut restart_relays = || {
        for name in network.names().into_iter().filter(|name| name.starts_with("volunteer")) {
            network.kill(&name);
            network.spawn(&name, &["relay", "--home", &name]);
        }
    };
    // The relays may die when nothing is on its way.
    eventually("a round trip dies with its relays", || {
        assert!(echoes(&connect(&address, "echo"), &noise(7, 8_000_000), &mut restart_relays));
        let said = proxy.said();
        (said.contains(" Unproved (") && said.matches("Circuit: ").count() > 1).then_some(()).ok_or(said)
    });
    let mut word = [0; 4];
    server.write_all(b"news").unwrap();
    idle.read_exact(&mut word).unwrap();
    assert_eq!(&word, b"news");

    network.kill("endpoint-7400");
    network.start_node("endpoint-7400");
    assert_eq!(idle.read(&mut word).unwrap_err().kind(), ErrorKind::ConnectionReset);
    proxy.says("no longer has this connection");
    let connection = eventually("a new stream", || match by_name(&address, "echo") {
        (connection, SUCCEEDED) => Ok(connection),
        (_, code) => Err(code),
    });
    assert!(echoes(&connection, b"again", || ()));
    let [_, unproved] = agrees_with_the_log(&network, "faults", &proxy.interrupt());
    assert!(unproved > 0, "the round trips that died with their relays are Unproved");
}

#[test]
fn a_proxy_that_is_stopped_with_a_programs_bytes_in_hand_says_so_and_fails() {
    let service = listen();
    let network = Network::with_services(&format!("services.sink.address = \"{}\"", service.local_addr().unwrap()));
    let (proxy, address) = start(&network, "cut");
    let (mut connection, _unread) = (connect(&address, "sink"), service.accept().unwrap().0);
    network.signal("endpoint-7400", rustix::process::Signal::STOP);
    connection.write_all(&noise(1, 50_000)).unwrap();
    drop(connection);
    // Only then has the proxy surely read them. None leaves if it notices the silence first.
    eventually("it tries to send", || {
        let said = proxy.said();
        (said.contains(" Unproved (") || said.contains("nothing can be sent")).then_some(()).ok_or(said)
    });
    proxy.interrupt().fails(1, "not delivered: the connection to sink:80");
}

#[test]
fn a_websocket_opens_by_a_plain_request() {
    const SWITCHED: &[u8] = b"HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\r\n";
    let service = TcpListener::bind("127.0.0.1:0").unwrap();
    let network = Network::with_services(&format!("services.wiki.address = \"{}\"", service.local_addr().unwrap()));
    thread::spawn(move || {
        for mut connection in service.incoming().flatten() {
            let lines = std::io::BufRead::lines(std::io::BufReader::new(&connection)).map_while(Result::ok);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
            if ["Upgrade: websocket", "Connection: Upgrade"].iter().all(|line| head.contains(&line.to_string())) {
                connection.write_all(SWITCHED).and_then(|()| std::io::copy(&mut &connection, &mut &connection)).ok();
            }
        }
    });
    let (_proxy, address) = start(&network, "live");
    let (mut connection, mut answer) = (TcpStream::connect(address).unwrap(), [0; SWITCHED.len()]);
    connection.write_all(b"GET http://wiki/ HTTP/1.1\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\r\n").unwrap();
    connection.read_exact(&mut answer).unwrap();
    assert_eq!(answer, SWITCHED);
    assert!(echoes(&connection, &noise(1, 20_000), || {}));
}
