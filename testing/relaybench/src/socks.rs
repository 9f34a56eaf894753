//! TCP streams through a Tor client, one a circuit, and the echo service at their far end.

use std::io::{ErrorKind, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::time::Duration;

use anyhow::ensure;
use rustix::buffer::spare_capacity;
use rustix::event::{Timespec, epoll};

use crate::load::{Circuits, MESSAGE_BYTES, Message};

/// Streams that are waited on together.
struct Polled {
    poll: OwnedFd,
    streams: Vec<TcpStream>,
}

impl Polled {
    fn new() -> anyhow::Result<Self> {
        Ok(Self { poll: epoll::create(epoll::CreateFlags::CLOEXEC)?, streams: Vec::new() })
    }

    fn add(&mut self, stream: TcpStream) -> anyhow::Result<()> {
        stream.set_nodelay(true)?;
        epoll::add(&self.poll, &stream, epoll::EventData::new_u64(self.streams.len() as u64), epoll::EventFlags::IN)?;
        self.streams.push(stream);
        Ok(())
    }

    /// Reads once from each stream that has bytes.
    fn read(
        &mut self,
        timeout: Option<Duration>,
        mut take: impl FnMut(usize, &TcpStream, &[u8]) -> std::io::Result<()>,
    ) -> anyhow::Result<()> {
        let mut events = Vec::with_capacity(self.streams.len());
        epoll::wait(&self.poll, spare_capacity(&mut events), timeout.map(Timespec::try_from).transpose()?.as_ref())?;
        let mut bytes = [0; 8 * MESSAGE_BYTES];
        for index in events.iter().map(|event| event.data.u64() as usize) {
            let length = (&self.streams[index]).read(&mut bytes)?;
            ensure!(length > 0, std::io::Error::from(ErrorKind::UnexpectedEof));
            take(index, &self.streams[index], &bytes[..length])?;
        }
        Ok(())
    }
}

/// Accepts `count` streams and echoes them, on a thread that ends when any of them does.
pub fn start_echo(port: u16, count: usize) -> anyhow::Result<()> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port))?;
    std::thread::spawn(move || -> anyhow::Result<()> {
        let mut polled = Polled::new()?;
        listener.incoming().take(count).try_for_each(|stream| polled.add(stream?))?;
        loop {
            polled.read(None, |_, mut stream, bytes| stream.write_all(bytes))?;
        }
    });
    Ok(())
}

pub struct Streams {
    polled: Polled,
    partial: Vec<Vec<u8>>,
}

impl Streams {
    pub fn connect(proxy_port: u16, echo_port: u16, count: usize) -> anyhow::Result<Self> {
        let mut polled = Polled::new()?;
        for number in 0..count {
            // Tor gives each user name a circuit of its own.
            let (mut stream, user) = (TcpStream::connect((Ipv4Addr::LOCALHOST, proxy_port))?, number.to_string());
            let login = [&[1, user.len() as u8], user.as_bytes(), &[1, b'-']].concat();
            let connect = [&[5, 1, 0, 1], &Ipv4Addr::LOCALHOST.octets()[..], &echo_port.to_be_bytes()].concat();
            for (question, answer_bytes, agreed) in [(&[5, 1, 2][..], 2, 2), (&login, 2, 0), (&connect, 10, 0)] {
                let mut answer = vec![0; answer_bytes];
                stream.write_all(question)?;
                stream.read_exact(&mut answer)?;
                ensure!(answer[1] == agreed, "Tor answered {answer:?} to {question:?}");
            }
            polled.add(stream)?;
        }
        Ok(Self { polled, partial: vec![Vec::new(); count] })
    }
}

impl Circuits for Streams {
    fn count(&self) -> usize {
        self.partial.len()
    }

    fn send(&mut self, circuit: usize, request: &Message) -> anyhow::Result<()> {
        Ok(self.polled.streams[circuit].write_all(request)?)
    }

    fn wait(&mut self, timeout: Duration, replies: &mut Vec<(usize, Message)>) -> anyhow::Result<()> {
        self.polled.read(Some(timeout), |circuit, _, bytes| {
            let partial = &mut self.partial[circuit];
            partial.extend_from_slice(bytes);
            replies.extend(partial.as_chunks().0.iter().map(|reply| (circuit, *reply)));
            partial.drain(..partial.len() / MESSAGE_BYTES * MESSAGE_BYTES);
            Ok(())
        })
    }
}
