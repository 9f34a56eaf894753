//! The TCP service behind each endpoint. Its reply follows from every byte of the request, so a client can check it.

use std::collections::{BTreeSet, VecDeque};
use std::hash::BuildHasher;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::num::NonZero;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use alibi_protocol::service::MAX_BODY_BYTES;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// The name under which endpoints list it.
pub const SERVICE: &str = "echo";
/// Starts a request that names its reply's length. No text starts with this byte.
const SIZED: u8 = 0xff;
/// That byte, the reply's length and the request's tag.
pub const NAMING_BYTES: usize = 11;
/// A frame's id and length.
const HEADER_BYTES: usize = 12;
/// Services share threads, since one busy thread is woken far less often than many quiet ones.
const SERVICES_A_THREAD: usize = 8;
/// Enough for all the round trips that one host can carry.
const MOST_THREADS: usize = 3;
const EVENTS_AT_ONCE: usize = 64;

/// A request that differs for each `tag`. It is never shorter than the bytes that name the reply's length and the tag.
pub fn request(tag: u64, request_bytes: u32, reply_bytes: u32) -> Vec<u8> {
    let mut request = noise(tag, (request_bytes as usize).clamp(NAMING_BYTES, MAX_BODY_BYTES));
    let [high, low] = ((reply_bytes as usize).min(MAX_BODY_BYTES) as u16).to_be_bytes();
    request[..3].copy_from_slice(&[SIZED, high, low]);
    request[3..NAMING_BYTES].copy_from_slice(&tag.to_be_bytes());
    request
}

/// Noise of the named length for a [`request`], and for anything else the request itself.
pub fn reply(request: &[u8]) -> Vec<u8> {
    match *request {
        [SIZED, high, low, ..] => {
            noise(foldhash::quality::FixedState::default().hash_one(request), u16::from_be_bytes([high, low]).into())
        }
        _ => request.to_vec(),
    }
}

fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

/// What all of a host's services have run.
#[derive(Default)]
pub struct Served(Mutex<Runs>);

#[derive(Default)]
struct Runs {
    count: u64,
    /// A bit for each tag, by the tag's other bits.
    tags: foldhash::HashMap<u64, u64>,
    repeated: Vec<u64>,
    gate: Option<Receiver<()>>,
}

impl Served {
    /// Runs a request, and returns the reply.
    pub fn run(&self, request: &[u8]) -> Vec<u8> {
        let reply = reply(request);
        let mut runs = self.0.lock();
        let Runs { count, tags, repeated, gate } = &mut *runs;
        *count += 1;
        if let [SIZED, _, _, rest @ ..] = request
            && let Some(tag) = rest.first_chunk().copied().map(u64::from_be_bytes)
        {
            let (word, bit) = (tags.entry(tag / 64).or_default(), 1 << (tag % 64));
            repeated.extend((*word & bit != 0).then_some(tag));
            *word |= bit;
        }
        if let Some(gate) = gate.take() {
            drop(runs);
            let _opened = gate.recv();
        }
        reply
    }

    /// The next request is counted, and then waits for as long as the result lives.
    pub fn hold_next(&self) -> Sender<()> {
        let (opener, gate) = mpsc::channel();
        self.0.lock().gate = Some(gate);
        opener
    }

    pub fn count(&self) -> u64 {
        self.0.lock().count
    }

    /// The tags of the requests that ran again.
    pub fn repeated(&self) -> Vec<u64> {
        self.0.lock().repeated.clone()
    }
}

/// One thread's services, each with its service time.
struct Server {
    listeners: Vec<(TcpListener, Duration)>,
    /// By key. A listener's key is its index, and connections take the numbers after those.
    connections: foldhash::HashMap<u64, Connection>,
    last_key: u64,
    watched: OwnedFd,
    /// When each connection's next reply is due, with its key.
    alarms: BTreeSet<(Instant, u64)>,
    served: Arc<Served>,
}

