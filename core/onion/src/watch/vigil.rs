//! Listening to other instances' beats, and warning the exits of one whose beats stop.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use alibi_base::{Stamp, codec};

use super::{BEAT, Beat, IDS_IN_A_WARNING, LastLink, Run, beat_id, channel, warning};
use crate::channel::{Channel, NUMBER_BYTES, TAG_BYTES};
use crate::packet::{HEADER_BYTES, Kind, parse_header};
use crate::{Direction, LinkId, NodeKeys, Outgoing, Purpose};

/// The beats that may be missed in a row: at least, and at most. An instance that has missed some and then gone on may
/// miss twice as many, so one that keeps stalling sets off one alarm and not one for each stall.
const LEAST_PATIENCE: u32 = 3;
const MOST_PATIENCE: u32 = 50;
/// So many beats take one off that again.
const CALM_BEATS: u32 = 50;
/// The watcher has circuits of its own to serve meanwhile.
const WARNINGS_AT_ONCE: usize = 32;

pub struct Vigil {
    keys: NodeKeys,
    others: BTreeMap<LinkId, Watched>,
    unsent: Vec<(SocketAddr, Vec<u8>)>,
}

struct Watched {
    channel: Channel,
    round: u32,
    /// Those named in this round, and in the one before.
    links: [BTreeSet<LastLink>; 2],
    /// When the next beat counts as missed, if one is expected.
    due: Option<Stamp>,
    missed: u32,
    patience: u32,
    beats: u32,
}

impl Vigil {
    pub fn new(keys: NodeKeys) -> Self {
        Self { keys, others: BTreeMap::new(), unsent: Vec::new() }
    }

    /// From now on it takes beats from these runs, and no others.
    pub fn listen_to<'a>(&mut self, runs: impl Iterator<Item = &'a Run>) {
        let mut before = std::mem::take(&mut self.others);
        for run in runs {
            let new = || channel(&self.keys, run, Direction::Backward).map(Watched::new);
            self.others.extend(before.remove(&beat_id(run)).or_else(new).map(|watched| (beat_id(run), watched)));
        }
    }

    /// Returns whether the datagram was a beat, authentic and new.
    pub fn receive(&mut self, now: Stamp, datagram: &mut [u8]) -> bool {
        let Some((Kind::Beat, id)) = parse_header(datagram) else { return false };
        let (clear, span) = datagram.split_at_mut(HEADER_BYTES);
        let watched = self.others.get_mut(&id).filter(|_| span.len() > NUMBER_BYTES + TAG_BYTES);
        let heard = watched.and_then(|watched| {
            let beat = codec::decode(watched.channel.open(clear, span)?).ok()?;
            watched.heard(beat, now);
            Some(())
        });
        heard.is_some()
    }

    /// When to call [`Self::transmit`].
    pub fn deadline(&self) -> Option<Stamp> {
        let at_once = (!self.unsent.is_empty()).then(Stamp::default);
        self.others.values().filter_map(|watched| watched.due).chain(at_once).min()
    }

    /// Returns whether an instance has just been given up.
    pub fn transmit(&mut self, now: Stamp, out: &mut impl FnMut(Outgoing<'_>)) -> bool {
        let mut alarm = false;
        for watched in self.others.values_mut().filter(|watched| watched.due.is_some_and(|due| due <= now)) {
            // However late this turn is, it counts for one beat, since the stall may be the watcher's own.
            watched.missed += 1;
            watched.due = (watched.missed < MOST_PATIENCE).then(|| now + BEAT);
            if watched.missed == watched.patience {
                alarm = true;
                let links = Vec::from_iter(watched.links[0].union(&watched.links[1]).copied());
                let lots = links.chunk_by(|one, next| one.exit == next.exit).flat_map(|it| it.chunks(IDS_IN_A_WARNING));
                self.unsent.extend(lots.map(|links| (links[0].exit, warning(links))));
            }
        }
        for (exit, bytes) in self.unsent.drain(self.unsent.len().saturating_sub(WARNINGS_AT_ONCE)..) {
            out(Outgoing::untagged(exit, &bytes, Purpose::Setup));
        }
        alarm
    }
}

impl Watched {
    fn new(channel: Channel) -> Self {
        Self { channel, round: 0, links: Default::default(), due: None, missed: 0, patience: LEAST_PATIENCE, beats: 0 }
    }

    fn heard(&mut self, beat: Beat, now: Stamp) {
        self.beats = (self.beats + 1) % CALM_BEATS;
        let eased = self.patience - u32::from(self.beats == 0);
        self.patience = eased.max(2 * std::mem::take(&mut self.missed)).clamp(LEAST_PATIENCE, MOST_PATIENCE);
        match beat {
            Beat::Alive { round, links } => {
                if round > self.round {
                    (self.round, self.links) = (round, [BTreeSet::new(), std::mem::take(&mut self.links[0])]);
                }
                self.links[0].extend(links);
                self.due = Some(now + BEAT * 3 / 2);
            }
            Beat::Farewell => (self.links, self.due) = Default::default(),
        }
    }
}
