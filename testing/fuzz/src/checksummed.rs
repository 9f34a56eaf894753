//! Checksummed files, and the formats that releases had in their place.

use std::fs;

use alibi_base::{Hash, Home, checksummed, codec};
use alibi_client::Reporter;

use crate::samples;

const RELEASED_HEADER: &[u8] = b"alibi client ledger 1\n";

/// Each record that is read lies where a writer would have put it, and is not read once a bit of it changes.
pub fn records(input: &[u8]) -> bool {
    let mut rest = input;
    while let (before, Some(body)) = (rest, checksummed::take(&mut rest)) {
        let mut bytes = record(body);
        assert_eq!(before.strip_prefix(&bytes[..]), Some(rest));
        let bit = input.len() % (8 * bytes.len());
        bytes[bit / 8] ^= 1 << (bit % 8);
        assert_ne!(checksummed::take(&mut &bytes[..]), Some(body));
    }
    assert_eq!(checksummed::take(&mut &record(input)[..]), Some(input));
    checksummed::decode::<Vec<String>>(1, input).is_ok()
}

pub fn records_seeds() -> Vec<Vec<u8>> {
    vec![checksummed::encode(1, &vec!["one", "two"])]
}

/// The input is a commit. It is given each format's checksum, which a fuzzer would not find.
pub fn ledger(commit: &[u8]) -> bool {
    let folder = tempfile::tempdir().unwrap();
    let home = Home::new(folder.path());
    for name in ["network.toml", "node.toml", "contacts.toml", "identity.key"] {
        fs::write(folder.path().join(name), samples::stored(&format!("bo/{name}"))).unwrap();
    }
    let released = [RELEASED_HEADER, &Hash::of_parts(&[commit]).0[..8], &codec::encode(commit)].concat();
    fs::create_dir(home.data()).unwrap();
    fs::write(home.data().join("a.ledger"), released).unwrap();
    fs::write(home.data().join("b.commits"), [checksummed::header(1), record(commit)].concat()).unwrap();
    let reporter = Reporter::open(home).unwrap();
    reporter.profile(Default::default(), None).is_ok() && !reporter.unsaved_runs().unwrap().is_empty()
}

/// A run of hers, under the number that each format has for that slot.
pub fn ledger_seeds() -> Vec<Vec<u8>> {
    let seed = codec::from_hex(String::from_utf8(samples::stored("bo/identity.key")).unwrap().trim()).unwrap();
    let (client, run) = (alibi_base::Identity::from_seed(seed).public(), alibi_records::receipts::RunId([1; 16]));
    [1_u8, 4].map(|slot| codec::encode(&vec![(client, slot, run, Some("a run"))])).into()
}

/// The input is a format's number, and then a record in that format. It too is given its checksum.
pub fn orders(input: &[u8]) -> bool {
    alibi_operator::reads_as_orders(&match input {
        [2 | 3, ..] => [input, &Hash::of_parts(&[input]).0].concat(),
        [4, orders @ ..] => [checksummed::header(4), record(orders)].concat(),
        _ => input.to_vec(),
    })
}

/// An empty record in each format.
pub fn orders_seeds() -> Vec<Vec<u8>> {
    let empty = |format| (0..1024).map(|zeros| [vec![format], vec![0; zeros]].concat()).find(|it| orders(it)).unwrap();
    (1..=4).map(empty).collect()
}

/// Written from the format's description, and not by its writer.
fn record(body: &[u8]) -> Vec<u8> {
    let len = (body.len() as u32).to_le_bytes();
    [&len, &crc32fast::hash(&[&len, body].concat()).to_le_bytes(), body].concat()
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    /// Mutates inputs that were read, and returns how many more were.
    fn mutate(run: fn(&[u8]) -> bool, mut inputs: Vec<Vec<u8>>, times: usize) -> usize {
        let (mut random, seeds) = (StdRng::seed_from_u64(1), inputs.len());
        for _ in 0..times {
            let mut input = inputs.choose(&mut random).unwrap().clone();
            for _ in 0..random.random_range(1..4) {
                let (place, byte) =
                    (random.random_range(0..input.len()), random.random::<u8>() >> random.random_range(0..8));
                input.splice(place..=place, vec![byte; random.random_range(0..3)]);
            }
            inputs.extend(run(&input).then_some(input));
        }
        inputs.len() - seeds
    }

    #[test]
    fn no_mutated_input_breaks_a_rule_and_none_passes_an_unchanged_checksum() {
        assert!(mutate(ledger, ledger_seeds(), 1_000) > 0 && mutate(orders, orders_seeds(), 50_000) > 0);
        assert_eq!(mutate(|input| records(input) && input != records_seeds()[0], records_seeds(), 50_000), 0);
    }
}
