//! Telling a reporter whose bureaus are all silent where another is.
//!
//! The relay fetches a [sign](alibi_onion::survey::sign) from the directory only when it is asked, and passes on nothing
//! of who asked. Each question gets at most one answer, which is no longer, and the directory is asked at a fixed rate
//! at most. So neither a forged sender nor the directory gets more than was sent.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use alibi_base::{Hash, Identity, PublicKey, Stamp};
use alibi_onion::relay::Host;
use alibi_onion::survey::sign::{Answer, Question};
use alibi_onion::{Outgoing, Purpose};

use crate::uplink::Uplink;

const FETCH_GAP: Duration = Duration::from_secs(2);

pub struct Guide {
    relay: PublicKey,
    /// Makes its nonces, so that only someone on the path could forge the directory's answer.
    secret: Hash,
    sign: Vec<u8>,
    next_fetch: Stamp,
    /// The nonce of the latest fetch, until it is answered, and whose question began it.
    fetching: Option<(u64, Asker)>,
}

#[derive(Clone, Copy)]
struct Asker {
    from: SocketAddr,
    local: Option<IpAddr>,
    nonce: u64,
}

impl Guide {
    pub fn new(identity: &Identity) -> Self {
        let (relay, secret) = (identity.public(), Hash::of("alibi guide", &identity.seed()));
        Self { relay, secret, sign: Vec::new(), next_fetch: Stamp::default(), fetching: None }
    }

    /// Returns whether the datagram was for it.
    pub fn receive(&mut self, from: SocketAddr, bytes: &[u8], registries: &[SocketAddr], uplink: &mut Uplink) -> bool {
        if let Some(question) = Question::decode(bytes).filter(|question| question.relay == self.relay) {
            let asker = Asker { from, local: uplink.local, nonce: question.nonce };
            if uplink.now < self.next_fetch || registries.is_empty() {
                self.tell(asker, uplink);
            } else {
                self.fetch(asker, registries, uplink);
            }
            return true;
        }
        let Some(answer) = Answer::decode(bytes) else { return false };
        let Some((_, asker)) = self.fetching.take_if(|(nonce, _)| *nonce == answer.nonce) else { return false };
        self.sign = answer.sign.to_vec();
        self.tell(asker, uplink);
        true
    }

    fn fetch(&mut self, asker: Asker, registries: &[SocketAddr], uplink: &mut Uplink) {
        let drawn = Hash::of("alibi guide nonce", &(self.secret, uplink.now.raw_ns));
        let nonce = u64::from_le_bytes(*drawn.0.first_chunk().expect("a hash is longer"));
        (self.fetching, self.next_fetch) = (Some((nonce, asker)), uplink.now + FETCH_GAP);
        let registry = registries[nonce as usize % registries.len()];
        send(registry, None, &Question { relay: self.relay, nonce }.encode(), uplink);
    }

    fn tell(&self, Asker { from, local, nonce }: Asker, uplink: &mut Uplink) {
        if let Some(answer) = (Answer { nonce, sign: &self.sign }).encode().filter(|_| !self.sign.is_empty()) {
            send(from, local, &answer, uplink);
        }
    }
}

fn send(to: SocketAddr, local: Option<IpAddr>, bytes: &[u8], uplink: &mut Uplink) {
    uplink.local = local;
    uplink.send(Outgoing { to, bytes, tag: 0, purpose: Purpose::Survey });
}

#[cfg(test)]
mod tests {
    use alibi_onion::Incoming;
    use alibi_records::DirectoryReplica;
    use rand::prelude::*;

    use super::*;
    use crate::Carrier;
    use crate::carrier::tests::carrier_of;
    use crate::hook::Honest;

    const REGISTRY: u8 = 1;
    const HER: u8 = 2;

    fn host(number: u8) -> SocketAddr {
        ([127, 0, 0, number], 7001).into()
    }

    fn relay() -> (Carrier<Honest>, Vec<u8>) {
        let (identity, address) = (Identity::from_seed([1; 32]), host(REGISTRY));
        let directory = vec![DirectoryReplica { key: PublicKey([2; 32]), address, registry: address }];
        (carrier_of(400, &identity, directory), Question { relay: identity.public(), nonce: 7 }.encode())
    }

    /// What the relay sends for one datagram.
    fn sent(carrier: &mut Carrier<Honest>, at_ms: u64, from: u8, bytes: &[u8]) -> Vec<(SocketAddr, Vec<u8>)> {
        let (now, mut sent) = (Stamp::default() + Duration::from_millis(at_ms), Vec::new());
        carrier.receive(now, Incoming { from: host(from), bytes: &mut bytes.to_vec(), tag: 0 });
        carrier.outbox().drain(|to, _, bytes| sent.push((to, bytes.to_vec())));
        sent
    }

    fn answer(nonce: u64, sign: &[u8]) -> Vec<u8> {
        Answer { nonce, sign }.encode().unwrap()
    }

    #[test]
    fn it_passes_on_the_directorys_sign_and_nothing_of_hers() {
        let (carrier, question) = &mut relay();
        assert_eq!(sent(carrier, 0, HER, &Question { relay: PublicKey([3; 32]), nonce: 7 }.encode()), []);
        question[100..].fill(0xaa);
        let [(to, fetch)] = &sent(carrier, 0, HER, question)[..] else { panic!() };
        let asked = Question::decode(fetch).unwrap();
        assert!(*to == host(REGISTRY) && asked.nonce != 7 && *fetch == asked.encode());

        assert_eq!(sent(carrier, 1, REGISTRY, &answer(asked.nonce ^ 1, b"forged")), []);
        let told = [(host(HER), answer(7, b"sign"))];
        assert_eq!(sent(carrier, 2, REGISTRY, &answer(asked.nonce, b"sign")), told);
        assert_eq!(sent(carrier, 3, REGISTRY, &answer(asked.nonce, b"again")), []);
        assert_eq!(sent(carrier, 4, HER, question), told);
    }

    #[test]
    fn no_flood_of_questions_whole_or_mangled_is_amplified() {
        let ((carrier, question), mut random) = (&mut relay(), StdRng::seed_from_u64(1));
        let (mut fetches, mut answers, longest) = (0, 0, [0; 1181]);
        assert_eq!(Answer { nonce: 0, sign: &[0; 1182] }.encode(), None);
        for at_ms in 0..20_000 {
            let mut datagram = question.clone();
            match random.random_range(0..3) {
                0 => datagram.resize(random.random_range(0..1_300), 0),
                1 => datagram[random.random_range(0..50)] = random.random(),
                _ => {}
            }
            let mut out = sent(carrier, at_ms, HER, &datagram);
            if let Some((_, fetch)) = out.pop_if(|(to, _)| *to == host(REGISTRY)) {
                fetches += 1;
                out.extend(sent(carrier, at_ms, REGISTRY, &answer(Question::decode(&fetch).unwrap().nonce, &longest)));
            }
            assert!(out.iter().map(|(_, bytes)| bytes.len()).sum::<usize>() <= datagram.len());
            answers += out.len();
        }
        assert!(fetches == 10 && answers > 5_000, "{fetches} fetches, {answers} answers");
    }
}