struct Connection {
    stream: TcpStream,
    service_time: Duration,
    /// What has been read, and is not yet a whole frame.
    partial: Vec<u8>,
    /// The replies' frames, one after another.
    unwritten: VecDeque<u8>,
    /// When each frame that is still held is due, and its length.
    held: VecDeque<(Instant, usize)>,
    due_bytes: usize,
    awaits: EventFlags,
}

/// Serves the framed protocol at each address, for as long as this process lives. Each reply leaves that address's
/// service time after its request came, however many are waiting.
pub fn start(services: &[(SocketAddr, Duration)], served: &Arc<Served>) -> io::Result<()> {
    let threads = services.len().div_ceil(SERVICES_A_THREAD).min(MOST_THREADS);
    let listen = |&(address, service_time): &(SocketAddr, Duration)| {
        let listener = TcpListener::bind(address)?;
        listener.set_nonblocking(true).map(|()| (listener, service_time))
    };
    for first in 0..threads {
        let listeners = services.iter().skip(first).step_by(threads).map(listen).collect::<io::Result<_>>()?;
        let server = Server::new(listeners, served.clone())?;
        std::thread::Builder::new().name("echo".into()).spawn(|| server.run())?;
    }
    Ok(())
}

impl Server {
    fn new(listeners: Vec<(TcpListener, Duration)>, served: Arc<Served>) -> io::Result<Self> {
        let watched = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        for (key, (listener, _)) in (0..).zip(&listeners) {
            epoll::add(&watched, listener, EventData::new_u64(key), EventFlags::IN)?;
        }
        let (connections, alarms) = Default::default();
        Ok(Self { last_key: listeners.len() as u64, listeners, connections, watched, alarms, served })
    }

    fn run(mut self) {
        rustix::thread::set_current_timer_slack(NonZero::new(1)).expect("any thread may sharpen its timers");
        let (mut buffer, mut events) = (vec![0; 1 << 16], Vec::with_capacity(EVENTS_AT_ONCE));
        loop {
            self.wait(&mut events);
            for epoll::Event { flags, data, .. } in events.drain(..) {
                if let Some((listener, service_time)) = self.listeners.get(data.u64() as usize) {
                    let _gone = Connection::accept(listener, *service_time).and_then(|it| self.add(it));
                } else {
                    self.serve(data.u64(), (flags != EventFlags::OUT).then_some(&mut buffer[..]));
                }
            }
            let now = Instant::now();
            while let Some(&(_, key)) = self.alarms.first().filter(|(due, _)| *due <= now) {
                self.alarms.pop_first();
                self.serve(key, None);
            }
        }
    }

    /// It waits in `poll`, since epoll's own timeout is in whole milliseconds.
    fn wait(&self, events: &mut Vec<epoll::Event>) {
        let until_due = self.alarms.first().map(|(due, _)| due.saturating_duration_since(Instant::now()));
        let timeout = until_due.and_then(|wait| Timespec::try_from(wait).ok());
        if poll(&mut [PollFd::new(&self.watched, PollFlags::IN)], timeout.as_ref()) == Ok(1) {
            let _interrupted = epoll::wait(&self.watched, spare_capacity(events), Some(&Timespec::default()));
        }
    }

    fn add(&mut self, connection: Connection) -> io::Result<()> {
        self.last_key += 1;
        epoll::add(&self.watched, &connection.stream, EventData::new_u64(self.last_key), connection.awaits)?;
        self.connections.insert(self.last_key, connection);
        Ok(())
    }

    /// Reads from a connection if it is given a buffer, and writes what is due.
    fn serve(&mut self, key: u64, buffer: Option<&mut [u8]>) {
        let Some(connection) = self.connections.get_mut(&key) else { return };
        let read = buffer.map_or(Ok(()), |buffer| connection.read(buffer, &self.served));
        // A connection ends in an error whenever its endpoint is killed.
        if read.and_then(|()| connection.write()).is_err() {
            return drop(self.connections.remove(&key));
        }
        self.alarms.extend(connection.held.front().map(|&(due, _)| (due, key)));
        let awaits = if connection.due_bytes > 0 { EventFlags::IN | EventFlags::OUT } else { EventFlags::IN };
        if std::mem::replace(&mut connection.awaits, awaits) != awaits {
            epoll::modify(&self.watched, &connection.stream, EventData::new_u64(key), awaits).expect("it is watched");
        }
    }
}

