//! Sockets on loopback, without the seam. The Earth's tests cover them behind it.

use std::collections::HashMap;
use std::time::Duration;

use alibi_net::clock;
use alibi_net::udp::{Arrivals, Inbox, Outbox, Socket};

const PATIENCE: Option<Duration> = Some(Duration::from_secs(10));

fn loopback() -> Socket {
    Socket::bind("127.0.0.1:0".parse().unwrap()).unwrap()
}

#[test]
fn a_batch_arrives_as_the_packets_that_were_sent() {
    let (sender, receiver) = (loopback(), loopback());
    let sent: Vec<_> = (0..70u8).map(|n| vec![n; if n % 60 == 7 { 90 } else { 1200 }]).collect();
    let (mut inbox, mut outbox, mut got) = (Inbox::default(), Outbox::default(), Vec::new());
    sent.iter().for_each(|bytes| outbox.push(receiver.local_addr(), None, 5, bytes));
    sender.send(&mut outbox);
    while got.len() < sent.len() {
        assert!(receiver.receive(&mut inbox, PATIENCE).unwrap());
        for datagram in inbox.datagrams() {
            assert_eq!((datagram.peer, datagram.tag), (sender.local_addr(), 0));
            got.push(datagram.bytes.to_vec());
        }
    }
    assert_eq!(got, sent);
}

/// On loopback a train arrives whole, and a doze takes one.
#[test]
fn a_callers_socket_hands_over_each_packet_alone_even_on_a_new_port() {
    let (mut sender, receiver) = (Socket::bind("0.0.0.0:0".parse().unwrap()).unwrap(), loopback());
    let (mut inbox, mut outbox) = (Inbox::default(), Outbox::default());
    for _ in 0..2 {
        (0..3).for_each(|_| outbox.push(receiver.local_addr(), None, 0, &[7; 1200]));
        sender.send(&mut outbox);
        for _ in 0..3 {
            assert!(receiver.doze(&mut inbox, PATIENCE.unwrap()).unwrap());
            assert_eq!(inbox.datagrams().count(), 1);
        }
        sender.rebind().unwrap();
    }
}

#[test]
fn answers_to_port_0_do_not_end_a_sockets_trains() {
    let (sender, receiver) = (loopback(), loopback());
    let (mut inbox, mut outbox) = (Inbox::default(), Outbox::default());
    for (to, count) in
        [("127.0.0.1:0".parse().unwrap(), 1), ("127.0.0.1:0".parse().unwrap(), 3), (receiver.local_addr(), 3)]
    {
        (0..count).for_each(|_| outbox.push(to, None, 0, &[7; 1200]));
        sender.send(&mut outbox);
    }
    assert!(receiver.doze(&mut inbox, PATIENCE.unwrap()).unwrap());
    assert_eq!(inbox.datagrams().count(), 3);
}

/// No machine has this address, so the bind falls back as it does behind 1:1 NAT.
#[test]
fn so_does_one_that_could_not_bind_its_address_alone_or_in_a_group() {
    let (public, receiver) = ("192.0.2.1:0".parse().unwrap(), loopback());
    let (mut inbox, mut outbox) = (Inbox::default(), Outbox::default());
    for sender in Socket::bind_group(public, 2).unwrap().into_iter().chain([Socket::bind(public).unwrap()]) {
        (0..3).for_each(|_| outbox.push(receiver.local_addr(), None, 0, &[7; 1200]));
        sender.send(&mut outbox);
        for _ in 0..3 {
            assert!(receiver.doze(&mut inbox, PATIENCE.unwrap()).unwrap());
            assert_eq!(inbox.datagrams().count(), 1);
        }
    }
}

#[test]
fn each_wake_ends_an_endless_wait() {
    let socket = loopback();
    let waker = socket.waker().unwrap();
    for _ in 0..3 {
        std::thread::scope(|scope| {
            scope.spawn(|| waker.wake());
            assert!(!socket.receive(&mut Inbox::default(), None).unwrap());
        });
    }
}

