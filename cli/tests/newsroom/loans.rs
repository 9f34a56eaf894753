//! Her commands, while her app runs.

use serde_json::Value;

use crate::browser::Running;
use crate::common::{Ran, eventually};
use crate::link::Link;
use crate::{Newsroom, STORY};

#[test]
fn commands_use_the_apps_sessions_on_their_own_terms_and_each_gets_its_count() {
    let (room, dead) = (Newsroom::start(), Link::start());
    let command = |line: &str| room.network.command(&Vec::from_iter(line.split(' ')));
    let mut app = Running::start(&mut command("app --home ana --no-browser"));
    app.url();
    // Whatever such a command gets done, the app has carried.
    dead.cut(true);
    let cut_off = |line: &str| {
        eventually(line, || {
            match dead.attach(&mut command(&format!("{line} --home ana --json"))).output().unwrap().into() {
                Ran { code: Some(0), out, .. } => Ok(serde_json::from_str::<Value>(&out).unwrap()),
                other => Err(other),
            }
        })
    };
    let send = |options: &str| cut_off(&format!("send note {options}"))["receipt"].as_str().unwrap().to_owned();
    let session = |options: &str| send(options).trim_end_matches(char::is_numeric).to_owned();
    eventually("two sends share a session", || {
        (session("--story one") == session("--story one")).then_some(()).ok_or(())
    });
    let sessions = Vec::from_iter((0..32).map(|story| session(&format!("--story s{story}"))));
    assert_ne!(session("--story s0"), sessions[0], "the app keeps only a few open");
    let (by_story, by_policy) = (send("--story two"), send("--story one --never NZ"));
    room.run_until("send note --home ana --story one --never FR", |ran| ran.err.contains("nothing was sent"));

    let id =
        room.until(&format!("post --home ana --story {STORY} -m one"), |_| true)["item"].as_str().unwrap().to_owned();
    room.seal("-m two");
    assert_eq!(room.tend_outbox().len(), 2);
    assert_eq!(room.fetch_all("edna").len(), 2);
    room.run_until(&format!("desk reply --home edna {id} thanks"), |ran| ran.code == Some(0));
    assert_eq!(cut_off("replies")["replies"][0]["reply"]["message"], "thanks");

    send("--story one");
    drop(app);
    room.network.add_editor("chief");
    room.run_until("audit --home chief --story one --story two --export all.jsonl", |ran| {
        ran.out.contains("Proved") && !ran.out.contains("no closing count")
    });
    let receipts = std::fs::read_to_string(room.path("all.jsonl")).unwrap();
    let receipt = |id: &str| {
        receipts.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()).find(|it| it["id"] == id).unwrap()
    };
    assert_eq!(receipt(&by_story)["story"], "two");
    assert_eq!(receipt(&by_policy)["regions"]["never"], serde_json::json!(["NZ"]));
}

#[test]
fn a_command_does_without_an_app_that_is_stopped() {
    let room = Newsroom::start();
    let mut app = Running::start(&mut room.network.command(&["app", "--home", "ana", "--no-browser"]));
    app.url();
    rustix::process::kill_process(rustix::process::Pid::from_child(&app.child), rustix::process::Signal::STOP).unwrap();
    room.succeed("send note --home ana");
}

/// An open bug. The app signs the count only when it closes the session.
#[test]
#[should_panic(expected = "a send that exited 0 left its session open")]
fn a_send_that_exited_0_has_its_count_although_the_app_is_then_killed() {
    let room = Newsroom::start();
    room.network.add_editor("chief");
    // After a stall, the app may have closed a session in time.
    for story in 0..10 {
        let mut app = Running::start(&mut room.network.command(&["app", "--home", "ana", "--no-browser"]));
        app.url();
        room.succeed(&format!("send note --home ana --story s{story}"));
        app.child.kill().and_then(|()| app.child.wait()).unwrap();
        room.succeed("send note --home ana");
        let audit = room.run_until(&format!("audit --home chief --story s{story}"), |ran| ran.out.contains("Proved"));
        assert!(!audit.out.contains("no closing count"), "a send that exited 0 left its session open");
    }
}
