//! `alibi service`: systemd units for this host's nodes.
//!
//! Whoever can write a unit can run anything as root. So none is kept in a node's folder, and nothing that a node can
//! write goes into one.

use std::fs::{self, Permissions};
use std::io::{Write, stdout};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use alibi_base::{BadInput, Home, files};
use anyhow::Context;
use walkdir::{DirEntry, WalkDir};

/// The operator's homes are named for one of these and a port. Any other is a volunteer's.
const PROGRAMS: [&str; 6] = ["directory", "log", "planner", "relay", "endpoint", "witness"];
/// A unit hides these from its node.
const HIDDEN: [&str; 3] = ["/home", "/root", "/run/user"];
/// It hides these too, unless the node needs a path there.
const TEMPORARY: [&str; 2] = ["/tmp", "/var/tmp"];
/// An inbox speaks TCP, so its metrics need a port of their own.
const INBOX_METRICS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 7790);

#[derive(clap::Args)]
pub struct Service {
    /// The nodes' home folders, where they will stay
    #[arg(value_name = "HOME", required_unless_present = "inbox")]
    homes: Vec<PathBuf>,
    /// An inbox's folder
    #[arg(long, value_name = "FOLDER")]
    inbox: Option<PathBuf>,
    /// The file that lists that inbox's other stores
    #[arg(long, value_name = "FILE", requires = "inbox")]
    stores: Option<PathBuf>,
    /// The address on which that inbox listens [default: 127.0.0.1:7800]
    #[arg(long, value_name = "IP:PORT", requires = "inbox")]
    listen: Option<SocketAddr>,
    #[command(flatten)]
    guests: super::listening::GuestArgs,
    /// Where systemd finds units at boot
    #[arg(long, value_name = "FOLDER", default_value = "/etc/systemd/system")]
    units: PathBuf,
}

struct Unit {
    name: String,
    folder: String,
    /// Lines that let it write to other folders, any of which may be missing.
    stores: String,
    /// Every path that its node needs.
    paths: Vec<String>,
    arguments: String,
    metrics: Option<SocketAddr>,
}

/// Writes the units, and prints their names for `systemctl`.
pub fn run(asked: Service) -> anyhow::Result<ExitCode> {
    let nodes = asked.homes.iter().map(|home| Unit::of_node(home));
    let inbox = asked.inbox.as_deref().map(|folder| Unit::of_inbox(folder, &asked));
    let units: Vec<Unit> = nodes.chain(inbox).collect::<Result<_, _>>()?;
    check_ports(&units, &asked)?;
    for (place, unit) in units.iter().enumerate() {
        let earlier = units[..place].iter().filter(|other| other.name == unit.name).map(|other| other.folder.clone());
        let mut rivals = earlier.chain(unit.installed_for(&asked.units));
        if let Some(other) = rivals.find(|other| *other != unit.folder && Path::new(other).exists()) {
            let why = format!("would take the unit {} of {other}; rename a folder, or remove that unit", unit.file());
            return Err(files::blame(Path::new(&unit.folder), why).into());
        }
    }
    for unit in units {
        let (file, Unit { name, folder, stores, paths, arguments, .. }) = (unit.file(), unit);
        let text = include_str!("node.service").replace("{name}", &name).replace("{folder}", &folder);
        let is_temporary = paths.iter().any(|path| TEMPORARY.iter().any(|it| Path::new(path).starts_with(it)));
        let text = text.replace("{private_tmp}", &(!is_temporary).to_string());
        let text = text.replace("{program}", program());
        let text = text.replace("{arguments}", &arguments).replace("{stores}", &stores);
        let path = asked.units.join(&file);
        // This replaces a link to a unit in a node's home, and does not write through it.
        files::write_durably(&path, text.as_bytes())
            .and_then(|()| fs::set_permissions(&path, Permissions::from_mode(0o644)))
            .with_context(|| format!("cannot write {}, which takes root", path.display()))?;
        writeln!(stdout(), "{file}")?;
    }
    Ok(ExitCode::SUCCESS)
}

/// The Debian package's if this is that, and otherwise where the manual installs it. Nobody but root can write to either.
fn program() -> &'static str {
    const PACKAGED: &str = "/usr/bin/alibi";
    if std::env::current_exe().is_ok_and(|own| own == Path::new(PACKAGED)) { PACKAGED } else { "/usr/local/bin/alibi" }
}

/// Refuses a unit that would serve its metrics where the inbox listens, or where an endpoint here lists a service.
fn check_ports(units: &[Unit], asked: &Service) -> Result<(), BadInput> {
    let endpoints = asked.homes.iter().filter_map(|home| Home::new(home).config::<alibi_endpoint::Config>().ok());
    let services = endpoints.flat_map(|endpoint| endpoint.services).map(|(name, service)| (name, service.address));
    let inbox = asked.inbox.as_ref().map(|_| asked.listen.map_or(super::listening::LISTEN.into(), |it| it.to_string()));
    for (name, address) in services.chain(inbox.map(|address| ("inbox".into(), address))) {
        let is_there = |metrics: SocketAddr| {
            let is_it = |found: SocketAddr| found == metrics || found.ip().is_unspecified();
            address.ends_with(&format!(":{}", metrics.port()))
                && address.to_socket_addrs().is_ok_and(|mut all| all.any(is_it))
        };
        if let Some(unit) = units.iter().find(|unit| unit.metrics.is_some_and(is_there)) {
            let why = format!(
                "would serve its metrics at {address:?}, where the service {name:?} is; give that another port"
            );
            return Err(files::blame(Path::new(&unit.folder), why));
        }
    }
    Ok(())
}

