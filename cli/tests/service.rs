//! The systemd units that `alibi service` installs.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::process::{Command, Output};

fn service(root: &Path, arguments: &[&str]) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_alibi"));
    command.current_dir(root).args(["service", "--units", "units"]).args(arguments).output().unwrap()
}

fn host(folders: &[&str]) -> tempfile::TempDir {
    let root = tempfile::tempdir().unwrap();
    fs::create_dir(root.path().join("units")).unwrap();
    for folder in folders {
        fs::create_dir(root.path().join(folder)).unwrap();
        fs::write(root.path().join(folder).join("node.toml"), "").unwrap();
    }
    root
}

#[test]
fn a_unit_is_out_of_its_nodes_reach_and_never_gives_up() {
    let root = host(&["log-7100", "alibi-relay", "mail"]);
    let (root, old) = (root.path(), root.path().join("log-7100/alibi-log-7100.service"));
    // Release 0.3.0 had systemd follow a link into the home.
    fs::write(&old, "the node's own").unwrap();
    symlink(&old, root.join("units/alibi-log-7100.service")).unwrap();

    let names = String::from_utf8(service(root, &["log-7100", "alibi-relay", "--inbox", "mail"]).stdout).unwrap();
    assert_eq!(names, "alibi-log-7100.service\nalibi-relay.service\nalibi-inbox.service\n");
    let commands = [("log --home", "log-7100"), ("relay --home", "alibi-relay"), ("inbox --folder", "mail")];
    for (name, (command, folder)) in names.lines().zip(commands) {
        let (path, folder) = (root.join("units").join(name), root.join(folder).display().to_string());
        let (file, unit) = (path.symlink_metadata().unwrap(), fs::read_to_string(&path).unwrap());
        assert!(file.is_file() && file.permissions().mode() & 0o777 == 0o644);
        let (general, service) = unit.split_once("[Service]").unwrap();
        assert!(general.contains("\nStartLimitIntervalSec=0\n") && service.contains("\nRestart=always\n"));
        assert!(service.contains(&format!("alibi {command} {folder}")), "{unit}");
        assert!(service.contains(&format!("\nProtectSystem=strict\nReadWritePaths={folder}\n")));
    }
    assert_eq!(fs::read_to_string(old).unwrap(), "the node's own");
}

#[test]
fn a_folder_that_a_unit_cannot_name_gets_none() {
    let root = host(&["relay\nUser=root", "my relay", "100%", "relay"]);
    for folder in ["relay\nUser=root", "my relay", "100%", "units", "missing"] {
        assert_eq!(service(root.path(), &["relay", folder]).status.code(), Some(2), "{folder}");
    }
    assert_eq!(fs::read_dir(root.path().join("units")).unwrap().count(), 0);
}

#[test]
fn a_unit_lets_its_node_listen_where_it_must_and_see_its_own_folder() {
    let root = host(&["relay-443", "mail"]);
    let root = root.path();
    assert!(
        service(root, &["relay-443", "--inbox", "mail", "--listen", "10.0.0.5:7800", "--allow", "10.0.0.6"])
            .status
            .success()
    );
    let unit = |name: &str| fs::read_to_string(root.join(format!("units/alibi-{name}.service"))).unwrap();
    assert!(unit("relay-443").contains("\nAmbientCapabilities=CAP_NET_BIND_SERVICE\n"));
    assert!(unit("inbox").contains("/mail --listen 10.0.0.5:7800 --allow 10.0.0.6 --metrics 127.0.0.1:7790\n"));
    let is_temporary = root.starts_with("/tmp") || root.starts_with("/var/tmp");
    assert!(unit("inbox").contains(&format!("\nPrivateTmp={}\n", !is_temporary)));
}

#[test]
fn a_unit_hides_no_store_in_a_temporary_folder() {
    let (root, store) = (tempfile::tempdir_in("/dev/shm").unwrap(), tempfile::tempdir_in("/var/tmp").unwrap());
    ["units", "mail"].iter().for_each(|name| fs::create_dir(root.path().join(name)).unwrap());
    for (folders, is_private) in [(vec![], true), (vec![store.path()], false)] {
        fs::write(root.path().join("stores.toml"), format!("folders = {folders:?}")).unwrap();
        assert!(service(root.path(), &["--inbox", "mail", "--stores", "stores.toml"]).status.success());
        let unit = fs::read_to_string(root.path().join("units/alibi-inbox.service")).unwrap();
        assert!(unit.contains(&format!("\nPrivateTmp={is_private}\n")), "{unit}");
    }
}

