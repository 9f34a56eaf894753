//! What a landmark tells a reporter who knows no volunteer or no bureau that is left: one of them in each datagram,
//! with the snapshot's word for it. A volunteer passes on the same *sign* for a bureau, from the directory.
//!
//! A question shows no key, and no answer is longer than its question.

use std::sync::{Arc, RwLock};

use alibi_base::codec;
use alibi_records::snapshot::{Anchors, Entry, ProvenAnchor, SignedHead, VerifiedHead};
use alibi_records::succession::Succession;
use alibi_records::volunteers::{Inclusion, Volunteers};
use serde::{Deserialize, Serialize};

use crate::{Bureau, Contacts};

/// No cell, challenge or registration begins like these.
const QUESTION_MARK: &[u8] = b"\xffalibi way?";
const ANSWER_MARK: &[u8] = b"\xffalibi way!";
/// Shorter than a cell, so it goes wherever those do.
const QUESTION_BYTES: usize = 1190;
const BUREAUS: usize = 8;
/// A signpost has at most this many signs.
pub const SIGNS: u8 = 32;

#[derive(Serialize, Deserialize)]
enum Sign {
    Volunteer(Entry, Inclusion),
    Bureau(ProvenAnchor, SignedHead),
    /// One of those, encoded, for a reporter who may have missed the change that named its key.
    After(Box<Succession>, Vec<u8>),
}

impl Sign {
    fn encode(&self, after: Option<Succession>) -> Vec<u8> {
        let sign = codec::encode(self);
        match after {
            Some(succession) => codec::encode(&Self::After(succession.into(), sign)),
            None => sign,
        }
    }
}

/// A landmark's encoded signs. Clones share them, and a volunteer's relay has none.
#[derive(Clone, Default)]
pub struct Signpost(Arc<RwLock<Vec<Vec<u8>>>>);

impl Signpost {
    /// Points to some of a snapshot's volunteers and instances. `salt` picks which.
    pub fn renew(&self, head: SignedHead, after: Option<Succession>, anchors: &Anchors, entries: &[Entry], salt: u64) {
        let (mut contacts, listed) = (Contacts::sample(entries.iter(), salt), Volunteers::new(head, entries.iter()));
        contacts.bureaus.sort_by_cached_key(|bureau| alibi_base::Hash::of("alibi signpost", &(salt, bureau.peer.key)));
        let bureaus = contacts.bureaus.iter().filter_map(|bureau| anchors.prove(&bureau.peer.key)).take(BUREAUS);
        let vouch = |entry: Entry| {
            let proof = listed.prove(std::slice::from_ref(&entry));
            Sign::Volunteer(entry, proof)
        };
        let volunteers = contacts.entries_in(&listed).into_iter().map(vouch);
        let signs = bureaus.map(|bureau| Sign::Bureau(bureau.clone(), head)).chain(volunteers);
        let signs = signs.take(SIGNS.into()).map(|sign| sign.encode(after)).collect();
        *self.0.write().expect("no holder panics") = signs;
    }

    /// The answer to a datagram, if that asks for a sign that is here.
    pub fn answer(&self, datagram: &[u8]) -> Option<Vec<u8>> {
        let asked = datagram.strip_prefix(QUESTION_MARK).filter(|_| datagram.len() == QUESTION_BYTES)?;
        let (nonce, &[number, ..]) = asked.split_first_chunk::<8>()? else { return None };
        let answer = [ANSWER_MARK, nonce, self.0.read().expect("no holder panics").get(usize::from(number))?].concat();
        (answer.len() <= QUESTION_BYTES).then_some(answer)
    }
}

/// The sign for one of a snapshot's instances, if it lists any. `salt` picks which.
pub fn bureau_sign(head: SignedHead, after: Option<Succession>, anchors: &Anchors, salt: u64) -> Option<Vec<u8>> {
    let instances = Vec::from_iter(anchors.entries().filter(|entry| entry.endpoint_name().is_some()));
    let picked = instances[salt.checked_rem(instances.len() as u64)? as usize];
    Some(Sign::Bureau(anchors.prove(&picked.key)?.clone(), head).encode(after))
}

/// The instance that a sign names, after the number of the signed snapshot that lists it as one.
pub fn read_bureau(
    sign: &[u8],
    verify: impl FnOnce(&[Succession], &SignedHead) -> Option<VerifiedHead>,
) -> Option<(u64, Bureau)> {
    let (number, entry) = check(sign, verify)?;
    Some((number, Contacts::sample([&entry].into_iter(), 0).bureaus.pop()?))
}

