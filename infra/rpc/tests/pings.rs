//! What keeping a connection costs, and how soon its end is noticed, on virtual time.

use std::future::pending;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Identity, Peer};
use alibi_rpc::{Call, Error, GetRelease, Node};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::net::UdpSocket;
use tokio::time::{Instant, sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(600);

/// It is never answered, and says that it may be held for so many seconds.
#[derive(Serialize, Deserialize)]
struct Poll(u64);

impl Call for Poll {
    const NAME: &'static str = "test.poll";
    type Reply = ();

    fn held_for(&self) -> Duration {
        Duration::from_secs(self.0)
    }
}

/// It takes one call at a time, so that no ping can be a call.
fn server() -> Node {
    let server = Node::bind_for(&Identity::from_seed([1; 32]), ([127, 0, 0, 1], 0).into(), 1).unwrap();
    server.serve(|_| true, |_, _: Poll| pending());
    server
}

/// A caller, and its way to one of the server's runs, or to none.
struct Rig {
    caller: Node,
    peer: Peer,
    run: Arc<Mutex<Option<SocketAddr>>>,
}

impl Rig {
    async fn to(server: &Node) -> Self {
        // The paused clock leaps to the next timer even if a packet waits, so one is always due in a millisecond.
        tokio::spawn(async {
            loop {
                sleep(Duration::from_millis(1)).await;
            }
        });
        let (caller, way) = (
            Node::bind(&Identity::generate(), ([127, 0, 0, 1], 0).into()).unwrap(),
            UdpSocket::bind("127.0.0.1:0").await.unwrap(),
        );
        let (peer, back) = (Peer { address: way.local_addr().unwrap(), ..server.peer() }, caller.peer().address);
        let run = Arc::new(Mutex::new(Some(server.peer().address)));
        let rig = Self { caller, peer, run: run.clone() };
        tokio::spawn(async move {
            let mut packet = vec![0; 1 << 16];
            while let Ok((length, from)) = way.recv_from(&mut packet).await {
                let to = run.lock().map(|run| if from == back { run } else { back });
                to.into_iter().for_each(|to| _ = way.try_send_to(&packet[..length], to));
            }
        });
        rig.caller.call(peer, &GetRelease, PATIENCE).await.unwrap();
        sleep(Duration::from_secs(3)).await;
        rig
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_connection_and_its_long_poll_last_on_a_packet_in_five_seconds() {
    let server = server();
    let Rig { caller, peer, .. } = Rig::to(&server).await;
    let before = caller.packets()[&peer].sent;
    assert!(timeout(Duration::from_secs(40), caller.call(peer, &Poll(60), PATIENCE)).await.is_err());
    let sent = caller.packets()[&peer].sent - before;
    assert!((7..=12).contains(&sent), "{sent}");
}

#[tokio::test(start_paused = true)]
async fn a_slow_call_lasts_while_its_peer_does_and_fails_soon_after() {
    for (held_s, within_s) in [(0, 5), (60, 10)] {
        let server = server();
        let (Rig { caller, peer, run }, poll) = (Rig::to(&server).await, Poll(held_s));
        let mut call = std::pin::pin!(caller.call(peer, &poll, PATIENCE));
        assert!(timeout(Duration::from_secs(20), &mut call).await.is_err());
        *run.lock() = None;
        let died = Instant::now();
        assert_eq!(call.await, Err(Error::Unreachable("timed out".into())));
        assert!((3..=within_s).contains(&died.elapsed().as_secs()), "{:?}", died.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn the_first_call_after_a_restart_is_answered() {
    let (first, second) = (server(), server());
    let Rig { caller, peer, run } = Rig::to(&first).await;
    *run.lock() = Some(second.peer().address);
    caller.call(peer, &GetRelease, PATIENCE).await.unwrap();
}
