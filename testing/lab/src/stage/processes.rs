//! The processes of one host's nodes. None outlives the run, however the run ends.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use alibi_earth::NodeId;
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, kill_process_group, waitid};

use super::meters::{Spent, cpu_time, private_bytes};

/// All children share one process group, apart from the terminal's. A reaper outside it waits on a pipe from this
/// process, and kills the group when the pipe closes.
pub struct Processes {
    program: PathBuf,
    /// Leads the group, and so keeps its id from being used again.
    leader: Child,
    reaper: Child,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    running: BTreeMap<NodeId, Process>,
    /// The CPU time of those that have ended.
    spent: BTreeMap<&'static str, Duration>,
    crashed: Vec<(NodeId, ExitStatus)>,
}

struct Process {
    child: Child,
    role: &'static str,
    paused: bool,
}

/// What the processes of one role have used.
#[derive(Debug, Clone, Copy, Default)]
pub struct Usage {
    pub processes: usize,
    pub cpu: Duration,
    /// Of those that still run.
    pub spent: Spent,
    pub private_bytes: u64,
}

impl Processes {
    /// `scratch` is a folder to delete after the last of them has ended.
    pub fn new(scratch: Option<&Path>) -> io::Result<Self> {
        let program = std::env::current_exe()?;
        let waiting = || {
            let mut command = Command::new(&program);
            command.args(["lab", "reap"]).stdin(Stdio::piped()).stdout(Stdio::null()).process_group(0);
            command
        };
        let leader = waiting().spawn()?;
        let reaper = waiting().arg(leader.id().to_string()).args(scratch).spawn()?;
        Ok(Self { program, leader, reaper, state: Mutex::default() })
    }

    /// This program, in the group.
    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.program);
        command.process_group(self.leader.id() as i32).stdin(Stdio::null()).stdout(Stdio::null());
        command
    }

    pub fn adopt(&self, id: NodeId, role: &'static str, child: Child) {
        self.state.lock().running.insert(id, Process { child, role, paused: false });
    }

    pub fn is_running(&self, id: NodeId) -> bool {
        let mut state = self.state.lock();
        state.notice_crash(id);
        state.running.contains_key(&id)
    }

    /// SIGKILL, and waits until it is gone.
    pub fn kill(&self, id: NodeId) -> io::Result<()> {
        let mut state = self.state.lock();
        state.notice_crash(id);
        let Some(mut process) = state.retire(id) else { return Ok(()) };
        drop(state);
        process.child.kill()?;
        process.child.wait().map(drop)
    }

    /// SIGSTOP, and waits until it has stopped; or SIGCONT. Returns whether it was paused before.
    pub fn set_paused(&self, id: NodeId, paused: bool) -> io::Result<bool> {
        let mut state = self.state.lock();
        let Some(process) = state.running.get_mut(&id) else { return Ok(false) };
        let (pid, before) = (Pid::from_child(&process.child), std::mem::replace(&mut process.paused, paused));
        kill_process(pid, if paused { Signal::STOP } else { Signal::CONT })?;
        if paused {
            waitid(WaitId::Pid(pid), WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT)?;
        }
        Ok(before)
    }

    /// Stops, or continues, every process that is not paused for another reason.
    pub fn set_frozen(&self, frozen: bool) -> io::Result<()> {
        let (state, signal) = (self.state.lock(), if frozen { Signal::STOP } else { Signal::CONT });
        let mut awake = state.running.values().filter(|process| !process.paused);
        Ok(awake.try_for_each(|process| kill_process(Pid::from_child(&process.child), signal))?)
    }

    /// Those that ended although nobody killed them.
    pub fn crashed(&self) -> Vec<(NodeId, ExitStatus)> {
        let mut state = self.state.lock();
        for id in state.running.keys().copied().collect::<Vec<_>>() {
            state.notice_crash(id);
        }
        state.crashed.clone()
    }

    /// Each running process's role and id. This one is the lab.
    fn running(state: &State) -> Vec<(&'static str, u32)> {
        let running = state.running.values().map(|process| (process.role, process.child.id()));
        running.chain([("lab", std::process::id())]).collect()
    }

    /// By role, since the start.
    pub fn cpu(&self) -> BTreeMap<&'static str, Duration> {
        let state = self.state.lock();
        let (mut roles, running) = (state.spent.clone(), Self::running(&state));
        drop(state);
        running.into_iter().for_each(|(role, pid)| *roles.entry(role).or_default() += cpu_time(pid));
        roles
    }

    /// Of the role's processes that still run.
    pub fn spent_by(&self, role: &str) -> Spent {
        let running = Self::running(&self.state.lock());
        running
            .iter()
            .filter(|(its, _)| *its == role)
            .map(|&(_, pid)| Spent::by(pid))
            .fold(Spent::default(), Spent::and)
    }

    /// By role, since the start.
    pub fn usage(&self) -> BTreeMap<&'static str, Usage> {
        // The CPU times come first, since the rest takes a while to read.
        let mut roles: BTreeMap<_, _> =
            self.cpu().into_iter().map(|(role, cpu)| (role, Usage { cpu, ..Usage::default() })).collect();
        let running = Self::running(&self.state.lock());
        for (role, pid) in running {
            let usage = roles.entry(role).or_default();
            usage.processes += 1;
            usage.spent = usage.spent.and(Spent::by(pid));
            usage.private_bytes += private_bytes(pid).unwrap_or(0);
        }
        roles
    }
}

impl State {
    fn retire(&mut self, id: NodeId) -> Option<Process> {
        let process = self.running.remove(&id)?;
        *self.spent.entry(process.role).or_default() += cpu_time(process.child.id());
        Some(process)
    }

    /// A crew of clients ends by itself, with success, when the run is over.
    fn notice_crash(&mut self, id: NodeId) {
        if let Some(Ok(Some(status))) = self.running.get_mut(&id).map(|process| process.child.try_wait()) {
            self.running.remove(&id);
            self.crashed.extend((!status.success()).then_some((id, status)));
        }
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        let _ = kill_process_group(Pid::from_child(&self.leader), Signal::KILL);
        for process in self.state.get_mut().running.values_mut() {
            let _ = process.child.wait();
        }
        // The leader is waited for last, so that the group's id is still ours when the reaper uses it.
        let _ = self.reaper.wait();
        let _ = self.leader.wait();
    }
}

/// The body of both the group's leader and its reaper: waits until the run's pipe closes, then clears up.
pub fn reap(group: Option<i32>, scratch: Option<&Path>) -> io::Result<()> {
    /// Long enough for the reaper to act while the leader still holds the group, and for the killed to stop writing.
    const MOMENT: Duration = Duration::from_millis(200);
    io::stdin().read_to_end(&mut Vec::new())?;
    let Some(group) = group.and_then(Pid::from_raw) else {
        std::thread::sleep(10 * MOMENT);
        return Ok(());
    };
    let _already_gone = kill_process_group(group, Signal::KILL);
    if let Some(scratch) = scratch.filter(|scratch| std::fs::remove_dir_all(scratch).is_err()) {
        std::thread::sleep(MOMENT);
        std::fs::remove_dir_all(scratch)?;
    }
    Ok(())
}
