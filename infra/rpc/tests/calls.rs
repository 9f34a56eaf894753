//! Calls between real nodes on loopback.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use alibi_base::{Identity, Peer, PublicKey};
use alibi_rpc::{Call, Error, Node};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

const PATIENCE: Duration = Duration::from_secs(30);

/// Asks for so many bytes.
#[derive(Serialize, Deserialize)]
struct Fill(usize);

impl Call for Fill {
    const NAME: &'static str = "test.fill";
    const MAX_REQUEST: usize = 16;
    const MAX_REPLY: usize = 40 << 20;
    type Reply = (PublicKey, ByteBuf);
}

/// Any bytes at all under `Fill`'s name.
#[derive(Serialize, Deserialize)]
struct Junk(ByteBuf);

impl Call for Junk {
    const NAME: &'static str = Fill::NAME;
    const MAX_REQUEST: usize = usize::MAX;
    type Reply = ();
}

#[derive(Serialize, Deserialize)]
struct Poll;

impl Call for Poll {
    const NAME: &'static str = "test.poll";
    type Reply = ();
}

fn node(seed: u8) -> Node {
    Node::bind(&Identity::from_seed([seed; 32]), ([127, 0, 0, 1], 0).into()).unwrap()
}

fn serve_fill(server: &Node, allow: impl Fn(&PublicKey) -> bool + Send + Sync + 'static) {
    server.serve(allow, |caller, Fill(len)| async move { (caller, ByteBuf::from(vec![7; len])) });
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_reply_arrives_and_the_handler_knows_the_caller() {
    let (server, client) = (node(1), node(2));
    serve_fill(&server, |_| true);
    let (caller, bytes) = client.call(server.peer(), &Fill(30 << 20), PATIENCE).await.unwrap();
    assert_eq!(caller, client.peer().key);
    assert!(bytes == vec![7; 30 << 20]);
}

#[tokio::test]
async fn a_stranger_is_served_only_if_an_inquiry_finds_that_she_may_call() {
    let [server, welcome, unwanted, unknown] = [1, 2, 3, 4].map(node);
    let (found, hers, unanswered) = (Arc::new(AtomicBool::new(false)), welcome.peer().key, unknown.peer().key);
    let is_found = found.clone();
    serve_fill(&server, move |key| *key == hers && is_found.load(Ordering::SeqCst));
    let finding = found.clone();
    server.inquire_about_strangers(move |key| {
        finding.fetch_or(key == hers, Ordering::SeqCst);
        std::future::ready(key != unanswered)
    });
    let refusal = async |caller: &Node| caller.call(server.peer(), &Fill(1), PATIENCE).await.err();
    assert_eq!([refusal(&unwanted).await, refusal(&unknown).await], [Some(Error::Denied), Some(Error::NotReady)]);
    // The second time, the node has forgotten her while her connection is open.
    for _ in 0..2 {
        assert_eq!(refusal(&welcome).await, None);
        assert!(found.swap(false, Ordering::SeqCst));
    }
}

#[tokio::test]
async fn a_call_is_passed_on_as_its_callers_but_only_among_fellows_and_past_both_gates() {
    let [server, helper, stranger, client, unwanted] = [1, 2, 3, 4, 5].map(node);
    let (to, fellow, refused) = (server.peer(), helper.peer(), unwanted.peer().key);
    serve_fill(&server, move |key| *key != refused);
    server.pass_on_among(move |key| (*key == fellow.key).then_some(fellow));
    for between in [&helper, &stranger] {
        serve_fill(between, |_| true);
        between.pass_on_among(move |key| (*key == to.key).then_some(to));
    }
    let through = async |caller: &Node, between: &Node, key| {
        caller.call_through(between.peer(), key, &Fill(1), PATIENCE).await.map(|(caller, _)| caller)
    };
    assert_eq!(through(&client, &helper, to.key).await, Ok(client.peer().key));
    assert_eq!(through(&unwanted, &helper, to.key).await, Err(Error::Denied));
    assert_eq!(through(&client, &stranger, to.key).await, Err(Error::Denied));
    assert_eq!(through(&client, &helper, stranger.peer().key).await, Err(Error::NotReady));
    let long = Junk(ByteBuf::from(vec![0; 400]));
    assert_eq!(client.call_through(fellow, to.key, &long, PATIENCE).await, Err(Error::TooLarge));
}

#[tokio::test]
async fn bad_calls_are_refused_with_their_cause() {
    let (server, client) = (node(1), node(2));
    serve_fill(&server, |_| true);
    let to = server.peer();
    assert_eq!(client.call(to, &Poll, PATIENCE).await, Err(Error::UnknownCall));
    assert_eq!(client.call(to, &Junk(vec![0; 50 << 20].into()), PATIENCE).await, Err(Error::TooLarge));
    assert_eq!(client.call(to, &Junk(vec![0; 5].into()), PATIENCE).await, Err(Error::Malformed));
    assert_eq!(client.call(to, &Fill(41 << 20), PATIENCE).await, Err(Error::TooLarge));
    let impostor = Peer { key: node(3).peer().key, ..to };
    assert_eq!(client.call(impostor, &Fill(1), PATIENCE).await, Err(Error::WrongKey));
}

#[tokio::test]
async fn a_key_is_checked_at_the_handshake_and_at_every_call() {
    let (server, client) = (node(1), node(2));
    let allowed = Arc::new(AtomicBool::new(false));
    let gate = allowed.clone();
    serve_fill(&server, move |_| gate.load(Ordering::Relaxed));
    server.serve_admitted(|_, Poll| async {});
    for (allow, expected) in [(false, Err(Error::Denied)), (true, Ok(())), (false, Err(Error::Denied))] {
        allowed.store(allow, Ordering::Relaxed);
        assert_eq!(client.call(server.peer(), &Fill(1), PATIENCE).await.map(drop), expected);
        assert_eq!(client.call(server.peer(), &Poll, PATIENCE).await, expected);
    }
}

#[tokio::test]
async fn a_node_that_is_not_ready_refuses_a_key_without_denying_it() {
    let (server, client) = (node(1), node(2));
    let (allowed, ready) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicBool::new(false)));
    let (gate, readiness) = (allowed.clone(), ready.clone());
    serve_fill(&server, move |_| gate.load(Ordering::Relaxed));
    server.ready_when(move || readiness.load(Ordering::Relaxed));
    // The first round is refused at the handshake, and the second at the call.
    let round = [(false, false, Err(Error::NotReady)), (false, true, Err(Error::Denied)), (true, false, Ok(()))];
    for (allow, is_ready, expected) in round.iter().cycle().take(2 * round.len()) {
        allowed.store(*allow, Ordering::Relaxed);
        ready.store(*is_ready, Ordering::Relaxed);
        assert_eq!(client.call(server.peer(), &Fill(1), PATIENCE).await.map(drop), *expected);
    }
}

