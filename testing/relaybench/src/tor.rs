//! A private Tor network on loopback: an authority, the three relays that are measured, and the clients.

use std::fs;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::ensure;

use crate::load::Circuits;
use crate::process::{Process, finish, wait_for, word};
use crate::{CLIENTS, Contender, socks};

/// The nodes that relay, by their numbers. The clients' numbers follow.
const SERVERS: [&str; 4] = ["authority", "guard", "middle", "exit"];
const AUTHORITY: usize = 0;
const EXIT: usize = 3;
const NODES: usize = SERVERS.len() + CLIENTS;

/// A node's port of each kind is this plus its number.
const RELAY_PORTS: u16 = 21_000;
const CONTROL_PORTS: u16 = 21_100;
const SOCKS_PORTS: u16 = 21_200;
const DIRECTORY_PORT: u16 = 21_300;
const ECHO_PORT: u16 = 21_301;
/// The votes already scheduled take this long to pass, after the interval is lengthened.
const LAST_VOTES: Duration = Duration::from_secs(45);

/// A name, the scheduler's options, and whether TCP acknowledges at once. Tor's default waits 10 ms between runs.
const SETTINGS: [(&str, &str, bool); 3] = [
    ("Tor, KIST 1 ms", "Schedulers=KIST KISTSchedRunInterval=\"1 msec\"", false),
    ("Tor, KIST 1 ms, quick acks", "Schedulers=KIST KISTSchedRunInterval=\"1 msec\"", true),
    ("Tor, Vanilla, quick acks", "Schedulers=Vanilla", true),
];

pub struct Network {
    clients: Vec<Box<dyn Circuits>>,
    nodes: Vec<Process>,
}

impl Network {
    pub fn start(programs: &Path, folder: &Path, circuits_each: usize) -> anyhow::Result<Self> {
        let files = Files::make(programs, folder)?;
        eprintln!("starting {}", finish(files.tor().arg("--version"))?.lines().next().unwrap_or_default());
        let mut nodes = (0..SERVERS.len()).map(|node| files.start(node)).collect::<anyhow::Result<Vec<_>>>()?;
        let knows_all =
            |node| control(node, "GETINFO ns/all").is_ok_and(|all| all.matches("\nr ").count() == SERVERS.len());
        wait_for("Tor's consensus", || (0..SERVERS.len()).all(knows_all).then_some(()))?;
        for node in SERVERS.len()..NODES {
            nodes.push(files.start(node)?);
        }
        let is_up =
            |node| control(node, "GETINFO status/bootstrap-phase").is_ok_and(|said| said.contains("PROGRESS=100"));
        wait_for("Tor's clients", || (SERVERS.len()..NODES).all(is_up).then_some(()))?;
        // A new consensus every few seconds would be counted against the relays.
        control(AUTHORITY, "SETCONF V3AuthVotingInterval=1800")?;
        std::thread::sleep(LAST_VOTES);

        socks::start_echo(ECHO_PORT, circuits_each * CLIENTS)?;
        let mut clients: Vec<Box<dyn Circuits>> = Vec::new();
        for node in SERVERS.len()..NODES {
            clients.push(Box::new(socks::Streams::connect(SOCKS_PORTS + node as u16, ECHO_PORT, circuits_each)?));
            let is_ours = |line: &&str| {
                let path = line.split('$').skip(1).map(|hop| hop.split('~').next().unwrap_or_default());
                line.contains(" BUILT ") && line.contains("SOCKS_USERNAME") && path.eq(&files.fingerprints[1..])
            };
            let built = control(node, "GETINFO circuit-status")?.lines().filter(is_ours).count();
            ensure!(built >= circuits_each, "only {built} of a Tor client's circuits pass the three relays in order");
        }
        Ok(Self { clients, nodes })
    }
}

impl Contender for Network {
    fn tune(&mut self, setting: usize) -> anyhow::Result<Option<String>> {
        let Some((name, options, quick_acks)) = SETTINGS.get(setting) else { return Ok(None) };
        let route = "route replace local 127.0.0.1 dev lo table local proto kernel scope host src 127.0.0.1 quickack";
        finish(Command::new("ip").args(route.split(' ')).arg(u8::from(*quick_acks).to_string()))?;
        (1..NODES).try_for_each(|node| control(node, &format!("SETCONF {options}")).map(drop))?;
        Ok(Some(name.to_string()))
    }

    fn parts(&mut self) -> (&[Process], &mut [Box<dyn Circuits>]) {
        (&self.nodes[1..=EXIT], &mut self.clients)
    }
}

fn control(node: usize, command: &str) -> anyhow::Result<String> {
    let (mut stream, mut said) =
        (TcpStream::connect((Ipv4Addr::LOCALHOST, CONTROL_PORTS + node as u16))?, String::new());
    stream.write_all(format!("AUTHENTICATE\r\n{command}\r\nQUIT\r\n").as_bytes())?;
    stream.read_to_string(&mut said)?;
    ensure!(!said.lines().any(|line| line.starts_with('5') && line.get(3..4) == Some(" ")), "{command}: {said}");
    Ok(said)
}

/// The network's keys and settings.
struct Files {
    programs: PathBuf,
    folder: PathBuf,
    authority: String,
    fingerprints: Vec<String>,
}

