//! The key of each piece of a file.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::Duration;
use std::{fs, thread};

use alibi_base::codec;
use alibi_protocol::upload::MARK;
use rustix::process::Signal;
use serde_json::Value;

use crate::common::{Network, eventually, own_ip};
use crate::{REPORTER, Running, noise};

const ENDPOINT: &str = "endpoint-7400";

/// Keys by offset, an offset, and bytes.
type Piece = (Vec<(u64, [u8; 32])>, u64, Vec<u8>);

/// Stands between the endpoint and the inbox, and tells of each piece whether it replaces one whose key has not come.
fn watch(mut endpoint: TcpStream, inbox: &str, tell: &SyncSender<bool>) -> io::Result<()> {
    let mut inbox = TcpStream::connect(inbox)?;
    let (mut answers, mut back) = (inbox.try_clone()?, endpoint.try_clone()?);
    thread::spawn(move || io::copy(&mut answers, &mut back));
    io::copy(&mut (&endpoint).take(MARK.len() as u64), &mut inbox)?;
    let (mut keyless, mut length) = (std::collections::BTreeSet::new(), [0; 4]);
    loop {
        endpoint.read_exact(&mut length)?;
        let mut frame = vec![0; u32::from_be_bytes(length) as usize];
        endpoint.read_exact(&mut frame)?;
        inbox.write_all(&[&length[..], &frame].concat())?;
        let (keys, offset, bytes): Piece = codec::decode(&frame).unwrap();
        keys.iter().for_each(|(offset, _)| _ = keyless.remove(offset));
        tell.send(!bytes.is_empty() && !keyless.insert(offset)).ok();
    }
}

#[test]
fn a_stall_costs_a_piece_its_key_and_leaves_the_content_proved_which_only_an_option_accepts() {
    let (watched, inbox) = (crate::proxy::listen(), format!("{}:7800", own_ip()));
    let mut network =
        Network::with_services(&format!("services.inbox.address = \"{}\"", watched.local_addr().unwrap()));
    network.spawn("inbox", &["inbox", "--folder", "inbox", "--listen", &inbox]);
    eventually("the inbox listens", || network.log_of("inbox").find("inbox started").ok_or(()));
    network.join(REPORTER);
    // Under echo, nothing would leave for an endpoint that gives no cue.
    network.run(&["settings", "--home", REPORTER, "--steady"]).ok();
    let ((tell, pieces), bytes) = (sync_channel(0), noise(9, 30_000_000));
    thread::spawn(move || {
        for connection in watched.incoming() {
            let (inbox, tell) = (inbox.clone(), tell.clone());
            thread::spawn(move || watch(connection?, &inbox, &tell));
        }
    });
    fs::write(network.path("film"), &bytes).unwrap();
    let strict = ["send-file", "film", "--home", REPORTER, "--story", "leak", "--json"];
    let sending = Running::start(&network, &[&strict[..], &["--accept-proved-content"]].concat());
    while !(0..40).any(|_| pieces.recv_timeout(Duration::from_secs(120)).unwrap()) {
        network.signal(ENDPOINT, Signal::STOP);
        thread::sleep(Duration::from_millis(300));
        network.signal(ENDPOINT, Signal::CONT);
    }
    drop(pieces);
    let ran = sending.wait();
    let told: Value = serde_json::from_str(ran.out.lines().find(|line| line.starts_with('{')).unwrap()).unwrap();
    assert!(ran.code == Some(0) && told["content_proved"] == true && told["unproved_round_trips"] != 0, "{ran:?}");
    assert!(fs::read(network.path("inbox").join(told["stored_as"].as_str().unwrap())).unwrap() == bytes);
    network.run(&strict).fails(1, "All of its content went by Proved round trips");

    network.add_editor("eve");
    let audit = ["audit", "--home", "eve", "--story", "leak", "--bundle", "bundle", "--accept-proved-content"];
    network.run(&audit[..5]).fails(1, "1, and all the content of 1 went by Proved round trips");
    network.run(&audit).fails(0, "passed only within a tolerance");
    network.run(&["verify", "bundle", "--network", "eve/network.toml"]).fails(0, "any that exposed no content");
}