#[tokio::test]
async fn a_long_poll_is_dropped_when_its_caller_gives_up() {
    let (server, client) = (node(1), node(2));
    let (started, mut polls) = tokio::sync::mpsc::unbounded_channel();
    server.serve(
        |_| true,
        move |_, Poll| {
            let (alive, dropped) = tokio::sync::oneshot::channel::<()>();
            started.send(dropped).unwrap();
            async move {
                let _alive = alive;
                std::future::pending().await
            }
        },
    );
    let dropped = tokio::select! {
        reply = client.call(server.peer(), &Poll, PATIENCE) => panic!("{reply:?}"),
        dropped = polls.recv() => dropped.unwrap(),
    };
    assert!(tokio::time::timeout(PATIENCE, dropped).await.unwrap().is_err());
}

#[test]
fn a_restarted_peer_resets_the_old_connection() {
    let start = |address| {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let server = runtime.block_on(async { Node::bind(&Identity::from_seed([1; 32]), address).unwrap() });
        serve_fill(&server, |_| true);
        (runtime, server)
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { node(2) });
    let (first, server) = start(([127, 0, 0, 1], 0).into());
    let to = server.peer();
    let call = || runtime.block_on(client.call(to, &Fill(1), PATIENCE)).map(drop);
    assert_eq!(call(), Ok(()));
    // With its runtime gone first, the server can say no goodbye.
    drop(first);
    drop(server);
    let _second = start(to.address);
    let next = call();
    assert!(next == Ok(()) || next == Err(Error::Unreachable("reset by peer".into())), "{next:?}");
    assert_eq!(call(), Ok(()));
}

#[tokio::test]
async fn only_the_named_callers_may_have_many_calls_under_way() {
    let server = Node::bind_for(&Identity::from_seed([1; 32]), ([127, 0, 0, 1], 0).into(), 2).unwrap();
    let ((quiet, busy), (started, mut polls)) = ((node(2), node(3)), tokio::sync::mpsc::unbounded_channel());
    let busy_key = busy.peer().key;
    server.allow_many_calls(move |key| *key == busy_key);
    server.serve(
        |_| true,
        move |caller, Poll| {
            started.send(caller).unwrap();
            std::future::pending()
        },
    );
    for caller in [&quiet, &busy].repeat(100) {
        let (caller, peer) = (caller.clone(), server.peer());
        tokio::spawn(async move { caller.call(peer, &Poll, PATIENCE).await });
    }
    let mut from_busy = 0;
    for _ in 0..102 {
        from_busy += u32::from(tokio::time::timeout(PATIENCE, polls.recv()).await.unwrap() == Some(busy_key));
    }
    assert_eq!(from_busy, 100);
    assert!(tokio::time::timeout(Duration::from_millis(100), polls.recv()).await.is_err());
}

#[tokio::test]
async fn a_key_is_still_connected_once_a_later_connection_of_its_own_has_ended() {
    let (server, original, copy) = (node(1), node(2), node(2));
    serve_fill(&server, |_| true);
    for caller in [&original, &copy] {
        caller.call(server.peer(), &Fill(1), PATIENCE).await.unwrap();
    }
    let last = copy.peer();
    copy.close();
    while server.connected(last.key) == Some(last) {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(server.connected(last.key), Some(original.peer()));
}

#[tokio::test]
async fn a_port_that_is_only_for_calling_sends_no_trains() {
    let segments = |address: &str| alibi_net::quic::bind(address.parse().unwrap()).unwrap().max_transmit_segments();
    assert!(segments("0.0.0.0:0") == 1 && segments("127.0.0.1:0") > 1);
}

#[tokio::test]
async fn nor_does_one_that_could_not_bind_its_address() {
    assert_eq!(alibi_net::quic::bind("192.0.2.1:0".parse().unwrap()).unwrap().max_transmit_segments(), 1);
}

#[tokio::test]
async fn a_download_times_out_only_once_its_line_brings_nothing() {
    let (server, client, patience) = (node(1), node(2), Duration::from_secs(2));
    serve_fill(&server, |_| true);
    server.serve(|_| true, |_, Poll| std::future::pending());
    let fill = async || client.call(server.peer(), &Fill(1), PATIENCE).await.unwrap();
    fill().await;
    let mut download = std::pin::pin!(client.download(server.peer(), &Poll, patience));
    for _ in 0..80 {
        assert!(tokio::time::timeout(patience / 40, &mut download).await.is_err(), "it has ended behind others");
        fill().await;
    }
    assert_eq!(download.await, Err(Error::TimedOut));
}
