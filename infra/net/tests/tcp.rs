//! Connections over loopback, against the real kernel.

use std::net::TcpListener;
use std::time::{Duration, Instant};

use alibi_base::{Delivery, Identity, Peer, Span};
use alibi_net::tcp::{self, Connection, Doorbell, Greeter, Heard, Pool, Token};
use alibi_net::udp::{Inbox, Socket};

const CELL: [u8; 1200] = [7; 1200];

struct End {
    pool: Pool,
    token: Token,
    is_open: bool,
    has_ended: bool,
    datagrams: usize,
    acknowledged: u64,
    report: Option<[Delivery; 2]>,
}

impl End {
    fn new(connection: Connection) -> Self {
        let mut pool = Pool::new().unwrap();
        Self {
            token: pool.add(connection).unwrap(),
            pool,
            is_open: false,
            has_ended: false,
            datagrams: 0,
            acknowledged: 0,
            report: None,
        }
    }

    fn turn(&mut self) {
        let hear = |_, heard: Heard<'_>| match heard {
            Heard::Opened => self.is_open = true,
            Heard::Datagram(bytes) => self.datagrams += usize::from(bytes == CELL),
            Heard::Report { own, far } => self.report = Some([own, far]),
            Heard::Acknowledged(count) => self.acknowledged = count,
            Heard::Ended => self.has_ended = true,
        };
        self.pool.receive(hear).unwrap();
        self.pool.flush();
    }

    fn send(&mut self) -> bool {
        let is_taken = self.pool.send(self.token, &CELL, 10_000);
        self.pool.flush();
        is_taken
    }
}

struct Pair {
    client: End,
    relay: End,
    relays_socket: socket2::Socket,
}

fn eventually<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(done) = attempt() {
            return done;
        }
        assert!(start.elapsed() < Duration::from_secs(60));
        std::thread::sleep(Duration::from_millis(1));
    }
}

fn listener() -> TcpListener {
    tcp::listen("127.0.0.1:0".parse().unwrap()).unwrap()
}

/// Plays an HTTP proxy that gives this answer in two parts, and then the relay itself.
fn through_proxy(answer: &str) -> Pair {
    use std::io::{Read, Write};
    let (proxy, key) = (listener(), Identity::from_seed([1; 32]).public());
    let relay = Peer { key, address: "192.0.2.1:443".parse().unwrap() };
    let mut client = End::new(Connection::dial_through(proxy.local_addr().unwrap(), relay).unwrap());
    let (mut stream, _) = eventually(|| proxy.accept().ok());
    stream.set_nonblocking(true).unwrap();
    let mut asked = Vec::new();
    eventually(|| {
        client.turn();
        stream.read_to_end(&mut asked).ok();
        asked.ends_with(b"\r\n\r\n").then_some(())
    });
    assert_eq!(asked, b"CONNECT 192.0.2.1:443 HTTP/1.1\r\nHost: 192.0.2.1:443\r\n\r\n");
    for part in [&answer[..10], &answer[10..]] {
        stream.write_all(part.as_bytes()).unwrap();
        client.turn();
    }
    let relays_socket = stream.try_clone().unwrap().into();
    Pair { client, relay: End::new(Greeter::new(&Identity::from_seed([1; 32])).greet(stream).unwrap()), relays_socket }
}

#[test]
fn through_an_http_proxy_every_datagram_is_reported_as_resent_and_a_refusal_ends_the_connection() {
    let mut pair = through_proxy("HTTP/1.1 200 Connection established\r\nVia: 1.1 hotel\r\n\r\n");
    pair.until(|pair| pair.client.is_open && pair.relay.is_open);
    for number in 0..3 {
        assert!(pair.client.send());
        pair.until(|pair| pair.relay.datagrams > number as usize);
        pair.client.report = None;
        pair.client.pool.ask(pair.client.token);
        pair.until(|pair| pair.client.report.is_some());
        assert!(pair.client.report.unwrap()[0].resent.meets(Span { start: number, end: number + 1 }));
    }
    for (answer, trouble) in [
        ("HTTP/1.1 403 Forbidden\r\n\r\n", tcp::ProxyTrouble::Answers(403)),
        ("HTTP/1.1 407 Who are you\r\n\r\n", tcp::ProxyTrouble::WantsPassword),
        ("HTTP/1.1 2 is no status\r\n", tcp::ProxyTrouble::NoAnswer),
    ] {
        let mut refused = through_proxy(answer);
        refused.until(|pair| pair.client.has_ended);
        assert!(!refused.client.is_open);
        assert_eq!(refused.client.pool.proxy_trouble, Some(trouble));
    }
}

