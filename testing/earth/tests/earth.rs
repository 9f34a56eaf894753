//! Real sockets behind a real Earth, on a line where a degree of longitude takes a millisecond.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};

use alibi_earth::{EXTRA_COPY, Earth, Node, NodeId, Physics, Place, SPOILED, Settings, TAG_BITS, Way};
use alibi_net::udp::{Inbox, Outbox, Socket};
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity};

const PATIENCE: Duration = Duration::from_secs(10);
const NODES: u8 = 5;

struct Line;

impl Physics for Line {
    fn way(&self, (_, from): (NodeId, Place), (_, to): (NodeId, Place)) -> Way {
        Way { delay_ns: self.straight_ns(from, to), jitter_ns: 50_000.0, ..Way::default() }
    }

    fn straight_ns(&self, from: Place, to: Place) -> u64 {
        ((from[1] - to[1]).abs() * 1e6) as u64
    }
}

/// A client, three relays and an endpoint, a degree apart, taking turns on the hosts.
struct Lab {
    earths: Vec<Earth>,
    sockets: Vec<Socket>,
}

fn address(last: u8) -> Ipv4Addr {
    Ipv4Addr::new(127, 0, 9, last)
}

/// Nobody else takes it or the next, which further workers use.
/// The address is this process's own, and the kernel hands out no port so low.
fn free_port() -> SocketAddrV4 {
    static NEXT: AtomicU16 = AtomicU16::new(15_000);
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    SocketAddrV4::new(Ipv4Addr::new(127, 128 | high, middle, low), NEXT.fetch_add(64, Ordering::Relaxed))
}

impl Lab {
    fn start(count: usize) -> Self {
        Self::polling_on(&[], count)
    }

    fn polling_on(cores: &[usize], count: usize) -> Self {
        let hosts: Vec<SocketAddr> = (0..count).filter(|_| count > 1).map(|_| free_port().into()).collect();
        let node = |n: u8| {
            let capacity = (1..=3).contains(&n).then_some(1e6);
            Node::new(usize::from(n) % count, vec![address(n), address(n + NODES)], [0.0, n.into()], capacity)
        };
        let earth = |host| {
            let settings =
                Settings { address: free_port(), cores: cores.to_vec(), seed: 1, hosts: hosts.clone(), host };
            Earth::start(settings, (0..NODES).map(node).collect(), Arc::new(Line)).unwrap()
        };
        let earths: Vec<_> = (0..count).map(earth).collect();
        let bind =
            |n: u8| Socket::bind_behind((address(n), 0).into(), Some(earths[usize::from(n) % count].seam(n.into())));
        Self { sockets: (0..NODES).map(|n| bind(n).unwrap()).collect(), earths }
    }

    fn send(&self, from: usize, to: SocketAddr, tag: u64) {
        let mut outbox = Outbox::default();
        outbox.push(to, None, tag, b"cell");
        self.sockets[from].send(&mut outbox);
    }

    /// Sends one packet, and returns the tag that it arrives with.
    fn hop(&self, from: usize, to: usize, tag: u64, patience: Duration) -> Option<u64> {
        self.send(from, self.sockets[to].local_addr(), tag);
        let mut inbox = Inbox::default();
        self.sockets[to].receive(&mut inbox, Some(patience)).unwrap();
        let datagram = inbox.datagrams().next()?;
        assert_eq!((datagram.peer, &*datagram.bytes), (self.sockets[from].local_addr(), &b"cell"[..]));
        Some(datagram.tag)
    }

    /// Passes one packet along a path as relays do, and returns the tag that it ends with.
    fn along(&self, tag: u64, path: &[usize]) -> u64 {
        path.windows(2).fold(tag, |tag, pair| self.hop(pair[0], pair[1], tag, PATIENCE).unwrap())
    }

    fn round_trip(&self, tag: u64) -> Duration {
        let start = Instant::now();
        assert_eq!(self.along(tag, &[0, 1, 2, 3, 4, 3, 2, 1, 0]) % (1 << TAG_BITS), tag);
        start.elapsed()
    }

