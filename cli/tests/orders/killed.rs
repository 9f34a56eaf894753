//! Each command is killed at each of its writes in turn, and run again.

use std::io::{BufRead, BufReader};
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::{fs, thread};

use alibi_base::Home;
use rand::prelude::*;

use crate::FOLDER;
use crate::common::{Network, PLACE, Ran, THIS_BUILD, WITNESS, own_ip};

/// The last words of a command that then waits for a new replica.
const WAITING: &str = "Waiting for ";

impl Network {
    fn build_killer(&self) {
        let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/orders/kill.c");
        let built = Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([self.path("kill.so"), source]).status();
        assert!(built.unwrap().success());
    }

    fn killed_at(&self, write: u16, command: &str) -> Command {
        let mut command = self.command(&Vec::from_iter(command.split(' ')));
        command.env("LD_PRELOAD", self.path("kill.so")).env("KILL_AT_WRITE", write.to_string());
        command
    }

    /// Calls `attempt` with 1, 2, 3 and so on, until it says that its command had fewer writes than that.
    fn at_each_write(&self, mut attempt: impl FnMut(u16) -> bool) {
        self.build_killer();
        assert!((1..).take_while(|&write| attempt(write)).count() > 3, "the command was hardly killed");
    }

    /// Runs it to its end, or until it waits for a replica. Returns `None` if it was killed at that write before.
    fn run_until(&self, write: u16, command: &str) -> Option<Ran> {
        let mut command = self.killed_at(write, command);
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let mut out = String::new();
        for line in BufReader::new(child.stdout.take().unwrap()).lines() {
            out += &(line.unwrap() + "\n");
            if out.contains(WAITING) {
                child.kill().and_then(|()| child.wait()).unwrap();
                return Some(Ran { code: Some(0), out, err: String::new() });
            }
        }
        let output = child.wait_with_output().unwrap();
        output.status.signal().is_none().then(|| Ran { out, ..output.into() })
    }

    /// If it is killed it is run again, and must then succeed, or refuse with those words since all is done.
    #[track_caller]
    fn survives(&self, write: u16, command: &str, done: Option<&str>) -> bool {
        let first = self.run_until(write, command);
        let killed = first.is_none();
        match (first.or_else(|| self.run_until(0, command)).unwrap(), done) {
            (ran, Some(words)) if killed && ran.code != Some(0) => ran.fails(2, words),
            (ran, _) => drop(ran.ok()),
        }
        killed
    }

    /// Every home is whole, and has the folder's `network.toml` and the signing key in use. Returns their keys.
    fn check_homes(&self) -> Vec<String> {
        let (keys, mut found) = (self.keys(), Vec::new());
        for entry in fs::read_dir(self.home_of("")).unwrap().map(Result::unwrap) {
            let (home, name) = (Home::new(entry.path()), entry.file_name().into_string().unwrap());
            assert!(alibi_records::Network::of(&home).unwrap() == keys && home.config_path().exists(), "{name}");
            for (_, listed) in [("log", &keys.log_keys), ("directory", &keys.snapshot_keys)]
                .into_iter()
                .filter(|(program, _)| name.starts_with(program))
            {
                assert_eq!(home.signing_key().unwrap().public(), listed[listed.len() - 2], "{name}");
            }
            found.push(home.identity().unwrap().public().to_string());
        }
        found.sort();
        found
    }

    /// Those homes are just the enrolled nodes'.
    fn check_folder(&self) {
        let members = self.say("admin members").ok();
        let nodes = members.lines().filter(|line| !line.contains("editor") && !line.contains("invitation"));
        let named = [self.keys().directory_peers(), self.keys().witnesses.unwrap().members].concat();
        let named = named.iter().map(|peer| peer.key.to_string());
        let mut enrolled = Vec::from_iter(nodes.map(|line| line[..64].to_owned()).chain(named));
        enrolled.sort();
        assert_eq!(self.check_homes(), enrolled);
    }
}

