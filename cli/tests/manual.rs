//! The tutorial works as it is written, the runbook has an entry for all that can call the operator, and no link dangles.

mod common;
mod scratch;

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{env, fs};

use scratch::Scratch;
use walkdir::WalkDir;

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

    let signs = String::from_iter(
        include_str!("../../docs/reference/runbook.md").lines().filter(|it| it.starts_with("Signs: ")),
    );
    for name in causes.iter().map(|cause| cause.trim_matches(['_', ','])).chain(alerts) {
        assert!(
            signs.contains(&format!("`{name}`")),
            "no entry of docs/reference/runbook.md has {name} among its signs"
        );
    }
}

/// A page's lines, without its blocks of code.
fn prose(page: &Path) -> Vec<String> {
    let mut is_code = false;
    let is_prose = |line: &&str| {
        is_code ^= line.trim_start().starts_with("```");
        !is_code
    };
    fs::read_to_string(page).unwrap().lines().filter(is_prose).map(String::from).collect()
}

/// The anchor that GitHub gives a heading.
fn anchor_of(heading: &str) -> String {
    let words = heading.trim_start_matches('#').trim().to_lowercase().replace(' ', "-");
    words.chars().filter(|&c| c.is_alphanumeric() || c == '-' || c == '_').collect()
}

fn leads_somewhere(page: &Path, link: &str) -> bool {
    let (path, anchor) = link.split_once('#').unwrap_or((link, ""));
    let file = if path.is_empty() { page.to_owned() } else { page.with_file_name(path) };
    let is_its_heading = |line: &String| line.starts_with('#') && anchor_of(line) == anchor;
    file.exists() && (anchor.is_empty() || prose(&file).iter().any(is_its_heading))
}

#[test]
fn every_link_leads_to_a_file_and_a_heading() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    let is_source = |name: &str| name != "target" && !name.starts_with('.');
    let files =
        WalkDir::new(root).min_depth(1).into_iter().filter_entry(|it| is_source(&it.file_name().to_string_lossy()));
    let pages: Vec<PathBuf> =
        files.map(|it| it.unwrap().into_path()).filter(|it| it.extension().is_some_and(|it| it == "md")).collect();
    assert!(pages.contains(&root.join("docs/reference/runbook.md")));

    let mut dangling = Vec::new();
    for page in &pages {
        for line in prose(page) {
            let outside_code = String::from_iter(line.split('`').step_by(2));
            let links = outside_code.split("](").skip(1).filter_map(|rest| Some(rest.split_once(')')?.0));
            let broken = links.filter(|link| !link.contains("://") && !leads_somewhere(page, link));
            dangling.extend(broken.map(|link| format!("{}: {link}", page.display())));
        }
    }
    assert!(dangling.is_empty(), "these links lead nowhere:\n{}", dangling.join("\n"));
}
