//! Who has a TCP connection to a relay, and who must give one up.

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::Stamp;
use alibi_net::tcp::Token;
use alibi_onion::relay::Source;
use alibi_onion::{IDLE_TIMEOUT, LinkId, Pacer};
use rustix::process::{Resource, getrlimit};

const MOST_CONNECTIONS: u64 = 1_024;
/// The descriptors that are left for all else.
const SPARE_FILES: u64 = 64;
/// Handshakes hold cells up. These many a second take about a tenth of a core.
const HANDSHAKES_PER_S: u32 = 400;
const HANDSHAKES_PER_S_OF_A_SOURCE: u32 = 40;
/// A caller who has sent no datagram by then is dismissed.
const FIRST_WORD_WITHIN: Duration = Duration::from_secs(10);
const SWEEP_EVERY: Duration = Duration::from_secs(5);

/// A caller's address, and the one link id that her connection carries.
type Circuit = (SocketAddr, LinkId);

pub struct Callers<T = Token> {
    most: usize,
    all: BTreeMap<T, Caller>,
    tokens: HashMap<Circuit, T>,
    sources: HashMap<Source, Share>,
    handshakes: Pacer,
    dismissed: Vec<(T, Option<Circuit>)>,
    pub next_sweep: Stamp,
}

struct Caller {
    from: SocketAddr,
    link: Option<LinkId>,
    expires: Stamp,
}

struct Share {
    connections: usize,
    handshakes: Pacer,
}

impl<T: Copy + Ord> Callers<T> {
    pub fn within_file_limit(now: Stamp) -> Self {
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        Self::new(files.saturating_sub(SPARE_FILES).min(MOST_CONNECTIONS) as usize, now)
    }

