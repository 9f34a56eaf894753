//! What an anchor's process does once its machine has been suspended.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;
use std::{env, io};

/// Replaces this process with a new run of its program, which has no circuit key, circuit or read of the directory from
/// before. It keeps its id, so whatever supervises it sees no exit. This returns only if that fails.
pub fn start_afresh() -> io::Error {
    start_afresh_with(env::args_os())
}

/// The same with another command line.
pub fn start_afresh_with(mut words: impl Iterator<Item = OsString>) -> io::Error {
    alibi_base::stderr::flush_unless_stalled();
    // After an upgrade has replaced the file, only the kernel's link still leads to this program.
    let program = env::current_exe().ok().filter(|path| path.exists()).unwrap_or_else(|| "/proc/self/exe".into());
    Command::new(program).arg0(words.next().unwrap_or_default()).args(words).exec()
}

/// Has this process's stamps show a suspend that the machine's clocks missed.
pub fn note_missed(asleep: Duration) {
    crate::clock::note_suspend(asleep.as_nanos() as u64);
}
