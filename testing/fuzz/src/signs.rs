//! The signs by which landmarks and volunteers point a reporter to a bureau.

use std::sync::LazyLock;

use alibi_base::{Hash, Identity, PublicKey};
use alibi_protocol::signpost::{self, SIGNS, Signpost};
use alibi_records::merkle;
use alibi_records::snapshot::{Anchors, Head};

use crate::samples::ENTRIES;

const NONCE: [u8; 8] = [7; 8];

/// The snapshot's key, a landmark's signs, and a volunteer's one.
static GENUINE: LazyLock<(PublicKey, Signpost, Vec<u8>)> = LazyLock::new(|| {
    let (key, anchors, post) =
        (Identity::from_seed([1; 32]), Anchors::from(ENTRIES[..2].to_vec()), Signpost::default());
    let relays_root = merkle::root(&[ENTRIES[2].leaf()]);
    let head = Head { number: 1, previous: Hash::ZERO, anchors_root: anchors.root(), anchor_count: 2, relays_root };
    post.renew(head.sign(&key), None, &anchors, &ENTRIES[..3], 0);
    (key.public(), post, signpost::bureau_sign(head.sign(&key), None, &anchors, 0).unwrap())
});

pub fn seeds() -> Vec<Vec<u8>> {
    let answers = (0..SIGNS).filter_map(|number| GENUINE.1.answer(&signpost::question(NONCE, number)));
    answers.chain([GENUINE.2.clone(), signpost::question(NONCE, 0)]).collect()
}

/// A sign names only what the snapshot lists, and no answer is longer than its question.
pub fn read(input: &[u8]) -> bool {
    let (key, post, _) = &*GENUINE;
    let bureau = signpost::read_bureau(input, |_, head| head.verify(&[*key]).ok())
        .inspect(|(number, bureau)| assert_eq!((*number, bureau.peer), (1, ENTRIES[0].peer())));
    let entry = signpost::read(input, NONCE, |_, head| head.verify(&[*key]).ok())
        .inspect(|entry| assert!([&ENTRIES[0], &ENTRIES[2]].contains(&entry)));
    let answer = post.answer(input).inspect(|answer| assert!(answer.len() <= input.len()));
    bureau.is_some() || entry.is_some() || answer.is_some()
}
