//! Child processes, and what they cost.

use std::fs;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};

const PATIENCE: Duration = Duration::from_secs(120);

/// A child that is killed when this is dropped.
pub struct Process(Child);

impl Process {
    pub fn start(command: &mut Command) -> anyhow::Result<Self> {
        command.stdout(Stdio::null()).spawn().map(Self).with_context(|| format!("cannot start {command:?}"))
    }

    /// The time that all its threads have run, in the kernel too.
    pub fn cpu_s(&self) -> anyhow::Result<f64> {
        let threads = fs::read_dir(format!("/proc/{}/task", self.0.id()))?;
        threads.map(|thread| Ok(number(&fs::read_to_string(thread?.path().join("schedstat"))?, "")? / 1e9)).sum()
    }

    /// One of the sizes in its status, such as `VmRSS:`.
    pub fn memory_mib(&self, label: &str) -> anyhow::Result<f64> {
        Ok(number(&fs::read_to_string(format!("/proc/{}/status", self.0.id()))?, label)? / 1024.0)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _may_have_ended = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn number(text: &str, after: &str) -> anyhow::Result<f64> {
    Ok(word(text, after)?.parse()?)
}

/// The first word after a label.
pub fn word<'a>(text: &'a str, after: &str) -> anyhow::Result<&'a str> {
    let rest = text.split_once(after).and_then(|(_, rest)| rest.split_whitespace().next());
    rest.with_context(|| format!("nothing follows {after:?}"))
}

pub fn finish(command: &mut Command) -> anyhow::Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    ensure!(output.status.success(), "{command:?} failed: {said}");
    Ok(said)
}

pub fn wait_for<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> anyhow::Result<T> {
    let started = Instant::now();
    loop {
        if let Some(found) = look() {
            return Ok(found);
        }
        ensure!(started.elapsed() < PATIENCE, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(5));
    }
}
