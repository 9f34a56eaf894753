//! A network that is given an archive, as its operator sees it.

use std::fs;
use std::path::{Path, PathBuf};

use super::*;

fn chunks_in(folder: &Path) -> Vec<PathBuf> {
    match folder.read_dir() {
        Ok(entries) => entries.flatten().flat_map(|entry| chunks_in(&entry.path())).collect(),
        Err(_) => Vec::from_iter(folder.ends_with("0").then(|| folder.into())),
    }
}

impl Network {
    /// Its replicas then keep no segment at all.
    pub(crate) fn archive_in(&mut self, stores: [&str; 2]) {
        let told = self.list_stores(stores);
        self.stop("log");
        self.start_listed(&told);
    }

    pub(crate) fn list_stores(&self, stores: [&str; 2]) -> String {
        stores.iter().for_each(|store| fs::create_dir_all(self.path(store)).unwrap());
        let settings =
            format!("folders = {:?}\ndisk_gb = 1e-8\ncheck_days = 1e-5", stores.map(|store| self.path(store)));
        fs::write(self.path("stores.toml"), settings).unwrap();
        self.run(&["admin", "archive", "stores.toml"]).ok()
    }

    fn await_send_of(&self, story: &str) {
        eventually("a send", || Some(self.send("ana", story, "hello")).filter(|ran| ran.code == Some(0)).ok_or(()));
    }

    /// Sends a message, and waits until the replicas have nothing but the tree.
    fn send_to_archive(&self, story: &str) {
        self.await_send_of(story);
        eventually("all is dropped", || {
            let status: serde_json::Value = serde_json::from_str(&self.run(&["status", "--json"]).out).unwrap();
            let tree = self.home_of("log-7100").join("data/files/tree").metadata().map_or(0, |tree| tree.len());
            let has_no_more = |replica: usize| status["groups"][1]["replicas"][replica]["stored_bytes"] == tree;
            (tree > 0 && (0..common::LOG_PORTS.len()).all(has_no_more)).then_some(()).ok_or(status)
        });
    }

    /// The same for replicas that may not have written their files yet. A backup shows what they have.
    pub(crate) fn prove_and_drop(&self, story: &str) {
        self.await_send_of(story);
        eventually("all is dropped", || {
            let probe = format!("probe-{}", rand::random::<u32>());
            self.run(&["admin", "backup", &probe]).ok();
            let files = self.path(&probe).join("log-0/files").read_dir().unwrap().count();
            (files == 1).then_some(()).ok_or(files)
        });
    }

    #[track_caller]
    fn await_problem(&self, cause: &str, words: &str) {
        eventually(cause, || {
            Some(self.run(&["status", "--json"]).out).filter(|it| it.contains(cause) && it.contains(words)).ok_or(())
        });
    }

    /// Returns the first leaf of each segment that it took. The stores lose their objects some time later.
    #[tokio::main]
    pub(crate) async fn prune_everything(&self) -> Vec<u64> {
        let session = Session::open(Folder::open(&self.path("alibi-network")).unwrap()).unwrap();
        let (tomorrow, mut taken) = (Day(Day::of(SystemTime::now()).0 + 1), Vec::new());
        let log = session.retention().await.unwrap();
        assert_eq!(log.prune(tomorrow, None, |gone| taken.push(gone.leaves.start)).await.unwrap().left, [""; 0]);
        taken
    }

    /// The first leaf of each object in the stores `a` and `b`.
    fn stored_segments(&self) -> Vec<u64> {
        let first_leaf = |chunk: &PathBuf| chunk.parent()?.file_name()?.to_str()?.split('-').next()?.parse().ok();
        ["a", "b"].map(|store| chunks_in(&self.path(store))).concat().iter().filter_map(first_leaf).collect()
    }

    fn restart_log(&mut self) {
        self.stop("log").iter().for_each(|name| self.start_node(name));
    }
}

