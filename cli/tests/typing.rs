//! A command line that the shell has split in the wrong place sends nothing, and nor does one that names her key.

mod common;

use std::fs::{self, File};
use std::process::Stdio;

use common::{FAR, Network, Ran};

#[test]
fn a_stray_word_is_never_sent_in_place_of_the_note() {
    let network = Network::start();
    network.join("ana");
    fs::write(network.path("note"), "the note").unwrap();
    let send = |typed: &str, input: &str| {
        let arguments = Vec::from_iter("send --home ana --service echo".split(' ').chain(typed.split(' ')));
        let open = || File::open(network.path(input)).unwrap();
        network.past_stalls(|| network.command(&arguments).stdin(open()).output().unwrap().into())
    };
    for typed in ["--never RU, BY", "--never RU BY", "--never=RU Belarus", "--never Guinea Bissau", "--never RU, Rusia"]
    {
        send(typed, "/dev/null").fails(2, "the rest of the list");
    }
    send("--story harbour strike", "note").fails(2, "on standard input");

    send("--never Samoa Korea", "/dev/null").fails(2, "the rest of the list");
    fs::write(network.path("area"), r#"{"type":"Polygon","coordinates":[[[0,0],[1,0],[1,1],[0,0]]]}"#).unwrap();
    send("--never-area area note", "/dev/null").fails(2, "another area's file");
    // The note is slow to come.
    let (pipe, _writer) = std::io::pipe().unwrap();
    let piped = network.command(&["send", "--home", "ana", "--never", FAR, "South Koria"]).stdin(pipe).output();
    Ran::from(piped.unwrap()).fails(2, "standard input");
    // Some programs join a pipeline with sockets.
    let (socket, _other) = std::os::unix::net::UnixStream::pair().unwrap();
    let mut piped = network.command(&["send", "--home", "ana", "--never", FAR, "Rusia"]);
    Ran::from(piped.stdin(std::os::fd::OwnedFd::from(socket)).output().unwrap()).fails(2, "standard input");
    let mut piped = network.command(&["send", "--home", "ana", "--service", "echo", "--never", FAR, "hello"]);
    piped.stdin(std::io::pipe().unwrap().0);
    assert_eq!(network.past_stalls(|| piped.output().unwrap().into()).ok(), "hello", "that pipe is empty");
    assert_eq!(send("-- -", "note").ok(), "-");

    send("--story harbouu\u{8}r hello", "/dev/null").fails(2, "control character");

    let sent = send(&format!("--never {FAR} -"), "note");
    assert!(sent.err.contains(&format!("The policy is read as: never {FAR}.")), "{sent:?}");
    assert_eq!(sent.ok(), "the note");
    assert_eq!(send(&format!("--never {FAR} -- BY"), "note").ok(), "BY");
    assert_eq!(send(&format!("--never {FAR} hello"), "/dev/null").ok(), "hello");
}

#[test]
fn an_area_is_read_only_once_and_settings_shows_where_it_lies() {
    let network = Network::start();
    let save = |command: &[&str], south: u8| {
        let ((pipe, mut writer), north) = (std::io::pipe().unwrap(), south - 1);
        let ring = format!("[[[-172,-{south}],[-171,-{south}],[-171,-{north}],[-172,-{south}]]]");
        std::io::Write::write_all(&mut writer, format!(r#"{{"type":"Polygon","coordinates":{ring}}}"#).as_bytes())
            .unwrap();
        drop(writer);
        let mut command = network.command(&[command, &["--home", "ana", "--never-area", "/dev/stdin"]].concat());
        Ran::from(command.stdin(pipe).output().unwrap()).ok();
        network.run(&["settings", "--home", "ana"]).ok()
    };
    let first = save(&["join", &network.invite("ana"), "--never", FAR], 14);
    assert!(first.contains("°S"), "{first}");
    assert_ne!(save(&["join", &network.invite("ana again")], 24), first);
    assert_eq!(save(&["settings"], 14), first);
}

#[test]
fn no_command_sends_her_key_or_a_part_of_her_policy_or_less_than_she_gave() {
    let network = Network::start();
    let invitation = network.invite("ana");
    network.run(&["join", &invitation, "--home", "ana", "--never", "FR"]).fails(1, "the bureau is in FR");
    network.run(&["join", &invitation, "--home", "ana", "--never", FAR]).ok();
    let forecast = network.run(&["forecast", "--home", "ana", "--from", "Paris, FR", "--never", "FR,DE"]);
    assert!(forecast.out.contains("the bureau is in FR") && !forecast.out.contains("In the way"), "{forecast:?}");
    let key = fs::read_to_string(network.path("ana/identity.key")).unwrap();
    let area = r#"{"type":"Polygon","coordinates":[[[0,0],[1,0],[1,1],[0,0]]]}"#;
    ["old", "Iran"].iter().for_each(|name| fs::create_dir(network.path(name)).unwrap());
    let archive = format!("a header{key}and more");
    for (name, text) in [("old/home.tar", &*archive), ("a.geojson", area), ("b.geojson", area), ("Iran/note", "hello")]
    {
        fs::write(network.path(name), text).unwrap();
    }
    let run = |command: &str, typed: &str, input: Stdio| {
        let line = format!("{command} --home ana --story harbour {typed}");
        Ran::from(network.command(&Vec::from_iter(line.split(' '))).stdin(input).output().unwrap())
    };
    let file = |name| Stdio::from(File::open(network.path(name)).unwrap());
    for command in ["post --later", "send-file"] {
        for (typed, cause) in [
            ("ana/identity.key", "identity.key: it is your secret key"),
            ("a.geojson old", "home.tar: it is your secret key"),
            ("--never-area a.geojson b.geojson Iran/note", "another area's file"),
            ("--never China Iran", "the rest of the list"),
            ("/dev/stdin", "nothing came from it"),
        ] {
            let ended = std::io::pipe().unwrap().0;
            run(command, typed, ended.into()).fails(2, cause);
        }
    }
    run("send", "-", file("ana/identity.key")).fails(2, "your secret key");
    run("post --later", "-m -", file("ana/identity.key")).fails(2, "your secret key");
    run("post --later", "a.geojson", file("Iran/note")).fails(2, "would not be sent");
    run("post --later", "-m --never-twice", Stdio::null()).fails(2, "looks like an option");
    for typed in ["--never-area a.geojson Iran/note", "--never-area a.geojson -- b.geojson", "-m -point"] {
        run("post --later", typed, Stdio::null()).ok();
    }
    network.run(&["desk", "reply", "--home", "edna", "abcdef", "a.geojson", "b.geojson"]).fails(2, "names a file");
}

#[test]
fn names_that_read_the_same_are_one_persons() {
    let network = Network::start();
    for (number, name) in ["Zo\u{eb}", "Zoe\u{308}", "\u{200e}Zo\u{eb} "].iter().enumerate() {
        network.run(&["admin", "add-editor", name, "--story", "harbour", "--out", &number.to_string()]).ok();
        network.invite(name);
    }
    network.run(&["admin", "revoke", "Zo\u{eb}"]).ok();
    let members = network.run(&["admin", "members"]).ok();
    assert!(!members.contains("Zo"), "{members}");
}

#[test]
fn a_pipe_into_post_is_never_dropped_and_a_scripts_own_input_is_left_alone() {
    let network = Network::start();
    network.join("ana");
    fs::write(network.path("photo"), "a photo").unwrap();
    let post = "post --home ana --story harbour --later photo";
    let shell = |script: &str| {
        let mut shell = std::process::Command::new("sh");
        shell.args(["-c", &script.replace("POST", &format!("\"$0\" {post}")), env!("CARGO_BIN_EXE_alibi")]);
        Ran::from(shell.current_dir(network.path("")).output().unwrap())
    };
    // The file is a sign that the pipe has its bytes, however busy the machine is.
    let piped = "{ echo news; : > sent; } | { until [ -e sent ]; do sleep 0.01; done; rm sent; exec POST";
    for rest in ["; }", " -m caption; }"] {
        shell(&format!("{piped}{rest}")).fails(2, "would not be sent");
    }
    assert!(!network.path("ana/outbox").exists());
    shell(&format!("{piped} -m -; }}")).ok();
    shell("true | POST").ok();
    let looped = shell("printf '1\\n2\\n3\\n' | while read -r line; do id=$(POST -m caption) && echo $line; done");
    assert!(looped.err.contains("Standard input is not sent"), "{looped:?}");
    assert_eq!(looped.ok(), "1\n2\n3\n");
    let (pipe, _silent_writer) = std::io::pipe().unwrap();
    let silent = Ran::from(network.command(&Vec::from_iter(post.split(' '))).stdin(pipe).output().unwrap());
    assert!(silent.err.contains("Standard input is not sent"), "{silent:?}");
    silent.ok();
}

/// Whether `post` refuses a message that this wrapper is given on a pipe, at once or once `post` has spoken.
fn refuses_a_pipe(wrapper: &str, is_late: bool) -> bool {
    let network = Network::start();
    network.join("ana");
    fs::write(network.path("photo"), "a photo").unwrap();
    let wait = if is_late { "until [ -s said ]; do sleep 0.01; done;" } else { "" };
    let post = "post --home ana --story harbour --later photo";
    let script = format!("{{ {wait} echo news; }} | {wrapper} \"$0\" {post} >said 2>&1");
    let mut shell = std::process::Command::new("sh");
    let ended = shell.args(["-c", &script, env!("CARGO_BIN_EXE_alibi")]).current_dir(network.path("")).status();
    !ended.unwrap().success()
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_post_refuses_a_pipe_that_is_slow_to_begin() {
    assert!(refuses_a_pipe("", true), "a known issue");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_post_refuses_a_pipe_behind_a_wrapper() {
    assert!(refuses_a_pipe("timeout 600", false), "a known issue");
}