    fn new(most: usize, now: Stamp) -> Self {
        let (handshakes, (all, tokens, sources, dismissed)) = (Pacer::per_second(HANDSHAKES_PER_S), Default::default());
        Self { most, all, tokens, sources, handshakes, dismissed, next_sweep: now + SWEEP_EVERY }
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    /// Whether a new caller is taken. At a full relay, the source that has the most connections loses its idlest,
    /// if it has more than the newcomer's will. So does any caller who has yet to send a datagram.
    pub fn make_room(&mut self, now: Stamp, from: SocketAddr) -> bool {
        let own = self.sources.get(&from.into());
        if own.is_some_and(|own| now < own.handshakes.ready_at()) || !self.handshakes.take(now) {
            return false;
        }
        let fresh = Share { connections: 0, handshakes: Pacer::per_second(HANDSHAKES_PER_S_OF_A_SOURCE) };
        let own = self.sources.entry(from.into()).or_insert(fresh);
        let (_, fair) = (own.handshakes.take(now), own.connections + 1);
        if self.all.len() < self.most {
            return true;
        }
        let held = |caller: &Caller| self.sources[&caller.from.into()].connections + usize::from(caller.link.is_none());
        let greedy = self.all.iter().filter(|(_, caller)| held(caller) > fair);
        let yielding = greedy.min_by_key(|(_, caller)| (std::cmp::Reverse(held(caller)), caller.expires));
        yielding.map(|(&token, _)| token).map(|token| self.dismiss(token)).is_some()
    }

    /// Call it only after [`Self::make_room`] has agreed.
    pub fn add(&mut self, now: Stamp, token: T, from: SocketAddr) {
        self.sources.entry(from.into()).and_modify(|share| share.connections += 1);
        self.all.insert(token, Caller { from, link: None, expires: now + FIRST_WORD_WITHIN });
    }

    /// Takes a datagram's link id, and returns whom it is from. A caller who names a second, or another's, is dismissed.
    pub fn heard(&mut self, now: Stamp, token: T, link: Option<LinkId>) -> Option<SocketAddr> {
        let caller = self.all.get_mut(&token)?;
        if let (None, Some(link)) = (caller.link, link)
            && *self.tokens.entry((caller.from, link)).or_insert(token) == token
        {
            caller.link = Some(link);
        }
        if link.is_none() || caller.link != link {
            self.dismiss(token);
            return None;
        }
        caller.expires = now + IDLE_TIMEOUT;
        Some(caller.from)
    }

    pub fn token(&self, to: SocketAddr, link: LinkId) -> Option<T> {
        self.tokens.get(&(to, link)).copied()
    }

    pub fn dismiss(&mut self, token: T) {
        let Some(Caller { from, link, .. }) = self.all.remove(&token) else { return };
        let circuit = link.map(|link| (from, link));
        circuit.iter().for_each(|circuit| _ = self.tokens.remove(circuit));
        self.sources.entry(from.into()).and_modify(|share| share.connections -= 1);
        self.dismissed.push((token, circuit));
    }

    /// Now and then, dismisses those who are silent. Returns whether it has looked, and found nobody left.
    pub fn sweep(&mut self, now: Stamp) -> bool {
        if now < self.next_sweep {
            return false;
        }
        self.next_sweep = now + SWEEP_EVERY;
        let silent = Vec::from_iter(self.all.iter().filter(|(_, caller)| caller.expires <= now).map(|(&it, _)| it));
        silent.into_iter().for_each(|token| self.dismiss(token));
        self.sources.retain(|_, share| share.connections > 0);
        self.all.is_empty()
    }

    /// The connections to reset, each with the circuit that ends with it.
    pub fn dismissed(&mut self) -> impl Iterator<Item = (T, Option<Circuit>)> {
        self.dismissed.drain(..)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u32) -> Stamp {
        Stamp::default() + Duration::from_millis(ms.into())
    }

    /// A caller whose token and link id are the time of her call.
    fn call(callers: &mut Callers<u32>, host: u8, ms: u32, speaks: bool) -> bool {
        let from = ([192, 0, 2, host], 0).into();
        let is_taken = callers.make_room(at(ms), from);
        if is_taken {
            callers.add(at(ms), ms, from);
        }
        is_taken && (!speaks || callers.heard(at(ms), ms, Some(LinkId(ms.into()))).is_some())
    }

    fn dismissed(callers: &mut Callers<u32>) -> Vec<u32> {
        callers.dismissed().map(|(token, _)| token).collect()
    }

    #[test]
    fn one_source_that_fills_a_relay_keeps_nobody_out_and_displaces_nobody() {
        let callers = &mut Callers::new(4, at(0));
        assert_eq!([1, 2, 3, 4, 5].map(|ms| call(callers, 1, ms, true)), [true, true, true, true, false]);
        assert!(call(callers, 2, 6, true) && !call(callers, 1, 7, true));
        assert_eq!((dismissed(callers), callers.len()), (vec![1], 4));
    }

    #[test]
    fn silent_callers_give_way_to_a_newcomer_and_are_soon_dismissed() {
        let callers = &mut Callers::new(3, at(0));
        assert!((1..=4).all(|host| call(callers, host, host.into(), host == 1)));
        assert_eq!(dismissed(callers), [2]);
        assert!(!callers.sweep(at(11_000)));
        assert_eq!(dismissed(callers), [3, 4]);
        assert!(callers.sweep(at(1) + IDLE_TIMEOUT));
    }

    #[test]
    fn one_source_cannot_use_up_the_handshakes() {
        let callers = &mut Callers::<u32>::new(1_000, at(0));
        let taken = (0..10_000).filter(|_| callers.make_room(at(1), ([192, 0, 2, 1], 0).into())).count();
        assert_eq!(taken, HANDSHAKES_PER_S_OF_A_SOURCE as usize);
        assert!(call(callers, 2, 1, true));
    }

    #[test]
    fn a_connection_carries_one_link_and_cannot_take_over_anothers() {
        let callers = &mut Callers::new(9, at(0));
        assert!(call(callers, 1, 1, true) && call(callers, 1, 2, false) && call(callers, 1, 3, true));
        assert!(
            callers.heard(at(4), 2, Some(LinkId(1))).is_none() && callers.heard(at(4), 3, Some(LinkId(9))).is_none()
        );
        assert_eq!(dismissed(callers), [2, 3]);
        assert_eq!(callers.token(([192, 0, 2, 1], 0).into(), LinkId(1)), Some(1));
    }
}
