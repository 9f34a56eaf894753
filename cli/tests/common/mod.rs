//! A real network on loopback, made and run with the commands that an operator and volunteers use.
//!
//! Nothing delays its packets, so every node and reporter must be in [`PLACE`], or replies would beat light.
#![allow(dead_code, reason = "each test program uses a part")]

pub mod gate;
mod midnight;
pub mod stalls;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::atomic::AtomicUsize;
use std::time::{Duration, Instant};
use std::{io, thread};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

pub const PLACE: &str = "48.8566,2.3522";
/// A country so far from [`PLACE`] that even a busy test machine answers in time.
pub const FAR: &str = "WS";
pub const BUREAU: &str = "paris";
/// Those of a new network.
pub const ANCHORS: [&str; 2] = ["tower", BUREAU];
pub const DIRECTORY_PORTS: [u16; 3] = [7000, 7002, 7004];
pub const LOG_PORTS: [u16; 3] = [7100, 7101, 7102];
/// The one that `alibi init` provides.
pub const WITNESS: &str = "witness-7910";
pub const THIS_BUILD: &str = env!("CARGO_BIN_EXE_alibi");
pub const VOLUNTEERS: u16 = 6;
const PATIENCE: Duration = Duration::from_secs(60);

/// The variables to set for a command with these arguments.
type Environment = Box<dyn Fn(&[&str]) -> Vec<(&'static str, String)> + Send + Sync>;

pub struct Network {
    /// A loopback address that no other test uses.
    pub ip: Ipv4Addr,
    /// The build that the next command or node runs.
    pub program: PathBuf,
    pub environment: Environment,
    /// Where its nodes and reporters are.
    pub place: &'static str,
    running: BTreeMap<String, Child>,
    folder: tempfile::TempDir,
    repeats: AtomicUsize,
    day: std::sync::Arc<()>,
}

/// What a finished command said.
#[derive(Debug)]
pub struct Ran {
    pub code: Option<i32>,
    pub out: String,
    pub err: String,
}

impl From<Output> for Ran {
    fn from(output: Output) -> Self {
        let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
        Self { code: output.status.code(), out: text(&output.stdout), err: text(&output.stderr) }
    }
}

impl Ran {
    /// Asserts that it succeeded, and returns its output.
    #[track_caller]
    pub fn ok(self) -> String {
        assert_eq!(self.code, Some(0), "{}{}", self.out, self.err);
        self.out
    }

    /// Asserts that it exited with this code, and said these words.
    #[track_caller]
    pub fn fails(self, code: i32, words: &str) {
        let said = self.out + &self.err;
        assert!(
            self.code == Some(code) && said.contains(words),
            "exit {:?}, not {code} with {words:?}: {said}",
            self.code
        );
    }
}

/// Waits for something that takes the network a moment. The last `Err` is shown if it never happens.
#[track_caller]
pub fn eventually<T, E: std::fmt::Debug>(what: &str, mut check: impl FnMut() -> Result<T, E>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match check() {
            Ok(value) => return value,
            Err(last) => assert!(Instant::now() < deadline, "never happened: {what}: {last:#?}"),
        }
        thread::sleep(Duration::from_millis(100));
    }
}

fn copy_what_stays(from: &Path, to: &Path) -> io::Result<()> {
    let metadata = from.metadata()?;
    if !metadata.is_dir() {
        return fs::copy(from, to).map(drop);
    }
    fs::create_dir(to).and_then(|()| fs::set_permissions(to, metadata.permissions()))?;
    for entry in from.read_dir()? {
        let name = entry?.file_name();
        let copied = copy_what_stays(&from.join(&name), &to.join(&name));
        copied.or_else(|why| if why.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(why) })?;
    }
    Ok(())
}

/// A loopback address above those of the lab. On it a test may use any port below those that the kernel hands out.
pub fn own_ip() -> Ipv4Addr {
    loop {
        let ip = Ipv4Addr::new(127, rand::random_range(128..255), rand::random(), rand::random_range(1..255));
        // This port is never given up, so no other test draws the address.
        if TcpListener::bind((ip, 6999)).map(std::mem::forget).is_ok() {
            return ip;
        }
    }
}

/// Starts a TCP server that sends back what it gets, which suits both service protocols.
pub fn echo_service() -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            thread::spawn(move || io::copy(&mut &stream, &mut &stream));
        }
    });
    address
}

impl Network {
    /// A network whose bureau has the service `echo`.
    pub fn start() -> Self {
        Self::with_services(&format!("services.echo = {{ address = \"{}\" }}", echo_service()))
    }

    /// `services` are the lines that list the bureau's services in the layout.
    pub fn with_services(services: &str) -> Self {
        Self::empty(own_ip(), THIS_BUILD.into()).found(services)
    }

