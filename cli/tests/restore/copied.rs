//! What must be on a disk before a node answers, or a command exits.

use super::common::sync_teller;
use super::*;

#[test]
fn a_node_syncs_its_whole_home_before_it_reads_any_of_it() {
    let folder = tempfile::tempdir().unwrap();
    let (home, preload) = (folder.path().canonicalize().unwrap().join("home"), sync_teller(folder.path()));
    fs::create_dir_all(home.join("data/files")).unwrap();
    let files = ["identity.key", "data/files/0.heads"].map(|name| home.join(name));
    files.iter().for_each(|file| fs::write(file, "no key, so the node ends").unwrap());
    let mut node = Command::new(env!("CARGO_BIN_EXE_alibi"));
    let ran = Ran::from(node.args(["log", "--home"]).arg(&home).env("LD_PRELOAD", preload).output().unwrap());
    for path in files[1].ancestors().take(5).chain([&*files[0]]) {
        assert!(ran.err.contains(&format!("synced {}\n", path.display())), "{path:?}: {ran:?}");
    }
}

#[test]
fn a_command_syncs_the_folder_in_which_it_last_renames_or_deletes() {
    let network = Network::start();
    let preload = sync_teller(&network.path(""));
    let syncs = |words: &str| {
        let ran =
            Ran::from(network.command(&Vec::from_iter(words.split(' '))).env("LD_PRELOAD", &preload).output().unwrap());
        Vec::from_iter(ran.err.lines().filter(|line| line.starts_with("synced ")).map(str::to_owned))
    };
    network.join("ana");
    network.await_send();
    network.add_editor("eve");
    fs::create_dir(network.path("out")).unwrap();
    assert!(syncs("audit --home eve --story harbour --export out/all.jsonl").iter().any(|it| it.ends_with("/out")));
    network.run(&["admin", "backup", "backup"]).ok();
    fs::write(network.path("backup/directory/files/unlisted"), "").unwrap();
    let of_the_copy = syncs("admin backup backup").into_iter().rfind(|it| it.contains("/backup/directory"));
    assert!(of_the_copy.unwrap().ends_with("/files"));
}

#[test]
fn a_backup_shows_no_story_to_whoever_lacks_the_keys_and_opens_with_a_replicas() {
    let network = Network::start();
    network.join("ana");
    network.prove("ana", "harbour", "hello");
    network.run(&["retention", "hold", "case", "--story", "harbour"]).ok();
    network.run(&["admin", "backup", "backup"]).ok();
    let found =
        std::process::Command::new("grep").args(["-rl", "harbour"]).arg(network.path("backup")).output().unwrap();
    assert_eq!(found.status.code(), Some(1), "her story is in {}", String::from_utf8_lossy(&found.stdout));
    let key = alibi_base::Home::new(network.home_of("log-7100")).signing_key().unwrap();
    alibi_replica::Source::open(&network.path("backup/log-0"), &[key]).unwrap().verify().unwrap();
    assert!(alibi_replica::Source::read(&network.path("backup/log-0")).is_err());
}

#[test]
fn a_first_backup_that_broke_off_goes_on_with_the_files_that_it_has() {
    let network = Network::start();
    network.join("ana");
    network.prove("ana", "harbour", "hello");
    fs::write(network.path("fault"), "fail-after").unwrap();
    let broken = network.command(&["admin", "backup", "backup"]).env("ALIBI_DISK_FAULTS", "fault").output().unwrap();
    Ran::from(broken).fails(1, "cannot back up log-0");
    let had = network.parts_of("backup/log-0", "");
    network.run(&["admin", "backup", "backup"]).ok();
    assert!(!had.is_empty() && had.iter().all(|part| part.exists()), "it was fetched again, under another key");
    network.open_backup("backup/log-0").verify().unwrap();
}

