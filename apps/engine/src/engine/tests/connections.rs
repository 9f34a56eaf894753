//! Her TCP connections in the simulation. They lose nothing, unless her whole network is down.

use std::collections::BTreeMap;

use alibi_base::Heard;
use alibi_base::{Delivery, Span};
use alibi_onion::LinkId;

use crate::Wiring;

#[derive(Default)]
pub struct Connections {
    /// What each one's kernels would say: hers, and the entry's.
    pub open: BTreeMap<LinkId, [Delivery; 2]>,
    pub made: Vec<LinkId>,
    pub new_ports: u32,
    /// Whether each kernel sends every payload cell twice.
    pub resends: [bool; 2],
    pub withholds_reports: bool,
}

impl Connections {
    /// Returns the packet that stands for a report, if one was asked for.
    pub fn rewire(&mut self, wiring: Wiring) -> Option<Vec<u8>> {
        match wiring {
            Wiring::Connect(link, _) => {
                self.made.push(link);
                self.open.insert(link, Default::default());
            }
            Wiring::Ask(link) if self.open.contains_key(&link) && !self.withholds_reports => {
                return Some(link.0.to_be_bytes().into());
            }
            Wiring::Ask(_) => {}
            Wiring::Reset(link) => drop(self.open.remove(&link)),
            Wiring::NewPort => self.new_ports += 1,
        }
        None
    }

    /// For a datagram between her and a relay: `None` if it goes by UDP, and else whether its connection is open.
    pub fn carry(&mut self, datagram: &[u8], is_hers: bool, is_payload: bool) -> Option<bool> {
        let link = LinkId::of(datagram).filter(|link| self.made.contains(link))?;
        let (end, Some(kernels)) = (usize::from(!is_hers), self.open.get_mut(&link)) else { return Some(false) };
        kernels[end].acknowledged += 1;
        if is_payload && self.resends[end] {
            let count = kernels[end].acknowledged;
            kernels[end].resent.widen(Span { start: count - 1, end: count });
        }
        Some(true)
    }

    /// What a packet that reaches her is, if it is a connection's.
    pub fn hear<'a>(&mut self, packet: &'a mut [u8]) -> Option<(LinkId, Heard<'a>)> {
        if let Ok(link) = (&*packet).try_into().map(u64::from_be_bytes).map(LinkId) {
            return Some((
                link,
                self.open
                    .get_mut(&link)
                    .map_or(Heard::Ended, |[own, far]| Heard::Report { own: own.take(), far: far.take() }),
            ));
        }
        Some((LinkId::of(packet).filter(|link| self.made.contains(link))?, Heard::Datagram(packet)))
    }
}
