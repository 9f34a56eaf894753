//! The TCP service behind each endpoint. Its reply follows from every byte of the request, so a client can check it.

use std::hash::BuildHasher;
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use alibi_protocol::service::MAX_BODY_BYTES;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

/// The name under which endpoints list it.
pub const SERVICE: &str = "echo";
/// Starts a request that names its reply's length. No text starts with this byte.
const SIZED: u8 = 0xff;

/// A request that differs for each `seed`. It is never shorter than the three bytes that name the reply's length.
pub fn request(seed: u64, request_bytes: u32, reply_bytes: u32) -> Vec<u8> {
    let mut request = noise(seed, (request_bytes as usize).clamp(3, MAX_BODY_BYTES));
    let [high, low] = ((reply_bytes as usize).min(MAX_BODY_BYTES) as u16).to_be_bytes();
    request[..3].copy_from_slice(&[SIZED, high, low]);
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

/// Serves the framed protocol for as long as this process lives. Each reply leaves `service_time` after its request
/// came, however many are waiting.
pub fn start(address: SocketAddr, service_time: Duration, served: Arc<AtomicU64>) -> io::Result<()> {
    let listener = TcpListener::bind(address)?;
    let accept = move || {
        for stream in listener.incoming().flatten() {
            // A connection ends in an error whenever its endpoint is killed.
            let served = served.clone();
            thread::spawn(move || drop(converse(&stream, service_time, &served)));
        }
    };
    thread::Builder::new().name("echo".into()).spawn(accept).map(drop)
}

fn converse(stream: &TcpStream, service_time: Duration, served: &AtomicU64) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let (mut reader, mut writer) = (BufReader::with_capacity(1 << 16, stream), BufWriter::new(stream));
    if service_time.is_zero() {
        loop {
            writer.write_all(&next_reply(&mut reader, served)?)?;
            if reader.buffer().is_empty() {
                writer.flush()?;
            }
        }
    }
    thread::scope(|scope| {
        let (sender, replies) = mpsc::channel();
        scope.spawn(move || write_when_due(&replies, writer));
        loop {
            let reply = next_reply(&mut reader, served)?;
            sender.send((Instant::now() + service_time, reply)).map_err(io::Error::other)?;
        }
    })
}

fn write_when_due(replies: &mpsc::Receiver<(Instant, Vec<u8>)>, mut writer: impl Write) -> io::Result<()> {
    while let Ok(first) = replies.recv() {
        for (due, reply) in std::iter::once(first).chain(replies.try_iter()) {
            if due > Instant::now() {
                writer.flush()?;
                thread::sleep(due.saturating_duration_since(Instant::now()));
            }
            writer.write_all(&reply)?;
        }
        writer.flush()?;
    }
    Ok(())
}

/// Reads one request's frame, and returns its reply's.
fn next_reply(reader: &mut impl Read, served: &AtomicU64) -> io::Result<Vec<u8>> {
    let (mut id, mut length) = ([0; 8], [0; 4]);
    reader.read_exact(&mut id)?;
    reader.read_exact(&mut length)?;
    let length = Some(u32::from_be_bytes(length) as usize).filter(|&length| length <= MAX_BODY_BYTES);
    let mut request = vec![0; length.ok_or(io::ErrorKind::InvalidData)?];
    reader.read_exact(&mut request)?;
    served.fetch_add(1, Ordering::Relaxed);
    let reply = reply(&request);
    Ok([&id[..], &(reply.len() as u32).to_be_bytes(), &reply].concat())
}

#[cfg(test)]
mod tests {
    use super::*;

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
