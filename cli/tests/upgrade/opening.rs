//! Starts this build on all that each release stored.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use alibi_base::{Hash, Home, Identity};
use serde_json::{Value, json};

use crate::common::{FAR, Network, PLACE, THIS_BUILD, VOLUNTEERS, eventually};
use crate::{
    DISK_GB, LISTINGS, SEND_FILM, STORED, STORED_IP, is_replica, read, start_inbox, take_stored_ip, tray, write_film,
};

#[test]
fn all_that_a_release_stored_opens_whole() {
    let _alone = take_stored_ip();
    // While mending one release's data, name it in `ALIBI_STORED`.
    let only = std::env::var("ALIBI_STORED").unwrap_or_default();
    let names = fs::read_dir(STORED).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let releases = names.filter_map(|name| Some(name.strip_prefix("alibi-")?.strip_suffix(".tar.gz")?.to_owned()));
    let releases = BTreeSet::from_iter(releases.filter(|release| release.starts_with(&only)));
    assert!(!releases.is_empty());
    if releases.contains("0.6.0") {
        ["directory-", "endpoint-"].into_iter().for_each(an_audit_reports_what_a_shard_lost_before_it_had_witnesses);
    }
    for release in releases.into_iter().rev() {
        println!("opening {release}");
        let archive = format!("{STORED}/alibi-{release}.tar.gz");
        let mut network = Network::empty(STORED_IP, THIS_BUILD.into());
        // So that the boot which stored it is like any other.
        network.environment = Box::new(|_| vec![(alibi_survey::REBOOTS_VARIABLE, "1".into())]);
        let unpacked = Command::new("tar").arg("-xmzf").arg(archive).current_dir(network.path(".")).status();
        assert!(unpacked.unwrap().success());
        let is_since_0_9 = network.path("dora").exists();
        if is_since_0_9 {
            network.give_stores(DISK_GB);
        }
        exports_verify(&network);
        nodes_start(&mut network, &release);
        // Since 0.4, a segment has its snapshots from the start, and stays open through an upgrade.
        if !has_file(&network, "backup", "0.heads") {
            the_old_segment_gets_an_index(&network);
        }
        if read(&network, "harbour.bundle").starts_with("{\"bundle\":1,") {
            a_first_format_bundle_passes_only_as_an_editors(&network);
            old_contacts_are_used_only_if_she_agrees(&network);
        } else {
            network.run(&["verify", "harbour.bundle", "--network", "edna/network.toml"]).ok();
        }
        people_carry_on(&network);
        // The revoked reporter waits ten seconds for her refusal.
        std::thread::scope(|scope| {
            scope.spawn(|| network.run(&["send", "--home", "gone", "--via-landmark", "hello"]).fails(1, "revoked"));
            scope.spawn(|| an_old_invitation_works(&network));
            the_upload_ends(&network, is_since_0_9);
        });
        assert_eq!(fs::read_dir(network.path("inbox/messages")).unwrap().count(), 4 + network.repeats());
        if is_since_0_9 {
            tray::opens(&network);
        }
        if network.path("cy").exists() {
            items_and_replies_arrive(&network);
            a_new_spare_hands_them_over_after_a_change_of_keys(&network, is_since_0_9);
        }
        the_backup_is_encrypted_as_it_goes_on(&network, &release);
        the_backup_restores(&mut network);
    }
}