#[test]
fn two_names_for_one_store_count_once_and_damage_is_named_and_repaired() {
    let mut network = Network::start();
    for (settings, why) in [
        ("folders = ['/a']", "2 to 8 stores"),
        ("folders = ['/a', '/a/b']", "lies in another"),
        ("folders = ['/a', 'b']", "must start with /"),
        ("folders = ['/a', '/b']\ndisk_gb = nan", "disk_gb"),
    ] {
        fs::write(network.path("stores.toml"), settings).unwrap();
        network.run(&["admin", "archive", "stores.toml"]).fails(2, why);
    }
    network.join("ana");
    network.await_send();
    fs::create_dir(network.path("a")).and_then(|()| std::os::unix::fs::symlink("a", network.path("twin"))).unwrap();
    network.archive_in(["a", "twin"]);
    network.await_problem("archive_down", "is the same store as");
    assert!(chunks_in(&network.path("a")).is_empty());

    network.archive_in(["a", "b"]);
    network.send_to_archive("harbour");
    let chunk = chunks_in(&network.path("b")).pop().unwrap();
    let sound = fs::read(&chunk).unwrap();
    alibi_base::files::write_durably(&chunk, &[&[!sound[0]], &sound[1..]].concat()).unwrap();
    eventually("the repair", || (fs::read(&chunk).unwrap() == sound).then_some(()).ok_or(()));

    network.run(&["admin", "backup", "backup"]).ok();
    network.stop("log");
    ["a", "b"].iter().for_each(|store| fs::remove_dir_all(network.path(store)).unwrap());
    network.archive_in(["a", "b"]);
    network.await_problem("archive_lost", "of a backup");
    network.add_editor("editor");
    network.run(&["audit", "--home", "editor", "--story", "harbour"]).fails(1, "are in the archive");
    network.copy(&network.path("backup/archive/."), "a");
    network.await_status("archive: ");
    assert!(network.audit("harbour").1 >= 2);
    eventually("the other store is refilled", || chunk.metadata());
}

#[test]
fn status_passes_only_once_a_new_store_has_the_whole_archive() {
    let mut network = Network::start();
    network.join("ana");
    network.await_send();
    network.archive_in(["a", "b"]);
    network.send_to_archive("harbour");
    let first = chunks_in(&network.path("a")).into_iter().min().unwrap();
    network.list_stores(["a", "new"]);
    network.await_problem("archive_unset", "archive.toml that lacks");
    network.restart_log();
    network.await_status("archive: ");
    assert!(network.path("new").join(first.strip_prefix(network.path("a")).unwrap()).exists());

    fs::rename(network.path("a"), network.path("old disk")).unwrap();
    network.await_status("archive: ");
    assert!(first.exists());
}

#[test]
fn a_restore_takes_back_what_was_archived_after_its_backup() {
    let mut network = Network::start();
    network.join("ana");
    network.await_send();
    network.run(&["admin", "backup", "backup"]).ok();
    network.archive_in(["a", "b"]);
    network.send_to_archive("later");
    network.stop("log");
    network.restore(&["backup", "--group", "log-0"]);
    network.await_status("archive: ");
    let (audit, found) = network.audit("later");
    assert!(found >= 1 && !audit.out.contains(crate::losing::LOST), "{audit:?}");
}

#[test]
fn one_backup_folder_follows_an_archive_and_restores_it_and_loses_what_is_pruned() {
    let mut network = Network::start();
    network.join("ana");
    network.await_send();
    network.run(&["admin", "backup", "no\tstore's name"]).ok();
    // It has only the start of a segment that will be dropped.
    network.run(&["admin", "backup", "backup"]).ok();
    network.await_send();
    network.archive_in(["a", "b"]);
    network.send_to_archive("harbour");
    network.send_to_archive("sued");
    network.run(&["admin", "backup", "backup"]).ok();
    network.stop("log");
    network.restore(&["backup", "--group", "log-0"]);
    network.await_status("archive: ");
    assert!(network.audit("harbour").1 >= 3);

    let oldest = ["a", "b", "backup/archive"].map(|store| {
        let is_first =
            |chunk: &PathBuf| chunk.parent().unwrap().file_name().unwrap().to_str().unwrap().starts_with("0-");
        chunks_in(&network.path(store)).into_iter().find(is_first).unwrap()
    });
    network.run(&["retention", "hold", "case", "--story", "sued"]).ok();
    network.run(&["admin", "backup", "unpruned"]).ok();
    network.prune_everything();
    network.restart_log();
    network.await_status("archive: ");
    network.run(&["admin", "backup", "backup"]).ok();
    eventually("the pruned segment goes", || oldest.iter().find(|chunk| chunk.exists()).map_or(Ok(()), Err));
    assert!(network.audit("sued").1 >= 1);

    // That restore must look in the backup's archive for held receipts, since it prunes again.
    network.stop("log");
    network.restore(&["unpruned", "--group", "log-0"]);
    network.await_status("archive: ");
    assert!(network.audit("sued").1 >= 1);
}

/// The backup has none of the three stories.
fn with_a_held_story_between_two_others() -> Network {
    let mut network = Network::start();
    network.join("ana");
    network.await_send();
    network.run(&["admin", "backup", "backup"]).ok();
    network.archive_in(["a", "b"]);
    ["before", "sued", "after"].iter().for_each(|story| network.send_to_archive(story));
    network.run(&["retention", "hold", "case", "--story", "sued"]).ok();
    network
}

