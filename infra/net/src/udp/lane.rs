//! One address for several threads, where four bytes of each datagram say which thread it is for.
//!
//! The kernel does the steering. But it steers a train of packets by the first, so a thread may have to hand the
//! others on. They keep the kernel's stamp, and their own thread reads its clocks once it has them. So they seem to
//! have arrived no earlier than they did.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use super::inbox::Parcel;
use super::{Inbox, Socket, Waker};
use crate::seam::Frame;

/// One thread's share of the datagrams.
pub struct Lane {
    socket: Socket,
    index: usize,
    word_at: usize,
    trays: Arc<[Tray]>,
}

struct Tray {
    parcel: Mutex<Parcel>,
    bell: Waker,
}

impl Tray {
    fn parcel(&self) -> MutexGuard<'_, Parcel> {
        self.parcel.lock().expect("nothing panics with this lock")
    }
}

impl Lane {
    /// Datagrams with the same four bytes from `word_at` on take the same lane, whoever sends them. Shorter ones take the first.
    pub fn bind(address: SocketAddr, count: usize, word_at: usize) -> io::Result<Vec<Self>> {
        let sockets = Socket::bind_group(address, count)?;
        if let Some(first) = sockets.first() {
            first.steer_by_word(word_at + first.seam.as_ref().map_or(0, |_| Frame::BYTES), count)?;
        }
        let tray = |_| Ok(Tray { parcel: Mutex::default(), bell: Waker::new()? });
        let trays = (0..count).map(tray).collect::<io::Result<Arc<[_]>>>()?;
        let lane = |(index, socket)| Self { socket, index, word_at, trays: trays.clone() };
        Ok(sockets.into_iter().enumerate().map(lane).collect())
    }

    pub fn index(&self) -> usize {
        self.index
    }

    /// For sending, and for waiting until there is something to [receive](Self::receive).
    pub fn socket(&self) -> &Socket {
        &self.socket
    }

    /// It rings when there is something to [take over](Self::take_over). Its thread may have it ring for other causes too.
    pub fn bell(&self) -> &Waker {
        &self.trays[self.index].bell
    }

    pub fn ring_others(&self) {
        self.trays.iter().enumerate().filter(|(index, _)| *index != self.index).for_each(|(_, tray)| tray.bell.wake());
    }

    /// Reads one batch without waiting, and leaves this lane's part of it in `inbox`. Returns whether more may be
    /// waiting than fitted in the batch.
    pub fn receive(&self, inbox: &mut Inbox) -> io::Result<bool> {
        self.socket.receive(inbox, Some(Duration::ZERO))?;
        let is_behind = inbox.is_full();
        inbox.retain(|packet, bytes| {
            let word = bytes.get(self.word_at..).and_then(<[u8]>::first_chunk);
            let owner = word.map_or(0, |word| u32::from_be_bytes(*word) as usize % self.trays.len());
            if owner != self.index {
                self.trays[owner].parcel().add(packet, bytes);
                self.trays[owner].bell.wake();
            }
            owner == self.index
        });
        Ok(is_behind)
    }

    /// Fills `inbox` with what other lanes have handed on, and returns whether there was any. Reset the bell first.
    pub fn take_over(&self, inbox: &mut Inbox) -> bool {
        let parcel = std::mem::take(&mut *self.trays[self.index].parcel());
        inbox.unpack(parcel)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::udp::Outbox;
    use crate::udp::inbox::SLOTS;

    #[test]
    fn each_of_one_peers_datagrams_reaches_its_own_lane_once_whether_alone_or_in_a_train() {
        let loopback = "127.0.0.1:0".parse().unwrap();
        let (lanes, peer) = (Lane::bind(loopback, 3, 1).unwrap(), Socket::bind(loopback).unwrap());
        let (mut inbox, mut outbox) = (Inbox::default(), Outbox::default());
        for train in [1, 10] {
            for number in 1..=30 {
                outbox.push(lanes[0].socket().local_addr(), None, 0, &[9, 0, 0, 0, number, 9]);
                (number % train == 0).then(|| peer.send(&mut outbox));
            }
            let mut got = Vec::new();
            while got.len() < 30 {
                for lane in &lanes {
                    let mut note = |inbox: &mut Inbox| {
                        got.extend(inbox.datagrams().map(|datagram| (datagram.bytes[4], lane.index(), datagram.peer)))
                    };
                    lane.receive(&mut inbox).unwrap();
                    note(&mut inbox);
                    assert!(!lane.take_over(&mut inbox) || train > 1, "the kernel steers lone datagrams");
                    note(&mut inbox);
                }
            }
            got.sort();
            assert_eq!(got, Vec::from_iter((1..=30).map(|it| (it, usize::from(it % 3), peer.local_addr()))));
        }
    }

    #[test]
    fn a_lane_is_behind_after_a_full_batch_however_little_of_that_was_its_own() {
        let loopback = "127.0.0.1:0".parse().unwrap();
        let (lanes, peer) = (Lane::bind(loopback, 2, 0).unwrap(), Socket::bind(loopback).unwrap());
        let (mut inbox, mut outbox) = (Inbox::default(), Outbox::default());
        loop {
            for number in 0..SLOTS {
                outbox.push(lanes[0].socket().local_addr(), None, 0, &[0, 0, 0, u8::from(number % 8 > 0)]);
            }
            peer.send(&mut outbox);
            let (is_behind, own) = (lanes[0].receive(&mut inbox).unwrap(), inbox.datagrams().len());
            lanes[1].take_over(&mut inbox);
            assert_eq!(is_behind, own + inbox.datagrams().len() >= SLOTS);
            if own > 0 {
                break;
            }
        }
    }
}
