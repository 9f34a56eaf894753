//! The programs for reporters and editors on other systems, against this build's nodes. `tools/cross` builds them.

use std::fs::{self, Permissions};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use alibi_base::files;
use serde_json::Value;

use crate::common::gate::Gate;
use crate::common::{BUREAU, FAR, PLACE, echo_service, eventually, preload};
use crate::{Newsroom, STORY, files_under, ids, noise};

/// Names that Linux takes, and Windows reads as a device, a stream, or another's.
const NAMES: [&str; 8] = ["nul", "Aux.txt", "14:05.jpg", "etc.", "etc", "why?", "photo", "Photo"];

/// A Windows of its own, whose services outlive each command.
struct Wine(tempfile::TempDir);

impl Wine {
    fn boot() -> Self {
        let wine = Self(tempfile::tempdir().unwrap());
        let stricter = preload(wine.0.path(), "newsroom/busy_folders.c");
        assert!(wine.run(Command::new("wineserver").arg("--persistent").env("LD_PRELOAD", stricter)));
        assert!(wine.run(Command::new("wineboot").arg("--init")));
        let library = wine.0.path().join("drive_c/windows/system32/bcryptprimitives.dll");
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/newsroom/prng.c");
        let mut compile = Command::new("x86_64-w64-mingw32-gcc");
        assert!(compile.args(["-shared", source, "-ladvapi32", "-o"]).arg(library).status().unwrap().success());
        wine
    }

    fn run(&self, command: &mut Command) -> bool {
        command.env("WINEPREFIX", self.0.path()).env_remove("DISPLAY").env_remove("WAYLAND_DISPLAY");
        command.stdout(Stdio::null()).stderr(Stdio::null()).status().expect("Wine is installed").success()
    }

    fn runner(&self) -> String {
        format!("env -u DISPLAY WINEPREFIX={:?} WINEDEBUG=-all LC_ALL=C.UTF-8 wine", self.0.path())
    }
}

impl Drop for Wine {
    fn drop(&mut self) {
        self.run(Command::new("wineserver").arg("--kill"));
        self.run(Command::new("wineserver").arg("--wait"));
    }
}

/// A script that runs the program which this variable names.
fn launcher(room: &Newsroom, runner: &str, variable: &str) -> PathBuf {
    let (program, script) = (std::env::var(variable).expect(variable), room.path("ported"));
    // Another thread's child could inherit a file that this process had open for writing, and keep it from being run.
    let text = format!("#!/bin/sh\nexec {runner} {program:?} \"$@\"\n");
    assert!(
        Command::new("sh").args(["-c", "printf %s \"$1\" >\"$0\""]).arg(&script).arg(text).status().unwrap().success()
    );
    fs::set_permissions(&script, Permissions::from_mode(0o755)).unwrap();
    script
}

fn page_of(room: &mut Newsroom, line: &str) -> String {
    room.network.spawn(line, &Vec::from_iter(line.split(' ')));
    let url = eventually(line, || {
        let said = room.network.log_of(line);
        said.lines().find_map(|it| it.split_once("http://")).map(|(_, url)| url.trim().to_owned()).ok_or(said)
    });
    let ((host, path), mut page) = (url.split_once('/').unwrap(), String::new());
    let mut connection = TcpStream::connect(host).unwrap();
    write!(connection, "GET /{path} HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n\r\n").unwrap();
    connection.read_to_string(&mut page).unwrap();
    room.network.kill(line);
    page
}

