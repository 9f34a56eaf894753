//! A network on hosts as people have them: behind NAT, known by name, or with only IPv6. It needs `ip`, `nft` and `python3`.

mod addresses;
mod bureaus;
#[path = "../common/mod.rs"]
mod common;
mod homes;
mod links;
mod ways;
mod web;

use std::fs::{self, Permissions};
use std::io::{BufRead, BufReader};
use std::net::Ipv4Addr;
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Command, Stdio};

use common::{BUREAU, FAR, Network, PLACE, Ran, THIS_BUILD, eventually};

const OPERATOR: u8 = 3;
const IPV4_ONLY: u8 = 4;
const BOTH: u8 = 5;
const IPV6_ONLY: u8 = 6;

struct Internet {
    network: Network,
    /// It ends when its input is dropped.
    router: Child,
    /// Whether the directory leaves port 443 to other programs on its hosts.
    leaves_443: bool,
}

impl Internet {
    fn start() -> Self {
        let mut router = Command::new("unshare");
        router.args(["--map-root-user", "--mount", "--net", "sh", "-c", include_str!("internet.sh")]);
        let mut router = router.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        assert!(BufReader::new(router.stdout.take().unwrap()).lines().next().is_some(), "no internet was built");
        Self { network: Network::empty(Ipv4Addr::UNSPECIFIED, THIS_BUILD.into()), router, leaves_443: false }
    }

    /// The command that enters the router.
    fn enter(&self) -> String {
        format!("nsenter -t {} --user --preserve-credentials --mount --net", self.router.id())
    }

    /// The network, whose next commands run on this host.
    fn on(&mut self, host: u8) -> &mut Network {
        let program = self.network.path(&format!("on-{host}"));
        if !program.exists() {
            let enter = self.enter();
            fs::write(
                &program,
                format!("#!/bin/sh\nexec {enter} env -C \"$PWD\" ip netns exec {host} '{THIS_BUILD}' \"$@\"\n"),
            )
            .unwrap();
            fs::set_permissions(&program, Permissions::from_mode(0o755)).unwrap();
        }
        self.network.program = program;
        &mut self.network
    }

    /// Gives a host IPv6, as `3fff:HOST::2`.
    fn connect_ipv6(&self, host: u8) {
        let prefix = format!("3fff:{host}:");
        self.shell(host, &format!("ip address add {prefix}:2/64 dev eth0 && ip route add default via {prefix}:1"));
        let line = format!("{} ip address add {prefix}:1/64 dev to{host}", self.enter());
        assert!(Command::new("sh").args(["-c", &line]).status().unwrap().success());
    }

    /// Only a directory that has IPv6 lists the relays' second addresses.
    fn found_with_ipv6(&mut self) {
        [1, 2, 3].into_iter().for_each(|host| self.connect_ipv6(host));
        self.found();
    }

    fn let_ann_join(&mut self) {
        (7400..7406).for_each(|port| self.start_volunteer(IPV4_ONLY, &format!("0.0.0.0:{port}")));
        self.on(OPERATOR).await_status("6 volunteer relays");
        self.join(2, "ann").ok();
    }

    fn found(&mut self) {
        self.found_with("", "localhost:7800");
    }