/// The directory and the endpoint both kept marks, and one of them loses its own `too`.
fn an_audit_reports_what_a_shard_lost_before_it_had_witnesses(too: &str) {
    let mut network = Network::empty(STORED_IP, THIS_BUILD.into());
    let archive = format!("{STORED}/alibi-0.6.0.tar.gz");
    assert!(Command::new("tar").arg("-xmzf").arg(archive).current_dir(network.path(".")).status().unwrap().success());
    fs::remove_file(network.path("alibi-network/orders")).unwrap();
    network.run(&["admin", "add-witnesses"]).ok();
    for home in fs::read_dir(network.home_of("")).unwrap().map(Result::unwrap) {
        let (name, data) = (home.file_name().into_string().unwrap(), home.path().join("data"));
        if name.starts_with(too) && data.join("marks").exists() {
            fs::remove_dir_all(data.join("marks")).unwrap();
        } else if name.starts_with("log-") || name.starts_with(too) {
            let members = alibi_replica::examine(&data).unwrap().members;
            fs::remove_dir_all(&data).and_then(|()| alibi_replica::create(&data, &members)).unwrap();
        }
        network.start_node(&name);
    }
    eventually("the directory", || network.run(&["admin", "members"]).out.find("tower").ok_or(()));
    // Unlike edna, she remembers no checkpoint.
    network.add_editor("newcomer");
    eventually("the loss is reported", || match network.run(&["audit", "--home", "newcomer"]) {
        audit if audit.out.contains("may have lost receipts") => Ok(()),
        other => Err(other),
    });
}

