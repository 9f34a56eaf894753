//! `alibi send-file` and `alibi inbox`.

use std::fs::{self, File};
use std::process::Command;
use std::time::Duration;

use crate::common::gate::{Gate, Levels};
use crate::common::{Network, Ran, echo_service, eventually, own_ip};
use crate::{REPORTER, Running, agrees_with_the_log, noise};

const PIECE_BYTES: usize = 32_640;

/// So much that its sender is seldom idle when a fault comes. No test counts on that.
const FILM_BYTES: usize = 8_000_000;

pub struct Bureau {
    pub network: Network,
    /// Where its endpoints look for the inbox.
    pub listed: String,
    inbox_address: String,
}

impl Bureau {
    pub fn start() -> Self {
        let inbox_address = format!("{}:7800", own_ip());
        Self::behind(&inbox_address.clone(), inbox_address)
    }

    /// One whose inbox is behind a gate, and the bytes of the file `film`.
    pub fn gated() -> (Self, Gate, Vec<u8>) {
        let [gated, inbox] = [7801, 7800].map(|port| format!("{}:{port}", own_ip()));
        let gate = Gate::start(&gated, inbox.clone());
        let (bureau, bytes) = (Self::behind(&gated, inbox), noise(3, FILM_BYTES));
        fs::write(bureau.network.path("film"), &bytes).unwrap();
        (bureau, gate, bytes)
    }

    fn behind(listed: &str, inbox_address: String) -> Self {
        let services = format!("services.inbox.address = \"{listed}\"\nservices.echo.address = \"{}\"", echo_service());
        let mut bureau = Self { network: Network::with_services(&services), listed: listed.into(), inbox_address };
        bureau.start_inbox();
        eventually("the inbox listens", || bureau.network.log_of("inbox").find("inbox started").ok_or(()));
        bureau.network.join(REPORTER);
        bureau
    }

    fn start_inbox(&mut self) {
        self.network.spawn("inbox", &["inbox", "--folder", "inbox", "--listen", &self.inbox_address]);
    }

    pub fn send(&self, file: &str, story: &str) -> Running {
        Running::start(&self.network, &["send-file", file, "--home", REPORTER, "--story", story])
    }

    /// The bytes at the path that a command says were stored.
    #[track_caller]
    pub fn stored(&self, ran: &Ran) -> Vec<u8> {
        let (_, rest) = ran.out.split_once("Stored as ").unwrap_or_else(|| panic!("{ran:?}"));
        fs::read(self.network.path("inbox").join(rest.split([',', '\n']).next().unwrap())).unwrap()
    }

    /// Stalls the endpoint of an upload that the gate holds, until that has left a piece's round trip Unproved.
    #[track_caller]
    pub fn spoil_a_piece(&self, gate: &Gate) {
        eventually("a key is withheld", || {
            gate.cut();
            self.network.stall("endpoint-7400", Duration::from_millis(300));
            gate.sees_a_key_withheld().then_some(()).ok_or(())
        });
    }
}

/// Checks that the inbox was never given a piece of `film` that it had taken.
///
/// The bytes that she sent would be no measure, since a break loses whatever waits in the endpoint's window.
#[track_caller]
pub fn has_always_resumed(gate: &Gate) {
    assert_eq!(gate.levels(), Levels { highest: FILM_BYTES.div_ceil(PIECE_BYTES) as u64, fallen: 0 });
}

/// The number that stands before these words.
fn number_before(ran: &Ran, words: &str) -> Option<usize> {
    ran.out.split_once(words)?.0.rsplit(' ').next()?.replace(',', "").parse().ok()
}

#[test]
fn messages_and_files_arrive_whole_and_bad_input_sends_nothing() {
    let bureau = Bureau::start();
    let (network, send_file) = (&bureau.network, ["send-file", "--home", REPORTER]);
    let run = |arguments: &[&str]| network.run(&[&send_file, arguments].concat());
    File::create(network.path("huge")).unwrap().set_len(8_000_000_001).unwrap();
    fs::write(network.path("small"), "small").unwrap();
    run(&["huge"]).fails(2, "at most 8000000000 bytes");
    run(&["missing"]).fails(2, "missing");
    run(&["/dev/zero"]).fails(2, "not a plain file");
    run(&[REPORTER]).fails(2, "your secret key");
    run(&["small", "--bureau", "atlantis"]).fails(2, "no bureau of that name");
    run(&["small", "--never", "FR"]).fails(1, "nothing was sent");
    run(&["small", "--forecast"]).fails(0, "Forecast: 1 second");
    run(&["small", "--service", "other"]).fails(1, "it has: echo, inbox");
    run(&["small", "--service", "echo"]).fails(1, "not answer like an inbox");
    assert!(!network.path("inbox/partial").exists());

    assert_eq!(bureau.stored(&network.run(&["send", "--home", REPORTER, "a tip"])), b"a tip");
    for length in [0, PIECE_BYTES, 3_000_001] {
        let (bytes, story) = (noise(length as u64, length), format!("story-{length}"));
        fs::write(network.path("the <notes>.pdf"), &bytes).unwrap();
        let ran = bureau.send("the <notes>.pdf", &story).wait();
        assert!(bureau.stored(&ran) == bytes && ran.out.contains("/file-the__notes_.pdf"), "{ran:?}");
        let [proved, unproved] = agrees_with_the_log(network, &story, &ran);
        assert!(proved + unproved > length / PIECE_BYTES);
        assert_eq!(number_before(&ran, " bytes went Unproved") == Some(0), unproved == 0);
    }
}