#[test]
fn no_node_runs_in_another_users_home() {
    let root = host(&["theirs"]);
    let (home, key) = (root.path().join("theirs"), root.path().join("theirs/identity.key"));
    if rustix::process::geteuid().is_root() {
        fs::write(&key, "").unwrap();
        std::os::unix::fs::chown(&key, Some(65534), None).unwrap();
    } else {
        symlink("/", &key).unwrap();
    }
    for command in [&["relay", "--monthly-gb", "9"][..], &["directory"], &["endpoint"], &["planner"], &["log"]] {
        let ran = Command::new(env!("CARGO_BIN_EXE_alibi")).args(command).arg("--home").arg(&home).output().unwrap();
        assert!(ran.status.code() == Some(2) && String::from_utf8_lossy(&ran.stderr).contains("sudo -u"), "{ran:?}");
    }
    assert_eq!(fs::read_dir(home).unwrap().count(), 2);
}

#[test]
fn a_home_does_not_take_the_unit_of_another_with_its_name() {
    let root = host(&["a", "a/relay", "b", "b/relay"]);
    let root = root.path();
    let code = |homes: &[&str]| service(root, homes).status.code().unwrap();
    assert_eq!([&["a/relay", "b/relay"][..], &["a/relay"], &["a/relay"], &["b/relay"]].map(code), [2, 0, 0, 2]);
    assert!(fs::read_to_string(root.join("units/alibi-relay.service")).unwrap().contains("/a/relay\n"));
    fs::remove_dir_all(root.join("a")).unwrap();
    assert_eq!(code(&["b/relay"]), 0, "a home that was moved keeps its unit");
}

#[test]
fn no_unit_serves_metrics_at_a_services_address() {
    let root = host(&["endpoint-7400", "planner-7800", "mail"]);
    let code = |address: &str, more: &[&str]| {
        let config = format!(
            "listen = '192.0.2.1:7400'\nposition = {{ lat = 48.85, lon = 2.35 }}\nservices.desk.address = '{address}'"
        );
        fs::write(root.path().join("endpoint-7400/node.toml"), config).unwrap();
        service(root.path(), &[&["endpoint-7400", "planner-7800"], more].concat()).status.code()
    };
    assert_eq!(["127.0.0.1:7400", "localhost:7800"].map(|address| code(address, &[])), [Some(2); 2]);
    assert_eq!(code("127.0.0.1:7401", &["--inbox", "mail"]), Some(2));
    assert_eq!(fs::read_dir(root.path().join("units")).unwrap().count(), 0);
    assert_eq!(["127.0.0.1:7401", "192.0.2.5:7400"].map(|address| code(address, &[])), [Some(0); 2]);
    let unit = fs::read_to_string(root.path().join("units/alibi-planner-7800.service")).unwrap();
    assert!(unit.contains(" --metrics 127.0.0.1:7800\n"), "{unit}");
}

#[test]
fn an_inboxs_unit_may_write_to_each_of_its_stores() {
    let folder = tempfile::tempdir().unwrap();
    let root = &folder.path().canonicalize().unwrap();
    ["mail", "second", "units"].into_iter().for_each(|name| fs::create_dir(root.join(name)).unwrap());
    fs::write(root.join("stores.toml"), "folders = ['second']").unwrap();
    assert!(service(root, &["--inbox", "mail", "--stores", "stores.toml"]).status.success());
    let (unit, root) = (fs::read_to_string(root.join("units/alibi-inbox.service")).unwrap(), root.display());
    assert!(unit.contains(&format!("/mail --stores {root}/stores.toml --metrics 127.0.0.1:7790\n")));
    assert!(unit.contains(&format!("ReadWritePaths={root}/mail\nReadWritePaths=-{root}/second\n")));
}