/// Kills `init` at each write, and starts the directory that it has then made.
fn founded_despite_kills() -> Network {
    let mut network = Network::empty(own_ip(), THIS_BUILD.into());
    let [directory, log, planner, endpoint] = [7000, 7100, 7200, 7400].map(|port| network.address(port));
    let layout = format!(
        "name = \"test\"\ndirectory = [{directory:?}]\nlog_shards = [[{log:?}]]\nplanners = [{planner:?}]\n\
         [[endpoint]]\nsteady = true\nname = \"paris\"\naddress = {endpoint:?}\nplace = {PLACE:?}\nservices.echo.address = \"[::1]:7\""
    );
    fs::write(network.path("layout.toml"), layout.replace(&log, "[::1]:7100")).unwrap();
    network.say("init layout.toml").fails(2, "all on IPv4 or all on IPv6");
    fs::write(network.path("layout.toml"), layout).unwrap();
    network.at_each_write(|write| {
        fs::remove_dir_all(network.path(FOLDER)).ok();
        let killed = network.survives(write, "init layout.toml", Some("already exists"));
        assert_eq!(network.check_homes().len(), 5);
        killed
    });
    [WITNESS, "directory-7000"].iter().for_each(|name| network.start_node(name));
    network
}

#[test]
fn init_and_change_keys() {
    let network = founded_despite_kills();
    let (mark, mut last_mark) = (network.path(FOLDER).join("changing-keys.toml"), String::new());
    network.at_each_write(|write| {
        let before = network.keys().operator_keys.len();
        let first = network.run_until(write, "admin change-keys");
        let killed = first.is_none();
        fs::read_to_string(&mark).into_iter().for_each(|it| last_mark = it);
        first.unwrap_or_else(|| network.say("admin change-keys")).ok();
        assert_eq!((network.check_homes().len(), network.keys().operator_keys.len()), (5, before + 1), "write {write}");
        killed
    });
    // A power cut brings back the mark of a command that had ended.
    fs::write(mark, last_mark.replace(&alibi_net::clock::boot_id().unwrap(), "an earlier boot")).unwrap();
    let before = network.keys().operator_keys.len();
    network.say("admin change-keys").ok();
    assert_eq!(network.keys().operator_keys.len(), before + 1);
}

#[test]
fn orders_about_people_and_holds() {
    let mut network = Network::start();
    let told = network.say(&network.shard(7110)).ok();
    network.start_listed(&told);
    network.at_each_write(|write| {
        let name = format!("eve-{write}");
        let added = network.survives(write, &format!("admin add-editor {name} --story a --out {name}"), Some("exists"));
        let narrowed = network.survives(write, &format!("admin stories {name} --story b"), None);
        assert_eq!(network.called(&name), [format!("{}  {name}: editor of b", network.key_in(&name))]);
        let revoked = network.survives(write, &format!("admin revoke {name}"), Some("nobody is called"));
        assert_eq!(network.called(&name), [""; 0]);
        added || narrowed || revoked
    });
    network.at_each_write(|write| {
        let held = network.survives(write, "retention hold case --story a --unseen", None);
        assert!(network.say("retention show").ok().contains("case"));
        let released = network.survives(write, "retention release case", None);
        assert!(!network.say("retention prune --keep-days 9").ok().contains("case"));
        held || released
    });
}

#[test]
fn orders_about_nodes() {
    let network = Network::start();
    network.at_each_write(|write| {
        let name = format!("mast-{write}");
        let added = network.survives(write, &network.landmark(&name, 7301), Some("already the address"));
        let moved = network.survives(write, &format!("admin resurvey {name} 45.75,4.75"), None);
        let config = fs::read_to_string(network.home_of("relay-7301").join("node.toml")).unwrap();
        assert!(config.contains("45.75") && network.called(&name).len() == 1, "write {write}: {config}");
        network.survives(write, &format!("admin revoke {name}"), Some("nobody is called")) || added || moved
    });
    network.at_each_write(|write| network.survives(write, &network.shard(8000 + write), Some("already the address")));
    network.check_folder();
    let members = network.say("admin members").ok();
    let shards = members.matches("replica of log-").count() - 2;
    assert!(
        (0..shards).all(|shard| members.replace(',', "\n").contains(&format!("replica of log-{shard}\n"))),
        "{members}"
    );
}

#[test]
fn orders_about_replicas() {
    thread::scope(|scope| {
        for (program, beside) in [("log", 7100), ("directory", 7000)] {
            scope.spawn(move || {
                let network = Network::start();
                let (beside, new) = (network.address(beside), network.address(7050));
                network.at_each_write(|write| {
                    let added = network.survives(write, &format!("admin add-replica {beside} --new {new}"), None);
                    assert!(network.home_of(&format!("{program}-7050")).exists());
                    network.check_folder();
                    let removed = network.survives(write, &format!("admin remove-replica {new}"), None);
                    assert!(!network.home_of(&format!("{program}-7050")).exists());
                    added || removed
                });
                network.check_folder();
            });
        }
    });
}

