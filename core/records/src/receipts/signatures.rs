//! Checking clients' signatures, many at a time.
//!
//! The rules are ZIP 215's. With others, a client could craft a signature that the log takes and an auditor rejects.
//! A batch is only a short cut: it passes nothing that fails alone, and a signature fails only when checked alone.
//! So an answer never depends on which others a signature was checked with.

use std::sync::OnceLock;

use alibi_base::PublicKey;
use ed25519_dalek::{Signature, VerifyingKey};
use ed25519_zebra::batch;

use crate::receipts::Run;

/// Larger batches gain little.
const BATCH: usize = 2048;
/// A batch that fails is checked again in ones of this size, so that one forged signature only doubles its cost.
const SMALL_BATCH: usize = 64;
/// From this many signatures to a key, merging each key's terms saves more than having the keys ready does.
const WORTH_MERGING: usize = 3;

/// A client's key. Unpacking it costs half as much as the rest of a check, so that is done once.
#[derive(Debug)]
pub struct ClientKey {
    bytes: PublicKey,
    point: OnceLock<Option<VerifyingKey>>,
}

/// A signature that is yet to be checked.
#[derive(Debug, Clone, Copy)]
pub struct Unconfirmed<'a> {
    key: &'a ClientKey,
    run: &'a Run,
}

impl ClientKey {
    pub fn new(bytes: PublicKey) -> Self {
        Self { bytes, point: OnceLock::new() }
    }

    /// The check that this client signed the run.
    pub fn signature<'a>(&'a self, run: &'a Run) -> Unconfirmed<'a> {
        Unconfirmed { key: self, run }
    }

    fn point(&self) -> Option<VerifyingKey> {
        *self.point.get_or_init(|| self.bytes.point())
    }
}

impl Unconfirmed<'_> {
    fn message(&self) -> Vec<u8> {
        crate::receipts::run::message(&self.run.context, &self.run.body)
    }

    fn signature(&self) -> Signature {
        Signature::from_bytes(&self.run.signature.0)
    }

    fn item(&self) -> batch::Item {
        (self.key.bytes.0.into(), self.signature(), &self.message()).into()
    }

    fn holds(&self) -> bool {
        self.item().verify_single().is_ok()
    }
}

/// Says of each signature whether it holds. Many of one client's cost less if they come one after another.
pub fn check_signatures<'a>(signatures: impl IntoIterator<Item = Unconfirmed<'a>>) -> Vec<bool> {
    let signatures = Vec::from_iter(signatures);
    let mut answers = Vec::with_capacity(signatures.len());
    signatures.chunks(BATCH).for_each(|batch| check_batch(batch, &mut answers));
    answers
}

fn check_batch(batch: &[Unconfirmed], answers: &mut Vec<bool>) {
    if batch.len() > 1 && all_hold(batch) {
        answers.resize(answers.len() + batch.len(), true);
    } else if batch.len() > SMALL_BATCH {
        batch.chunks(SMALL_BATCH).for_each(|smaller| check_batch(smaller, answers));
    } else {
        answers.extend(batch.iter().map(Unconfirmed::holds));
    }
}

fn all_hold(batch: &[Unconfirmed]) -> bool {
    let keys = batch.chunk_by(|one, next| one.key.bytes == next.key.bytes).count();
    if batch.len() >= WORTH_MERGING * keys { all_hold_by_merging(batch) } else { all_hold_by_ready_keys(batch) }
}

fn all_hold_by_merging(batch: &[Unconfirmed]) -> bool {
    let mut all = batch::Verifier::new();
    batch.iter().for_each(|signature| all.queue(signature.item()));
    all.verify(zebra_rand::rng()).is_ok()
}

