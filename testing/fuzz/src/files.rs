//! Files, and what people type.

use std::collections::BTreeSet;
use std::fs;
use std::hint::black_box;

use alibi_base::{Hash, Home, PublicKey};
use alibi_places::{PolicyText, describe, locate};
use alibi_protocol::Invitation;
use alibi_protocol::upload::{Answer, Ask, measure};
use alibi_records::receipts::Day;
use alibi_stream::keyed::{Opener, Piece};
use alibi_verify::{Trust, verify_file};
use serde_json::Value;

use crate::samples::{self, NETWORK, SETTINGS};
use crate::values;

/// Nothing is said to be stored unless it is there, with the hash that was offered.
pub fn inbox(input: &[u8]) -> bool {
    let Some(asks) = values::<Ask>(input) else { return false };
    let folder = tempfile::tempdir().unwrap();
    let store = alibi_inbox::Store::open(folder.path()).unwrap();
    let visit = alibi_inbox::Visit::default();
    for ask in asks {
        if let Answer::Stored(path) = store.answer(ask.clone(), &visit) {
            let Ask::Offer { manifest, .. } = ask else { panic!("only an offer is answered so") };
            let path = fs::canonicalize(folder.path().join(manifest.path_in(&path))).unwrap();
            assert!(path.starts_with(folder.path().canonicalize().unwrap().join("files")));
            assert_eq!(measure(fs::File::open(path).unwrap()).unwrap(), (manifest.size, manifest.sha256));
        }
    }
    true
}

/// No more can be read, or is held, than has come.
pub fn pieces(input: &[u8]) -> bool {
    let Some(pieces) = values::<Piece>(input) else { return false };
    let (count, mut opener) = (pieces.len(), Opener::default());
    let readable: usize = pieces.into_iter().map_while(|piece| opener.take(piece)).map(|bytes| bytes.len()).sum();
    assert!(readable + opener.held_bytes() <= input.len() + 100 * count);
    true
}

/// An export passes only if each of its lines means what a genuine one does.
pub fn export(input: &[u8]) -> bool {
    let Ok(checked) = verify_file(input, Trust::Network(NETWORK.clone())) else { return false };
    if checked.passed() && checked.bundle.is_none() {
        let lines = std::str::from_utf8(input).unwrap().trim_start_matches('\u{feff}').lines();
        for line in lines.filter(|line| !line.trim().is_empty()) {
            let mut line: Value = serde_json::from_str(line.trim_start_matches('\u{feff}')).unwrap();
            line["evidence"]["checkpoint"].take();
            assert!(samples::GENUINE_LINES.contains(&line), "a changed line passed: {line}");
        }
    }
    true
}

pub fn typed(input: &[u8]) -> bool {
    let Some((kind, Ok(text))) = input.split_first().map(|(kind, text)| (kind, std::str::from_utf8(text))) else {
        return false;
    };
    let (list, never_twice) = (vec![text.to_owned()], PolicyText { never_twice: true, ..PolicyText::default() });
    match kind {
        b'n' => policy(&PolicyText { never: list, ..PolicyText::default() }),
        b'o' => policy(&PolicyText { only: list, ..PolicyText::default() }),
        b'a' => policy(&PolicyText { alliances: list, ..never_twice }),
        b'm' => policy(&PolicyText { margin: Some(text.to_owned()), ..never_twice }),
        b'd' => text.parse::<Day>().inspect(|day| assert_eq!(day.to_string().parse().ok(), Some(*day))).is_ok(),
        b'k' => text.parse::<PublicKey>().is_ok() && text.parse::<Hash>().is_ok(),
        b'i' => text.parse::<Invitation>().is_ok(),
        _ => false,
    }
}

/// It is apart from the rest of what people type, since searching the cities is slow.
pub fn place(input: &[u8]) -> bool {
    std::str::from_utf8(input).is_ok_and(|text| locate(text).is_ok())
}

/// Whatever is accepted is a policy that the proof takes.
fn policy(text: &PolicyText) -> bool {
    let Ok(policy) = text.parse() else { return false };
    assert!(alibi_proof::Borders::current().regions(&policy).is_ok() && !describe(&policy).is_empty());
    true
}

pub fn geojson(input: &[u8]) -> bool {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, input).unwrap();
    policy(&PolicyText { areas: vec![file.path().to_owned()], ..PolicyText::default() })
}

pub fn settings(input: &[u8]) -> bool {
    let Some((&which, text)) = input.split_first() else { return false };
    let Some(&(stored, name)) = SETTINGS.get(usize::from(which)) else { return false };
    let folder = tempfile::tempdir().unwrap();
    for (_, other) in SETTINGS.iter().filter(|(home, _)| *home == stored) {
        fs::write(folder.path().join(other), samples::stored(&format!("{stored}/{other}"))).unwrap();
    }
    fs::write(folder.path().join(name), text).unwrap();
    let home = Home::new(folder.path());
    match stored {
        "." => {
            alibi_operator::Layout::read(&folder.path().join(name)).map(|it| black_box(it.addresses().count())).is_ok()
        }
        "bo" => alibi_client::Reporter::open(home).is_ok_and(|it| it.profile(Default::default(), None).is_ok()),
        "volunteer-0" => alibi_relay::Config::of(&home).map(|config| black_box(config.offered_per_s())).is_ok(),
        _ => home.config::<alibi_endpoint::Config>().is_ok(),
    }
}

/// An archive that is accepted names two stores or more, and none twice. No store is asked anything.
pub fn stores(input: &[u8]) -> bool {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, input).unwrap();
    let Ok(labels) = alibi_log::archiving::Settings::read(file.path()).map(|it| it.labels()) else { return false };
    assert!(labels.len() >= 2 && BTreeSet::from_iter(&labels).len() == labels.len());
    true
}