#[test]
fn orders_about_witnesses() {
    let network = Network::start();
    network.at_each_write(|write| {
        // None of them is started, so each takes the place of the last.
        let new = network.address(7920 + write % 2);
        let killed = network.survives(write, &format!("admin add-witnesses {new}"), None);
        network.check_folder();
        assert_eq!(network.keys().witnesses.unwrap().members[1].address.to_string(), new);
        killed
    });
}

/// Two replacements at a time are tried in any order and killed at any write, and their homes are started at any moment.
/// `WITNESS_SEED` and `WITNESS_ROUNDS` draw other runs.
#[test]
fn replacements_of_witnesses_that_overlap_each_take_effect_once() {
    let setting = |name, usual| std::env::var(name).map_or(usual, |it| it.parse().unwrap());
    let (mut network, mut random) = (Network::start(), StdRng::seed_from_u64(setting("WITNESS_SEED", 1)));
    network.build_killer();
    network.grow_witnesses();
    network.join("ana");
    network.add_editor("eve");
    network.prove("ana", "harbour", "hello");
    let mut ports = 7920..;
    for _ in 0..setting("WITNESS_ROUNDS", 2) {
        let before = network.keys().witnesses.unwrap();
        let mut old = Vec::from_iter(before.members.iter().map(|peer| peer.address.port()));
        old.shuffle(&mut random);
        network.kill(&format!("witness-{}", old[0]));
        let new = [if random.random() { old[0] } else { ports.next().unwrap() }, ports.next().unwrap()];
        let mut orders = Vec::from_iter(old.into_iter().zip(new).map(|(old, new)| (old, new, None)));
        while !orders.is_empty() {
            let (which, write) = (random.random_range(0..orders.len()), random.random_range(0..100u16));
            let (old, new, listed) = &mut orders[which];
            let name = format!("witness-{new}");
            let command =
                format!("admin replace-witness {} --new {} --wait-s 0", network.address(*old), network.address(*new));
            let ran = Ran::from(network.killed_at(write.saturating_sub(30), &command).output().unwrap());
            let may_fail = ["has not joined", "waits for the new one"].iter().any(|words| ran.err.contains(words));
            assert!(may_fail || matches!(ran.code, None | Some(0)), "{ran:?}");
            if ran.out.contains(WAITING) {
                let key = network.key_in(network.home_of(&name));
                assert_eq!(*listed.get_or_insert(key), key);
                if random.random() && !network.names().contains(&name) {
                    network.start_node(&name);
                }
            }
            let is_marked = |key| network.path(FOLDER).join(format!("pending/witness-{key}")).exists();
            if ran.out.contains("have changed") && (ran.code.is_some() || !listed.is_some_and(is_marked)) {
                assert!(network.keys().witnesses.unwrap().has(&listed.unwrap()));
                if old != new && network.names().contains(&format!("witness-{old}")) {
                    network.kill(&format!("witness-{old}"));
                }
                orders.remove(which);
            }
        }
        assert_eq!(network.keys().witnesses.unwrap().generation, before.generation + 2);
        network.await_status("a quorum is 3 of 4");
    }
    assert!(network.say("audit --home eve --story harbour").ok().contains("1 Proved"));
}

#[test]
fn the_first_witnesses_of_an_upgrade() {
    let mut network = Network::start();
    network.kill(WITNESS);
    let mut released = alibi_records::Network { witnesses: None, ..network.keys() };
    // No replica may answer, and a wrong key is refused sooner than silence is noticed.
    released.directory.iter_mut().for_each(|replica| replica.key = alibi_base::Identity::generate().public());
    network.at_each_write(|write| {
        fs::remove_dir_all(network.home_of(WITNESS)).unwrap();
        alibi_base::files::write_toml(&network.path(FOLDER).join("network.toml"), &released).unwrap();
        let command = format!("admin add-witnesses {}", network.address(7910));
        let first = network.run_until(write, &command);
        let killed = first.is_none();
        assert!(first.or_else(|| network.run_until(0, &command)).unwrap().ok().contains(WITNESS), "write {write}");
        assert!(network.keys().witnesses.unwrap().has(&network.key_in(network.home_of(WITNESS))));
        killed
    });
}

#[test]
fn orders_about_a_shard_that_never_started() {
    let network = Network::start();
    network.at_each_write(|write| {
        network.say(&network.shard(7110)).ok();
        let moved = network.survives(write, &format!("{} --instead-of log-1", network.shard(7110)), None);
        network.check_folder();
        network.survives(write, "admin remove-shard log-1", Some("there is no log-1")) || moved
    });
    network.check_folder();
    assert!(!network.home_of("log-7110").exists());
}
