//! The creates of callers who showed no credential that holds. They wait here while the directory is asked.
//!
//! A create is then taken as if it had just arrived, so to her circuit the wait is a delay on the way.

use std::collections::HashMap;
use std::net::SocketAddr;

use alibi_base::PublicKey;
use alibi_onion::Incoming;

/// Anyone can make a key, so they are bounded: at 10 MB, if each has all its creates here.
const MOST_CALLERS: usize = 2048;
const CREATES_A_CALLER: usize = 4;

#[derive(Default)]
pub struct Strangers {
    waiting: HashMap<PublicKey, Vec<Create>>,
    unasked: Vec<PublicKey>,
}

pub struct Create {
    from: SocketAddr,
    bytes: Vec<u8>,
    tag: u64,
}

impl Create {
    pub fn packet(&mut self) -> Incoming<'_> {
        Incoming { from: self.from, bytes: &mut self.bytes, tag: self.tag }
    }
}

impl Strangers {
    /// A create for which there is no room is lost like a packet, and its client sends it again.
    pub fn hold(&mut self, caller: PublicKey, Incoming { from, bytes, tag }: Incoming<'_>) {
        if !self.waiting.contains_key(&caller) && self.waiting.len() < MOST_CALLERS {
            self.waiting.insert(caller, Vec::new());
            self.unasked.push(caller);
        }
        if let Some(creates) = self.waiting.get_mut(&caller).filter(|all| all.iter().all(|it| it.bytes != bytes)) {
            // She has most likely given up on the oldest.
            creates.truncate(CREATES_A_CALLER - 1);
            creates.insert(0, Create { from, bytes: bytes.to_vec(), tag });
        }
    }

    /// A caller whom the directory has yet to be asked about.
    pub fn next_unasked(&mut self) -> Option<PublicKey> {
        self.unasked.pop()
    }

    pub fn release(&mut self, caller: &PublicKey) -> Vec<Create> {
        self.waiting.remove(caller).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::Hash;

    use super::*;

    #[test]
    fn a_crowd_is_asked_about_once_each_and_takes_bounded_room() {
        let (mut strangers, from) = (Strangers::default(), ([192, 0, 2, 1], 7400).into());
        for caller in (0..2 * MOST_CALLERS).map(|number| PublicKey(Hash::of("key", &number).0)) {
            [1, 2, 3, 4, 5, 5, 4]
                .into_iter()
                .for_each(|it| strangers.hold(caller, Incoming { from, bytes: &mut [it], tag: 0 }));
        }
        let asked = Vec::from_iter(std::iter::from_fn(|| strangers.next_unasked()));
        assert_eq!(asked.len(), MOST_CALLERS);
        for caller in asked {
            assert!(strangers.release(&caller).iter().map(|create| create.bytes[0]).eq([5, 4, 3, 2]));
        }
        assert!(strangers.waiting.is_empty());
    }
}