#[test]
fn a_restore_takes_back_a_held_story_that_lies_between_pruned_segments() {
    let mut network = with_a_held_story_between_two_others();
    let pruned = network.prune_everything();
    let held = network.audit("sued").1;
    let kept = eventually("the stores are swept", || {
        let stored = network.stored_segments();
        if stored.iter().any(|leaf| pruned.contains(leaf)) { Err(stored) } else { Ok(stored) }
    });
    assert!(pruned.iter().min() < kept.iter().min() && kept.iter().max() < pruned.iter().max(), "{kept:?} {pruned:?}");
    network.stop("log");
    network.restore(&["backup", "--group", "log-0"]);
    network.await_status("archive: ");
    let (audit, found) = network.audit("sued");
    assert!(held > 0 && found == held, "{found} of {held}");
    audit.ok();
    assert_eq!(["before", "after"].map(|story| network.audit(story).1), [0, 0]);
    network.run(&["admin", "backup", "backup"]).ok();
}

/// Their objects lead to the witnessed tree, which shows that nothing is lost.
#[test]
fn a_restore_before_the_stores_are_swept_loses_nothing_and_brings_back_nothing_pruned() {
    let mut network = with_a_held_story_between_two_others();
    ["a", "b"].iter().for_each(|store| network.copy(&network.path(store), &format!("unswept {store}")));
    let pruned = network.prune_everything();
    let held = network.audit("sued").1;
    network.stop("log");
    for store in ["a", "b"] {
        fs::remove_dir_all(network.path(store)).unwrap();
        fs::rename(network.path(&format!("unswept {store}")), network.path(store)).unwrap();
    }
    network.restore(&["backup", "--group", "log-0"]);
    network.await_status("archive: ");
    let (audit, found) = network.audit("sued");
    assert!(held > 0 && found == held, "{found} of {held}");
    audit.ok();
    assert_eq!(["before", "after"].map(|story| network.audit(story).1), [0, 0]);
    eventually("the stores are swept", || {
        network.stored_segments().into_iter().find(|leaf| pruned.contains(leaf)).map_or(Ok(()), Err)
    });
}

#[test]
fn a_restored_shard_serves_nobody_until_it_sees_its_stores() {
    let mut network = Network::start();
    network.join("ana");
    network.run(&["admin", "backup", "backup"]).ok();
    network.archive_in(["a", "b"]);
    network.prove_and_drop("later");
    network.stop("log");
    let stores = ["a", "b"].map(|store| (network.path(store), network.path(&format!("unmounted {store}"))));
    stores.iter().for_each(|(store, away)| fs::rename(store, away).unwrap());
    let told = network.run(&["admin", "restore", "backup", "--group", "log-0"]).ok();
    stores.iter().for_each(|(store, _)| fs::create_dir(store).unwrap());
    network.start_listed(&told);
    network.await_problem("archive_down", "--without-archive");
    stores.iter().for_each(|(store, away)| fs::rename(away, store).unwrap());
    network.await_status("archive: ");
    network.audit("later").0.ok();
}

/// The story `later` is then only in the stores `a` and `b`.
fn restored_without_its_stores() -> Network {
    restored_without_its_stores_after(|_| ())
}

fn restored_without_its_stores_after(last: fn(&Network)) -> Network {
    let mut network = Network::start();
    network.join("ana");
    network.run(&["admin", "backup", "backup"]).ok();
    network.archive_in(["a", "b"]);
    network.prove_and_drop("later");
    last(&network);
    network.stop("log");
    network.restore(&["backup", "--group", "log-0", "--without-archive"]);
    network
}

#[test]
fn a_prune_reaches_what_a_restore_could_not_see_in_the_stores() {
    let network = restored_without_its_stores();
    let left = || ["a", "b"].map(|store| chunks_in(&network.path(store))).concat();
    assert!(!left().is_empty());
    network.prune_everything();
    eventually("the stores are swept", || left().pop().map_or(Ok(()), Err));
}

#[test]
fn a_prune_after_one_restore_is_carried_out_on_the_copy_of_the_next() {
    let mut network = restored_without_its_stores_after(|network| _ = network.run(&["admin", "backup", "newer"]).ok());
    network.prune_everything();
    network.stop("log");
    network.restore(&["newer", "--group", "log-0"]);
    network.await_status("archive: ");
    assert!(network.run(&["retention", "show"]).ok().contains("no receipts"));
}

#[test]
fn later_restores_take_back_once_what_an_earlier_one_could_not_see_in_the_stores() {
    let mut network = restored_without_its_stores();
    network.prove_and_drop("newer");
    let counts = ["second", "third"].map(|backup| {
        network.run(&["admin", "backup", backup]).ok();
        network.stop("log");
        network.restore(&[backup, "--group", "log-0"]);
        network.prove_and_drop(backup);
        let (audit, found) = network.audit("later");
        audit.fails(1, crate::losing::LOST);
        [found, network.audit("newer").1]
    });
    assert!(counts[0] == counts[1] && !counts[0].contains(&0), "{counts:?}");
}
