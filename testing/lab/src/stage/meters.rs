//! What the kernel has counted of a process, and of the machine.

use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Where the time of some threads went. A thread that has ended takes its counts with it.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Spent {
    /// The part of their CPU time that was the kernel's.
    pub kernel_s: f64,
    /// Ready to run, and waiting for a core.
    pub queued_s: f64,
    /// How often they were given a core.
    pub turns: f64,
}

impl Spent {
    pub fn by(pid: u32) -> Self {
        let threads = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
        threads.filter_map(|thread| Self::by_thread(&thread.path())).fold(Self::default(), Self::and)
    }

    fn by_thread(folder: &Path) -> Option<Self> {
        // It counts from the first field after the thread's name.
        const KERNEL: usize = 12;
        let read = |name| std::fs::read_to_string(folder.join(name)).ok();
        let (stat, schedule) = (read("stat")?, read("schedstat")?);
        let (stat, ticks) = (stat.rsplit_once(") ")?.1, rustix::param::clock_ticks_per_second() as f64);
        Some(Self {
            kernel_s: field(stat, KERNEL)? / ticks,
            queued_s: field(&schedule, 1)? / 1e9,
            turns: field(&schedule, 2)?,
        })
    }

    pub fn and(self, more: Self) -> Self {
        self.with(more, |a, b| a + b)
    }

    pub fn since(self, earlier: Self) -> Self {
        self.with(earlier, |a, b| (a - b).max(0.0))
    }

    fn with(self, other: Self, join: fn(f64, f64) -> f64) -> Self {
        Self {
            kernel_s: join(self.kernel_s, other.kernel_s),
            queued_s: join(self.queued_s, other.queued_s),
            turns: join(self.turns, other.turns),
        }
    }
}

/// The time of all the machine's cores in which they ran nothing.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Unused {
    pub idle_s: f64,
    /// Idle, while a thread that last ran there waited for a disk.
    pub on_disk_s: f64,
    /// Taken by the host of a virtual machine.
    pub stolen_s: f64,
}

impl Unused {
    pub fn so_far() -> Self {
        let stat = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        let seconds = |index| field(&stat, index).unwrap_or(0.0) / rustix::param::clock_ticks_per_second() as f64;
        Self { idle_s: seconds(4), on_disk_s: seconds(5), stolen_s: seconds(8) }
    }

    pub fn with(self, other: Self, join: fn(f64, f64) -> f64) -> Self {
        Self {
            idle_s: join(self.idle_s, other.idle_s),
            on_disk_s: join(self.on_disk_s, other.on_disk_s),
            stolen_s: join(self.stolen_s, other.stolen_s),
        }
    }
}

fn field(line: &str, index: usize) -> Option<f64> {
    line.split_whitespace().nth(index)?.parse().ok()
}

pub fn cpu_time(pid: u32) -> Duration {
    let clock = nix::time::clock_getcpuclockid(nix::unistd::Pid::from_raw(pid as i32));
    clock.and_then(nix::time::ClockId::now).map(Duration::from).unwrap_or_default()
}

/// Resident memory that no other process shares, so without the program's own code.
pub fn private_bytes(pid: u32) -> Option<u64> {
    let statm = std::fs::read_to_string(format!("/proc/{pid}/statm")).ok()?;
    let mut pages = statm.split_whitespace().skip(1).map_while(|count| count.parse::<u64>().ok());
    Some(pages.next()?.saturating_sub(pages.next()?) * rustix::param::page_size() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_takes_a_turn_after_each_sleep() {
        let read = || Spent::by_thread(Path::new("/proc/thread-self")).unwrap();
        let before = read();
        (0..5).for_each(|_| std::thread::sleep(Duration::from_millis(5)));
        assert!(read().since(before).turns >= 1.0);
        assert!(Spent::by(std::process::id()).turns >= before.turns);
    }
}
