//! Child processes, and the CPU time that they use.

use std::fs::File;
use std::io;
use std::path::Path;
use std::process::{Child, Command, Stdio};

/// Where `/proc/PID/stat` has the user time, counting from the field after the name. The system time follows it.
const OWN_TIME: usize = 11;
const CHILDREN_TIME: usize = 13;

/// A server that is killed when this is dropped.
pub struct Process(Child);

impl Process {
    pub fn start(command: &mut Command, log: &Path) -> io::Result<Self> {
        let log = File::options().create(true).append(true).open(log)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn().map(Self)
    }

    pub fn cpu_seconds(&self) -> io::Result<f64> {
        cpu_seconds(&self.0.id().to_string(), OWN_TIME)
    }

    pub fn resident_bytes(&self) -> io::Result<u64> {
        let pages = std::fs::read_to_string(format!("/proc/{}/statm", self.0.id()))?;
        let resident: u64 = pages.split(' ').nth(1).unwrap_or_default().parse().map_err(io::Error::other)?;
        Ok(resident * rustix::param::page_size() as u64)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub fn cpu_seconds_of_ended_children() -> io::Result<f64> {
    cpu_seconds("self", CHILDREN_TIME)
}

fn cpu_seconds(process: &str, field: usize) -> io::Result<f64> {
    let stat = std::fs::read_to_string(format!("/proc/{process}/stat"))?;
    let fields = stat.rsplit(") ").next().unwrap_or_default().split(' ').skip(field).take(2);
    let ticks = fields.map(str::parse::<f64>).sum::<Result<f64, _>>().map_err(io::Error::other)?;
    Ok(ticks / rustix::param::clock_ticks_per_second() as f64)
}
