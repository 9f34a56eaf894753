//! What a reporter's commands tell another program.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, ChildStdin, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::REPORTER;
use crate::common::{FAR, eventually};
use crate::files::Bureau;

/// Runs a command, checks its exit code and these fields, and returns all that it printed.
#[track_caller]
fn tells(bureau: &Bureau, arguments: &[&str], code: i32, fields: &Value) -> Value {
    let mut command = bureau.network.command(&[arguments, &["--home", REPORTER, "--json"]].concat());
    let ran = bureau.network.past_stalls(|| {
        if arguments == ["send", "--service", "echo"] {
            command.stdin(fs::File::open(bureau.network.path("bytes")).unwrap());
        }
        command.output().unwrap().into()
    });
    let told: Value = serde_json::from_str(&ran.out).unwrap_or_else(|why| panic!("{why}: {ran:?}"));
    // A stall counts against a file for good.
    let code = code.max((told["unproved_round_trips"].as_u64() > Some(0)).into());
    assert_eq!((ran.code, &told["ok"], told["error"].is_null()), (Some(code), &json!(code == 0), code == 0));
    fields.as_object().unwrap().iter().for_each(|(name, value)| assert_eq!(&told[name], value, "{name} in {told}"));
    told
}

#[test]
fn every_command_with_the_option_prints_an_object_even_if_it_cannot_begin() {
    let network = crate::common::Network::empty(crate::common::own_ip(), crate::common::THIS_BUILD.into());
    let (mut commands, mut tried) = (vec![Vec::<String>::new()], 0);
    let run = |words: &[String], more: &[&str]| {
        network.run(&Vec::from_iter(words.iter().map(String::as_str).chain(more.iter().copied())))
    };
    while let Some(words) = commands.pop() {
        let help = run(&words, &["-h"]).ok();
        let listed = help.lines().skip_while(|line| *line != "Commands:").skip(1).take_while(|line| !line.is_empty());
        let names = listed
            .filter_map(|line| line.strip_prefix("  ")?.split(' ').next())
            .filter(|it| !["", "help"].contains(it));
        commands.extend(names.map(|name| [&words[..], &[name.to_owned()]].concat()));
        if help.lines().any(|line| line.trim_start().starts_with("--json")) {
            for more in [&["--json", "--home", "missing"][..], &["--json", "--no-such-option"]] {
                let ran = run(&words, more);
                let told: Value =
                    serde_json::from_str(&ran.out).unwrap_or_else(|why| panic!("{words:?} {why}: {ran:?}"));
                assert!(ran.code != Some(0) && told["error"].is_string(), "{words:?}: {ran:?}");
            }
            tried += 1;
        }
    }
    assert!(tried >= 12, "{tried}");
}

#[test]
fn each_command_prints_one_object_whatever_happens() {
    let bureau = Bureau::start();
    fs::write(bureau.network.path("bytes"), [0xff, 0, 7]).unwrap();

    let proved =
        json!({ "delivery": "delivered", "reply": "héllo", "bureau": "paris", "verdict": "proved", "saved": true });
    let echoed = tells(&bureau, &["send", "--service", "echo", "héllo"], 0, &proved);
    assert!(echoed["receipt"].is_string() && echoed["unsealed"].is_null(), "{echoed}");
    let stored = tells(&bureau, &["send", "hello"], 0, &json!({ "delivery": "delivered" }));
    let plain = bureau.network.run(&["send", "--home", REPORTER, "--anyway", "--story", "harbour", "hello"]);
    let notice = stored["unsealed"].as_str().unwrap();
    assert!(
        notice.contains("UNSEALED") && notice.contains("no editor's desk") && plain.err.contains(notice),
        "{plain:?}"
    );
    tells(&bureau, &["send", "--service", "echo"], 0, &json!({ "reply": null, "reply_hex": "ff0007" }));
    tells(&bureau, &["send", "--service", "none", "hello"], 1, &json!({ "delivery": "not_delivered" }));
    let unsent = json!({ "delivery": "not_sent", "verdict": null, "saved": false });
    tells(&bureau, &["send", "--never", "FR", "hello"], 1, &unsent);
    tells(&bureau, &["send", ""], 2, &unsent);

    let sent = tells(&bureau, &["send-file", "bytes"], 0, &json!({ "size": 3, "saved": true }));
    let stored = bureau.network.path("inbox").join(sent["stored_as"].as_str().unwrap());
    assert_eq!(fs::read(stored).unwrap(), [0xff, 0, 7]);
    assert!(sent["unsealed"].is_string());
    assert_eq!(sent["bytes"]["unproved"] == 0, sent["unproved_round_trips"] == 0, "{sent}");
    let is_proved = |name: &str| {
        fs::write(bureau.network.path(name), name).unwrap();
        tells(&bureau, &["send-file", name], 0, &json!({ "saved": true }))["ok"] == true
    };
    assert!(sent["ok"] == true || is_proved("second") || is_proved("third"), "no file is all Proved");
    let forecast = tells(&bureau, &["send-file", "bytes", "--forecast"], 0, &json!({ "stored_as": null }));
    assert!(forecast["forecast_s"][0].is_number());
    tells(&bureau, &["send-file", "missing"], 2, &json!({}));

    let well = tells(&bureau, &["doctor"], 0, &json!({ "network": "test", "problem": null }));
    assert!(well["circuit"]["rtt_us"].as_u64().unwrap() < well["circuit"]["max_rtt_us"].as_u64().unwrap());
    let refused = tells(&bureau, &["doctor", "--never", "FR"], 1, &json!({ "circuit": null }));
    assert!(refused["problem"].as_str().unwrap().contains("the bureau is in FR"));
}

