//! Open bugs of the proxy and the inbox. Each test asks for what should hold, and is expected to fail.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::os::unix::process::CommandExt;
use std::process::Command;

use crate::common::{Network, eventually};
use crate::files::Bureau;
use crate::proxy;

const NOBODY: u32 = 65_534;

#[test]
#[ignore = "needs root and nc"]
#[should_panic(expected = "a known issue")]
fn known_issue_the_proxy_serves_no_other_user_of_her_machine() {
    let network = Network::start();
    let (_proxy, address) = proxy::start(&network, "walk");
    let line = format!("echo hello | nc -N -X 5 -x {address} echo 80");
    let heard = Command::new("sh").args(["-c", &line]).uid(NOBODY).current_dir("/").output().unwrap().stdout;
    assert_ne!(heard, b"hello\n", "a known issue");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_the_inbox_stores_only_what_an_endpoint_brings() {
    let bureau = Bureau::start();
    let mut stranger = eventually("the inbox listens", || TcpStream::connect(&bureau.inbox_address));
    let mut answer = String::new();
    stranger.write_all(b"not from a reporter").and_then(|()| stranger.shutdown(Shutdown::Write)).unwrap();
    stranger.read_to_string(&mut answer).unwrap();
    assert!(!answer.to_lowercase().contains("stored"), "a known issue: {answer}");
}
