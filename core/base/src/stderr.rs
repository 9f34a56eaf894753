//! Standard error, written by a thread of its own: it may be a file on a hung disk, or a pipe that nobody reads.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::{Condvar, Mutex, MutexGuard, Once, PoisonError};
use std::time::{Duration, Instant};

/// Past this the oldest lines are dropped, and counted.
const MOST_WAITING_BYTES: usize = 1 << 20;
/// Nobody waits for a write that has taken this long.
const STALLED_AFTER: Duration = Duration::from_secs(2);

static SPOOL: Mutex<Spool> = Mutex::new(Spool { lines: VecDeque::new(), bytes: 0, taken: 0, done: 0, since: None });
static CHANGED: Condvar = Condvar::new();

struct Spool {
    lines: VecDeque<Vec<u8>>,
    bytes: usize,
    /// How many lines have come, and how many of them were written or counted as dropped.
    taken: u64,
    done: u64,
    /// When the write that is under way began.
    since: Option<Instant>,
}

/// Each write is one line or more, and never waits.
pub struct Lines;

impl Write for Lines {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        static WRITER: Once = Once::new();
        WRITER.call_once(|| drop(std::thread::spawn(write_out)));
        let mut spool = spool();
        while spool.bytes > MOST_WAITING_BYTES {
            spool.take_oldest();
        }
        spool.lines.push_back(line.into());
        spool.bytes += line.len();
        spool.taken += 1;
        CHANGED.notify_all();
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Spool {
    fn take_oldest(&mut self) -> Vec<u8> {
        let line = self.lines.pop_front().unwrap_or_default();
        self.bytes -= line.len();
        line
    }
}

fn spool() -> MutexGuard<'static, Spool> {
    SPOOL.lock().unwrap_or_else(PoisonError::into_inner)
}

fn write_out() {
    loop {
        let mut waiting = CHANGED.wait_while(spool(), |it| it.lines.is_empty()).unwrap_or_else(PoisonError::into_inner);
        let line = waiting.take_oldest();
        let number = waiting.taken - waiting.lines.len() as u64;
        let dropped = number - 1 - waiting.done;
        waiting.since = Some(Instant::now());
        drop(waiting);
        // If standard error is gone, there is nobody left to tell.
        if dropped > 0 {
            writeln!(io::stderr(), "alibi: {dropped} lines were dropped, since standard error took none").ok();
        }
        io::stderr().write_all(&line).ok();
        let mut spool = spool();
        (spool.done, spool.since) = (number, None);
        CHANGED.notify_all();
    }
}

/// Waits until the lines so far are written, however long that takes.
pub fn flush() {
    flush_within(Duration::MAX);
}

/// The same, unless standard error has stalled.
pub fn flush_unless_stalled() {
    flush_within(STALLED_AFTER);
}

fn flush_within(patience: Duration) {
    let (spool, began) = (spool(), Instant::now());
    let (taken, left) = (spool.taken, patience.saturating_sub(spool.since.unwrap_or(began).elapsed()));
    drop(CHANGED.wait_timeout_while(spool, left, |spool| spool.done < taken));
}

/// Ends a node that cannot go on.
pub fn exit_failing() -> ! {
    flush_unless_stalled();
    std::process::exit(1)
}