#[test]
fn a_folder_arrives_as_an_archive_that_tar_unpacks_and_standard_input_as_it_is() {
    let (bureau, bytes) = (Bureau::start(), noise(8, 100_000));
    let network = &bureau.network;
    fs::create_dir_all(network.path("photos/día 1")).unwrap();
    fs::write(network.path("photos/día 1/a.jpg"), &bytes).unwrap();
    fs::write(network.path("got.tar"), bureau.stored(&bureau.send("photos", "leak").wait())).unwrap();
    fs::remove_dir_all(network.path("photos")).unwrap();
    assert!(Command::new("tar").args(["xf", "got.tar"]).current_dir(network.path(".")).status().unwrap().success());

    let mut command = network.command(&["send-file", "-", "--home", REPORTER]);
    let out = command.stdin(File::open(network.path("photos/día 1/a.jpg")).unwrap()).output().unwrap();
    let [out, err] = [out.stdout, out.stderr].map(|said| String::from_utf8(said).unwrap());
    assert!(out.contains("/file-stdin") && bureau.stored(&Ran { code: None, out, err }) == bytes);
}

#[test]
fn a_file_survives_the_death_of_each_side_and_says_what_it_cannot_vouch_for() {
    let (mut bureau, gate, bytes) = Bureau::gated();

    let sending = bureau.send("film", "leak");
    gate.pass(20);
    bureau.send("film", "leak").wait().fails(1, "another command is sending this file");
    let interrupted = sending.interrupt();
    assert!(!interrupted.out.contains("not yet saved"), "{interrupted:?}");
    interrupted.fails(1, "the same command resumes it");

    let sending = bureau.send("film", "leak");
    sending.says("Resuming");
    gate.pass(20);
    drop(sending);

    let sending = bureau.send("film", "leak");
    sending.says("Resuming");
    gate.pass(20);
    bureau.network.kill("inbox");
    sending.says("Waiting: ");
    bureau.start_inbox();
    gate.pass(20);
    bureau.spoil_a_piece(&gate);
    gate.cut();
    bureau.network.kill("endpoint-7400");
    bureau.network.start_node("endpoint-7400");
    gate.open();
    let ran = sending.wait();
    assert!(bureau.stored(&ran) == bytes);

    has_always_resumed(&gate);
    assert!(number_before(&ran, " bytes went Unproved").unwrap() > 0, "{ran:?}");
    assert!(
        ran.out.contains("Earlier attempts: 2,") && ran.out.contains("cut off before it gave its count"),
        "{ran:?}"
    );
    ran.fails(1, "delivered, but not all of it is Proved and saved");
    let again = ["send-file", "film", "--home", REPORTER, "--story", "leak", "--accept-proved-content"];
    bureau.network.run(&again[..6]).fails(1, "delivered, but not all of it is Proved and saved");
    eventually("the kill has left the content Proved", || {
        let ran = bureau.network.run(&again);
        (ran.code == Some(0) && ran.err.contains("All of its content went by Proved")).then_some(()).ok_or(ran)
    });
}

#[test]
fn the_doctor_fails_while_the_inbox_that_she_would_send_to_is_down() {
    let mut bureau = Bureau::start();
    let doctor = |bureau: &Bureau, service| bureau.network.run(&["doctor", "--home", REPORTER, "--service", service]);
    doctor(&bureau, "inbox").ok();
    bureau.network.kill("inbox");
    let code_is = |bureau: &Bureau, code| {
        eventually("the last trial is outdated", || {
            Some(doctor(bureau, "inbox")).filter(|ran| ran.code == Some(code)).ok_or(())
        })
    };
    code_is(&bureau, 1).fails(1, "Problem:  the bureau answers, but its inbox");
    bureau.network.run(&["doctor", "--home", REPORTER]).fails(1, "its inbox");
    doctor(&bureau, "echo").ok();
    doctor(&bureau, "Echo").fails(1, "lists no such service; it has: echo");
    bureau.start_inbox();
    code_is(&bureau, 0);
    assert!(fs::read_dir(bureau.network.path("inbox/messages")).unwrap().next().is_none());
}