fn exports_verify(network: &Network) {
    let verify = |file| network.run(&["verify", file, "--network", "edna/network.toml"]);
    assert!(verify("harbour.bundle").out.contains("2 Proved, 0 Unproved.\nThe bundle is whole"));
    let export = read(network, "all.jsonl");
    let unproved = export.matches(r#""verdict":"unproved""#).count();
    assert!(
        verify("all.jsonl")
            .ok()
            .contains(&format!("{} Proved, {unproved} Unproved", export.lines().count() - unproved))
    );
}

fn a_first_format_bundle_passes_only_as_an_editors(network: &Network) {
    let old = read(network, "harbour.bundle");
    let header: Value = serde_json::from_str(old.lines().next().unwrap()).unwrap();
    // The fingerprint that it was given out with names only the network's keys.
    let keys: alibi_records::Network = serde_json::from_value(header["network"].clone()).unwrap();
    let fingerprint = Hash::of("alibi network keys 1", &(keys.name, keys.snapshot_keys, keys.log_keys)).to_string();
    let sealed = |lines: &[&str], sealer: &Identity| {
        let chain = lines.iter().fold(Hash::ZERO, |chain, line| Hash::of_parts(&[&chain.0, line.as_bytes()]));
        let seal = json!({"sealed_by": sealer.public(), "signature": sealer.sign("alibi bundle 1", &chain.0)});
        format!("{}\n{seal}\n", lines.join("\n"))
    };
    let (lines, ned) = (Vec::from_iter(old.lines()), Home::new(network.path("ned")).identity().unwrap());
    fs::write(network.path("forged"), sealed(&lines[..lines.len() - 1], &Identity::generate())).unwrap();
    fs::write(network.path("neds"), sealed(&lines[..lines.len() - 1], &ned)).unwrap();
    network.run(&["audit", "--home", "edna", "--story", "harbour", "--bundle", "ednas-new"]).ok();
    network.run(&["audit", "--home", "ned", "--bundle", "neds-new"]).fails(1, "receipts at all");
    let widened = read(network, "neds-new").replacen(r#"["late"]"#, r#"["harbour"]"#, 1);
    fs::write(network.path("neds-widened"), widened).unwrap();

    for trust in [["--network", "edna/network.toml"], ["--fingerprint", &fingerprint]] {
        let verify = |options: &[&str]| network.run(&[&["verify"], options, &trust].concat());
        for bundle in ["harbour.bundle", "forged"] {
            let alone = verify(&[bundle]);
            assert!(alone.out.contains("2 Proved, 0 Unproved") && !alone.out.contains("passed"), "{alone:?}");
            alone.fails(1, "It FAILS as an audit");
        }
        assert!(verify(&["harbour.bundle", "--permit-from", "ednas-new"]).ok().contains("an editor of this network"));
        verify(&["forged", "--permit-from", "ednas-new"]).fails(1, "not sealed by the editor");
        verify(&["neds", "--permit-from", "neds-new"]).fails(1, "all of its stories");
        verify(&["neds", "--permit-from", "neds-widened"]).fails(1, "all of its stories");
        verify(&["harbour.bundle", "--permit-from", "forged"]).fails(2, "not a bundle that has a permit");
    }
}

fn old_contacts_are_used_only_if_she_agrees(network: &Network) {
    let invitation = read(network, "invitation.txt");
    network.run(&["join", &invitation, "--home", "wary"]).fails(1, "--via-landmark");
    network.run(&["confirm", "--home", "bo"]).ok();
    network.run(&["doctor", "--home", "bo"]).fails(1, "--via-landmark");
    assert!(!network.run(&["doctor", "--home", "bo", "--via-landmark"]).ok().contains("Problem"));
}

fn nodes_start(network: &mut Network, release: &str) {
    let is_before_0_7 = !read(network, "alibi-network/network.toml").contains("[witnesses]");
    if is_before_0_7 {
        network.run(&["admin", "add-witnesses"]).ok();
    }
    let homes = fs::read_dir(network.home_of("")).unwrap().map(|home| home.unwrap().file_name().into_string().unwrap());
    let (anchors, others): (Vec<_>, Vec<_>) =
        homes.partition(|name| name.starts_with("relay-") || name.starts_with("endpoint-"));
    others.iter().for_each(|name| network.start_node(name));
    if !is_before_0_7 {
        eventually("the directory", || network.run(&["admin", "members"]).out.find("tower").ok_or(()));
        listings_are_as_stored(network);
    }
    anchors.iter().for_each(|name| network.start_node(name));
    for name in (0..VOLUNTEERS).map(|number| format!("volunteer-{number}")) {
        network.spawn(&name, &["relay", "--home", &name]);
    }
    start_inbox(network);
    // Only since 0.7 does a survey name a boot.
    let listed = if is_before_0_7 { "5 volunteer relays, 0 landmarks, 0 endpoints" } else { "5 volunteer relays" };
    eventually("the anchors", || network.run(&["status"]).out.find(listed).ok_or(()));
    eventually("their surveys", || {
        Some(network.run(&["admin", "resurvey", "--all"])).filter(|ran| ran.code == Some(0)).ok_or(())
    });
    eventually("their return", || network.run(&["status"]).out.find("1 landmark, 1 endpoint").ok_or(()));
    assert!(network.run(&["relay", "status", "--home", "volunteer-0", "--wait", "50"]).ok().contains("of 500 GB"));
    if is_before_0_7 {
        listings_are_as_stored(network);
    } else if release < "0.8" {
        // Release 0.7 named no machine, so its word does not outlast a reboot.
        let members = network.run(&["admin", "members"]).ok();
        assert!(!members.contains("steady"), "{members}");
    }
    network.run(&["admin", "resurvey", "--all", "--steady", "true"]).ok();
    network.await_status("5 volunteer relays");
    assert!(network.run(&["retention", "show"]).ok().contains("case-17"));
    log_holds(network, "all.jsonl");
}

fn listings_are_as_stored(network: &Network) {
    for (name, command) in LISTINGS {
        // Releases up to 0.5.0 did not say where an area lies.
        let (listed, stored) = (network.run(command).ok(), read(network, name));
        let older_lines =
            listed.split_inclusive('\n').filter(|line| !line.starts_with("Area: ") || stored.contains(line));
        assert_eq!(String::from_iter(older_lines), stored);
    }
}

/// Whether a backup of the first shard has it, whole or in parts.
fn has_file(network: &Network, backup: &str, name: &str) -> bool {
    let mut files = network.path(backup).join("log-0/files").read_dir().unwrap();
    files.any(|file| file.unwrap().file_name().to_string_lossy().starts_with(name))
}

fn the_old_segment_gets_an_index(network: &Network) {
    eventually("the index", || {
        network.run(&["admin", "backup", "indexed"]).ok();
        has_file(network, "indexed", "0.index").then_some(()).ok_or(())
    });
    log_holds(network, "all.jsonl");
    assert!(network.run(&["audit", "--home", "edna", "--story", "harbour"]).out.contains("2 Proved, 0 Unproved"));
}

/// The log gives an editor every receipt of an old export.
fn log_holds(network: &Network, old_export: &str) {
    assert_eq!(log_has(network), receipts(network, old_export));
}

/// The log must also extend what the editor saw before.
fn log_has(network: &Network) -> BTreeSet<String> {
    // An audit that cannot read the log leaves an earlier export as it is.
    fs::remove_file(network.path("now.jsonl")).ok();
    let audit = network.run(&["audit", "--home", "edna", "--export", "now.jsonl"]);
    assert!(!audit.out.contains("rewritten") && network.path("now.jsonl").exists(), "{audit:?}");
    network.run(&["verify", "now.jsonl", "--network", "edna/network.toml"]).ok();
    receipts(network, "now.jsonl")
}

fn receipts(network: &Network, export: &str) -> BTreeSet<String> {
    let timeless = |line| {
        let mut receipt: Value = serde_json::from_str(line).unwrap();
        let evidence = receipt["evidence"].as_object_mut().unwrap();
        evidence.retain(|field, _| field != "checkpoint" && field != "path");
        receipt.to_string()
    };
    read(network, export).lines().map(timeless).collect()
}

fn people_carry_on(network: &Network) {
    network.run(&["audit", "--home", "ned"]).fails(1, "receipts at all");
    for reporter in ["ana", "bo", "gone"] {
        let confirmed = network.run(&["confirm", "--home", reporter]);
        assert!(confirmed.ok().contains("Position: 48.8566,2.3522"));
    }
    network.run(&["doctor", "--home", "ana", "--via-landmark"]).ok();
    let policy = ["--never", FAR, "--never-area", "area.json", "--margin", "5"];
    network.run(&[&["audit", "--home", "ned", "--export", "late.jsonl"], &policy[..]].concat()).ok();
    assert_eq!(read(network, "late.jsonl").lines().count(), 1, "the claim that waited in her store is saved");
}

fn an_old_invitation_works(network: &Network) {
    let invitation = read(network, "invitation.txt");
    network.run(&["join", &invitation, "--home", "stringer", "--at", PLACE, "--never", FAR, "--via-landmark"]).ok();
    network.past_stalls(|| network.run(&["send", "--home", "stringer", "hello"])).ok();
}

/// An upload by a release before 0.9 starts again.
fn the_upload_ends(network: &Network, is_since_0_9: bool) {
    let (film, ran) = (write_film(network), network.run(&SEND_FILM));
    assert_eq!(ran.err.contains("It starts again"), !is_since_0_9, "{ran:?}");
    assert!(ran.err.contains("All of its content went by Proved"), "{ran:?}");
    let path = ran.out.strip_prefix("Stored as ").and_then(|rest| rest.split(',').next());
    assert!(fs::read(network.path("inbox").join(path.expect("it is stored"))).unwrap() == film);
}

fn items_and_replies_arrive(network: &Network) {
    let run = |line: &str| network.run(&Vec::from_iter(line.split(' ')));
    let items = || {
        Vec::from_iter(
            fs::read_dir(network.path("items"))
                .unwrap()
                .map(|it| it.unwrap().path())
                .filter(|it| fs::read_to_string(it.join("item.json")).is_ok_and(|about| about.contains("\"sealed\""))),
        )
    };
    network
        .run(&["verify", items()[0].join("certificate.json").to_str().unwrap(), "--network", "edna/network.toml"])
        .ok();
    eventually("every item", || {
        let ran = [run("outbox --home cy"), run("desk fetch --home edna --out items")];
        let messages =
            BTreeSet::from_iter(items().iter().map(|it| fs::read_to_string(it.join("message.txt")).unwrap()));
        (messages.iter().eq(["fetched", "stored", "waiting"]) && ran[1].code == Some(0)).then_some(()).ok_or(ran)
    });
    eventually("both replies", || {
        let ran = run("replies --home cy");
        (ran.out.contains(" read\n") && ran.out.contains(" unread\n")).then_some(()).ok_or(ran)
    });
    let listed = run("desk list --home edna --out items --story sealed").ok();
    let previews = BTreeSet::from_iter(listed.lines().filter_map(|line| line.strip_prefix("  | ")));
    assert!(previews.into_iter().eq(["fetched", "stored", "waiting"]), "{listed}");
    assert_eq!(listed.matches("unread; you have answered").count(), 1, "{listed}");
    run("inbox restore --folder new-inbox --from inbox-backup").ok();
    assert!(fs::read_dir(network.path("new-inbox/files")).unwrap().count() > 0);
}

/// The backup is then restored by a key that it does not know.
fn a_new_spare_hands_them_over_after_a_change_of_keys(network: &Network, is_since_0_9: bool) {
    let run = |line: &str| network.succeed(line);
    let kept = || run("outbox --home cy").matches("only one key").count();
    // Earlier releases dropped the item that she had fetched, and gave her no spare.
    assert_eq!(kept(), 2 + usize::from(is_since_0_9));
    let told = run("desk spare --home edna --out stick");
    if !is_since_0_9 {
        run(told.lines().find_map(|line| line.strip_prefix("  alibi ")).unwrap());
    }
    run("desk fetch --home edna --out items");
    assert_eq!(kept(), 0);
    // Her file is from before the release's own change, and so lacks the keys that this one puts to use.
    fs::copy(network.path("alibi-network/network.toml"), network.path("edna/network.toml")).unwrap();
    run("admin change-keys");
    run("admin add-editor fay --story sealed --out fay");
    assert!(run("desk hand-over --home stick --story sealed").ends_with(": 3\n"));
    assert_eq!(run("desk fetch --home fay --out fays").lines().count(), 3);
}

fn the_backup_is_encrypted_as_it_goes_on(network: &Network, release: &str) {
    let code_of = |words: &[&str]| {
        Command::new(words[0]).args(&words[1..]).current_dir(network.path(".")).status().unwrap().code()
    };
    let search = ["grep", "-rq", "harbour", "nightly/log-0"];
    assert_eq!(
        [code_of(&["cp", "-r", "backup", "nightly"]), code_of(&search)],
        [Some(0), Some((release >= "0.8").into())]
    );
    network.run(&["admin", "backup", "nightly"]).ok();
    assert_eq!(code_of(&search), Some(1), "the backup shows her story");
}

fn the_backup_restores(network: &mut Network) {
    let replicas: Vec<String> = network.names().into_iter().filter(|name| is_replica(name)).collect();
    for name in &replicas {
        network.kill(name);
        fs::remove_dir_all(network.home_of(name).join("data")).unwrap();
    }
    let mut restore = vec!["admin", "restore", "backup", "--group", "directory", "--group", "log-0"];
    // In these networks the keys have been changed since, and a later backup made.
    if network.path("cy").exists() {
        network.run(&restore).fails(2, "--trust-retired");
        restore.push("--trust-retired");
    }
    if !fs::read_to_string(network.path("backup/backup.toml")).unwrap().contains("signature") {
        network.run(&restore).fails(2, "--trust-unsigned");
        restore.push("--trust-unsigned");
    }
    network.run(&restore).ok();
    replicas.iter().for_each(|name| network.start_node(name));
    eventually("the surveys", || {
        Some(network.run(&["admin", "resurvey", "--all"])).filter(|ran| ran.code == Some(0)).ok_or(())
    });
    network.await_status("receipts: ");
    fs::remove_file(network.path("edna/data/checkpoints.toml")).unwrap();
    if network.path("stores.toml").exists() {
        // The archive gives back later receipts too.
        assert!(log_has(network).is_superset(&receipts(network, "backed-up.jsonl")));
    } else {
        log_holds(network, "backed-up.jsonl");
    }
}