    /// An empty folder, in which nothing runs yet.
    pub fn empty(ip: Ipv4Addr, program: PathBuf) -> Self {
        let day = midnight::keep_clear();
        stalls::watch();
        let environment = Box::new(|_: &[&str]| Vec::new());
        Self {
            ip,
            program,
            environment,
            place: PLACE,
            running: BTreeMap::new(),
            folder: tempfile::tempdir().unwrap(),
            repeats: 0.into(),
            day,
        }
    }

    /// Founds the network, and starts its nodes and volunteers.
    pub fn found(self, services: &str) -> Self {
        let (ip, place, mut network) = (self.ip, self.place, self);
        let addresses = |ports: [u16; 3]| ports.map(|port| format!("{ip}:{port}"));
        let (directory, log) = (addresses(DIRECTORY_PORTS), addresses(LOG_PORTS));
        let layout = format!(
            "name = \"test\"\ndirectory = {directory:?}\nlog_shards = [{log:?}]\nplanners = [\"{ip}:7200\"]\n\
             [[landmark]]\nsteady = true\nname = \"tower\"\naddress = \"{ip}:7300\"\nplace = \"{place}\"\n\
             [[endpoint]]\nsteady = true\nname = \"{BUREAU}\"\naddress = \"{ip}:7400\"\nplace = \"{place}\"\n{services}\n"
        );
        fs::write(network.path("layout.toml"), layout).unwrap();
        let told = network.run(&["init", "layout.toml"]).ok();
        network.start_listed(&told);
        (0..VOLUNTEERS).for_each(|number| network.start_volunteer(number));
        network.await_status(&format!("{VOLUNTEERS} volunteer relays"));
        network
    }

    /// Adds three witnesses, on the ports after the first one's.
    pub fn grow_witnesses(&mut self) {
        let new = [7911, 7912, 7913].map(|port| self.address(port));
        let add = |wait| ["admin", "add-witnesses", &new[0], &new[1], &new[2], "--wait-s", wait];
        let told = self.run(&add("0")).out;
        self.start_listed(&told);
        self.run(&add("60")).ok();
        self.await_status("a quorum is 3 of 4");
    }

    pub fn start_volunteer(&mut self, number: u16) {
        let (name, listen) = (format!("volunteer-{number}"), self.address(7500 + number));
        let options = ["--network", "alibi-network/network.toml", "--place", self.place, "--rate-mbit", "1000"];
        self.spawn(&name, &[&["relay", "--home", &name, "--listen", &listen], &options[..]].concat());
    }

    pub fn address(&self, port: u16) -> String {
        format!("{}:{port}", self.ip)
    }

    /// A path in the folder in which every command runs. The operator's folder is `alibi-network`.
    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// Copies the operator's folder. The nodes run in it, so a file of theirs may be gone as soon as it is listed.
    pub fn copy_folder_to(&self, name: &str) {
        copy_what_stays(&self.path("alibi-network"), &self.path(name)).unwrap();
    }