    fn place(&self, node: NodeId, longitude: f64) {
        self.earths.iter().for_each(|earth| earth.node(node).go([0.0, longitude], alibi_net::clock::raw_ns()));
    }

    fn longitudes(&self, tag: u64) -> Vec<Vec<Vec<f64>>> {
        self.longitudes_if_replied(tag, None)
    }

    fn longitudes_if_replied(&self, tag: u64, replied_ns: Option<u64>) -> Vec<Vec<Vec<f64>>> {
        let route = |route: &Vec<Place>| route.iter().map(|place| place[1]).collect();
        self.earths[0]
            .take_trail(tag, replied_ns)
            .legs(&[0, 1, 2, 3, 4])
            .iter()
            .map(|leg| leg.iter().map(route).collect())
            .collect()
    }
}

#[test]
fn a_round_trip_is_never_early_and_its_client_s_host_knows_its_routes() {
    for hosts in [1, 3] {
        let lab = Lab::start(hosts);
        assert!((1..20).all(|tag| lab.round_trip(tag) >= Duration::from_millis(8)));
        assert_eq!(lab.longitudes(7), [[[0.0, 1.0]], [[1.0, 2.0]], [[2.0, 3.0]], [[3.0, 4.0]]]);
    }
}

#[test]
fn polling_workers_seat_relays_on_their_cores_and_hand_packets_to_each_other_in_time() {
    let cores_of = |process| {
        let allowed = sched_getaffinity(process).unwrap();
        (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect::<Vec<_>>()
    };
    let cores: Vec<_> = cores_of(None).into_iter().cycle().take(2).collect();
    for hosts in [1, 2] {
        let lab = Lab::polling_on(&cores, hosts);
        for relay in 1..=3 {
            let mut stand_in = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
            lab.earths[relay as usize % hosts].seat(relay, &stand_in);
            let start = Instant::now();
            while !matches!(cores_of(Some(Pid::from_child(&stand_in)))[..], [core] if cores.contains(&core)) {
                assert!(start.elapsed() < PATIENCE);
                std::thread::sleep(Duration::from_millis(1));
            }
            stand_in.wait().unwrap();
        }
        assert!((1..8).all(|tag| lab.round_trip(tag) >= Duration::from_millis(8)));
        assert_eq!(lab.longitudes(7), [[[0.0, 1.0]], [[1.0, 2.0]], [[2.0, 3.0]], [[3.0, 4.0]]]);
    }
}

#[test]
fn a_twin_answers_from_the_nearer_place_but_pays_for_the_way_between() {
    let lab = Lab::start(1);
    lab.earths[0].node(0).go([0.0, -20.0], alibi_net::clock::raw_ns());
    lab.earths[0].node(1).set_twin(Some([0.0, -19.0]), alibi_net::clock::raw_ns());
    assert!(lab.round_trip(0) >= Duration::from_millis(48), "even with no payload");
    lab.round_trip(1);
    assert_eq!(lab.longitudes(1)[..2], [vec![vec![-20.0, -19.0]], vec![vec![-19.0, 1.0, 2.0]]]);
}

#[test]
fn of_a_cell_and_its_copy_the_first_to_arrive_intact_is_the_payload() {
    for hosts in [1, 3] {
        let lab = Lab::start(hosts);
        // The first goes straight and the second by way of 9 degrees. The first's flags, the second's, and who counts.
        let cases = [(0, EXTRA_COPY, false), (EXTRA_COPY, 0, false), (SPOILED, EXTRA_COPY, true)];
        for (trip, (first, second, detoured)) in (1..).zip(cases) {
            lab.place(2, 2.0);
            let held = lab.along(trip, &[4, 3]);
            lab.along(held | first, &[3, 2, 1, 0]);
            lab.place(2, 9.0);
            lab.along(held | second, &[3, 2, 1, 0]);
            assert_eq!(lab.longitudes(trip)[2], [[if detoured { 9.0 } else { 2.0 }, 3.0]]);
        }
    }
}

#[test]
fn a_cell_that_the_end_declines_gives_way_to_its_copy_but_is_judged_if_it_has_none() {
    for (copied, judged) in [(true, 2.0), (false, 9.0)] {
        let (lab, mut inbox, mut outbox) = (Lab::start(1), Inbox::default(), Outbox::default());
        let held = lab.along(5, &[4, 3]);
        lab.place(2, 9.0);
        lab.send(1, lab.sockets[0].local_addr(), lab.along(held, &[3, 2, 1]));
        assert!(lab.sockets[0].receive(&mut inbox, Some(PATIENCE)).unwrap());
        inbox.datagrams().for_each(|datagram| outbox.decline(&datagram));
        lab.sockets[0].send(&mut outbox);
        lab.earths[0].catch_up().unwrap();
        lab.place(2, 2.0);
        if copied {
            lab.along(held | EXTRA_COPY, &[3, 2, 1, 0]);
        }
        assert_eq!(lab.longitudes(5)[2], [[judged, 3.0]]);
    }
}

/// The end says that it declined the request, yet answers before any other has come.
#[test]
fn a_detoured_cell_is_judged_although_the_end_that_took_it_says_that_it_did_not() {
    let (lab, mut inbox, mut outbox) = (Lab::start(1), Inbox::default(), Outbox::default());
    let held = lab.along(5, &[0, 1]);
    lab.place(2, 9.0);
    lab.send(3, lab.sockets[4].local_addr(), lab.along(held, &[1, 2, 3]));
    assert!(lab.sockets[4].receive(&mut inbox, Some(PATIENCE)).unwrap());
    inbox.datagrams().for_each(|datagram| outbox.decline(&datagram));
    lab.sockets[4].send(&mut outbox);
    lab.earths[0].catch_up().unwrap();
    lab.place(2, 2.0);
    lab.along(5, &[4, 3, 2, 1, 0]);
    lab.along(held | EXTRA_COPY, &[1, 2, 3, 4]);
    let judged = lab.longitudes(5)[2].concat();
    assert!(judged.contains(&2.0), "{judged:?}");
    assert!(judged.contains(&9.0), "the end's word is taken, and the copy's way is judged");
}

#[test]
fn an_end_is_believed_only_if_it_waited_for_the_copy() {
    let (request, reply) = ([0, 1, 2, 3, 4], [4, 3, 2, 1, 0]);
    for (hosts, way, waits) in [(1, reply, false), (1, reply, true), (3, reply, false), (3, request, true)] {
        let (lab, mut inbox, mut outbox) = (Lab::start(hosts), Inbox::default(), Outbox::default());
        let held = lab.along(if way == reply { lab.along(5, &request) } else { 5 }, &way[..2]);
        lab.place(2, 9.0);
        lab.send(way[3], lab.sockets[way[4]].local_addr(), lab.along(held, &way[1..4]));
        assert!(lab.sockets[way[4]].receive(&mut inbox, Some(PATIENCE)).unwrap());
        let declined_ns = alibi_net::clock::raw_ns();
        inbox.datagrams().for_each(|datagram| outbox.decline(&datagram));
        lab.sockets[way[4]].send(&mut outbox);
        lab.earths[way[4] % hosts].catch_up().unwrap();
        lab.place(2, 2.0);
        lab.along(held | EXTRA_COPY, &way[1..]);
        if way == request {
            lab.along(5, &reply);
        }
        let replied_ns = if waits { alibi_net::clock::raw_ns() } else { declined_ns };
        let judged = lab.longitudes_if_replied(5, Some(replied_ns))[2].concat();
        assert_eq!([2.0, 9.0].map(|it| judged.contains(&it)), [true, !waits], "{hosts} {way:?}");
    }
}

#[test]
fn a_copy_of_one_cell_hides_nothing_of_another() {
    for hosts in [1, 3] {
        let lab = Lab::start(hosts);
        let cells = [(); 3].map(|()| lab.along(5, &[4, 3]));
        lab.along(cells[0] | EXTRA_COPY, &[3, 2, 1, 0]);
        // The second cell arrives, the first one's original is late, and the third is lost on its way.
        for (cell, longitude, path) in [(1, 2.5, &[3, 2, 1, 0][..]), (0, 2.25, &[3, 2, 1, 0]), (2, 2.75, &[3, 2])] {
            lab.place(2, longitude);
            lab.along(cells[cell], path);
        }
        assert_eq!(lab.longitudes(5)[2], [[2.0, 3.0], [2.5, 3.0], [2.75, 3.0]]);
    }
}

#[test]
fn a_spoiled_cell_with_no_copy_is_judged_by_the_way_that_it_took() {
    let lab = Lab::start(1);
    lab.along(lab.along(5, &[0, 1]) | SPOILED, &[1, 3, 4]);
    assert_eq!(lab.longitudes(5), [vec![vec![0.0, 1.0]], vec![vec![1.0, 3.0]], vec![], vec![vec![3.0, 4.0]]]);
}

#[test]
fn an_untagged_answer_from_a_relay_that_has_moved_does_not_beat_light() {
    for (twin, tag) in [(false, 0), (false, 5), (true, 5)] {
        let (lab, relay) = (Lab::start(1), [0.0, 1.0]);
        lab.place(1, 100.0);
        let start = Instant::now();
        lab.send(0, lab.sockets[1].local_addr(), tag);
        lab.earths[0].catch_up().unwrap();
        if twin {
            lab.earths[0].node(1).set_twin(Some(relay), alibi_net::clock::raw_ns())
        } else {
            lab.earths[0].node(1).go(relay, alibi_net::clock::raw_ns())
        };
        assert!(lab.sockets[1].receive(&mut Inbox::default(), Some(PATIENCE)).unwrap());
        lab.hop(1, 0, 0, PATIENCE).unwrap();
        assert!(start.elapsed() >= Duration::from_millis(200));
    }
}

#[test]
fn packets_are_lost_across_a_cut_and_to_an_old_address() {
    let (lab, brief) = (Lab::start(1), Duration::from_millis(100));
    lab.earths[0].node(1).cut(None, true);
    assert!(lab.hop(1, 0, 0, brief).is_none() && lab.hop(0, 1, 0, PATIENCE).is_some());
    lab.earths[0].node(0).travel([0.0, 2.0]);
    assert!(lab.hop(2, 0, 0, brief).is_none());
}

#[test]
fn a_group_behind_the_seam_gets_each_peer_on_its_own_socket() {
    let lab = Lab::start(1);
    let group = Socket::bind_group_behind((address(4), 0).into(), 4, Some(lab.earths[0].seam(4))).unwrap();
    let mut inbox = Inbox::default();
    for peer in (0..4).cycle().take(12) {
        lab.send(peer, group[0].local_addr(), 0);
        assert!(group[peer].receive(&mut inbox, Some(PATIENCE)).unwrap());
        assert_eq!(inbox.datagrams().next().unwrap().peer, lab.sockets[peer].local_addr());
    }
}

#[test]
fn a_packet_sent_before_a_move_leaves_from_the_old_place() {
    let lab = Lab::start(1);
    for tag in 1..200 {
        lab.earths[0].node(4).go([0.0, 4.0], alibi_net::clock::raw_ns());
        lab.send(4, lab.sockets[3].local_addr(), tag);
        lab.earths[0].catch_up().unwrap();
        lab.earths[0].node(4).go([0.0, 5.0], alibi_net::clock::raw_ns());
        assert!(lab.sockets[3].receive(&mut Inbox::default(), Some(PATIENCE)).unwrap());
        assert_eq!(lab.longitudes(tag)[3], [[3.0, 4.0]]);
    }
}
