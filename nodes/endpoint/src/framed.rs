//! One thread's connection to a framed service. The thread's own loop drives it, so a request costs no task or timer.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::task::{Context, Poll};

use alibi_base::Stamp;
use alibi_onion::endpoint::Handle;
use alibi_protocol::service::{Failure, MAX_BODY_BYTES};
use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use rustix::event::{PollFd, PollFlags};

use crate::cadence::Cadence;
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
    cadence: Cadence,
    /// Whether the last read, or the last write, left more to do.
    is_behind: [bool; 2],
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
        let (unwritten, waiting, cadence, is_behind) = Default::default();
        Self { address, state: State::Apart, unwritten, waiting, last_id: 0, cadence, is_behind, silent_at: None }
    }

    /// Queues a request for [`Self::write`], or gives its asker back if too many wait.
    pub fn call(&mut self, asker: Asker, circuit: Handle, body: &[u8], now: Stamp) -> Result<(), Asker> {
        if self.waiting.len() >= MAX_WAITING || self.unwritten.len() >= MAX_UNWRITTEN_BYTES {
            return Err(asker);
        }
        self.cadence.see_request(circuit, now);
        self.last_id += 1;
        self.unwritten.extend(&self.last_id.to_be_bytes());
        self.unwritten.extend(&(body.len() as u32).to_be_bytes());
        self.unwritten.extend(body);
        self.waiting.push_back((self.last_id, asker, now + REPLY_TIMEOUT));
        Ok(())
    }

    /// The earliest and the latest time for the next exchange, while it keeps to its [`Cadence`].
    fn next_exchange(&self) -> Option<[Stamp; 2]> {
        let is_steady = matches!(self.state, State::Connected(..)) && self.is_behind == [false; 2];
        self.cadence.next().filter(|_| is_steady && !self.waiting.is_empty())
    }

    /// When to call [`Self::read`] and [`Self::write`] at the latest.
    pub fn deadline(&self) -> Option<Stamp> {
        self.next_exchange().map(|[_, latest]| latest)
    }

    /// What to wait for, beside that and a wake from the context of [`Self::write`].
    pub fn interest(&self) -> Option<PollFd<'_>> {
        let State::Connected(stream, _) = &self.state else { return None };
        let events = if self.unwritten.is_empty() { PollFlags::IN } else { PollFlags::IN | PollFlags::OUT };
        self.next_exchange().is_none().then(|| PollFd::new(stream, events))
    }

    /// Connects if it must, and writes as much as the service takes. It ends a turn.
    pub fn write(&mut self, now: Stamp, cx: &mut Context<'_>, answer: &mut impl FnMut(Asker, Result<&[u8], Failure>)) {
        if self.next_exchange().is_some_and(|[earliest, _]| now < earliest) {
            return;
        }
        if !self.waiting.is_empty() {
            self.cadence.see_exchange(now);
        }
        while !self.unwritten.is_empty() {
            match &mut self.state {
                State::Apart => self.state = State::Connecting(connect(self.address.clone()).boxed_local()),
                State::Connecting(connecting) => match connecting.poll_unpin(cx) {
                    Poll::Ready(Ok(stream)) => self.state = State::Connected(stream, Replies::new()),
                    Poll::Ready(Err(failure)) => self.fail(&failure, answer),
                    Poll::Pending => break,
                },
                State::Connected(stream, _) => match stream.write(self.unwritten.as_slices().0) {
                    Ok(written) if written == self.unwritten.len() => self.unwritten.clear(),
                    Ok(written) => drop(self.unwritten.drain(..written)),
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                    Err(error) => self.lose(&error, answer),
                },
            }
        }
        self.is_behind[1] = !self.unwritten.is_empty();
    }

    /// Reads once if it `is_ready` or that is due, and answers for the replies that this completes. It begins a turn.
    pub fn read(&mut self, now: Stamp, is_ready: bool, answer: &mut impl FnMut(Asker, Result<&[u8], Failure>)) {
        if !is_ready && self.next_exchange().is_none_or(|[earliest, _]| now < earliest) {
            return;
        }
        let State::Connected(stream, replies) = &mut self.state else { return };
        let read = replies.read(stream, |id, reply| {
            let place = self.waiting.binary_search_by_key(&id, |(id, ..)| *id).ok();
            if let Some((_, asker, _)) = place.and_then(|place| self.waiting.remove(place)) {
                answer(asker, reply);
            }
        });
        self.is_behind[0] = matches!(read, Ok(true));
        match read {
            Ok(_) => self.silent_at = None,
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
    /// Returns whether the read filled it.
    fn read(&mut self, mut stream: impl Read, mut take: impl FnMut(u64, Result<&[u8], Failure>)) -> io::Result<bool> {
        match stream.read(&mut self.buffer[self.filled..])? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            count => self.filled += count,
        }
        let (mut rest, is_full) = (&self.buffer[..self.filled], self.filled == self.buffer.len());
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
        Ok(is_full)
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
            framed.write(now, &mut Context::from_waker(Waker::noop()), answer);
            framed.read(now, true, answer);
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
        (0..).zip(&bodies).for_each(|(asker, body)| framed.call(asker, Handle(0), body, now).unwrap());
        let expected = |body: Vec<u8>| if body.len() > MAX_BODY_BYTES { Err(Failure::ReplyTooLarge) } else { Ok(body) };
        assert_eq!(answers(&mut framed, now).await, (0..).zip(bodies.map(expected)).collect::<Answers>());
    }

    #[tokio::test]
    async fn a_crowds_requests_leave_together_and_its_replies_are_read_with_no_wake_up() {
        let ((listener, mut framed), now) = (service(), Stamp::default());
        std::thread::spawn(move || listener.accept().and_then(|(stream, _)| io::copy(&mut &stream, &mut &stream)));
        let call = |framed: &mut Framed<u8>, asker| framed.call(asker, Handle(asker.into()), b"news", now).unwrap();
        (0..20).for_each(|asker| call(&mut framed, asker));
        assert_eq!(answers(&mut framed, now).await.len(), 20);
        assert!(framed.interest().is_some() && framed.deadline().is_none(), "a hang-up shows while nobody waits");

        (20..22).for_each(|asker| call(&mut framed, asker));
        let (cx, mut answered) = (&mut Context::from_waker(Waker::noop()), Vec::new());
        framed.write(now, cx, &mut |_, _| panic!());
        assert!(framed.unwritten.len() == 2 * (HEADER_BYTES + 4) && framed.interest().is_none());
        framed.write(framed.deadline().unwrap(), cx, &mut |_, _| panic!());
        while let Some(due) = framed.deadline() {
            framed.read(due, false, &mut |asker, reply| answered.push((asker, reply == Ok(b"news"))));
        }
        assert_eq!(answered, [(20, true), (21, true)]);
    }

    #[tokio::test]
    async fn a_service_that_is_silent_hangs_up_or_is_gone_fails_each_request_once() {
        let ((listener, mut framed), now) = (service(), Stamp::default());
        framed.call(1, Handle(0), b"slow", now).unwrap();
        assert_eq!(answers(&mut framed, now + REPLY_TIMEOUT).await, [(1, Err(Failure::NoReply))]);
        let hang_up =
            std::thread::spawn(move || listener.accept().unwrap().0.read_exact(&mut [0; 2 * HEADER_BYTES + 7]));
        framed.call(2, Handle(0), b"cut", now).unwrap();
        assert_eq!(answers(&mut framed, now).await, [(2, Err(Failure::NoReply))]);
        hang_up.join().unwrap().unwrap();
        framed.call(3, Handle(0), b"gone", now).unwrap();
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
            framed.call(asker, Handle(0), b"lost", now).unwrap();
            now = now + REPLY_TIMEOUT;
            assert_eq!(answers(&mut framed, now).await, [(asker, Err(Failure::NoReply))]);
        }
        framed.call(3, Handle(0), b"heard", now).unwrap();
        let answered = tokio::time::timeout(REPLY_TIMEOUT, answers(&mut framed, now)).await;
        assert_eq!(answered.unwrap(), [(3, Ok(b"heard".to_vec()))]);
    }
}
