//! A home comes to its host by tools that sync nothing.

use super::*;

#[test]
fn a_node_syncs_its_whole_home_before_it_reads_any_of_it() {
    let folder = tempfile::tempdir().unwrap();
    let (home, preload) = (folder.path().canonicalize().unwrap().join("home"), folder.path().join("syncs.so"));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/restore/syncs.c");
    assert!(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&preload).status().unwrap().success());
    fs::create_dir_all(home.join("data/files")).unwrap();
    let files = ["identity.key", "data/files/0.heads"].map(|name| home.join(name));
    files.iter().for_each(|file| fs::write(file, "no key, so the node ends").unwrap());
    let mut node = Command::new(env!("CARGO_BIN_EXE_alibi"));
    let ran = Ran::from(node.args(["log", "--home"]).arg(&home).env("LD_PRELOAD", preload).output().unwrap());
    for path in files[1].ancestors().take(5).chain([&*files[0]]) {
        assert!(ran.err.contains(&format!("synced {}\n", path.display())), "{path:?}: {ran:?}");
    }
}