impl Connection {
    fn accept(listener: &TcpListener, service_time: Duration) -> io::Result<Self> {
        let (stream, _) = listener.accept()?;
        stream.set_nodelay(true)?;
        stream.set_nonblocking(true)?;
        let (partial, unwritten, held) = Default::default();
        Ok(Self { stream, service_time, partial, unwritten, held, due_bytes: 0, awaits: EventFlags::IN })
    }

    fn read(&mut self, buffer: &mut [u8], served: &Served) -> io::Result<()> {
        let count = NonZero::new(self.stream.read(buffer)?).ok_or(io::ErrorKind::UnexpectedEof)?;
        self.partial.extend_from_slice(&buffer[..count.get()]);
        let (mut rest, due) = (&self.partial[..], Instant::now() + self.service_time);
        while let Some((&[id @ .., a, b, c, d], after)) = rest.split_first_chunk::<HEADER_BYTES>() {
            let length = Some(u32::from_be_bytes([a, b, c, d]) as usize).filter(|&length| length <= MAX_BODY_BYTES);
            let Some((request, after)) = after.split_at_checked(length.ok_or(io::ErrorKind::InvalidData)?) else {
                break;
            };
            let reply = served.run(request);
            [&id[..], &(reply.len() as u32).to_be_bytes(), &reply]
                .into_iter()
                .for_each(|part| self.unwritten.extend(part));
            self.held.push_back((due, HEADER_BYTES + reply.len()));
            rest = after;
        }
        self.partial.drain(..self.partial.len() - rest.len());
        Ok(())
    }

    fn write(&mut self) -> io::Result<()> {
        let now = Instant::now();
        while let Some((_, length)) = self.held.pop_front_if(|(due, _)| *due <= now) {
            self.due_bytes += length;
        }
        while self.due_bytes > 0 {
            let (bytes, _) = self.unwritten.as_slices();
            let written = match self.stream.write(&bytes[..self.due_bytes.min(bytes.len())]) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                written => written?,
            };
            self.unwritten.drain(..written);
            self.due_bytes -= written;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn more_replies_than_a_socket_holds_all_come_and_none_before_its_service_time() {
        const REQUESTS: u64 = 400;
        let ([_, high, middle, low], service_time) = (std::process::id().to_be_bytes(), Duration::from_millis(30));
        let address = SocketAddr::from(([127, 128 | high, middle, low], crate::stage::addresses::SERVICE_PORT));
        start(&[(address, service_time)], &Arc::default()).unwrap();
        drop(TcpStream::connect(address).unwrap());

        let frame = |id: u64, body: &[u8]| [&id.to_be_bytes()[..], &(body.len() as u32).to_be_bytes(), body].concat();
        let (mut caller, began) = (TcpStream::connect(address).unwrap(), Instant::now());
        (0..REQUESTS).for_each(|id| caller.write_all(&frame(id, &request(id, 0, u32::MAX))).unwrap());
        for id in 0..REQUESTS {
            let wanted = frame(id, &reply(&request(id, 0, u32::MAX)));
            let mut got = vec![0; wanted.len()];
            caller.read_exact(&mut got).unwrap();
            assert!(got == wanted && began.elapsed() >= service_time);
        }
    }

    #[test]
    fn a_request_that_runs_again_is_noticed_however_short() {
        let served = Served::default();
        [1, 65, 2, 65].into_iter().for_each(|tag| drop(served.run(&request(tag, 0, 0))));
        assert_eq!((served.count(), served.repeated()), (4, vec![65]));
    }

    #[test]
    fn a_reply_has_the_asked_length_and_depends_on_every_byte() {
        let asked = request(1, 40, 300);
        assert_eq!((asked.len(), reply(&asked).len()), (40, 300));
        for index in 0..asked.len() {
            let mut changed = asked.clone();
            changed[index] ^= 1;
            assert_ne!(reply(&changed), reply(&asked));
        }
        assert_eq!(reply(b"hello"), b"hello");
    }
}
