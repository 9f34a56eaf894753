//! A laptop whose links come and go.

use std::fs;
use std::process::{Command, Stdio};

use rustix::process::Signal;

use crate::common::{Ran, eventually};
use crate::{BOTH, IPV4_ONLY, Internet, OPERATOR};

const LAPTOP: u8 = 2;

impl Internet {
    /// Her packets leave as by a VPN, past a default route over Wi-Fi. She never uses her route to some containers.
    fn with_laptop_under_vpn() -> Self {
        let mut internet = Self::start();
        internet.at_router(
            "for link in wifi:1 side:49; do
                 name=${link%:*} net=192.168.${link#*:}
                 ip link add $name up type veth peer name $name netns 2; ip address add $net.1/24 dev $name
                 ip -n 2 link set $name up; ip -n 2 address add $net.2/24 dev $name
             done
             ip -n 2 route add 198.51.100.0/24 via 10.0.2.1
             ip -n 2 route replace default via 192.168.1.1
             ip -n 2 route add 10.96.0.0/12 via 192.168.49.1",
        );
        internet.found();
        // A long stall stops a set of relays for good, and three volunteers would make only a few sets.
        (7400..7406).for_each(|port| internet.start_volunteer(IPV4_ONLY, &format!("0.0.0.0:{port}")));
        internet.on(OPERATOR).await_status("6 volunteer relays");
        internet.join(LAPTOP, "ann").ok();
        internet.send(LAPTOP, "ann");
        internet
    }

    pub fn at_router(&self, script: &str) -> String {
        let ran = Command::new("sh").args(["-c", &format!("exec {} sh -ec \"$0\"", self.enter()), script]).output();
        let ran = ran.unwrap();
        assert!(ran.status.success(), "{ran:?}");
        String::from_utf8(ran.stdout).unwrap()
    }

    fn set_side_carrier(&self, is_on: bool) {
        self.at_router(if is_on { "ip link set side up" } else { "ip link set side down" });
        eventually("her kernel has seen it", || {
            let routes = self.at_router("ip -n 2 route");
            if routes.contains("linkdown") == is_on { Err(routes) } else { Ok(()) }
        });
    }
}

#[test]
#[ignore = "needs iproute2, nftables and user namespaces"]
fn no_change_of_her_links_or_routers_keeps_her_from_sending() {
    let mut internet = Internet::with_laptop_under_vpn();
    internet.set_side_carrier(false);
    internet.set_side_carrier(true);
    internet.at_router("ip -n 2 neighbour flush dev side");
    internet.send(LAPTOP, "ann");

    internet.at_router("ip link set side address 02:00:00:00:00:09; ip -n 2 neighbour flush dev side");
    internet.send(LAPTOP, "ann");
}

#[test]
#[ignore = "needs iproute2, nftables and user namespaces"]
fn an_upload_carries_on_by_itself_when_she_changes_network() {
    let mut internet = Internet::with_laptop_under_vpn();
    // No node runs on this host, so only she changes network.
    let film = Vec::from_iter((0..12_000_000u32).map(|byte| (byte % 251) as u8));
    fs::write(internet.network.path("film"), &film).unwrap();
    internet.network.signal("inbox", Signal::STOP);
    let mut upload = internet.on(BOTH).command(&["send-file", "--home", "ann", "--json", "film"]);
    let upload = upload.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    eventually("her record names the bureau at which the upload has begun", || {
        let mut records = internet.network.path("ann/uploads").read_dir().into_iter().flatten().flatten();
        records.find(|it| fs::read_to_string(it.path()).is_ok_and(|text| text.contains("paris"))).ok_or(())
    });
    internet.at_router(
        "ip address add 192.168.5.1/24 dev to5; ip -n 5 -4 address flush dev eth0
         ip -n 5 address add 192.168.5.2/24 dev eth0; ip -n 5 route add default via 192.168.5.1",
    );

    internet.network.signal("inbox", Signal::CONT);
    let ran = Ran::from(upload.wait_with_output().unwrap());
    let told: serde_json::Value = serde_json::from_str(&ran.out).unwrap();
    let stored = told["stored_as"].as_str().unwrap_or_else(|| panic!("{ran:?}"));
    assert!(fs::read(internet.network.path("inbox").join(stored)).unwrap() == film);
}