/// Starts a command with a pipe that stays open as its input, and asks it to end once it has read its options.
fn stopped(bureau: &Bureau, arguments: &[&str], output: Stdio) -> (Child, ChildStdin) {
    let mut command = bureau.network.command(&[arguments, &["--home", REPORTER, "--never", FAR, "--json"]].concat());
    let mut child = command.stdin(Stdio::piped()).stdout(output).stderr(Stdio::piped()).spawn().unwrap();
    let remark = BufReader::new(child.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(remark.starts_with("The policy is read as"), "{remark}");
    kill_process(Pid::from_child(&child), Signal::TERM).unwrap();
    let input = child.stdin.take().unwrap();
    (child, input)
}

/// An output that takes no more, and the end that nobody reads.
fn stalled_output() -> (Stdio, UnixStream) {
    let (mut full, unread) = UnixStream::pair().unwrap();
    full.set_nonblocking(true).unwrap();
    while full.write(&[0; 4096]).is_ok() {}
    full.set_nonblocking(false).unwrap();
    (OwnedFd::from(full).into(), unread)
}

/// Each is stopped while it reads a pipe, or waits for a circuit through relays that are paused.
#[test]
fn a_command_that_is_stopped_before_it_has_a_circuit_prints_its_object_unless_its_reader_has_stalled() {
    let bureau = Bureau::start();
    fs::write(bureau.network.path("bytes"), "hello").unwrap();
    let volunteers = bureau.network.names().into_iter().filter(|name| name.starts_with("volunteer"));
    volunteers.for_each(|name| bureau.network.signal(&name, Signal::STOP));
    for arguments in [&["send"][..], &["send-file", "bytes"], &["doctor"]] {
        let (child, _input) = stopped(&bureau, arguments, Stdio::piped());
        let ran = child.wait_with_output().unwrap();
        let told: Value = serde_json::from_slice(&ran.stdout).unwrap_or_else(|why| panic!("{why}: {ran:?}"));
        assert_eq!((ran.status.code(), &told["error"]), (Some(1), &json!("nothing was sent: interrupted")));
    }

    let (full, _unread) = stalled_output();
    let (mut child, _input) = stopped(&bureau, &["send"], full);
    let status = eventually("it to end", || child.try_wait().unwrap().ok_or(()));
    assert_eq!(status.signal(), Some(Signal::TERM.as_raw()));
}

#[test]
fn a_command_that_has_sent_ends_although_its_reader_has_stalled() {
    let (bureau, (full, _unread)) = (Bureau::start(), stalled_output());
    let mut command = bureau.network.command(&["send", "--home", REPORTER, "--service", "echo", "--json", "hello"]);
    let mut child = command.stdout(full).stderr(Stdio::piped()).spawn().unwrap();
    let remark = BufReader::new(child.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(remark.starts_with("Proved and saved") || remark.starts_with("Unproved and saved"), "{remark}");
    kill_process(Pid::from_child(&child), Signal::TERM).unwrap();
    let status = eventually("it to end", || child.try_wait().unwrap().ok_or(()));
    assert_eq!(status.signal(), Some(Signal::TERM.as_raw()));
}

#[test]
fn a_failure_before_the_client_runs_says_that_nothing_was_sent() {
    let bureau = Bureau::start();
    fs::write(bureau.network.path("bytes"), "hello").unwrap();
    let home = bureau.network.path(REPORTER);
    fs::write(home.join("uploads"), "").unwrap();
    let mut contacts: toml::Table = alibi_base::files::read_toml(&home.join("contacts.toml")).unwrap();
    contacts["volunteers"] = toml::Value::Array(Vec::new());
    fs::write(home.join("contacts.toml"), contacts.to_string()).unwrap();
    for arguments in [["send-file", "bytes"], ["send", "hello"]] {
        let told = tells(&bureau, &arguments, 1, &json!({}));
        assert!(told["error"].as_str().unwrap().starts_with("nothing was sent: "), "{told}");
    }
}
