//! Both halves of a stream, joined by round trips that are lost, repeated, delayed and reordered.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use alibi_base::{Identity, PublicKey};
use alibi_protocol::service::{Exchange, Failure, Reply, Request, Step, Token};
use alibi_stream::{Bell, Carrier, PIECE_BYTES, Program, Stream, Streams};
use parking_lot::Mutex;
use rand::prelude::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone)]
struct Lossy(Arc<Path>);

struct Path {
    streams: Streams,
    client: PublicKey,
    service: SocketAddr,
    loss: f64,
    rng: Mutex<StdRng>,
    nudge: Notify,
    trips: AtomicUsize,
}

impl Lossy {
    fn happens(&self) -> bool {
        self.0.rng.lock().random_bool(self.0.loss)
    }

    async fn travel(&self, longest_ms: u64) {
        let ms = self.0.rng.lock().random_range(0..longest_ms);
        sleep(Duration::from_millis(ms)).await;
    }

    async fn arrive(self, request: Request, within_ms: u64) -> Reply {
        self.travel(within_ms).await;
        let Request::Stream { id, step } = request else { panic!("a stream sent a message") };
        let (Path { streams, client, service, .. }, path) = (&*self.0, self.clone());
        let bell: Bell = Arc::new(move || {
            if !path.happens() {
                path.0.nudge.notify_one();
            }
        });
        let service = *service;
        let connect = async move { TcpStream::connect(service).await.map_err(|_| Failure::Unreachable) };
        let reply = match step {
            Step::Open { .. } => streams.open(*client, id, bell, connect).await.map(Reply::Opened),
            Step::Exchange(exchange) => streams.exchange(*client, id, bell, exchange).await.map(Reply::Slice),
            Step::Close { clean } => {
                streams.close(*client, id, clean);
                Ok(Reply::Done)
            }
        };
        reply.unwrap_or_else(Reply::Failed)
    }
}

impl Carrier for Lossy {
    type Error = ();
    type Turn = ();

    fn piece_bytes(&self) -> usize {
        PIECE_BYTES >> self.0.rng.lock().random_range(0..6)
    }

    async fn turn(&self, _: usize) {}

    fn spare_room(&self, (): &mut ()) -> usize {
        self.piece_bytes()
    }

    async fn call(&self, request: Request) -> Result<Reply, ()> {
        loop {
            self.0.trips.fetch_add(1, Relaxed);
            if self.happens() {
                // It is given up for lost, and arrives long after its repeat.
                tokio::spawn(self.clone().arrive(request.clone(), 100));
                continue;
            }
            let reply = self.clone().arrive(request.clone(), 4).await;
            self.travel(4).await;
            if !self.happens() {
                return Ok(reply);
            }
        }
    }
}