/// The home of a node that is about to run. What another user wrote there, such as root, its service could not read.
pub fn own_home(folder: PathBuf) -> Result<Home, BadInput> {
    let home = Home::new(folder);
    check_owner(home.path(), &home.identity_path())?;
    sync_home(&home);
    Ok(home)
}

/// Refuses to write to a folder if `sign` shows it to be another user's.
pub fn check_owner(folder: &Path, sign: &Path) -> Result<(), BadInput> {
    match fs::metadata(sign).map(|sign| sign.uid()) {
        Ok(owner) if owner != rustix::process::geteuid().as_raw() => {
            let remedy = format!("run this command after `sudo -u '#{owner}'`, or make the folder yours");
            Err(files::blame(folder, format!("belongs to user {owner}, who would be locked out; {remedy}")))
        }
        _ => Ok(()),
    }
}

/// A home is copied by tools that sync nothing, and its node is about to confirm things that rest on it.
///
/// A node on a failing disk must still start, and finds that out by its own writes.
fn sync_home(home: &Home) {
    let walks = [WalkDir::new(home.path()).max_depth(1), WalkDir::new(home.data())];
    let within = walks.into_iter().flat_map(|walk| walk.follow_links(true)).flatten();
    let within = within.filter(|it| it.file_type().is_file() || it.file_type().is_dir()).map(DirEntry::into_path);
    let whole = home.path().canonicalize().unwrap_or_default();
    for path in within.chain(whole.ancestors().skip(1).map(Path::to_owned)) {
        if let Ok(Err(why)) = fs::File::open(&path).map(|file| file.sync_all()) {
            tracing::warn!(%why, "cannot sync {}", path.display());
        }
    }
}

impl Unit {
    fn file(&self) -> String {
        format!("alibi-{}.service", self.name)
    }

    /// The folder that an installed unit of this name serves. A link leads to what a node can write, and so says nothing.
    fn installed_for(&self, units: &Path) -> Option<String> {
        let path = Some(units.join(self.file())).filter(|path| !path.is_symlink())?;
        fs::read_to_string(path).ok()?.lines().find_map(|line| line.strip_prefix("ReadWritePaths=")).map(str::to_owned)
    }

    fn of_node(home: &Path) -> Result<Self, BadInput> {
        let folder = lasting_path(home)?;
        if !Home::new(home).config_path().exists() {
            return Err(files::blame(home, "is no node's home"));
        }
        let name = folder.rsplit('/').next().unwrap_or_default().trim_start_matches("alibi-").to_owned();
        let node = name.split_once('-').filter(|(program, _)| PROGRAMS.contains(program));
        // Nodes speak UDP, so the same port number can serve metrics over TCP.
        let port = node.and_then(|(_, port)| port.parse::<u16>().ok()).filter(|&port| port >= 1024);
        let metrics = port.map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
        let option = metrics.map(|address| format!(" --metrics {address}")).unwrap_or_default();
        let arguments = format!("{} --home {folder}{option}", node.map_or("relay", |(program, _)| program));
        let archive = alibi_log::archiving::Settings::of(&Home::new(home))?;
        let stores = lasting_paths(&archive.map(|archive| archive.folders).unwrap_or_default())?;
        let paths = stores.iter().chain([&folder]).cloned().collect();
        Ok(Self { name, folder, stores: writable(&stores), paths, arguments, metrics })
    }

    fn of_inbox(folder: &Path, Service { stores, listen, guests, .. }: &Service) -> Result<Self, BadInput> {
        let folder = lasting_path(folder)?;
        let list = stores.as_deref().map(lasting_path).transpose()?;
        let others =
            lasting_paths(&stores.as_deref().map(alibi_inbox::listed_folders).transpose()?.unwrap_or_default())?;
        let paths = others.iter().chain(&list).chain([&folder]).cloned().collect();
        let (list, guests) = (list.map(|list| format!(" --stores {list}")).unwrap_or_default(), guests.typed());
        // To systemd, the % before an IPv6 zone would start a specifier.
        let listen = listen.map(|address| format!(" --listen {address}").replace('%', "%%")).unwrap_or_default();
        Ok(Self {
            name: "inbox".into(),
            arguments: format!("inbox --folder {folder}{list}{listen}{guests} --metrics {INBOX_METRICS}"),
            stores: writable(&others),
            paths,
            folder,
            metrics: Some(INBOX_METRICS),
        })
    }
}

fn writable(folders: &[String]) -> String {
    folders.iter().map(|folder| format!("\nReadWritePaths=-{folder}")).collect()
}

fn lasting_paths(folders: &[PathBuf]) -> Result<Vec<String>, BadInput> {
    folders.iter().map(|folder| lasting_path(folder)).collect()
}

/// A folder's whole path, if a unit can name it without quoting, and its node can see it.
fn lasting_path(folder: &Path) -> Result<String, BadInput> {
    let whole = folder.canonicalize().map_err(|why| files::blame(folder, why))?;
    let is_plain = |text: &&str| text.chars().all(|c| c.is_ascii_alphanumeric() || "/._:-".contains(c));
    let text = whole.to_str().filter(is_plain).filter(|_| !HIDDEN.iter().any(|hidden| whole.starts_with(hidden)));
    let remedy = "move it under /var/lib, with only letters, digits and ._- in its name";
    text.map(str::to_owned).ok_or_else(|| files::blame(folder, format!("cannot be a service's folder; {remedy}")))
}
