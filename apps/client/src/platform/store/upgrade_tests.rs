//! Taking over the ledgers that each release really wrote.

use std::fs;
use std::process::Command;

use super::Slot;
use super::commits::{self, Replayed, Values};
use super::ledger::{self, Changes, Ledger};
use super::released;

/// From each release, that of a reporter with a claim that waits to be saved.
fn stored() -> impl Iterator<Item = Vec<u8>> {
    (1..=6).map(|minor| {
        let archive = format!("{}/../../cli/tests/upgrade/stored/alibi-0.{minor}.0.tar.gz", env!("CARGO_MANIFEST_DIR"));
        Command::new("tar").args(["-xOzf", &archive, "--wildcards", "./ana/data/*.ledger"]).output().unwrap().stdout
    })
}

/// What a folder with these files holds for the next program, once one has made its first commit.
fn taken_over(files: &[(&str, &[u8])]) -> Values {
    let folder = tempfile::tempdir().unwrap();
    files.iter().for_each(|(name, bytes)| fs::write(folder.path().join(name), bytes).unwrap());
    Ledger::open(folder.path()).unwrap().commit(Changes::default()).unwrap();
    assert!(ledger::names(folder.path(), &[released::EXTENSION]).unwrap().is_empty());
    let [values] = ledger::peek_all(folder.path()).unwrap().try_into().unwrap();
    values
}

#[test]
fn a_released_ledger_loses_nothing_wherever_a_crash_cuts_its_successor() {
    for old in Vec::from_iter(stored()) {
        let values = taken_over(&[("old.ledger", &old)]);
        assert!(values.keys().any(|(_, slot)| matches!(slot, Slot::Run(_))));
        assert!(values.keys().any(|(_, slot)| *slot == Slot::Snapshot));
        assert_eq!(released::replay(&old), Some(Replayed { values: values.clone(), is_damaged: false }));
        let new = commits::whole(&values);
        for cut in [0, 5, 9, 13, new.len() / 2, new.len() - 1, new.len()] {
            assert_eq!(taken_over(&[("old.ledger", &old), ("new.commits", &new[..cut])]), values);
        }
    }
}

#[test]
fn a_changed_bit_is_reported_and_costs_only_its_commit_and_no_cut_is_reported_in_either_format() {
    // The first part is the header.
    let check = |parts: &[&[u8]], replay: fn(&[u8]) -> Option<Replayed>| {
        let (sound, mut start) = (parts.concat(), 0);
        for part in parts {
            let end = start + part.len();
            let without = if start == 0 { sound.clone() } else { [&sound[..start], &sound[end..]].concat() };
            let expected = Some(Replayed { is_damaged: true, ..replay(&without).unwrap() });
            for place in start..end {
                let mut flipped = sound.clone();
                flipped[place] ^= 1 << (place % 8);
                assert_eq!(replay(&flipped), expected, "at {place}");
                assert_eq!(
                    replay(&sound[..place]),
                    Some(Replayed { is_damaged: false, ..replay(&sound[..start]).unwrap() })
                );
            }
            start = end;
        }
    };
    for old in stored() {
        let (header, mut rest) = old.split_at(b"alibi client ledger 1\n".len());
        let mut parts = vec![header];
        while let Ok((_, after)) = alibi_base::codec::decode_prefix::<([u8; 8], Vec<u8>)>(rest) {
            parts.push(rest.split_off(..rest.len() - after.len()).unwrap());
        }
        check(&parts, released::replay);
        let values = released::replay(&old).unwrap().values;
        let mut parts = vec![alibi_base::checksummed::header(1)];
        parts.extend(values.iter().map(|(key, value)| commits::encode([(key, Some(&value[..]))].into_iter())));
        parts[1..].sort();
        check(&Vec::from_iter(parts.iter().map(Vec::as_slice)), |bytes| commits::replay(bytes.to_vec()));
    }
}

#[test]
fn what_a_release_kept_of_her_position_and_of_clocks_is_dropped() {
    let client = alibi_base::PublicKey([7; 32]);
    let value = Some(vec![9_u8]);
    // The expiry of position 7, the three slots for clocks, and the bureaus' names.
    let changes = (5_u8, (client, 3_u8, 7_u8, &value), [6_u8, 7, 9, 8].map(|slot| (client, slot, &value)));
    let body = alibi_base::codec::encode(&changes);
    let sum = alibi_base::Hash::of_parts(&[&body]).0;
    let old = [&b"alibi client ledger 1\n"[..], &sum[..8], &alibi_base::codec::encode(&body)].concat();
    assert_eq!(taken_over(&[("old.ledger", &old)]), Values::from_iter([((client, Slot::BureauNames), vec![9])]));
}
