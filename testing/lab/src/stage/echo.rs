//! The TCP service behind each endpoint. Its reply follows from every byte of the request, so a client can check it.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::num::NonZero;
use std::sync::Arc;
use std::time::{Duration, Instant};

use alibi_protocol::service::MAX_BODY_BYTES;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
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
}

impl Served {
    /// Runs a request, and returns the reply.
    pub fn run(&self, request: &[u8]) -> Vec<u8> {
        let reply = reply(request);
        let Runs { count, tags, repeated } = &mut *self.0.lock();
        *count += 1;
        if let [SIZED, _, _, rest @ ..] = request
            && let Some(tag) = rest.first_chunk().copied().map(u64::from_be_bytes)
        {
            let (word, bit) = (tags.entry(tag / 64).or_default(), 1 << (tag % 64));
            repeated.extend((*word & bit != 0).then_some(tag));
            *word |= bit;
        }
        reply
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
    connections: Vec<Connection>,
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
}

/// Serves the framed protocol at each address, for as long as this process lives. Each reply leaves that address's
/// service time after its request came, however many are waiting.
pub fn start(services: &[(SocketAddr, Duration)], served: &Arc<Served>) -> io::Result<()> {
    let threads = services.len().div_ceil(SERVICES_A_THREAD);
    let listen = |&(address, service_time): &(SocketAddr, Duration)| {
        let listener = TcpListener::bind(address)?;
        listener.set_nonblocking(true).map(|()| (listener, service_time))
    };
    for first in 0..threads {
        let listeners = services.iter().skip(first).step_by(threads).map(listen).collect::<io::Result<_>>()?;
        let server = Server { listeners, connections: Vec::new(), served: served.clone() };
        std::thread::Builder::new().name("echo".into()).spawn(|| server.run())?;
    }
    Ok(())
}

impl Server {
    fn run(mut self) {
        rustix::thread::set_current_timer_slack(NonZero::new(1)).expect("any thread may sharpen its timers");
        let mut buffer = vec![0; 1 << 16];
        loop {
            let mut ready = self.wait().into_iter();
            // A connection ends in an error whenever its endpoint is killed.
            self.connections.retain_mut(|connection| {
                let read = if ready.next() == Some(true) { connection.read(&mut buffer, &self.served) } else { Ok(()) };
                read.and_then(|_| connection.write()).is_ok()
            });
            for ((listener, service_time), _) in self.listeners.iter().zip(ready).filter(|(_, ready)| *ready) {
                self.connections.extend(Connection::accept(listener, *service_time));
            }
        }
    }

    /// Returns which connections, and then which listeners, can be read.
    fn wait(&self) -> Vec<bool> {
        let connections = self.connections.iter().map(|connection| {
            let stuck = if connection.due_bytes > 0 { PollFlags::OUT } else { PollFlags::empty() };
            PollFd::new(&connection.stream, PollFlags::IN | stuck)
        });
        let listeners = self.listeners.iter().map(|(listener, _)| PollFd::new(listener, PollFlags::IN));
        let mut sources: Vec<_> = connections.chain(listeners).collect();
        let due = self.connections.iter().filter_map(|connection| connection.held.front()).map(|(due, _)| *due).min();
        let timeout = due.and_then(|due| Timespec::try_from(due.saturating_duration_since(Instant::now())).ok());
        let _interrupted = poll(&mut sources, timeout.as_ref());
        sources.iter().map(|source| !(source.revents() - PollFlags::OUT).is_empty()).collect()
    }
}

impl Connection {
    fn accept(listener: &TcpListener, service_time: Duration) -> io::Result<Self> {
        let (stream, _) = listener.accept()?;
        stream.set_nodelay(true)?;
        stream.set_nonblocking(true)?;
        let (partial, unwritten, held) = Default::default();
        Ok(Self { stream, service_time, partial, unwritten, held, due_bytes: 0 })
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