    pub fn command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(&self.program);
        command
            .args(arguments)
            .envs((self.environment)(arguments))
            .current_dir(self.folder.path())
            .stdin(Stdio::null());
        command
    }

    /// A message to `echo` and an audit make allowance for [`stalls`].
    pub fn run(&self, arguments: &[&str]) -> Ran {
        let run = |more: Option<String>| self.command(arguments).args(more).output().unwrap().into();
        match arguments {
            ["send", options @ ..] if options.contains(&"echo") => self.past_stalls(|| run(None)),
            ["audit", options @ ..] if !options.contains(&"--tolerate") => run(self.tolerance()),
            _ => run(None),
        }
    }

    /// Starts a process that lasts until [`Self::kill`] or the test's end. What it says goes to `NAME.log`.
    pub fn spawn(&mut self, name: &str, arguments: &[&str]) {
        let log = File::options().create(true).append(true).open(self.path(&format!("{name}.log"))).unwrap();
        let child = self.command(arguments).stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap();
        assert!(self.running.insert(name.to_owned(), child).is_none(), "{name} is already running");
    }

    pub fn log_of(&self, name: &str) -> String {
        fs::read_to_string(self.path(&format!("{name}.log"))).unwrap()
    }

    /// Waits until a process has said these words. A thread of its own writes them, so they may follow their effect.
    #[track_caller]
    pub fn await_log(&self, name: &str, words: &str) {
        eventually(words, || self.log_of(name).find(words).ok_or(name));
    }

    pub fn pid(&self, name: &str) -> u32 {
        self.running[name].id()
    }

    pub fn names(&self) -> Vec<String> {
        self.running.keys().cloned().collect()
    }

    /// A process's threads may run on for a moment after `STOP` is sent, so this waits until all have stopped.
    pub fn signal(&self, name: &str, signal: Signal) {
        let pid = Pid::from_child(&self.running[name]);
        kill_process(pid, signal).unwrap();
        if signal == Signal::STOP {
            waitid(WaitId::Pid(pid), WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT).unwrap();
        }
    }

    /// Stops a process for this long.
    pub fn stall(&self, name: &str, time: Duration) {
        self.signal(name, Signal::STOP);
        thread::sleep(time);
        self.signal(name, Signal::CONT);
    }

    pub fn kill(&mut self, name: &str) {
        let mut child = self.running.remove(name).unwrap_or_else(|| panic!("{name} is not running"));
        child.kill().unwrap();
        child.wait().unwrap();
    }

    /// The home of one of the cooperative's nodes, named as in `log-7100`.
    pub fn home_of(&self, name: &str) -> PathBuf {
        self.path(&format!("alibi-network/hosts/{}/{name}", self.ip))
    }

    /// Starts one of the cooperative's nodes with the command in its service unit.
    pub fn start_node(&mut self, name: &str) {
        let home = self.home_of(name);
        let (mut service, units) = (Command::new(env!("CARGO_BIN_EXE_alibi")), self.path(""));
        let written = service.arg("service").arg(home).arg("--units").arg(&units).output().unwrap();
        assert!(written.status.success(), "{written:?}");
        let unit = fs::read_to_string(units.join(format!("alibi-{name}.service"))).unwrap();
        let line = unit.lines().find_map(|line| line.strip_prefix("ExecStart=/usr/local/bin/alibi ")).unwrap();
        let line = line.replace("127.0.0.1:", &format!("{}:", self.ip));
        self.spawn(name, &line.split(' ').collect::<Vec<_>>());
    }

    /// Starts the nodes whose homes an operator's command listed.
    pub fn start_listed(&mut self, told: &str) {
        for home in told.lines().filter_map(|line| line.strip_prefix("  ")) {
            self.start_node(Path::new(home).file_name().unwrap().to_str().unwrap());
        }
    }

    /// Waits until `alibi status` finds all well and says these words, and returns all that it said.
    #[track_caller]
    pub fn await_status(&self, words: &str) -> String {
        eventually(words, || match self.run(&["status"]) {
            Ran { code: Some(0), out, .. } if out.contains(words) => Ok(out),
            other => Err(other),
        })
    }

    /// Surveys each of these anchors once it has reached the directory, as the operator must after a restore.
    pub fn survey(&self, anchors: &[&str]) {
        for name in anchors {
            eventually("a survey", || match self.run(&["admin", "resurvey", name]) {
                Ran { code: Some(0), .. } => Ok(()),
                other => Err(other),
            });
        }
    }

    /// Opens a directory that may have lost orders, once it runs.
    pub fn confirm_members(&self) {
        eventually("the members are confirmed", || match self.run(&["admin", "confirm-members"]) {
            Ran { code: Some(0), .. } => Ok(()),
            other => Err(other),
        });
    }

    pub fn invite(&self, name: &str) -> String {
        self.run(&["admin", "invite", name]).ok().trim().to_owned()
    }

    /// Makes a reporter whose home is `name`, who is in [`PLACE`] and sends to [`BUREAU`], never through [`FAR`].
    pub fn join(&self, name: &str) {
        let join = ["join", &self.invite(name), "--home", name, "--at", self.place, "--bureau", BUREAU, "--never", FAR];
        stalls::outlast(|| self.run(&join)).0.ok();
    }

    /// Sends a message to `echo`.
    pub fn send(&self, reporter: &str, story: &str, message: &str) -> Ran {
        self.run(&["send", "--home", reporter, "--service", "echo", "--story", story, message])
    }

    /// Makes an editor of every story, whose home is `name`.
    pub fn add_editor(&self, name: &str) {
        self.run(&["admin", "add-editor", name, "--all-stories", "--out", name]).ok();
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        for name in self.names() {
            self.kill(&name);
            if thread::panicking() {
                eprintln!("--- {name} ---\n{}", self.log_of(&name));
            }
        }
    }
}

/// Builds `syncs.c` in this folder.
pub fn sync_teller(folder: &Path) -> PathBuf {
    preload(folder, "restore/syncs.c")
}

/// What to set for a command whose date is to be so many days ahead.
pub fn days_ahead(folder: &Path, days: i16) -> [(&'static str, String); 2] {
    [("LD_PRELOAD", preload(folder, "log/date.c").display().to_string()), ("DAYS_AHEAD", days.to_string())]
}

pub fn preload(folder: &Path, source: &str) -> PathBuf {
    let source = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests")).join(source);
    let built = folder.join(source.file_name().unwrap()).with_extension("so");
    assert!(Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&built, &source]).status().unwrap().success());
    built
}
