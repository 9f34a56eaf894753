//! Nodes and commands on the hosts that people really have.

mod common;

use std::fs;
use std::process::Command;

use common::{Network, THIS_BUILD, eventually, own_ip};
use rustix::process::{Pid, Signal, kill_process};

const PRIVATELY: [&str; 5] = ["--map-root-user", "--pid", "--fork", "--kill-child", "--mount"];

/// A network of which no node runs.
fn bare() -> Network {
    let site = Network::empty(own_ip(), THIS_BUILD.into());
    let [directory, log, planner, endpoint] = [7000, 7100, 7200, 7400].map(|port| site.address(port));
    let layout = format!(
        "name = 'test'\ndirectory = ['{directory}']\nlog_shards = [['{log}']]\nplanners = ['{planner}']\n\
         [[endpoint]]\nname = 'paris'\naddress = '{endpoint}'\nplace = '48.8,2.3'\nservices.inbox.address = '{}'\n",
        site.address(7800)
    );
    fs::write(site.path("layout.toml"), layout).unwrap();
    // As on a disk of its own.
    fs::create_dir_all(site.path("alibi-network/lost+found")).unwrap();
    site.run(&["init", "layout.toml"]).ok();
    site
}

fn start_relay(site: &mut Network, before: &[&str]) {
    let listen = site.address(7500);
    let relay = ["relay", "--home", "relay", "--network", "alibi-network/network.toml", "--listen", &listen];
    site.spawn("relay", &[before, &relay, &["--place", "Lyon, FR"]].concat());
    site.program = THIS_BUILD.into();
    await_answer(site);
}

fn await_answer(site: &Network) {
    let ask = || site.run(&["relay", "status", "--home", "relay", "--json"]).out;
    eventually("the relay answers", || Some(ask()).filter(|told| told.contains("\"key\"")).ok_or(()));
}

#[test]
fn a_relay_keeps_no_list_of_towns_and_outlives_a_hangup() {
    let mut site = bare();
    start_relay(&mut site, &[]);
    let status = fs::read_to_string(format!("/proc/{}/status", site.pid("relay"))).unwrap();
    let kib =
        status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.trim().strip_suffix(" kB")?.parse::<u32>().ok());
    assert!(kib.unwrap() < 16 << 10, "{status}");
    site.await_log("relay", "Lyon, FR");
    site.signal("relay", Signal::HUP);
    await_answer(&site);
}

#[test]
#[ignore = "needs a namespace of its own"]
fn a_containers_first_process_stops_when_it_is_told_to() {
    let mut site = bare();
    site.program = "unshare".into();
    start_relay(&mut site, &[&PRIVATELY[..], &[THIS_BUILD]].concat());
    let relay = fs::read_to_string(format!("/proc/{0}/task/{0}/children", site.pid("relay"))).unwrap();
    kill_process(Pid::from_raw(relay.trim().parse().unwrap()).unwrap(), Signal::TERM).unwrap();
    eventually("it ends", || fs::metadata(format!("/proc/{}", relay.trim())).err().ok_or(()));
}

#[test]
#[ignore = "needs a namespace of its own"]
fn an_endpoint_names_the_part_of_proc_that_it_lacks() {
    let site = bare();
    let hide = "mount -t tmpfs none /proc/sys/kernel && exec \"$0\" endpoint --home \"$1\"";
    let mut command = Command::new("unshare");
    command.args(PRIVATELY).args(["sh", "-c", hide, THIS_BUILD]).arg(site.home_of("endpoint-7400"));
    common::Ran::from(command.output().unwrap()).fails(1, "/proc/sys/kernel/random/boot_id");
}

#[test]
fn an_inbox_is_backed_up_to_a_new_disk_but_not_among_other_files() {
    let site = Network::empty(own_ip(), THIS_BUILD.into());
    drop(alibi_inbox::Store::open(&site.path("inbox")).unwrap());
    ["disk/lost+found", "disk/photos"].iter().for_each(|it| fs::create_dir_all(site.path(it)).unwrap());
    let back_up = || site.run(&["inbox", "backup", "--folder", "inbox", "--to", "disk"]);
    back_up().fails(2, "it has \"photos\"");
    fs::remove_dir(site.path("disk/photos")).unwrap();
    back_up().ok();
}

#[test]
fn an_inbox_that_may_open_no_netlink_socket_says_so() {
    let site = Network::empty(own_ip(), THIS_BUILD.into());
    let mut inbox = site.command(&["inbox", "--folder", "inbox", "--listen", &site.address(7800)]);
    let ended = inbox.env("LD_PRELOAD", common::preload(&site.path(""), "no_netlink.c")).output().unwrap();
    common::Ran::from(ended).fails(1, "AF_NETLINK");
}