impl Files {
    fn make(programs: &Path, folder: &Path) -> anyhow::Result<Self> {
        let mut files = Self {
            programs: programs.into(),
            folder: folder.into(),
            authority: String::new(),
            fingerprints: Vec::new(),
        };
        fs::write(folder.join("blank"), "\n")?;
        fs::write(folder.join("resolv.conf"), "nameserver 127.0.0.1\n")?;
        for node in 0..SERVERS.len() {
            // Naming any authority of our own keeps the public ones out.
            let options =
                format!("DisableNetwork 1\nORPort 127.0.0.1:1\nDirAuthority none 127.0.0.1:2 {}", "A".repeat(40));
            finish(files.configured(node, &options)?.arg("--list-fingerprint"))?;
            let line = fs::read_to_string(files.data(node).join("fingerprint"))?;
            files.fingerprints.push(word(&line, " ")?.into());
        }
        let keys = files.data(AUTHORITY).join("keys");
        let arguments = "--create-identity-key --passphrase-fd 0 -m 12 \
                         -i authority_identity_key -s authority_signing_key -c authority_certificate";
        let mut certify = Command::new(programs.join("tor-gencert"));
        finish(certify.args(arguments.split(' ')).current_dir(&keys).stdin(fs::File::open(folder.join("blank"))?))?;
        let certificate = fs::read_to_string(keys.join("authority_certificate"))?;
        let (identity, fingerprint) = (word(&certificate, "fingerprint ")?, &files.fingerprints[AUTHORITY]);
        files.authority =
            format!("authority orport={RELAY_PORTS} v3ident={identity} 127.0.0.1:{DIRECTORY_PORT} {fingerprint}");
        Ok(files)
    }

    fn data(&self, node: usize) -> PathBuf {
        self.folder.join(format!("tor-{node}"))
    }

    fn tor(&self) -> Command {
        Command::new(self.programs.join("tor"))
    }

    fn configured(&self, node: usize, options: &str) -> anyhow::Result<Command> {
        let (data, torrc, mut tor) = (self.data(node), self.data(node).with_extension("torrc"), self.tor());
        fs::write(&torrc, format!("DataDirectory {}\nUseDefaultFallbackDirs 0\n{options}\n", data.display()))?;
        tor.arg("--defaults-torrc").arg(self.folder.join("blank")).arg("-f").arg(torrc);
        Ok(tor)
    }

    fn start(&self, node: usize) -> anyhow::Result<Process> {
        let (authority, control_port) = (&self.authority, CONTROL_PORTS + node as u16);
        let role = SERVERS.get(node).map_or_else(|| self.client_options(node), |name| self.server_options(node, name));
        let options = format!(
            "TestingTorNetwork 1; DirAuthority {authority}; ControlPort 127.0.0.1:{control_port}; AvoidDiskWrites 1; \
             PathsNeededToBuildCircuits 0.25; ConfluxEnabled 0; TestingEnableCellStatsEvent 0; \
             TestingEnableConnBwEvent 0; {role}"
        );
        Process::start(&mut self.configured(node, &options.replace("; ", "\n"))?)
    }

    fn server_options(&self, node: usize, name: &str) -> String {
        let duty = match node {
            AUTHORITY => format!(
                "ExitRelay 0; AuthoritativeDirectory 1; V3AuthoritativeDirectory 1; DirPort 127.0.0.1:{DIRECTORY_PORT}; \
                 TestingV3AuthInitialVotingInterval 10; TestingV3AuthInitialVoteDelay 2; TestingV3AuthInitialDistDelay 2; \
                 V3AuthVotingInterval 20; V3AuthVoteDelay 2; V3AuthDistDelay 2; AuthDirFastGuarantee 0; \
                 TestingDirAuthVoteGuard guard; TestingDirAuthVoteExit exit; TestingMinExitFlagThreshold 0"
            ),
            EXIT => format!("DirCache 0; ExitRelay 1; ExitPolicy accept *:{ECHO_PORT}, reject *:*"),
            _ => format!("DirCache {}; ExitRelay 0", u8::from(name == "guard")),
        };
        let (port, resolver) = (RELAY_PORTS + node as u16, self.folder.join("resolv.conf"));
        format!(
            "Nickname {name}; Address 127.0.0.1; AddressDisableIPv6 1; ORPort 127.0.0.1:{port} IPv4Only; SocksPort 0; \
             AssumeReachable 1; NumCPUs 1; ExtraInfoStatistics 0; DoSCircuitCreationEnabled 0; DoSConnectionEnabled 0; \
             ServerDNSResolvConfFile {}; ServerDNSDetectHijacking 0; ServerDNSTestAddresses; {duty}",
            resolver.display()
        )
    }

    fn client_options(&self, node: usize) -> String {
        let ([guard, middle, exit], port) =
            ([1, 2, EXIT].map(|relay| &self.fingerprints[relay]), SOCKS_PORTS + node as u16);
        format!(
            "SocksPort 127.0.0.1:{port} IsolateSOCKSAuth; EntryNodes {guard}; MiddleNodes {middle}; ExitNodes {exit}; \
             StrictNodes 1; LearnCircuitBuildTimeout 0; MaxCircuitDirtiness 3600; ConnectionPadding 0; CircuitPadding 0"
        )
    }
}
