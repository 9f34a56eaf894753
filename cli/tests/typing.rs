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
    // Her saved policy says whom she may call. Under this one that is nobody, so no planner names what is in the way.
    for (saved, is_asked) in [("FR,DE", false), (FAR, true)] {
        network.run(&["settings", "--home", "ana", "--never", saved]).ok();
        let forecast = network.run(&["forecast", "--home", "ana", "--from", "Paris, FR", "--never", "FR,DE"]);
        assert!(forecast.out.contains("the bureau is in FR"), "{forecast:?}");
        assert_eq!(forecast.out.contains("In the way"), is_asked, "{forecast:?}");
    }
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
    // Her spare stays, to hand over what she could open.
    assert!(members.lines().filter(|line| line.contains("Zo")).all(|line| line.contains("'s spare: ")), "{members}");
}

#[test]
fn input_that_no_argument_names_is_refused_whoever_gave_it_unless_she_says_that_it_is_not_meant() {
    let network = Network::start();
    network.join("ana");
    network.run(&["admin", "add-editor", "edna", "--story", "harbour", "--out", "edna"]).ok();
    let area = r#"{"type":"Polygon","coordinates":[[[0,0],[1,0],[1,1],[0,0]]]}"#;
    for (name, text) in [("photo", "a photo"), ("list", "1\n2\n3\n"), ("empty", ""), ("area", area)] {
        fs::write(network.path(name), text).unwrap();
    }
    let shell = |script: &str| {
        let script = script.replace("POST", "\"$0\" post --home ana --story harbour --later");
        let mut shell = std::process::Command::new("sh");
        shell.args(["-c", &script, env!("CARGO_BIN_EXE_alibi")]).env_remove("ALIBI_NO_INPUT");
        Ran::from(shell.current_dir(network.path("")).output().unwrap())
    };
    for script in [
        "echo news | POST photo",
        "echo news | POST -m caption",
        "echo news | timeout 600 POST photo",
        "{ until [ -e ended ]; do sleep 0.01; done; } | { POST photo; code=$?; : >ended; exit $code; }",
        "POST photo <<END\nnews\nEND",
        "POST photo </proc/version",
        "cat list | while read -r line; do POST photo || exit; done",
        "{ cat >/dev/null; POST photo; } <list",
        "echo news | ALIBI_NO_INPUT=0 POST photo",
        "echo news | timeout 600 \"$0\" desk reply --home edna abcdef thanks",
    ] {
        shell(script).fails(2, "</dev/null or --no-input, or set ALIBI_NO_INPUT=1");
    }
    let (socket, _other) = std::os::unix::net::UnixStream::pair().unwrap();
    let mut post = network.command(&["post", "--home", "ana", "--story", "harbour", "--later", "photo"]);
    Ran::from(post.stdin(std::os::fd::OwnedFd::from(socket)).output().unwrap()).fails(2, "would not be sent");
    shell("POST --no-input <list").fails(2, "neither a message nor a file");
    shell("ALIBI_NO_INPUT=1 POST <list").fails(2, "neither a message nor a file");
    assert!(!network.path("ana/outbox").exists());

    for script in [
        "echo news | ALIBI_NO_INPUT=1 POST -m -",
        "echo news | POST",
        "echo news | POST photo -m -",
        "echo news | POST photo /dev/stdin",
        "true | { cat; POST photo; }",
        "POST photo <photo",
        "POST photo <empty",
        "POST photo --never-area /dev/stdin <area",
    ] {
        shell(script).ok();
    }
    for post in ["POST photo </dev/null", "POST photo --no-input", "ALIBI_NO_INPUT=1 POST photo"] {
        assert_eq!(
            shell(&format!("cat list | while read -r line; do id=$({post}) && echo $line; done")).ok(),
            "1\n2\n3\n"
        );
    }
}
