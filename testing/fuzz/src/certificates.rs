//! An item's certificate.

use std::hint::black_box;
use std::sync::LazyLock;

use alibi_base::{Hash, Identity, codec};
use alibi_proof::{Borders, Disc, Policy, Timing, Timings};
use alibi_records::Network;
use alibi_records::footing::{Footing, Located};
use alibi_records::item::{Listed, Statement};
use alibi_records::receipts::tree::TreeHead;
use alibi_records::receipts::{Attempts, Basis, Checkpoint, Context, Day, Hop, ItemTag, Link, Record, Run, Session};
use alibi_records::word::{Way, Word, Worst};
use alibi_verify::{Certificate, Listing};
use base64::prelude::{BASE64_STANDARD, Engine};

use crate::samples::{NETWORK, RECEIPT};

static GENUINE: LazyLock<(Network, Certificate)> = LazyLock::new(|| {
    let (key, item) = (Identity::from_seed([1; 32]), ItemTag([2; 16]));
    let files = vec![Listed { path: "message.txt".into(), size: 4, sha256: Hash::ZERO }];
    let listing = Listing { statement: Statement::new(&key, "harbour".into(), item, &files), files };
    let anchors = vec![(key.public(), Disc::new("48.86,2.35".parse().unwrap(), 1000))];
    let way = Way {
        bureau: "paris".into(),
        anchors,
        borders: Borders::current().hash(),
        timing: Timing::Own,
        link: Link::Udp,
    };
    let word = Word {
        sender: key.public(),
        sender_name: Some("ana".into()),
        item,
        story: Some("harbour".into()),
        first_day: Day(1),
        last_day: Day(1),
        given_on: Day(1),
        policy: Policy::new("CN".parse().ok(), false),
        since: Day(0),
        attempts: Attempts { sessions: 1, proved: 1, ..Attempts::default() },
        circuits: vec![Worst::of_one(way, Timings::summed(&[9_000]), 0)],
        waived: Default::default(),
        left_out: 0,
        rests_on: None,
    };
    (Network { log_keys: vec![key.public()], ..NETWORK.clone() }, Certificate::new(listing, word.sign(&key)))
});

/// The same, with a checkpoint that has the item.
static WITH_FOOTING: LazyLock<Certificate> = LazyLock::new(|| {
    let (key, word) = (Identity::from_seed([1; 32]), GENUINE.1.check(&GENUINE.0, None).unwrap().word);
    let session = Session {
        client: word.sender,
        nonce: [9; 16],
        shard: 0,
        story: word.story.clone(),
        item: Some(word.item),
        first_day: None,
        waived: Default::default(),
    };
    let basis = Basis::Stages { timing: Timing::Own, link: Link::Udp };
    let hops = vec![Hop::SteadyLandmark(RECEIPT.context.endpoint)];
    let context = Context { session, policy: word.policy.clone(), basis, hops, ..RECEIPT.context.clone() };
    let record = Record { day: Day(1), run: Run::close(&key, context.hash(), 1), verdicts: Default::default() };
    let root = alibi_records::merkle::node_hash(&record.leaf(), &Hash::ZERO);
    let checkpoint = Checkpoint::sign(&GENUINE.0, 0, &TreeHead { size: 2, root }, &key);
    GENUINE.1.clone().with(Footing::new(checkpoint, &Located::new(context, record, 0, vec![Hash::ZERO])))
});

pub fn seeds() -> Vec<Vec<u8>> {
    vec![GENUINE.1.to_json().into(), WITH_FOOTING.to_json().into()]
}

/// One holds only if it means what the genuine one does.
pub fn check(input: &[u8]) -> bool {
    let Ok(Some(certificate)) = Certificate::read(input) else { return false };
    if let Ok(certified) = certificate.check(&GENUINE.0, None) {
        black_box(certified.to_string());
        // A checkpoint may bear other signatures too.
        let meaning = |certificate: &Certificate| {
            let mut json = serde_json::to_value(certificate).unwrap();
            json["cosigned"]["checkpoint"].take();
            json
        };
        assert!(certificate == GENUINE.1 || meaning(&certificate) == meaning(&WITH_FOOTING));
    }
    true
}

pub fn footing_seeds() -> Vec<Vec<u8>> {
    let json = serde_json::to_value(&*WITH_FOOTING).unwrap();
    vec![BASE64_STANDARD.decode(json["cosigned"]["record"].as_str().unwrap()).unwrap()]
}

/// The input is the record that a certificate has in Base64.
pub fn footing(input: &[u8]) -> bool {
    let mut json = serde_json::to_value(&*WITH_FOOTING).unwrap();
    json["cosigned"]["record"] = BASE64_STANDARD.encode(input).into();
    codec::decode::<Located>(input).is_ok() && check(json.to_string().as_bytes())
}