    fn found_with(&mut self, first_line: &str, inbox: &str) {
        let replicas = |port| [1, 2, 3].map(|host| format!("host{host}.test:{port}"));
        let (directory, log) = (replicas(7000), replicas(7100));
        let layout = format!(
            "{first_line}\nname = 'test'\ndirectory = {directory:?}\nlog_shards = [{log:?}]\nplanners = ['host1.test:7200']\n\
             [[landmark]]\nsteady = true\nname = 'tower'\naddress = 'host1.test:7300'\nplace = '{PLACE}'\n\
             [[endpoint]]\nsteady = true\nname = '{BUREAU}'\naddress = '198.51.100.1:7400'\nplace = '{PLACE}'\n\
             services.inbox.address = '{inbox}'\n"
        );
        fs::write(self.network.path("layout.toml"), layout.replace("host1.test:7200", "host1.test")).unwrap();
        self.on(OPERATOR).run(&["init", "layout.toml"]).fails(2, "cannot find \"host1.test\" as HOST:PORT");
        fs::write(self.network.path("layout.toml"), layout).unwrap();
        for home in self.on(OPERATOR).run(&["init", "layout.toml"]).ok().lines().filter_map(|it| it.strip_prefix("  "))
        {
            let (host, node) = home.split_once("198.51.100.").unwrap().1.split_once('/').unwrap();
            let program = node.split_once('-').unwrap().0;
            if self.leaves_443 && program == "directory" {
                let path = self.network.path(home).join("node.toml");
                fs::write(&path, fs::read_to_string(&path).unwrap().replace("tcp_443 = true", "")).unwrap();
            }
            self.on(host.parse().unwrap()).spawn(&format!("{host}-{node}"), &[program, "--home", home]);
        }
        self.on(1).spawn("inbox", &["inbox", "--folder", "inbox"]);
    }

    fn start_volunteer(&mut self, host: u8, listen: &str) {
        let options = ["--network", "alibi-network/network.toml", "--place", PLACE, "--listen", listen];
        let name = format!("volunteer-{host}-{listen}");
        self.on(host).spawn(&name, &[&["relay", "--home", &name], &options[..]].concat());
        self.network.run(&["relay", "status", "--home", &name, "--wait", "60"]).ok();
    }

    fn join(&mut self, host: u8, name: &str) -> Ran {
        let invitation = self.on(OPERATOR).invite(name);
        let options = ["--at", PLACE, "--bureau", BUREAU, "--never", FAR];
        self.on(host).run(&[&["join", &invitation, "--home", name], &options[..]].concat())
    }

    fn send(&mut self, host: u8, name: &str) {
        let network = self.on(host);
        let sent = network.past_stalls(|| network.run(&["send", "--home", name, "news"]));
        assert!(sent.code == Some(0) && sent.err.contains("Proved and saved"), "{sent:?}");
    }
}

#[test]
#[ignore = "needs iproute2, nftables and user namespaces"]
fn every_role_runs_behind_nat_and_a_reporter_with_only_ipv6_is_served() {
    let mut internet = Internet::start();
    internet.found_with_ipv6();
    for listen in ["0.0.0.0:7400", "0.0.0.0:7401", "198.51.100.4:7402"] {
        internet.start_volunteer(IPV4_ONLY, listen);
    }
    internet.on(OPERATOR).await_status("3 volunteer relays");
    internet.join(2, "ann").ok();
    internet.send(2, "ann");
    internet.join(IPV6_ONLY, "early").fails(1, "this network has only IPv6");

    internet.start_volunteer(BOTH, "0.0.0.0:7400");
    internet.on(OPERATOR).await_status("4 volunteer relays");
    internet.join(IPV6_ONLY, "bea").ok();
    (0..3).for_each(|_| internet.send(IPV6_ONLY, "bea"));

    // Ann has a plan and contacts that she got over IPv4, and travels.
    internet.send(2, "ann");
    internet.send(IPV6_ONLY, "ann");
}

impl Internet {
    /// Runs a program in Python at the router, or where `wrapper` takes it, and waits until it is ready. It gets a folder of its name.
    fn serve(&mut self, name: &str, wrapper: &str, program: &str) {
        let line = format!("exec {} {wrapper} python3 -c \"$0\" '{}'", self.enter(), self.network.path(name).display());
        self.network.program = "sh".into();
        self.network.spawn(name, &["-c", &line, program]);
        self.network.await_log(name, "ready");
    }

    /// What a line of shell prints on this host.
    fn shell(&self, host: u8, line: &str) -> String {
        let enter =
            format!("-t {} --user --preserve-credentials --mount --net ip netns exec {host} sh -c", self.router.id());
        String::from_utf8(Command::new("nsenter").args(enter.split(' ')).arg(line).output().unwrap().stdout).unwrap()
    }
}