/// Asks for the sign of this number.
pub fn question(nonce: [u8; 8], number: u8) -> Vec<u8> {
    let mut question = [QUESTION_MARK, &nonce, &[number]].concat();
    question.resize(QUESTION_BYTES, 0);
    question
}

/// Whether a datagram answers a question with this nonce, truly or not.
pub fn is_answer(datagram: &[u8], nonce: [u8; 8]) -> bool {
    datagram.strip_prefix(ANSWER_MARK).is_some_and(|rest| rest.starts_with(&nonce))
}

/// The volunteer or instance that an answer names, if a signed snapshot lists it as such.
pub fn read(
    datagram: &[u8],
    nonce: [u8; 8],
    verify: impl FnOnce(&[Succession], &SignedHead) -> Option<VerifiedHead>,
) -> Option<Entry> {
    check(datagram.strip_prefix(ANSWER_MARK)?.strip_prefix(&nonce)?, verify).map(|(_, entry)| entry)
}

fn check(sign: &[u8], verify: impl FnOnce(&[Succession], &SignedHead) -> Option<VerifiedHead>) -> Option<(u64, Entry)> {
    let (after, sign) = match codec::decode(sign).ok()? {
        Sign::After(succession, sign) => (Some(*succession), codec::decode(&sign).ok()?),
        sign => (None, sign),
    };
    match sign {
        Sign::After(..) => None,
        Sign::Volunteer(entry, proof) => {
            let head = verify(after.as_slice(), &proof.head)?;
            (!entry.is_anchor() && proof.covers(std::slice::from_ref(&entry), &head)).then_some((head.number, entry))
        }
        Sign::Bureau(anchor, head) => {
            let head = verify(after.as_slice(), &head)?;
            Some((head.number, head.check(&anchor).ok().filter(|it| it.endpoint_name().is_some())?.clone()))
        }
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::{Hash, Identity, PublicKey};
    use alibi_proof::{Disc, Point};
    use alibi_records::merkle;
    use alibi_records::snapshot::{CircuitKey, Head, Kind};

    use super::*;

    #[test]
    fn a_signpost_names_only_what_a_signed_snapshot_lists_and_only_to_a_whole_question() {
        let (place, signer): (Point, _) = ("1,2".parse().unwrap(), Identity::from_seed([1; 32]));
        let entry = |number, kind| {
            let (key, address) = (PublicKey([number; 32]), ([10, 0, 0, number], 1).into());
            Entry { key, address, circuit_key: CircuitKey([0; 32]), operator: key, capacity: 1, kind }
        };
        let volunteer = |number| entry(number, Kind::Volunteer { claimed: place, ipv6: None });
        let bureau =
            entry(1, Kind::Endpoint { name: "paris".into(), surveyed: Disc::new(place, 1), steady: false, root: None });
        let (anchors, relays_root) = (Anchors::from(vec![bureau.clone()]), merkle::root(&[volunteer(2).leaf()]));
        let head = Head { number: 1, previous: Hash::ZERO, anchors_root: anchors.root(), anchor_count: 1, relays_root };
        let (signpost, nonce) = (Signpost::default(), [7; 8]);
        let told = |named: Entry, key| {
            signpost.renew(head.sign(&signer), None, &anchors, &[bureau.clone(), named], 0);
            Vec::from_iter((0..SIGNS).filter_map(|it| {
                read(&signpost.answer(&question(nonce, it))?, nonce, |_, head| head.verify(&[key]).ok())
            }))
        };
        assert_eq!(told(volunteer(2), signer.public()), [bureau.clone(), volunteer(2)]);
        assert_eq!(told(volunteer(3), signer.public()), std::slice::from_ref(&bureau));
        assert_eq!(told(volunteer(2), Identity::from_seed([2; 32]).public()), []);
        assert_eq!(signpost.answer(&question(nonce, 0)[..100]), None);

        let sign = bureau_sign(head.sign(&signer), None, &anchors, 5).unwrap();
        let read = |sign: &[u8]| read_bureau(sign, |_, head| head.verify(&[signer.public()]).ok());
        let truth = read(&sign).filter(|(number, named)| (*number, named.peer) == (1, bureau.peer())).unwrap();
        for (place, flipped) in (0..sign.len()).flat_map(|place| [1, 2, 0x40, 0x80, 0xff].map(|bits| (place, bits))) {
            let mut changed = sign.clone();
            changed[place] ^= flipped;
            assert!(read(&changed).is_none_or(|named| named == truth) && read(&sign[..place]).is_none());
        }
    }
}