async fn listen() -> (TcpListener, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

/// The program's end and the service's end of one stream, its path and its id.
async fn joined(seed: u64, loss: f64) -> (TcpStream, TcpStream, Lossy, u64) {
    let ((services, service), (proxy, proxy_address)) = (listen().await, listen().await);
    let path = Lossy(Arc::new(Path {
        streams: Streams::new(Handle::current()),
        client: Identity::from_seed([1; 32]).public(),
        service,
        loss,
        rng: Mutex::new(StdRng::seed_from_u64(seed)),
        nudge: Notify::new(),
        trips: AtomicUsize::new(0),
    }));
    let stream = Stream::open(path.clone(), "service", 1).await.unwrap();
    let (program, id) = (TcpStream::connect(proxy_address).await.unwrap(), stream.id());
    let (connection, nudged) = (proxy.accept().await.unwrap().0, path.clone());
    tokio::spawn(async move {
        let clean = stream.carry(Program::new(connection), &nudged.0.nudge).await.is_ok();
        stream.close(clean).await.unwrap();
    });
    (program, services.accept().await.unwrap().0, path, id)
}

/// Writes in uneven bursts, and starts reading only after a while, so that windows fill.
async fn converse(mut end: TcpStream, bytes: &[u8], seed: u64) -> Vec<u8> {
    let (mut rng, (mut reader, mut writer)) = (StdRng::seed_from_u64(seed), end.split());
    let (deaf_for, mut heard) = (Duration::from_millis(rng.random_range(0..1500)), Vec::new());
    let write = async {
        let mut rest = bytes;
        while !rest.is_empty() {
            let count = rest.len().min(1 << rng.random_range(0..21));
            writer.write_all(rest.split_off(..count).unwrap()).await.unwrap();
            sleep(Duration::from_millis(if rng.random_bool(0.02) { 250 } else { 0 })).await;
        }
        writer.shutdown().await.unwrap();
    };
    let read = async {
        sleep(deaf_for).await;
        reader.read_to_end(&mut heard).await.unwrap();
    };
    tokio::join!(write, read);
    heard
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_byte_arrives_once_and_in_order() {
    let sizes = [0, 1, 40_000, 14_000_000];
    let mut cases = tokio::task::JoinSet::new();
    for seed in 0..16 {
        cases.spawn(async move {
            let (mut up, mut down) = (vec![0; sizes[seed % 4]], vec![0; sizes[seed / 4]]);
            let (seed, mut rng) = (seed as u64, StdRng::seed_from_u64(seed as u64));
            rng.fill_bytes(&mut up);
            rng.fill_bytes(&mut down);
            let (program, service, ..) = joined(seed, 0.15).await;
            let heard = tokio::join!(converse(service, &down, seed), converse(program, &up, seed + 100));
            assert!(heard == (up, down), "seed {seed}");
        });
    }
    timeout(PATIENCE, cases.join_all()).await.unwrap();
}

#[tokio::test]
async fn an_idle_stream_makes_no_round_trips_and_still_hears_the_service() {
    let (mut program, mut service, path, _) = joined(0, 0.0).await;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(path.0.trips.load(Relaxed), 1, "the opening");
    service.write_u8(7).await.unwrap();
    assert_eq!(timeout(PATIENCE, program.read_u8()).await.unwrap().unwrap(), 7);
}

#[tokio::test]
async fn a_reset_at_either_end_is_never_taken_for_the_end_of_the_bytes() {
    for service_resets in [false, true] {
        let (program, service, ..) = joined(0, 0.0).await;
        let (resetter, mut other) = if service_resets { (service, program) } else { (program, service) };
        resetter.set_zero_linger().unwrap();
        drop(resetter);
        let read = timeout(PATIENCE, other.read_to_end(&mut Vec::new())).await.unwrap();
        assert_eq!(read.unwrap_err().kind(), ErrorKind::ConnectionReset);
    }
}

#[tokio::test]
async fn a_stream_is_its_own_client_s_until_that_client_is_revoked() {
    let (_program, mut service, path, id) = joined(0, 0.0).await;
    let (streams, stranger) = (&path.0.streams, Identity::from_seed([2; 32]).public());
    let exchange = whole_request(open(streams, path.0.client, id, path.0.service).await.unwrap());
    assert_eq!(streams.exchange(stranger, id, Arc::new(|| ()), exchange).await, Err(Failure::StreamGone));
    streams.retain(|client| *client == stranger);
    assert_eq!(timeout(PATIENCE, service.read_u8()).await.unwrap().unwrap_err().kind(), ErrorKind::ConnectionReset);
}

async fn open(streams: &Streams, client: PublicKey, id: u64, service: SocketAddr) -> Result<Token, Failure> {
    let connect = async move { Ok(TcpStream::connect(service).await.unwrap()) };
    streams.open(client, id, Arc::new(|| ()), connect).await
}

fn whole_request(token: Token) -> Exchange {
    Exchange { token, number: 0, floor: 0, consumed: 0, offset: 0, bytes: b"pay".to_vec(), last: true, room: 100 }
}

#[tokio::test]
async fn a_request_reaches_only_the_connection_that_its_stream_was_opened_on() {
    let ((services, service), client) = (listen().await, Identity::from_seed([1; 32]).public());
    let [first, second] = [(); 2].map(|()| Streams::new(Handle::current()));
    open(&first, client, 7, service).await.unwrap();
    let mut unwanted = services.accept().await.unwrap().0;
    let request = whole_request(open(&second, client, 7, service).await.unwrap());
    assert_eq!(first.exchange(client, 7, Arc::new(|| ()), request.clone()).await, Err(Failure::StreamGone));
    assert!(second.exchange(client, 7, Arc::new(|| ()), request).await.is_ok());
    first.close(client, 7, true);
    assert_eq!(timeout(PATIENCE, unwanted.read_u8()).await.unwrap().unwrap_err().kind(), ErrorKind::ConnectionReset);
}

#[tokio::test]
async fn an_opening_that_comes_after_its_stream_has_closed_connects_nowhere() {
    let ((services, service), client) = (listen().await, Identity::from_seed([1; 32]).public());
    let streams = Streams::new(Handle::current());
    open(&streams, client, 7, service).await.unwrap();
    streams.close(client, 7, false);
    services.accept().await.unwrap().0.read_u8().await.unwrap_err();
    assert_eq!(open(&streams, client, 7, service).await, Err(Failure::StreamGone));
}

#[tokio::test]
async fn a_program_that_has_gone_is_not_waited_for_with_a_silent_service() {
    let (mut program, mut service, path, _) = joined(0, 0.0).await;
    let mut heard = Vec::new();
    program.write_all(b"request").await.and(program.shutdown().await).unwrap();
    service.read_to_end(&mut heard).await.unwrap();
    // One that only awaits its answer stays.
    sleep(Duration::from_millis(300)).await;
    service.write_u8(7).await.unwrap();
    assert_eq!((program.read_u8().await.unwrap(), &heard[..]), (7, &b"request"[..]));

    // This brings the reset at once that a probe would get a minute after a close.
    program.set_zero_linger().unwrap();
    drop(program);
    // It has 2 s in short steps, since a stall would use up one long wait.
    for _ in 0..200 {
        sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(Arc::strong_count(&path.0), 1, "the stream is kept");
}

/// Waits until both halves have forgotten the stream.
async fn let_go(path: &Lossy) {
    while Arc::strong_count(&path.0) > 1 {
        sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn a_program_that_has_only_stopped_writing_is_waited_for_and_one_that_has_closed_is_not() {
    let (mut program, mut service, path, _) = joined(0, 0.0).await;
    program.write_all(b"request").await.and(program.shutdown().await).unwrap();
    sleep(Duration::from_secs(2)).await;
    service.write_u8(7).await.unwrap();
    assert_eq!(program.read_u8().await.unwrap(), 7);
    drop(program);
    timeout(PATIENCE, let_go(&path)).await.unwrap();

    // It can still read all of it, although its first word draws a reset.
    service.write_all(b"hello").await.unwrap();
    let mut heard = Vec::new();
    service.read_to_end(&mut heard).await.unwrap();
    assert_eq!(heard, b"request");
}

#[tokio::test]
async fn the_upload_of_a_program_that_has_gone_is_kept_until_a_busy_service_has_taken_it() {
    let ((mut program, mut service, path, _), upload) = (joined(0, 0.0).await, vec![7; 1_000_000]);
    program.write_all(&upload).await.unwrap();
    drop(program);
    assert!(timeout(Duration::from_secs(3), let_go(&path)).await.is_err());
    service.write_all(b"hello").await.unwrap();
    let mut heard = Vec::new();
    service.read_to_end(&mut heard).await.unwrap();
    assert!(heard == upload, "{} bytes", heard.len());
    timeout(PATIENCE, let_go(&path)).await.unwrap();
}
