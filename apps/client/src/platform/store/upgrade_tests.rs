//! Taking over the ledgers that each release really wrote.

use std::fs;
use std::process::Command;

use super::commits::{self, Values};
use super::ledger::{self, Changes, Ledger};
use super::released;
use super::slot::Slot;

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
        assert_eq!(released::replay(&old).as_ref(), Some(&values));
        let new = commits::whole(&values);
        for cut in [0, 5, 9, 13, new.len() / 2, new.len() - 1, new.len()] {
            assert_eq!(taken_over(&[("old.ledger", &old), ("new.commits", &new[..cut])]), values);
        }
    }
}

#[test]
fn a_changed_bit_reads_as_a_cut_there_in_either_format() {
    let check = |sound: &[u8], replay: fn(&[u8]) -> Option<Values>| {
        for place in 0..sound.len() {
            let mut flipped = sound.to_vec();
            flipped[place] ^= 1 << (place % 8);
            assert_eq!(replay(&flipped).unwrap(), replay(&sound[..place]).unwrap());
        }
    };
    for old in stored() {
        check(&old, released::replay);
        check(&commits::whole(&released::replay(&old).unwrap()), |bytes| commits::replay(bytes.to_vec()));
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