#[test]
fn a_group_keeps_each_peer_on_one_socket_and_its_address_to_itself() {
    let group = Socket::bind_group("127.0.0.1:0".parse().unwrap(), 4).unwrap();
    assert!(Socket::bind_group(group[0].local_addr(), 4).is_err());
    let peers: Vec<_> = (0..20).map(|_| loopback()).collect();
    let (mut inbox, mut outbox, mut homes, mut count) = (Inbox::default(), Outbox::default(), HashMap::new(), 0);
    for peer in peers.iter().cycle().take(60) {
        outbox.push(group[0].local_addr(), None, 0, b"cell");
        peer.send(&mut outbox);
    }
    for (index, socket) in group.iter().enumerate() {
        while socket.receive(&mut inbox, Some(Duration::from_millis(100))).unwrap() {
            for datagram in inbox.datagrams() {
                assert_eq!(*homes.entry(datagram.peer).or_insert(index), index);
                count += 1;
            }
        }
    }
    assert_eq!(count, 60);
}

#[test]
fn a_doze_ends_with_a_packet_or_its_timeout_and_the_next_receive_does_not_block() {
    let (socket, mut inbox, mut outbox) = (loopback(), Inbox::default(), Outbox::default());
    assert!(!socket.doze(&mut inbox, Duration::ZERO).unwrap());
    outbox.push(socket.local_addr(), None, 0, b"cell");
    socket.send(&mut outbox);
    assert!(socket.doze(&mut inbox, Duration::MAX).unwrap());
    assert_eq!(inbox.datagrams().map(|datagram| datagram.bytes.to_vec()).collect::<Vec<_>>(), [b"cell"]);
    assert!(rustix::fs::fcntl_getfl(&socket).is_ok_and(|flags| !flags.contains(rustix::fs::OFlags::NONBLOCK)));
    assert!(!socket.receive(&mut inbox, Some(Duration::ZERO)).unwrap());
    assert!(rustix::fs::fcntl_getfl(&socket).is_ok_and(|flags| flags.contains(rustix::fs::OFlags::NONBLOCK)));
}

#[test]
fn a_packet_that_is_read_late_arrives_soon_after_it_left_and_never_before() {
    const LATE: Duration = Duration::from_millis(20);
    let (sender, receiver, mut arrivals) = (loopback(), loopback(), Arrivals::new().unwrap());
    let (mut inbox, mut outbox) = (Inbox::default(), Outbox::default());
    // The kernel begins to stamp a moment after it is first asked to.
    let credited = (0..100).any(|_| {
        let left = clock::now();
        outbox.push(receiver.local_addr(), None, 0, b"cell");
        sender.send(&mut outbox);
        std::thread::sleep(LATE);
        assert!(receiver.receive(&mut inbox, PATIENCE).unwrap());
        let reading = arrivals.read();
        let arrived = reading.arrival(&inbox.datagrams().next().unwrap());
        assert!(left.raw_ns <= arrived.raw_ns && left.boot_ns <= arrived.boot_ns);
        reading.now.at_least_since(arrived) > LATE / 2
    });
    assert!(credited);
}

#[test]
fn a_socket_bound_everywhere_answers_ipv4_from_the_address_that_was_called() {
    let (caller, called) = (loopback(), Socket::bind_everywhere(0).unwrap());
    let address = ([127, 3, 2, 1], called.local_addr().port()).into();
    let (mut inbox, mut outbox) = (Inbox::default(), Outbox::default());
    outbox.push(address, None, 0, b"call");
    caller.send(&mut outbox);
    called.receive(&mut inbox, PATIENCE).unwrap();
    inbox.datagrams().for_each(|call| (0..2).for_each(|_| outbox.push(call.peer, call.local, 0, b"answer")));
    called.send(&mut outbox);
    caller.receive(&mut inbox, PATIENCE).unwrap();
    assert_eq!(inbox.datagrams().next().map(|answer| (answer.peer, answer.bytes.len())), Some((address, 6)));
}
