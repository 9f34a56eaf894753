//! Real programs through `alibi proxy`, against servers on loopback.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::path::Path;
use std::process::Command;
use std::thread;

use crate::common::{Network, Ran};
use crate::{agrees_with_the_log, noise, proxy};

fn serve(attend: impl Fn(TcpStream) + Clone + Send + 'static) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for connection in listener.incoming().flatten() {
            let attend = attend.clone();
            thread::spawn(move || attend(connection));
        }
    });
    address
}

/// Serves a folder by HTTP/1.0, in which only the connection's end says where a body ends.
fn web_server(folder: &Path) -> SocketAddr {
    let folder = folder.to_owned();
    serve(move |mut connection| {
        let lines = BufReader::new(&connection).lines().map_while(Result::ok);
        let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
        let Some(path) = head.first().and_then(|line| line.split([' ', '?']).nth(1)) else { return };
        let (status, body) = fs::read(folder.join(&path[1..])).map_or((404, Vec::new()), |body| (200, body));
        connection.write_all(&[format!("HTTP/1.0 {status} -\r\n\r\n").as_bytes(), &body].concat()).ok();
    })
}

/// Runs a shell script in a folder that is also its home, with none of the user's own settings.
#[track_caller]
fn shell(folder: &Path, script: &str) -> String {
    let mut command = Command::new("sh");
    command.args(["-ec", script]).current_dir(folder).env_clear();
    Ran::from(command.env("HOME", folder).env("PATH", std::env::var_os("PATH").unwrap()).output().unwrap()).ok()
}

/// A folder with a repository `site`, which holds `large.bin`.
fn site() -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    shell(folder.path(), "git init -q site");
    fs::write(folder.path().join("site/large.bin"), noise(1, 1_500_000)).unwrap();
    let commit = "git -c user.name=test -c user.email=test@example.org commit -qm Start";
    shell(folder.path(), &format!("cd site; git add .; {commit}; git update-server-info"));
    folder
}

#[test]
fn curl_and_git_work_unchanged() {
    let folder = site();
    let web = web_server(&folder.path().join("site"));
    let network = Network::with_services(&format!("services.\"wiki.example:80\".address = \"{web}\""));
    let (proxy, address) = proxy::start(&network, "web");
    let script = format!(
        "export ALL_PROXY=socks5h://{address}
         curl -sSf http://wiki.example/large.bin | cmp - site/large.bin
         git clone -q http://wiki.example/.git copy; cmp copy/large.bin site/large.bin
         curl -sS http://wiki.example:81/ || echo refused"
    );
    assert_eq!(shell(folder.path(), &script), "refused\n");
    agrees_with_the_log(&network, "web", &proxy.interrupt());
}

#[test]
#[ignore = "needs Debian's openssh-server, netcat-openbsd and chromium"]
fn ssh_and_a_browser_work_unchanged() {
    let folder = site();
    let home = folder.path().to_owned();
    shell(&home, "ssh-keygen -qN '' -t ed25519 -f host; ssh-keygen -qN '' -t ed25519 -f user");
    let script = "fetch('large.bin').then(r => r.blob()).then(b => document.body.append('fetched ' + b.size))";
    fs::write(home.join("site/page.html"), format!("<!DOCTYPE html><body><script>{script}</script>")).unwrap();
    let web = web_server(&home.join("site"));
    let sshd = serve(move |connection| {
        let keys = format!("AuthorizedKeysFile={}", home.join("user.pub").display());
        let mut sshd = Command::new("/usr/sbin/sshd");
        sshd.args(["-i", "-f", "/dev/null", "-o", "StrictModes=no", "-o", &keys, "-h"]).arg(home.join("host"));
        sshd.stdin(OwnedFd::from(connection.try_clone().unwrap())).stdout(OwnedFd::from(connection)).status().unwrap();
    });
    let network =
        Network::with_services(&format!("services.wiki.address = \"{web}\"\nservices.desk.address = \"{sshd}\""));
    let (proxy, address) = proxy::start(&network, "desk");

    let config = format!(
        "ProxyCommand nc -X 5 -x {address} %h %p\nIdentityFile user\nIdentitiesOnly yes\nBatchMode yes\n\
         UserKnownHostsFile known\nStrictHostKeyChecking accept-new\n"
    );
    fs::write(folder.path().join("config"), config).unwrap();
    let script = "ssh -F config desk cat <site/large.bin | cmp - site/large.bin
                  GIT_SSH_COMMAND='ssh -F config' git clone -q desk:$PWD/site copy; cmp copy/large.bin site/large.bin
                  ssh -F config desk 'sleep 2; echo later'";
    assert_eq!(shell(folder.path(), script), "later\n");

    let sandbox = if rustix::process::geteuid().is_root() { "--no-sandbox" } else { "" };
    let browse = format!(
        "chromium --headless {sandbox} --disable-gpu --disable-quic --no-first-run --disable-background-networking \
         --disable-component-update --disable-sync --user-data-dir=profile --proxy-server=socks5://{address} \
         --host-resolver-rules='MAP * ~NOTFOUND, EXCLUDE 127.0.0.1' --virtual-time-budget=30000 \
         --dump-dom http://wiki/page.html"
    );
    let page = shell(folder.path(), &browse);
    assert!(page.contains("fetched 1500000"), "{page}");
    agrees_with_the_log(&network, "desk", &proxy.interrupt());
}
