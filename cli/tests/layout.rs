//! What each crate may depend on, and which program is the default, as the manifests have it.

use std::collections::BTreeSet;
use std::path::Path;

use toml::Table;

/// Each uses only itself and those before it.
const FOLDERS: [&str; 5] = ["core", "infra", "nodes", "apps", "testing"];

fn manifest(folder: &str) -> Table {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("..").join(folder).join("Cargo.toml");
    std::fs::read_to_string(path).unwrap().parse().unwrap()
}

/// The folder of each of the workspace's own crates, by name.
fn crates() -> Vec<(String, String)> {
    let listed = manifest(".")["workspace"]["dependencies"].as_table().unwrap().clone();
    listed.into_iter().filter_map(|(name, entry)| Some((name, entry.get("path")?.as_str()?.to_owned()))).collect()
}

/// The names of all that this crate needs, through any of the workspace's crates.
fn needs(folder: &str) -> BTreeSet<String> {
    let own = manifest(folder)["dependencies"].as_table().unwrap().clone();
    let inner = crates().into_iter().filter(|(name, _)| own.contains_key(name));
    inner.flat_map(|(_, folder)| needs(&folder)).chain(own.keys().cloned()).collect()
}

#[test]
fn each_folder_uses_only_those_above_it() {
    let rank = |folder: &str| FOLDERS.iter().position(|top| folder.starts_with(top)).unwrap();
    for (_, folder) in crates() {
        let needed = manifest(&folder)["dependencies"].as_table().unwrap().clone();
        for (name, other) in crates() {
            assert!(!needed.contains_key(&name) || rank(&other) <= rank(&folder), "{folder} uses {other}");
        }
    }
}

#[test]
fn offline_verification_needs_nothing_of_the_network() {
    let needed = needs("apps/verify");
    assert!(needed.contains("alibi-proof"));
    for networked in ["alibi-net", "alibi-rpc", "alibi-replica", "openraft", "quinn", "tokio"] {
        assert!(!needed.contains(networked), "{networked}");
    }
}

#[test]
fn the_clients_engine_needs_nothing_of_an_operating_system() {
    let needed = needs("apps/engine");
    assert!(needed.contains("alibi-prover"));
    for bound in ["alibi-net", "alibi-rpc", "alibi-stream", "quinn", "rustix"] {
        assert!(!needed.contains(bound), "{bound}");
    }
}

/// The benchmarks and the fuzzer are programs too, and Cargo will not guess among several.
#[test]
fn the_readmes_cargo_run_names_one_program() {
    let default = |folder: &str| Some(manifest(folder)["package"].get("default-run")?.as_str()?.to_owned());
    let folders = crates().into_iter().map(|(_, folder)| folder).chain(["cli".into()]);
    assert_eq!(Vec::from_iter(folders.filter_map(|folder| default(&folder))), ["alibi"]);
}
