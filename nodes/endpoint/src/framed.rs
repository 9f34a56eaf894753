//! One thread's connection to a framed service. The thread's own loop drives it, so a request costs no task or timer.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::task::{Context, Poll};

use alibi_base::Stamp;
use alibi_protocol::service::{Failure, MAX_BODY_BYTES};
use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use rustix::event::{PollFd, PollFlags};

use crate::connecting;
use crate::services::{MAX_WAITING, REPLY_TIMEOUT};

/// A frame's id and length.
const HEADER_BYTES: usize = 12;
/// Requests that a service has not read stay queued after they time out, so they have a limit of their own.
const MAX_UNWRITTEN_BYTES: usize = 64 << 20;

/// Connects when first needed, and again after a failure. A request is never written twice.
///
/// Each request is made for an asker, who is answered exactly once.
pub struct Framed<Asker> {
    address: String,
    state: State,
    unwritten: VecDeque<u8>,
    /// In order of their ids, and so also of the times at which they are given up.
    waiting: VecDeque<(u64, Asker, Stamp)>,
    last_id: u64,
    /// When a request was first given up since the service last sent anything.
    silent_at: Option<Stamp>,
}

enum State {
    Apart,
    Connecting(LocalBoxFuture<'static, Result<TcpStream, Failure>>),
    Connected(TcpStream, Replies),
}

/// What has been read, and is not yet a whole frame.
struct Replies {
    buffer: Vec<u8>,
    filled: usize,
    /// What is still to come of a reply that is too large.
    unwanted: usize,
}

impl<Asker> Framed<Asker> {
    pub fn new(address: String) -> Self {
        let (unwritten, waiting) = Default::default();
        Self { address, state: State::Apart, unwritten, waiting, last_id: 0, silent_at: None }
    }

    /// Queues a request for the next [`Self::write`], or gives its asker back if too many wait.
    pub fn call(&mut self, asker: Asker, body: &[u8], now: Stamp) -> Result<(), Asker> {
        if self.waiting.len() >= MAX_WAITING || self.unwritten.len() >= MAX_UNWRITTEN_BYTES {
            return Err(asker);
        }
        self.last_id += 1;
        self.unwritten.extend(&self.last_id.to_be_bytes());
        self.unwritten.extend(&(body.len() as u32).to_be_bytes());
        self.unwritten.extend(body);
        self.waiting.push_back((self.last_id, asker, now + REPLY_TIMEOUT));
        Ok(())
    }

    /// What to wait for, beside a wake from the context of [`Self::write`].
    pub fn interest(&self) -> Option<PollFd<'_>> {
        let State::Connected(stream, _) = &self.state else { return None };
        Some(PollFd::new(
            stream,
            if self.unwritten.is_empty() { PollFlags::IN } else { PollFlags::IN | PollFlags::OUT },
        ))
    }

    /// Connects if it must, and writes as much as the service takes.
    pub fn write(&mut self, cx: &mut Context<'_>, answer: &mut impl FnMut(Asker, Result<&[u8], Failure>)) {
        while !self.unwritten.is_empty() {
            match &mut self.state {
                State::Apart => self.state = State::Connecting(connect(self.address.clone()).boxed_local()),
                State::Connecting(connecting) => match connecting.poll_unpin(cx) {
                    Poll::Ready(Ok(stream)) => self.state = State::Connected(stream, Replies::new()),
                    Poll::Ready(Err(failure)) => self.fail(&failure, answer),
                    Poll::Pending => return,
                },
                State::Connected(stream, _) => match stream.write(self.unwritten.as_slices().0) {
                    Ok(written) => drop(self.unwritten.drain(..written)),
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => return,
                    Err(error) => self.lose(&error, answer),
                },
            }
        }
    }

    /// Reads once, and answers for the replies that this completes.
    pub fn read(&mut self, answer: &mut impl FnMut(Asker, Result<&[u8], Failure>)) {
        let State::Connected(stream, replies) = &mut self.state else { return };
        let read = replies.read(stream, |id, reply| {
            let place = self.waiting.binary_search_by_key(&id, |(id, ..)| *id).ok();
            if let Some((_, asker, _)) = place.and_then(|place| self.waiting.remove(place)) {
                answer(asker, reply);
            }
        });
        match read {
            Ok(()) => self.silent_at = None,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Err(error) => self.lose(&error, answer),
        }
    }

    /// Gives up on the replies that are overdue.
    ///
    /// One may only be slow. But if a request made after that is overdue too, with not a byte between, the connection
    /// is taken for dead.
    pub fn expire(&mut self, now: Stamp, answer: &mut impl FnMut(Asker, Result<&[u8], Failure>)) {
        while let Some((_, asker, due)) = self.waiting.pop_front_if(|(.., due)| *due <= now) {
            answer(asker, Err(Failure::NoReply));
            if *self.silent_at.get_or_insert(now) + REPLY_TIMEOUT <= due {
                self.lose(&io::ErrorKind::TimedOut.into(), answer);
            }
        }
    }

    fn lose(&mut self, error: &io::Error, answer: &mut impl FnMut(Asker, Result<&[u8], Failure>)) {
        tracing::warn!(address = %self.address, %error, "lost the connection to a service");
        self.fail(&Failure::NoReply, answer);
    }

