//! An item's certificate.

use std::hint::black_box;
use std::sync::LazyLock;

use alibi_base::{Hash, Identity};
use alibi_proof::{Borders, Disc, Policy, Timing, Timings};
use alibi_records::Network;
use alibi_records::item::{Listed, Statement};
use alibi_records::receipts::{Attempts, Day, ItemTag, Link};
use alibi_records::word::{Way, Word, Worst};
use alibi_verify::{Certificate, Listing};

use crate::samples::NETWORK;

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
        content_proved: true,
        attempts: Attempts { sessions: 1, proved: 1, ..Attempts::default() },
        circuits: vec![Worst::of_one(way, Timings::summed(&[9_000]), 0)],
        left_out: 0,
        rests_on: None,
    };
    (Network { log_keys: vec![key.public()], ..NETWORK.clone() }, Certificate::new(listing, word.sign(&key)))
});

pub fn seeds() -> Vec<Vec<u8>> {
    vec![GENUINE.1.to_json().into()]
}

/// One holds only if it means what the genuine one does.
pub fn check(input: &[u8]) -> bool {
    let Ok(Some(certificate)) = Certificate::read(input) else { return false };
    if let Ok(certified) = certificate.check(&GENUINE.0, None) {
        black_box(certified.to_string());
        assert_eq!(certificate, GENUINE.1);
    }
    true
}
