//! The beats that an instance sends to its watcher. One with no payload circuit sends none.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::{Stamp, codec};

use super::{BEAT, Beat, LastLink, Run, beat_id, channel};
use crate::channel::{Channel, NUMBER_BYTES, TAG_BYTES};
use crate::packet::{HEADER_BYTES, Kind, write_header};
use crate::{Direction, NodeKeys, Outgoing, Purpose};

/// So many fit in a cell's length, with IPv6 addresses too.
const LINKS_IN_A_BEAT: usize = 36;
/// Rounds begin no closer together than this. They make up for lost beats, and let the watcher forget closed links.
const ROUND: Duration = Duration::from_secs(5);

pub struct Pulse {
    keys: NodeKeys,
    links: BTreeSet<LastLink>,
    /// Those that this round has yet to name.
    unnamed: VecDeque<LastLink>,
    round: u32,
    next_round: Stamp,
    next_beat: Stamp,
    watcher: Option<(Run, SocketAddr)>,
    /// The one that had the latest beat, unless that was a farewell.
    expectant: Option<(Run, SocketAddr)>,
    /// None is ever dropped, since a new one to the same run would use its numbers again.
    channels: BTreeMap<Run, Option<Channel>>,
}

impl Pulse {
    pub fn new(keys: NodeKeys) -> Self {
        let (links, unnamed, next_round, next_beat, channels) = Default::default();
        Self { keys, links, unnamed, round: 0, next_round, next_beat, watcher: None, expectant: None, channels }
    }

    pub fn set_watcher(&mut self, watcher: Option<(Run, SocketAddr)>) {
        self.watcher = watcher;
    }

    pub fn opened(&mut self, link: LastLink) {
        self.links.insert(link);
        if self.expectant.is_some() {
            self.unnamed.push_front(link);
        }
    }

    pub fn closed(&mut self, link: &LastLink) {
        self.links.remove(link);
    }

    fn wanted(&self) -> Option<(Run, SocketAddr)> {
        self.watcher.filter(|_| !self.links.is_empty())
    }

    /// When to call [`Self::transmit`].
    pub fn deadline(&self) -> Option<Stamp> {
        self.expectant.or(self.wanted()).map(|_| self.next_beat)
    }

    pub fn transmit(&mut self, now: Stamp, out: &mut impl FnMut(Outgoing<'_>)) {
        if self.deadline().is_none_or(|due| now < due) {
            return;
        }
        let (wanted, before) = (self.wanted(), self.expectant);
        (self.expectant, self.next_beat) = (wanted, now + BEAT);
        if let Some(former) = before.filter(|_| wanted != before) {
            self.send(former, &Beat::Farewell, out);
        }
        let Some(watcher) = wanted else { return };
        if wanted != before || self.unnamed.is_empty() && self.next_round <= now {
            self.unnamed = self.links.iter().copied().collect();
            (self.round, self.next_round) = (self.round + 1, now + ROUND);
        }
        let links = self.unnamed.drain(..self.unnamed.len().min(LINKS_IN_A_BEAT)).collect();
        self.send(watcher, &Beat::Alive { round: self.round, links }, out);
    }

    fn send(&mut self, (run, to): (Run, SocketAddr), beat: &Beat, out: &mut impl FnMut(Outgoing<'_>)) {
        let mut datagram = [&[0; HEADER_BYTES + NUMBER_BYTES][..], &codec::encode(beat), &[0; TAG_BYTES]].concat();
        write_header(&mut datagram, Kind::Beat, beat_id(&self.keys.circuit_key()));
        let channel = self.channels.entry(run).or_insert_with(|| channel(&self.keys, &run, Direction::Forward));
        let (clear, span) = datagram.split_at_mut(HEADER_BYTES);
        if channel.as_mut().and_then(|channel| channel.seal(clear, span)).is_some() {
            out(Outgoing::untagged(to, &datagram, Purpose::Survey));
        }
    }
}
