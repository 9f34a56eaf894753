//! Printing that survives a closed pipe or terminal.
//!
//! These macros hide the standard ones, which panic. A command whose reader has gone must still close its session
//! and stop its children, so it carries on, and fails at its end.

use std::fmt::Arguments;
use std::io::{self, Write};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use alibi_base::stderr;

static HAS_PRINTED: AtomicBool = AtomicBool::new(false);
static FAILURE: OnceLock<io::ErrorKind> = OnceLock::new();

macro_rules! print {
    ($($text:tt)*) => { $crate::output::print(format_args!($($text)*)) };
}

macro_rules! println {
    () => { print!("\n") };
    ($($text:tt)*) => { print!("{}\n", format_args!($($text)*)) };
}

macro_rules! eprintln {
    ($($text:tt)*) => { $crate::output::remark(format_args!($($text)*)) };
}

pub fn print(text: Arguments) {
    HAS_PRINTED.store(true, Ordering::Relaxed);
    if let Err(error) = io::stdout().write_fmt(text) {
        FAILURE.get_or_init(|| error.kind());
    }
}

/// With `--json` every command prints an object, also one that failed before it had any of its own.
pub fn object_for_failure(why: &str) {
    let is_wanted = std::env::args_os().take_while(|word| word != "--").any(|word| word == "--json");
    if is_wanted && !HAS_PRINTED.load(Ordering::Relaxed) {
        println!("{}", serde_json::json!({ "ok": false, "error": why.replace(char::is_control, " ") }));
    }
}

/// A remark may quote a file or a peer, so it can hold no terminal's escape.
pub fn remark(line: Arguments) {
    let line = line.to_string().replace(|c: char| c.is_control() && c != '\n', " ");
    stderr::Lines.write_all((line + "\n").as_bytes()).ok();
    stderr::flush_unless_stalled();
}

/// Whether all that was printed was written.
pub fn outcome() -> io::Result<()> {
    FAILURE.get().map_or(Ok(()), |kind| Err((*kind).into()))
}