#[test]
fn a_backup_that_was_changed_or_swapped_for_an_unsealed_copy_is_refused() {
    let mut network = Network::start();
    network.join("ana");
    network.prove("ana", "harbour", "hello");
    network.run(&["admin", "backup", "backup"]).ok();
    network.copy(&network.path("backup"), "sound");
    let replicas = network.stop("log");
    let unsealed = network.home_of(&replicas[0]).join("data");
    let contents = fs::read_to_string(network.path("backup/backup.toml")).unwrap();
    let without = |field: &str| contents.lines().filter(|it| !it.starts_with(field)).collect::<Vec<_>>().join("\n");
    let refuses = |contents: &str, swapped: Option<&str>, words: &str| {
        fs::write(network.path("backup/backup.toml"), contents).unwrap();
        if let Some(place) = swapped {
            fs::remove_dir_all(network.path(place)).unwrap();
            network.copy(&unsealed, place);
        }
        network.run(&["admin", "restore", "backup", "--group", "log-0"]).fails(2, words);
    };
    refuses(&without("date"), None, "backup.toml: is not as");
    refuses(&contents, Some("backup/log-0"), "log-0: is not as");
    refuses(&without("signature"), None, "you made a sealed backup here");
    refuses("", Some("backup"), "you made a sealed backup here");
    assert!(!network.run(&["admin", "restore", "sound", "--group", "log-0"]).ok().contains("earlier release"));
}

#[test]
fn a_backup_opens_only_with_the_keys_that_were_in_use_when_it_was_last_made() {
    let network = Network::start();
    let in_use = || alibi_base::Home::new(network.home_of("log-7100")).signing_key().unwrap();
    let opens = |backup: &str, key: &alibi_base::Identity| {
        let open = |group| alibi_replica::Source::open(&network.path(backup).join(group), std::slice::from_ref(key));
        ["log-0", "directory"].map(|group| open(group).and_then(|copy| copy.verify()).is_ok())
    };
    let retired = in_use();
    ["earlier", "nightly"].iter().for_each(|backup| drop(network.run(&["admin", "backup", backup]).ok()));
    network.run(&["admin", "change-keys"]).ok();
    network.run(&["admin", "backup", "nightly"]).ok();
    assert_eq!([opens("earlier", &retired), opens("nightly", &in_use())], [[true; 2]; 2]);
    assert_eq!([opens("nightly", &retired), opens("earlier", &in_use())], [[false; 2]; 2]);
}

#[test]
fn the_operators_folder_shows_no_receipt_once_a_restored_shard_runs_on_its_hosts() {
    let mut network = Network::start();
    network.join("ana");
    network.prove("ana", "harbour", "hello");
    network.run(&["admin", "backup", "backup"]).ok();
    let replicas = network.stop("log");
    replicas.iter().for_each(|name| fs::remove_dir_all(network.home_of(name).join("data")).unwrap());
    network.run(&["admin", "restore", "backup", "--group", "log-0"]).ok();
    for name in &replicas {
        let host = format!("host-of-{name}");
        network.copy(&network.home_of(name), &host);
        network.spawn(name, &["log", "--home", &host]);
    }
    network.await_status("log-0");
    let found = Command::new("grep").args(["-rq", "harbour"]).arg(network.home_of("log-7100")).status();
    assert!(!found.unwrap().success(), "the folder has her story");
}

#[test]
fn a_prune_deletes_a_restores_copies_and_what_it_set_aside_but_none_that_a_replica_runs_from() {
    let mut network = Network::start();
    network.join("ana");
    network.prove("ana", "harbour", "hello");
    network.run(&["admin", "backup", "backup"]).ok();
    let replicas = network.stop("log");
    network.run(&["admin", "restore", "backup", "--group", "log-0"]).ok();
    for name in &replicas[1..] {
        let host = format!("host-of-{name}");
        network.copy(&network.home_of(name), &host);
        network.spawn(name, &["log", "--home", &host]);
    }
    let homes = Vec::from_iter(replicas.iter().map(|name| network.home_of(name)));
    let with = |folder: &str| Vec::from_iter(homes.iter().filter(|home| home.join(folder).exists()).cloned());
    network.start_node(&replicas[0]);
    network.run(&["retention", "prune", "--keep-days", "30"]).ok();
    assert_eq!([with("data"), with("data.old-1")], [&homes[..1], &[]]);
    assert!(network.audit("harbour").1 >= 1);
}
