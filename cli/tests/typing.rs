//! A command line that the shell has split in the wrong place sends nothing.

mod common;

use std::fs::{self, File};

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
