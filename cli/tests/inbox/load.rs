//! Senders who speak to an inbox as an endpoint does, and keep what it calls stored.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use alibi_base::{Hash, codec};
use alibi_protocol::upload::{Answer, Ask, MARK, Manifest, PIECE_BYTES, frame, measure};
use rand::prelude::*;

use crate::common::eventually;

const RETRY_GAP: Duration = Duration::from_millis(10);
/// Senders get only so far ahead of a test, or a slow machine would have ever more to refill.
const LEAD: usize = 200;

#[derive(Clone)]
pub struct Item {
    pub path: String,
    pub bytes: Vec<u8>,
}

pub fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    StdRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

pub fn message(address: &str, bytes: Vec<u8>) -> io::Result<Item> {
    let (mut connection, mut reply) = (TcpStream::connect(address)?, String::new());
    connection.write_all(&bytes)?;
    connection.shutdown(Shutdown::Write)?;
    connection.read_to_string(&mut reply)?;
    let path = reply.trim_end().strip_prefix("Stored as ").ok_or(io::ErrorKind::InvalidData)?;
    Ok(Item { path: path.into(), bytes })
}

pub fn file(address: &str, bytes: Vec<u8>) -> io::Result<Item> {
    let (mut connection, (size, sha256)) = (TcpStream::connect(address)?, measure(&bytes[..])?);
    let manifest = Manifest { name: "año 1.bin".into(), size, sha256 };
    connection.set_nodelay(true)?;
    let mut sealer = alibi_stream::keyed::Sealer::new(MARK);
    let mut ask = |ask: Ask| {
        let mut length = [0; 4];
        connection.write_all(&sealer.seal_openly(&frame(&ask))).and_then(|()| connection.read_exact(&mut length))?;
        let mut answer = vec![0; u32::from_be_bytes(length) as usize];
        connection.read_exact(&mut answer).map(|()| codec::decode::<Answer>(&answer).unwrap())
    };
    loop {
        match ask(Ask::Offer { secret: Hash::ZERO, manifest: manifest.clone() })? {
            Answer::Stored(folder) => return Ok(Item { path: manifest.path_in(&folder), bytes }),
            Answer::Checking(_) => {}
            Answer::Missing { pieces, .. } => {
                for index in pieces.into_iter().flatten() {
                    let bytes = bytes.chunks(PIECE_BYTES as usize).nth(index as usize).unwrap().to_vec();
                    ask(Ask::Piece { id: manifest.id(&Hash::ZERO), index, bytes })?;
                }
            }
            other => return Err(io::Error::other(format!("{other:?}"))),
        }
    }
}

#[derive(Default)]
struct Record {
    stored: Vec<Item>,
    failures: Vec<io::Error>,
    is_over: bool,
    /// How many were stored when the test last waited for more.
    awaited: usize,
}

/// Two senders of messages and one of files for each inbox.
pub struct Load {
    record: Arc<Mutex<Record>>,
    senders: Vec<JoinHandle<()>>,
}

impl Load {
    pub fn on(addresses: &[String]) -> Self {
        let record = Arc::<Mutex<Record>>::default();
        let senders = addresses.iter().flat_map(|address| [false, false, true].map(|files| (address.clone(), files)));
        let start = |(sender, (address, files)): (u64, (String, bool))| {
            let record = record.clone();
            thread::spawn(move || {
                for seed in (sender << 32..).take_while(|_| !record.lock().unwrap().is_over) {
                    let is_ahead = |record: &Record| record.stored.len() > record.awaited + LEAD && !record.is_over;
                    while is_ahead(&record.lock().unwrap()) {
                        thread::sleep(RETRY_GAP);
                    }
                    match if files { file(&address, noise(seed, 100_000)) } else { message(&address, noise(seed, 200)) }
                    {
                        Ok(item) => record.lock().unwrap().stored.push(item),
                        Err(error) => record.lock().unwrap().failures.push(error),
                    }
                    thread::sleep(RETRY_GAP);
                }
            })
        };
        Self { senders: (0..).zip(senders).map(start).collect(), record }
    }

    pub fn stored(&self) -> Vec<Item> {
        self.record.lock().unwrap().stored.clone()
    }

    /// Waits until more messages and more files are stored.
    #[track_caller]
    pub fn await_more(&self) {
        let before = self.record.lock().unwrap().stored.len();
        eventually("more to be stored", || {
            let mut record = self.record.lock().unwrap();
            record.awaited = record.stored.len();
            let count = |kind| record.stored[before..].iter().filter(|item| item.path.starts_with(kind)).count();
            (count("messages") >= 10 && count("files") >= 3)
                .then_some(())
                .ok_or(format!("{:?}", record.failures.last()))
        });
    }

    /// Returns what was stored, and why anything was not.
    pub fn end(self) -> (Vec<Item>, Vec<io::Error>) {
        self.record.lock().unwrap().is_over = true;
        self.senders.into_iter().for_each(|sender| sender.join().unwrap());
        let record = std::mem::take(&mut *self.record.lock().unwrap());
        (record.stored, record.failures)
    }
}
