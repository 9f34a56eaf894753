//! A bureau's web exit. The site and its name server are the test's own, and its internet has no way out.

use super::*;

/// No node runs there.
const LAPTOP: u8 = BOTH;

#[test]
#[ignore = "needs iproute2, nftables, user namespaces, curl and chromium"]
fn a_browser_loads_an_unlisted_site_by_the_exit_and_her_machine_asks_no_name_server() {
    let mut internet = Internet::start();
    let folder = internet.network.path("site");
    fs::create_dir(&folder).unwrap();
    let script = "fetch('large.bin').then(r => r.blob()).then(b => document.body.append('fetched ' + b.size))";
    fs::write(folder.join("index.html"), format!("<!DOCTYPE html><body><script>{script}</script>")).unwrap();
    fs::write(folder.join("large.bin"), vec![7; 300_000]).unwrap();
    internet.at_router("ip route add 11.0.0.1 via 10.0.4.2 && ip -n 4 address add 11.0.0.1 dev eth0");
    internet.at_router("echo nameserver 11.0.0.1 > /run/resolv.conf && mount --bind /run/resolv.conf /etc/resolv.conf");
    internet.serve("site", "ip netns exec 4", include_str!("web.py"));
    let count = "add table inet t; add chain inet t c { type filter hook output priority 0; }; \
                 add rule inet t c meta l4proto { tcp, udp } th dport { 53, 80, 853 } counter";
    internet.shell(LAPTOP, &format!("nft '{count}'"));
    let is_silent = |internet: &Internet| internet.shell(LAPTOP, "nft list table inet t").contains("packets 0 ");

    internet.found();
    (7400..7406).for_each(|port| internet.start_volunteer(IPV4_ONLY, &format!("0.0.0.0:{port}")));
    internet.on(OPERATOR).await_status("6 volunteer relays");
    internet.join(LAPTOP, "ann").ok();
    internet.on(LAPTOP).spawn("proxy", &["proxy", "--home", "ann"]);
    let is_refused = |internet: &Internet, url: &str, why: &str| {
        eventually(why, || {
            let page = internet.shell(LAPTOP, &format!("curl -s --noproxy '' -x socks5h://127.0.0.1:1080 {url}"));
            let said = internet.network.log_of("proxy");
            assert_eq!(page, "");
            said.contains(why).then_some(()).ok_or(said)
        })
    };
    is_refused(&internet, "http://news.example/", "lists no such service");
    assert!(!internet.network.log_of("site").contains("asked"));

    let (name, home) = ("1-endpoint-7400", "alibi-network/hosts/198.51.100.1/endpoint-7400");
    let settings = internet.network.path(home).join("node.toml");
    fs::write(&settings, format!("web_exit_ports = [80]\n{}", fs::read_to_string(&settings).unwrap())).unwrap();
    ["proxy", name].into_iter().for_each(|name| internet.network.kill(name));
    internet.on(1).spawn(name, &["endpoint", "--home", home]);
    internet.on(OPERATOR).await_status("6 volunteer relays");
    eventually("the bureau is back", || {
        Some(internet.on(LAPTOP).run(&["doctor", "--home", "ann"])).filter(|it| it.code == Some(0)).ok_or(())
    });
    internet.on(LAPTOP).spawn("proxy", &["proxy", "--home", "ann"]);
    is_refused(&internet, "http://nowhere.example/", "finds no address");
    is_refused(&internet, "http://news.example:53/", "only these ports: [80]");
    is_refused(&internet, "http://11.0.0.1/", "which is an address");

    for scheme in ["http", "socks5"] {
        let profile = internet.network.path(scheme);
        let browse = format!(
            "timeout 120 chromium --headless --no-sandbox --disable-gpu --no-first-run --disable-background-networking \
             --disable-component-update --disable-sync --user-data-dir={} --proxy-server={scheme}://127.0.0.1:1080 \
             --virtual-time-budget=30000 --dump-dom http://news.example/",
            profile.display()
        );
        let page = internet.shell(LAPTOP, &browse);
        assert!(page.contains("fetched 300000"), "{page}\n{}", internet.network.log_of("proxy"));
    }
    let seen = internet.network.log_of("site");
    assert!(seen.contains("asked by 198.51.100.1 for the site") && !seen.contains("198.51.100.5"), "{seen}");
    assert!(is_silent(&internet));
    assert!(internet.shell(LAPTOP, "getent hosts news.example").contains("11.0.0.1") && !is_silent(&internet));
}
