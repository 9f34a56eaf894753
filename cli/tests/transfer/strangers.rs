//! The proxy and the inbox serve no other user of their machine. Only root can be another user.

use std::net::TcpStream;
use std::os::unix::process::CommandExt;
use std::process::Command;

use crate::common::{Network, eventually};
use crate::files::Bureau;
use crate::{REPORTER, Running, proxy};

const NOBODY: u32 = 65_534;

fn heard_by(user: u32, line: &str) -> String {
    let output = Command::new("sh").args(["-c", line]).uid(user).current_dir("/").output().unwrap();
    String::from_utf8(output.stdout).unwrap()
}

#[test]
#[ignore = "needs root and nc"]
fn the_proxy_serves_no_other_user_of_her_machine() {
    let network = Network::start();
    let (proxy, address) = proxy::start(&network, "walk");
    let line = |address: &str| format!("echo hello | nc -N -X 5 -x {address} echo 80");
    assert_eq!([NOBODY, 0].map(|user| heard_by(user, &line(&address))), ["", "hello\n"]);
    proxy.says("it is from user 65534");

    let sharing = ["proxy", "--home", REPORTER, "--listen", "127.0.0.1:0", "--allow-user", "65534"];
    let proxy = Running::start(&network, &sharing);
    let address = proxy.says("socks5h://").split(';').next().unwrap().to_owned();
    assert_eq!([NOBODY - 1, NOBODY].map(|user| heard_by(user, &line(&address))), ["", "hello\n"]);
}

#[test]
#[ignore = "needs root and nc"]
fn the_inbox_serves_no_other_user_of_its_host() {
    let bureau = Bureau::start();
    eventually("the inbox listens", || TcpStream::connect(&bureau.listed));
    let line = format!("echo not from a reporter | nc -N {}", bureau.listed.replace(':', " "));
    assert_eq!(heard_by(NOBODY, &line), "");
    assert!(bureau.network.path("inbox/messages").read_dir().into_iter().flatten().next().is_none());
    assert!(heard_by(0, &line).starts_with("Stored as "));
}