    fn fail(&mut self, failure: &Failure, answer: &mut impl FnMut(Asker, Result<&[u8], Failure>)) {
        (self.state, self.unwritten, self.silent_at) = (State::Apart, VecDeque::new(), None);
        self.waiting.drain(..).for_each(|(_, asker, _)| answer(asker, Err(failure.clone())));
    }
}

async fn connect(address: String) -> Result<TcpStream, Failure> {
    connecting::connect(address).await?.into_std().or(Err(Failure::Unreachable))
}

impl Replies {
    fn new() -> Self {
        Self { buffer: vec![0; HEADER_BYTES + MAX_BODY_BYTES], filled: 0, unwanted: 0 }
    }

    /// The buffer holds the longest frame that is kept, so it is never full after the whole ones are taken out.
    fn read(&mut self, mut stream: impl Read, mut take: impl FnMut(u64, Result<&[u8], Failure>)) -> io::Result<()> {
        match stream.read(&mut self.buffer[self.filled..])? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            count => self.filled += count,
        }
        let mut rest = &self.buffer[..self.filled];
        loop {
            let skipped = self.unwanted.min(rest.len());
            (rest, self.unwanted) = (&rest[skipped..], self.unwanted - skipped);
            let Some((&[id @ .., a, b, c, d], after)) = rest.split_first_chunk::<HEADER_BYTES>() else { break };
            let (id, length) = (u64::from_be_bytes(id), u32::from_be_bytes([a, b, c, d]) as usize);
            if length > MAX_BODY_BYTES {
                (rest, self.unwanted) = (after, length);
                take(id, Err(Failure::ReplyTooLarge));
            } else {
                let Some((body, after)) = after.split_at_checked(length) else { break };
                rest = after;
                take(id, Ok(body));
            }
        }
        let taken = self.filled - rest.len();
        self.buffer.copy_within(taken..self.filled, 0);
        self.filled -= taken;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::task::Waker;
    use std::time::Duration;

    use super::*;

    type Answers = Vec<(u8, Result<Vec<u8>, Failure>)>;

    /// Drives the connection until nobody waits.
    async fn answers(framed: &mut Framed<u8>, now: Stamp) -> Answers {
        let mut answers = Answers::new();
        while !framed.waiting.is_empty() {
            let answer = &mut |asker, reply: Result<&[u8], Failure>| answers.push((asker, reply.map(<[u8]>::to_vec)));
            framed.write(&mut Context::from_waker(Waker::noop()), answer);
            framed.read(answer);
            framed.expire(now, answer);
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        answers
    }

    fn service() -> (TcpListener, Framed<u8>) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let framed = Framed::new(listener.local_addr().unwrap().to_string());
        (listener, framed)
    }

    #[tokio::test]
    async fn replies_come_back_whole_and_one_that_is_too_large_spoils_no_other() {
        let ((listener, mut framed), now) = (service(), Stamp::default());
        // A byte-for-byte echo is a valid service.
        std::thread::spawn(move || listener.accept().and_then(|(stream, _)| io::copy(&mut &stream, &mut &stream)));
        let bodies = [2, MAX_BODY_BYTES, MAX_BODY_BYTES + 1, 0, 3 * MAX_BODY_BYTES, 9].map(|length| vec![7; length]);
        (0..).zip(&bodies).for_each(|(asker, body)| framed.call(asker, body, now).unwrap());
        let expected = |body: Vec<u8>| if body.len() > MAX_BODY_BYTES { Err(Failure::ReplyTooLarge) } else { Ok(body) };
        assert_eq!(answers(&mut framed, now).await, (0..).zip(bodies.map(expected)).collect::<Answers>());
    }

    #[tokio::test]
    async fn a_service_that_is_silent_hangs_up_or_is_gone_fails_each_request_once() {
        let ((listener, mut framed), now) = (service(), Stamp::default());
        framed.call(1, b"slow", now).unwrap();
        assert_eq!(answers(&mut framed, now + REPLY_TIMEOUT).await, [(1, Err(Failure::NoReply))]);
        let hang_up =
            std::thread::spawn(move || listener.accept().unwrap().0.read_exact(&mut [0; 2 * HEADER_BYTES + 7]));
        framed.call(2, b"cut", now).unwrap();
        assert_eq!(answers(&mut framed, now).await, [(2, Err(Failure::NoReply))]);
        hang_up.join().unwrap().unwrap();
        framed.call(3, b"gone", now).unwrap();
        assert_eq!(answers(&mut framed, now).await, [(3, Err(Failure::Unreachable))]);
    }

    #[tokio::test]
    async fn a_connection_that_stays_silent_is_replaced() {
        let ((listener, mut framed), mut now) = (service(), Stamp::default());
        std::thread::spawn(move || {
            let (_silent, (stream, _)) = (listener.accept()?, listener.accept()?);
            io::copy(&mut &stream, &mut &stream)
        });
        for asker in [1, 2] {
            framed.call(asker, b"lost", now).unwrap();
            now = now + REPLY_TIMEOUT;
            assert_eq!(answers(&mut framed, now).await, [(asker, Err(Failure::NoReply))]);
        }
        framed.call(3, b"heard", now).unwrap();
        let answered = tokio::time::timeout(REPLY_TIMEOUT, answers(&mut framed, now)).await;
        assert_eq!(answered.unwrap(), [(3, Ok(b"heard".to_vec()))]);
    }
}
