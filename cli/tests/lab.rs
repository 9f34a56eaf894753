//! The demo, and the lab's own machinery: clearing up, bad input, and a run split across hosts.

mod common;
mod scratch;

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, SystemTime};

use alibi_world::{Action, Event, Node, Which, World};
use common::{Ran, eventually, own_ip};
use scratch::Scratch;
use serde_json::Value;

/// What all the commands in the background have logged.
const SAID: &str = "commands.log";

fn alibi(folder: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_alibi"));
    command.current_dir(folder).args(arguments.split(' ')).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

fn ran(folder: &Path, arguments: &str) -> Ran {
    alibi(folder, arguments).output().unwrap().into()
}

/// A command in the background, which ends with the test at the latest.
struct Running(Child);

impl Running {
    fn start(folder: &Path, arguments: &str) -> Self {
        let log = fs::File::options().create(true).append(true).open(folder.join(SAID)).unwrap();
        Self(alibi(folder, arguments).stdout(Stdio::inherit()).stderr(log).spawn().unwrap())
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Western Europe, with a policy so easy that a busy test machine still proves it.
fn folder_with_world(duration_s: u32) -> Scratch {
    let folder = Scratch::new();
    let write = |name: &str, text: String| fs::write(folder.path().join("world").join(name), text).unwrap();
    let rows = |count, row: fn(u32) -> String| (0..count).map(row).collect::<String>();
    fs::create_dir(folder.path().join("world")).unwrap();
    let infrastructure = "[infrastructure]\nlandmarks = 2\nshards = 1\nplanners = 2";
    write("world.toml", format!("warmup_s = 0\nduration_s = {duration_s}\n{infrastructure}"));
    write("relays.csv", "name,lat,lon\n".to_owned() + &rows(9, |n| format!("r{n},49,{n}\n")));
    write("endpoints.csv", "name,lat,lon\nparis,48.86,2.35\n".to_owned());
    let header = "name,lat,lon,endpoint,never,per_minute,max_unproved\n".to_owned();
    write("clients.csv", header + &rows(4, |n| format!("c{n},50,{n},paris,WS,600,\n")));
    folder
}

/// How many processes have this folder on their command line.
fn processes_in(folder: &Path) -> usize {
    let lines =
        fs::read_dir("/proc").unwrap().flatten().filter_map(|entry| fs::read(entry.path().join("cmdline")).ok());
    lines.filter(|line| String::from_utf8_lossy(line).contains(folder.to_str().unwrap())).count()
}

#[test]
fn the_demo_shows_proofs_a_hijack_and_a_refusal() {
    let said = ran(Path::new("."), "demo").ok();
    // A try that met a stall prints its receipts too, and the closing audit leaves those out.
    assert!(said.contains("Receipts that hold: 3 Proved, 0 Unproved"), "{said}");
    for words in ["by the landmark", "timing `own`", "The log's receipt: unproved", "nothing was sent", "Audit passed"]
    {
        assert!(said.contains(words), "no {words:?} in {said}");
    }
}

#[test]
fn a_run_that_is_killed_leaves_no_process_or_home_behind() {
    let folder = folder_with_world(600);
    let (folder, run) = (folder.path(), Running::start(folder.path(), "lab run world --out run"));
    eventually("the nodes to start", || if processes_in(folder) >= 20 { Ok(()) } else { Err(processes_in(folder)) });
    drop(run);
    eventually("the nodes and their homes to go", || {
        let entries = fs::read_dir(folder.join("run")).unwrap().flatten();
        let homes = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with("homes")).count();
        if (processes_in(folder), homes) == (0, 0) { Ok(()) } else { Err((processes_in(folder), homes)) }
    });
}

#[test]
fn bad_input_is_refused_and_harms_nothing() {
    let folder = folder_with_world(1);
    let folder = folder.path();
    ran(folder, "lab world atlantis --out other").fails(2, "atlantis");
    ran(folder, "lab run nowhere --out run").fails(2, "world.toml");
    ran(folder, "lab run world --out run --keep-clients 2").fails(2, "from 0 to 1");
    ran(folder, "lab run world --out run --hosts 127.0.0.1:9 --host 1 --begin-at 1").fails(2, "no host 1");
    ran(folder, "lab merge world world --out run").fails(2, "findings.bin");
    ran(folder, "lab run world --out run --data world").fails(2, "not empty");
    assert_eq!(fs::read_dir(folder.join("world")).unwrap().count(), 4);
}

/// The seconds of a split run at which the first replica host dies, starts again, and the second dies.
const SPLIT_FAULTS_S: [u32; 3] = [2, 3, 9];

fn report(folder: &Path) -> Value {
    serde_json::from_slice(&fs::read(folder.join("run/report.json")).unwrap()).unwrap()
}

/// Waits until a log has these words so many times.
#[track_caller]
fn await_log(log: &Path, words: &str, times: usize) {
    let count = || fs::read_to_string(log).unwrap_or_default().matches(words).count();
    eventually(words, || (count() >= times).then_some(()).ok_or(log));
}

/// Each fault also waits for the state that it needs, so a busy machine makes it late. The next test says how soon
/// proofs resume.
#[test]
fn a_split_run_outlasts_one_host_s_restart_and_another_s_loss() {
    let folder = folder_with_world(14);
    let folder = folder.path();
    let ip = own_ip();
    let hosts = [7000, 7100, 7200, 7300, 7400].map(|port| format!("{ip}:{port}")).join(",");
    let begin_at = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 10;
    let start = |host: usize, out: usize, more: &str| {
        let shared = format!("--hosts {hosts} --replica-hosts 3 --begin-at {begin_at}");
        Running::start(
            folder,
            &format!("lab run world --out run-{out} --data data-{host} --host {host} {shared}{more}"),
        )
    };
    let wait_until = |fault: usize| {
        let time = SystemTime::UNIX_EPOCH + Duration::from_secs(begin_at + u64::from(SPLIT_FAULTS_S[fault]));
        std::thread::sleep(time.duration_since(SystemTime::now()).unwrap_or_default());
    };
    let await_replicas = |out: usize| {
        let logs = eventually("a host's two replicas start", || {
            let logs = folder.join(format!("run-{out}/logs")).read_dir().into_iter().flatten().flatten();
            <[_; 2]>::try_from(Vec::from_iter(logs.map(|log| log.path())))
        });
        logs.iter().for_each(|log| await_log(log, "caught up", 1));
    };
    let [first, second, _third] = [0, 1, 2].map(|host| start(host, host, ""));
    let workers = [3, 4].map(|host| start(host, host, " --linger-s 4"));
    (0..3).for_each(await_replicas);
    await_log(&folder.join(SAID), "the network is up", 5);
    wait_until(0);
    drop(first);
    eventually("its replicas end", || (processes_in(&folder.join("data-0")) == 0).then_some(()).ok_or(()));
    wait_until(1);
    let _first = start(0, 5, " --resume");
    await_replicas(5);
    wait_until(2);
    drop(second);
    assert!(workers.into_iter().all(|mut worker| worker.0.wait().unwrap().success()));

    ran(folder, "lab merge world run-3 run-4 --out run").ok();
    let report = report(folder);
    assert_eq!((&report["lab"]["hosts"], &report["relay_processes"]), (&2.into(), &11.into()));
    assert!(report["proved_saved"].as_u64() > Some(0), "{report}");
    assert_eq!(report["receipts_checked"], report["sent_in_whole_run"]);
}

#[test]
fn on_virtual_time_that_world_proves_three_seconds_after_the_loss() {
    let folder = folder_with_world(14);
    let folder = folder.path();
    let mut world = World::read(&folder.join("world")).unwrap();
    let faults = [(Action::Kill as fn(Node) -> Action, 0), (Action::Start, 0), (Action::Kill, 1)];
    for (at_s, (fault, host)) in SPLIT_FAULTS_S.into_iter().zip(faults) {
        let replicas = [Node::Directory, Node::Log].map(|group| group(Which::Number(host)));
        world.events.extend(replicas.map(|node| Event { at_s: at_s.into(), action: fault(node) }));
    }
    world.write(&folder.join("faulty")).unwrap();
    ran(folder, "lab sim faulty --out run").ok();
    let report = report(folder);
    assert!(report["proved_saved_by_second"][12].as_u64() > Some(0), "{report}");
}