/// This library parses as ZIP 215 does, but asks that a sum be zero where ZIP 215 asks only that eight times it be.
/// So it may fail a batch that holds, and never passes one that does not.
fn all_hold_by_ready_keys(batch: &[Unconfirmed]) -> bool {
    let Some(keys) = batch.iter().map(|signature| signature.key.point()).collect::<Option<Vec<_>>>() else {
        return false;
    };
    let (messages, signatures): (Vec<_>, Vec<_>) = batch.iter().map(|it| (it.message(), it.signature())).unzip();
    let messages: Vec<&[u8]> = messages.iter().map(Vec::as_slice).collect();
    ed25519_dalek::verify_batch(&messages, &signatures, &keys).is_ok()
}

#[cfg(test)]
mod tests {
    use alibi_base::{Hash, Identity, codec};

    use super::*;

    /// The order of the group, little-endian.
    const ORDER: &str = "edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010";
    /// Points of order 1, 2, 4 and 8, then two more spellings of the first and one of the third.
    const SMALL_POINTS: [&str; 7] = [
        "0100000000000000000000000000000000000000000000000000000000000000",
        "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "0000000000000000000000000000000000000000000000000000000000000000",
        "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
        "0100000000000000000000000000000000000000000000000000000000000080",
        "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    ];
    const NO_POINT: &str = "0200000000000000000000000000000000000000000000000000000000000000";

    fn bytes(hex: &str) -> [u8; 32] {
        codec::from_hex(hex).unwrap()
    }

    fn honest(seed: u8) -> (ClientKey, Run) {
        let client = Identity::from_seed([seed; 32]);
        (ClientKey::new(client.public()), Run::close(&client, Hash::ZERO, seed.into()))
    }

    /// Checks one signature alone, among those of other keys, and among copies of itself.
    fn expect(holds: bool, key: &ClientKey, run: &Run) {
        let (others, signature) = ([1, 2, 3].map(honest), key.signature(run));
        let mixed = others.iter().map(|(key, run)| key.signature(run)).chain([signature]);
        assert_eq!(check_signatures([signature]), [holds]);
        assert_eq!(check_signatures(mixed), [true, true, true, holds]);
        assert_eq!(check_signatures([signature; 8]), [holds; 8]);
    }

    #[test]
    fn both_short_cuts_pass_honest_signatures() {
        let signed = [1, 2, 3].map(honest);
        let batch = signed.each_ref().map(|(key, run)| key.signature(run));
        assert!(all_hold_by_merging(&batch) && all_hold_by_ready_keys(&batch));
    }

    #[test]
    fn crafted_signatures_get_one_answer_in_any_company() {
        let (key, run) = honest(0);
        expect(true, &key, &run);
        for (small_key, commitment) in SMALL_POINTS.iter().flat_map(|key| SMALL_POINTS.map(|point| (key, point))) {
            let mut crafted = run.clone();
            crafted.signature.0 = [bytes(commitment), [0; 32]].concat().try_into().unwrap();
            expect(true, &ClientKey::new(PublicKey(bytes(small_key))), &crafted);
            expect(false, &key, &crafted);
        }
        expect(false, &ClientKey::new(PublicKey(bytes(NO_POINT))), &run);

        let (mut unreduced, mut carry) = (run.clone(), false);
        for (byte, more) in unreduced.signature.0[32..].iter_mut().zip(bytes(ORDER)) {
            (*byte, carry) = byte.carrying_add(more, carry);
        }
        expect(false, &key, &unreduced);
        for place in 0..run.signature.0.len() {
            let mut flipped = run.clone();
            flipped.signature.0[place] ^= 1;
            expect(false, &key, &flipped);
        }
    }

    #[test]
    fn a_forgery_is_found_on_either_side_of_a_batchs_end() {
        let ([(key, run), (other, _)], forged) = ([0, 1].map(honest), [BATCH - 1, BATCH + 1]);
        let signer = |place| if forged.contains(&place) { &other } else { &key };
        let answers = check_signatures((0..2 * BATCH + 1).map(|place| signer(place).signature(&run)));
        assert_eq!(Vec::from_iter((0..=2 * BATCH).filter(|&place| !answers[place])), forged);
    }
}
