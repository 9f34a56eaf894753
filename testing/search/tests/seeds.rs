//! The first few seeds of the search. Nothing in a run depends on the machine's speed.

use std::process::Command;

fn holds(seed: u64, more: &[&str]) {
    let output =
        Command::new(env!("CARGO_BIN_EXE_search")).arg(format!("--seed={seed}")).arg("--rounds=2").args(more).output();
    let output = output.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn seed_0_breaks_no_promise() {
    holds(0, &[]);
}

#[test]
fn seed_1_breaks_no_promise() {
    holds(1, &[]);
}

#[test]
fn seed_2_breaks_no_promise() {
    holds(2, &[]);
}

#[test]
fn seed_3_breaks_no_promise_with_prunes_an_archive_and_two_shards() {
    holds(3, &["--keeping"]);
}