#[test]
#[ignore = "needs iproute2, nftables and user namespaces"]
fn an_inbox_stores_for_its_own_host_and_for_no_ordinary_program_of_another() {
    let mut internet = Internet::start();
    let options = ["--listen", "[::]:7800", "--allow", "198.51.100.2"];
    internet.on(BOTH).spawn("inbox", &[&["inbox", "--folder", "inbox"], &options[..]].concat());
    let stores = |(host, inbox)| stores(&internet, host, inbox);
    eventually("the inbox listens", || stores((BOTH, "127.0.0.1")).then_some(()).ok_or(()));
    assert_eq!([(BOTH, "::1"), (BOTH, "10.0.5.2")].map(stores), [true; 2]);
    assert_eq!([(2, "host5.test"), (IPV4_ONLY, "host5.test"), (IPV6_ONLY, "2001:db8:5::3")].map(stores), [false; 3]);
}

/// Whether a program on that host, which is no endpoint, gets a message stored.
fn stores(internet: &Internet, host: u8, inbox: &str) -> bool {
    let call = format!("c = socket.create_connection(('{inbox}', 7800)); c.send(b'news'); c.shutdown(1)");
    internet.shell(host, &format!("python3 -c \"import socket; {call}; print(c.recv(99))\"")).contains("Stored as")
}

#[test]
#[ignore = "needs iproute2, nftables and user namespaces"]
fn an_inbox_stores_for_the_endpoint_of_a_host_only_while_that_is_allowed() {
    let mut internet = Internet::start();
    internet.found_with("", "198.51.100.2:7800");
    internet.let_ann_join();
    for (allowed, is_stored) in [("198.51.100.1", true), ("198.51.100.3", false), ("198.51.100.1", true)] {
        internet.on(2).spawn("far", &["inbox", "--folder", "far", "--listen", "0.0.0.0:7800", "--allow", allowed]);
        eventually("the inbox listens", || stores(&internet, 2, "127.0.0.1").then_some(()).ok_or(()));
        eventually("the bureau's answer", || {
            let ran = internet.on(2).run(&["send", "news", "--home", "ann"]);
            assert!(is_stored || !ran.out.contains("Stored as"));
            (if is_stored { ran.out.contains("Stored as") } else { ran.err.contains("not delivered") })
                .then_some(())
                .ok_or(ran)
        });
        assert!(!stores(&internet, 1, "198.51.100.2"));
        internet.network.kill("far");
    }
}

#[test]
#[ignore = "needs iproute2, nftables and user namespaces"]
fn status_fails_for_an_inbox_on_another_host_that_is_listed_as_a_plain_service() {
    let mut internet = Internet::start();
    internet.found_with("", "127.0.0.1:7800'\nservices.tips.address = '198.51.100.2:7800");
    internet.let_ann_join();
    internet.on(2).spawn("far", &["inbox", "--folder", "far", "--listen", "0.0.0.0:7800", "--allow", "198.51.100.1"]);
    eventually("status says so", || internet.on(OPERATOR).run(&["status"]).out.find("or refuses it").ok_or(()));
}

#[test]
#[ignore = "needs iproute2, nftables and user namespaces"]
fn a_running_proxy_turns_to_ipv6_when_ipv4_is_gone() {
    let mut internet = Internet::start();
    internet.found_with_ipv6();
    internet.start_volunteer(IPV4_ONLY, "0.0.0.0:7400");
    internet.start_volunteer(IPV4_ONLY, "0.0.0.0:7401");
    internet.start_volunteer(BOTH, "0.0.0.0:7400");
    internet.on(OPERATOR).await_status("3 volunteer relays");
    internet.join(2, "ann").ok();
    internet.on(2).spawn("proxy", &["proxy", "--home", "ann"]);
    let says =
        |words| eventually(words, || Some(internet.network.log_of("proxy")).filter(|it| it.contains(words)).ok_or(()));
    says("Listening");
    internet.shell(2, "ip -4 route del default");
    eventually("a circuit over IPv6", || {
        let said = internet.network.log_of("proxy");
        said.split_once("Listening").filter(|(_, later)| later.contains("Circuit: ready")).map(drop).ok_or(said.clone())
    });
}
