//! A reporter's proxy and files, on a network made by `alibi init`.

mod attempts;
mod bureaus;
#[path = "../common/mod.rs"]
mod common;
mod ends;
mod files;
mod following;
mod json;
mod keys;
mod programs;
mod proxy;
mod strangers;

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Child;

use common::{Network, Ran, eventually};
use rand::prelude::*;
use rustix::process::{Pid, Signal, kill_process};

const REPORTER: &str = "ana";

/// A command that runs beside the test, and is killed when dropped.
struct Running {
    child: Child,
    said: PathBuf,
}

impl Running {
    fn start(network: &Network, arguments: &[&str]) -> Self {
        let said = network.path(&format!("{}.log", rand::random::<u64>()));
        let log = File::create(&said).unwrap();
        Self { child: network.command(arguments).stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap(), said }
    }

    fn said(&self) -> String {
        fs::read_to_string(&self.said).unwrap()
    }

    /// Waits until it has said these words, and returns the rest of their line.
    #[track_caller]
    fn says(&self, words: &str) -> String {
        eventually(words, || {
            let said = self.said();
            said.split_once(words).and_then(|(_, rest)| Some(rest.split_once('\n')?.0.to_owned())).ok_or(said)
        })
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    fn interrupt(self) -> Ran {
        self.signal(Signal::INT);
        self.wait()
    }

    fn wait(mut self) -> Ran {
        Ran { code: self.child.wait().unwrap().code(), out: self.said(), err: String::new() }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.child.kill().unwrap();
        self.child.wait().unwrap();
        if std::thread::panicking() {
            eprintln!("--- the reporter's command ---\n{}", self.said());
        }
    }
}

fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    StdRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

/// The verdict of every receipt of a story, as an editor exports them, and what her audit said.
fn audit(network: &Network, story: &str) -> (Vec<String>, Ran) {
    network.add_editor(story);
    let ran = network.run(&["audit", "--home", story, "--story", story, "--export", "receipts.jsonl"]);
    let verdict = |line| serde_json::from_str::<serde_json::Value>(line).unwrap()["verdict"].as_str().unwrap().into();
    (fs::read_to_string(network.path("receipts.jsonl")).unwrap().lines().map(verdict).collect(), ran)
}

/// The round trips that a command's last tally gives as Proved and as Unproved.
fn tally(said: &str) -> [usize; 2] {
    let line = said.lines().rfind(|line| line.starts_with("Round trips: ")).unwrap();
    [" Proved and saved (", " Unproved ("]
        .map(|words| line.split_once(words).unwrap().0.rsplit(' ').next().unwrap().replace(',', "").parse().unwrap())
}

/// Checks that a command's own count and exit code agree with the log, and returns that count.
///
/// A test machine may stall for longer than even a far country allows, so no test demands that all was Proved.
#[track_caller]
fn agrees_with_the_log(network: &Network, story: &str, ran: &Ran) -> [usize; 2] {
    let (counted, (verdicts, audited)) = (tally(&(ran.out.clone() + &ran.err)), audit(network, story));
    let logged = ["proved", "unproved"].map(|wanted| verdicts.iter().filter(|verdict| *verdict == wanted).count());
    assert_eq!(counted, logged, "{ran:?}");
    assert!(counted[0] > 0, "{ran:?}");
    let expected = Some(i32::from(counted[1] > 0));
    assert_eq!((ran.code, audited.code), (expected, expected), "{ran:?} {audited:?}");
    counted
}