/// Returns the certificate of an item that she has sent at one go.
fn a_reporter_and_her_editor_do_their_whole_job(runner: &str, variable: &str) -> (Newsroom, Value) {
    let mut room = Newsroom::with_services(&format!("services.echo.address = \"{}\"", echo_service()));
    let (listed, invitation) = (room.move_inbox(), room.network.invite("wanda"));
    let gate = Gate::start(&listed, room.inbox.clone());
    fs::create_dir(room.path("odd")).unwrap();
    NAMES.iter().for_each(|name| fs::write(room.path("odd").join(name), name).unwrap());
    let odd = room.seal("odd");
    let launcher = launcher(&room, runner, variable);
    let native = std::mem::replace(&mut room.network.program, launcher.clone());

    room.run("relay --help").fails(2, "unrecognized subcommand");
    let join = format!("join {invitation} --home wanda --at {PLACE} --bureau {BUREAU} --never {FAR}");
    room.run_until(&join, |ran| ran.code == Some(0));
    let film = noise(1, 300_000);
    fs::write(room.path("película"), &film).unwrap();
    room.network.spawn("post", &["post", "--home", "wanda", "--story", STORY, "--message", "año", "película"]);
    gate.pass(2);
    let [resumed] = <[_; 1]>::try_from(ids(&room.succeed("outbox --home wanda --list")["items"])).unwrap();
    room.network.kill("post");
    gate.open();
    room.succeed("outbox --home wanda");
    assert_eq!(gate.levels().fallen, 0, "she started over");
    let whole = room.run(&format!("post --home wanda --story {STORY} --later --message again")).ok().trim().to_owned();
    room.succeed("outbox --home wanda");
    room.network.program = native;
    room.tend_outbox();
    room.network.program = launcher;

    let item = |id: &str| room.path("edna-items").join(id);
    eventually("she has all three", || Some(room.fetch("edna")).filter(|it| ids(&it["items"]).len() == 3).ok_or(()));
    assert_eq!(fs::read_to_string(item(&resumed).join("message.txt")).unwrap(), "año");
    assert!(fs::read(item(&resumed).join("files/película")).unwrap() == film);
    let renamed = alibi_parcel::Renamed::read(&item(&odd)).unwrap();
    for name in NAMES {
        assert_eq!(fs::read_to_string(item(&odd).join(renamed.place_of(&format!("files/odd/{name}")))).unwrap(), name);
    }
    let folder = format!("edna-items/{whole}");
    let verify = format!("verify {folder}/certificate.json --network edna/network.toml --file {folder}/message.txt");
    eventually("her certificate holds", || {
        room.fetch("edna");
        Some(room.run(&verify)).filter(|ran| ran.code == Some(0)).ok_or_else(|| room.run(&verify))
    });

    fs::write(room.path("map"), noise(2, 50_000)).unwrap();
    room.reply(&resumed, "gracias map");
    let reply = &room.succeed("replies --home wanda --out letters")["replies"][0]["reply"];
    assert!(reply["message"] == "gracias" && reply["item"] == *resumed, "{reply}");
    let map = room.path("letters").join(reply["id"].as_str().unwrap()).join("files/map");
    assert!(fs::read(map).unwrap() == noise(2, 50_000));

    // Wine gives a user's group whatever she has.
    let is_private = |path: &Path| path.metadata().unwrap().permissions().mode() & 0o007 == 0;
    assert!(["wanda", "wanda/identity.key", "edna-items"].iter().all(|name| is_private(&room.path(name))));
    assert!(files_under(&room.path("wanda/data")).iter().all(|path| is_private(path)));
    let certificate = serde_json::from_str(&files::read_text(&item(&whole).join("certificate.json")).unwrap()).unwrap();
    for line in ["app --home wanda", "desk app --home edna --out edna-items"] {
        let page = page_of(&mut room, line);
        assert!(page.starts_with("HTTP/1.1 200") && page.contains("<!doctype html>"), "{page}");
    }
    let audit = format!("audit --home edna --story {STORY} --bundle bundle");
    room.run_until(&audit, |ran| ran.err.contains("fingerprint is "));
    assert!(room.run("verify bundle --network edna/network.toml").out.contains("The bundle is whole"));
    fs::write(room.path("words"), "five words by a crane\r\n").unwrap();
    room.run("lock --home wanda --new-passphrase-file words").ok();
    room.run("replies --home wanda").fails(2, "a passphrase is needed");
    room.run("lock --home wanda --remove --passphrase-file words").ok();
    (room, certificate)
}

#[test]
#[ignore = "needs Wine, MinGW, and the program for Windows in ALIBI_TEST_WINDOWS"]
fn on_windows() {
    let wine = Wine::boot();
    let (mut room, certificate) = a_reporter_and_her_editor_do_their_whole_job(&wine.runner(), "ALIBI_TEST_WINDOWS");
    let circuits = certificate["log"]["word"]["circuits"].as_array().unwrap();
    assert!(
        !circuits.is_empty() && circuits.iter().all(|it| it["way"]["timing"] == "echo" && it["way"]["link"] == "udp")
    );

    // A home may have been copied from Linux.
    let settings = fs::read_to_string(room.path("wanda/node.toml")).unwrap();
    fs::write(room.path("wanda/node.toml"), format!("steady = true\n{settings}")).unwrap();
    assert_eq!(room.until("doctor --home wanda", |_| true)["timing"], "echo");
    room.run("settings --home wanda --steady").fails(2, "no proof rests on your machine's clock");
    room.run("proxy --home wanda --listen 127.0.0.1:0").fails(1, "only on Linux");

    // Wine would write some of those names as they stand.
    let written =
        files_under(&room.path("edna-items")).into_iter().filter(|path| path.parent().unwrap().ends_with("odd"));
    let written = Vec::from_iter(written.map(|path| path.file_name().unwrap().to_str().unwrap().to_owned()));
    assert!(
        written.len() == NAMES.len() && NAMES[..4].iter().all(|name| !written.iter().any(|it| it == name)),
        "{written:?}"
    );

    // Over TCP nothing leaves without her consent, and nothing is Proved with it.
    let no_udp = preload(&room.path(""), "newsroom/no_udp.c").display().to_string();
    room.network.environment = Box::new(move |_| vec![("LD_PRELOAD", no_udp.clone())]);
    let send = |more: &str| format!("send --home wanda --service echo{more} hello");
    assert_eq!(room.until(&send(""), |told| told.to_string().contains("only TCP reaches"))["delivery"], "not_sent");
    let sent = room.until(&send(" --anyway"), |told| told["delivery"] == "delivered" && told["saved"] == true);
    assert!(sent["verdict"] == "unproved" && sent["ok"] == false, "{sent}");
}

#[test]
#[ignore = "needs qemu-user, and the program for Linux on arm64 in ALIBI_TEST_ARM64"]
fn on_arm64() {
    a_reporter_and_her_editor_do_their_whole_job("qemu-aarch64", "ALIBI_TEST_ARM64");
}
