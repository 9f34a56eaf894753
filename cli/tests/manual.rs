//! The tutorial works as it is written, and the runbook has an entry for all that can call the operator.

mod common;
mod scratch;

use std::path::Path;
use std::process::{Command, Stdio};
use std::{env, fs};

use scratch::Scratch;

/// A block of commands, and the lines that the page shows under it.
struct Step<'a> {
    commands: &'a str,
    shown: &'a str,
}

fn steps(page: &str) -> Vec<Step<'_>> {
    let mut steps = Vec::new();
    for block in page.split("```").skip(1).step_by(2) {
        match block.split_once('\n').unwrap() {
            ("sh", commands) => steps.push(Step { commands, shown: "" }),
            ("text", shown) => steps.last_mut().unwrap().shown = shown,
            (kind, _) => panic!("a block of {kind:?} is neither run nor compared"),
        }
    }
    steps
}

/// Whether the printed line begins as the shown one does. A shown word with a digit stands for any word.
fn reads_as(printed: &str, shown: &str) -> bool {
    let mut words = printed.split_whitespace();
    let varies = |word: &str| word.contains(|c: char| c.is_ascii_digit());
    shown.split_whitespace().all(|word| words.next().is_some_and(|it| varies(word) || it.starts_with(word)))
}

/// The tutorial asks only that the item's content is Proved. A stall cannot spoil that, since late bytes go again.
#[test]
fn the_tutorials_commands_succeed_and_print_what_it_shows() {
    let page = include_str!("../../docs/tutorial.md").replace("127.0.0.1", &common::own_ip().to_string());
    let (steps, folder) = (steps(&page), Scratch::new());
    for proof in ["all content Proved", "The certificate holds.", "Audit passed"] {
        assert!(steps.iter().any(|step| step.shown.contains(proof)), "the tutorial does not show {proof:?}");
    }

    let log_of = |number: usize| folder.path().join(format!("step-{number}.log"));
    let mut script = "set -e\ntrap 'jobs -pr | xargs -r kill -KILL' EXIT\n".to_owned();
    for (number, Step { commands, .. }) in steps.iter().enumerate() {
        script += &format!("{{\n{commands}}} > {:?} 2>&1\n", log_of(number));
    }
    let programs = Path::new(common::THIS_BUILD).parent().unwrap();
    let ended = Command::new("timeout")
        .args(["600", "bash", "-c", &script])
        .env("PATH", format!("{}:{}", programs.display(), env::var("PATH").unwrap()))
        .current_dir(folder.path())
        .stdin(Stdio::null())
        .status()
        .unwrap();
    assert!(ended.success(), "{ended}");

    for (number, Step { commands, shown }) in steps.iter().enumerate() {
        let printed = fs::read_to_string(log_of(number)).unwrap();
        let mut rest = printed.lines();
        for line in shown.lines().filter_map(|line| line.split('…').next()).filter(|line| !line.is_empty()) {
            assert!(rest.any(|it| reads_as(it, line)), "{commands}did not print {line:?}, but:\n{printed}");
        }
    }
}

#[test]
fn every_cause_of_status_and_every_alert_has_an_entry_in_the_runbook() {
    let source = include_str!("../../apps/operator/src/status/problem.rs");
    let variants = source.split_once("pub enum Cause {").unwrap().1.split_once('}').unwrap().0;
    let variants = variants.lines().map(str::trim).filter(|line| line.starts_with(char::is_uppercase));
    let snake = |c: char| if c.is_uppercase() { format!("_{}", c.to_lowercase()) } else { c.into() };
    let causes = Vec::from_iter(variants.map(|name| String::from_iter(name.chars().map(snake))));
    let rules = include_str!("../../tools/monitoring/alerts.yml").lines();
    let alerts = Vec::from_iter(rules.filter_map(|line| line.trim().strip_prefix("- alert: ")));
    assert!(causes.len() > 20 && alerts.len() > 20);

    let signs = String::from_iter(include_str!("../../docs/runbook.md").lines().filter(|it| it.starts_with("Signs: ")));
    for name in causes.iter().map(|cause| cause.trim_matches(['_', ','])).chain(alerts) {
        assert!(signs.contains(&format!("`{name}`")), "no entry of docs/runbook.md has {name} among its signs");
    }
}