impl Pair {
    fn dial(expected_seed: u8) -> Self {
        let (listener, key) = (listener(), Identity::from_seed([expected_seed; 32]).public());
        let client = End::new(Connection::dial(Peer { key, address: listener.local_addr().unwrap() }).unwrap());
        let (stream, _) = eventually(|| listener.accept().ok());
        let relays_socket = stream.try_clone().unwrap().into();
        Self {
            client,
            relay: End::new(Greeter::new(&Identity::from_seed([1; 32])).greet(stream).unwrap()),
            relays_socket,
        }
    }

    fn open() -> Self {
        let mut pair = Self::dial(1);
        pair.until(|pair| pair.client.is_open && pair.relay.is_open);
        pair
    }

    fn until(&mut self, is_so: impl Fn(&Self) -> bool) {
        eventually(|| {
            self.client.turn();
            self.relay.turn();
            is_so(self).then_some(())
        });
    }

    fn report(&mut self) -> [Delivery; 2] {
        self.client.pool.ask(self.client.token);
        self.until(|pair| pair.client.report.is_some());
        self.client.report.take().unwrap()
    }

    /// While it is deaf, the relay's kernel drops all that comes.
    fn set_deaf(&self, is_deaf: bool) {
        self.relays_socket.set_min_ttl_v4(if is_deaf { 255 } else { 0 }).unwrap();
    }
}

#[test]
fn one_report_covers_all_that_was_sent_and_read_before_the_ask() {
    let mut pair = Pair::open();
    assert!(pair.relays_socket.tcp_mss().unwrap() <= 1_000);
    for count in 1..=20 {
        assert!(pair.client.send() && pair.relay.send() && pair.relay.send());
        pair.until(|pair| pair.client.datagrams == 2 * count);
        assert_eq!(pair.report().map(|it| it.acknowledged as usize), [count, 2 * count]);
        assert_eq!(pair.relay.datagrams, count);
    }
}

#[test]
fn a_client_hears_unasked_how_many_of_her_datagrams_are_acknowledged() {
    let mut pair = Pair::open();
    assert!(pair.client.send() && pair.client.send());
    pair.until(|pair| pair.relay.datagrams == 2);
    assert!(pair.relay.send());
    pair.until(|pair| pair.client.datagrams == 1);
    assert_eq!((pair.client.acknowledged, pair.relay.acknowledged), (2, 0));
}

#[test]
fn each_kernels_resend_is_reported_even_if_only_an_acknowledgement_was_lost() {
    // A busy kernel may take the packets only after its deafness, and then resends nothing.
    eventually(|| {
        let mut pair = Pair::open();
        pair.set_deaf(true);
        assert!(pair.client.send() && pair.relay.send());
        pair.until(|pair| pair.client.datagrams == 1);
        std::thread::sleep(Duration::from_millis(300));
        pair.set_deaf(false);
        (pair.report() == [Delivery { acknowledged: 1, resent: Span { start: 0, end: 1 } }; 2]).then_some(())
    });
}

#[test]
fn a_reset_discards_what_waits_for_a_peer_that_does_not_read() {
    let mut pair = Pair::open();
    let sent = (0..100_000).take_while(|_| pair.client.send()).count();
    assert!(sent < 100_000, "nothing bounds what waits");
    pair.client.pool.reset(pair.client.token);
    assert_eq!(eventually(|| pair.relays_socket.take_error().unwrap()).kind(), std::io::ErrorKind::ConnectionReset);
    pair.until(|pair| pair.relay.has_ended);
}

#[test]
fn a_relay_with_another_key_gets_no_datagram() {
    let mut pair = Pair::dial(2);
    assert!(!pair.client.send());
    pair.until(|pair| pair.client.has_ended && pair.relay.has_ended);
    assert!(!pair.client.is_open && !pair.relay.is_open);
}

#[test]
fn a_caller_wakes_a_thread_that_reads_only_udp() {
    let (listeners, socket) = ([listener()], Socket::bind_everywhere(0).unwrap());
    let bell = Doorbell::new(&listeners, socket.local_addr()).unwrap();
    assert!(bell.has_rung() && !bell.has_rung());
    let inbox = &mut Inbox::default();
    let _caller = std::net::TcpStream::connect(listeners[0].local_addr().unwrap()).unwrap();
    eventually(|| (socket.doze(inbox, Duration::MAX).unwrap() && inbox.datagrams().len() == 1).then_some(()));
    assert!(bell.has_rung());
}
