//! The operator's folder: the operator's key, the groups' signing keys, and a home for every node.

use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use alibi_base::{BadInput, Home, Identity, PublicKey, files};
use alibi_records::Network;
use serde::Serialize;

/// Laid out as `identity.key`, `network.toml`, `orders`, `keys/PUBLIC.key` and `hosts/IP/ROLE-PORT/`.
pub struct Folder {
    home: Home,
    pub network: Network,
}

/// The subcommand that runs a node.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Program {
    Directory,
    Log,
    Planner,
    Relay,
    Endpoint,
}

impl Program {
    fn name(self) -> &'static str {
        match self {
            Self::Directory => "directory",
            Self::Log => "log",
            Self::Planner => "planner",
            Self::Relay => "relay",
            Self::Endpoint => "endpoint",
        }
    }
}

pub fn make_private_folder(path: &Path) -> Result<(), BadInput> {
    if path.read_dir().is_ok_and(|mut entries| entries.next().is_some()) {
        return Err(files::blame(path, "already exists, and is not empty"));
    }
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path).map_err(|why| files::blame(path, why))
}

impl Folder {
    pub fn open(path: &Path) -> Result<Self, BadInput> {
        if !path.exists() {
            return Err(files::blame(path, "no such folder; give the one that `alibi init` made with --home"));
        }
        let home = Home::new(path);
        let network = Network::of(&home)?;
        if !network.operator_keys.contains(&home.identity()?.public()) {
            return Err(files::blame(path, "is not the operator's folder"));
        }
        Ok(Self { home, network })
    }

    /// Makes a new folder with new keys. `network` gets them, and a spare of each signing key.
    pub(crate) fn create(path: &Path, mut network: Network) -> anyhow::Result<Self> {
        make_private_folder(path)?;
        let (home, operator) = (Home::new(path), Identity::generate());
        operator.write(&home.identity_path())?;
        network.operator_keys.push(operator.public());
        let mut folder = Self { home, network };
        folder.add_signing_keys()?;
        folder.add_signing_keys()?;
        folder.publish()?;
        Ok(folder)
    }

    pub(crate) fn home(&self) -> &Home {
        &self.home
    }

    /// Puts the spare signing keys to use, and lists new spares.
    ///
    /// A key is listed one change before it signs, so that everyone's `network.toml` has it by then.
    pub fn change_signing_keys(&mut self) -> anyhow::Result<()> {
        self.add_signing_keys()?;
        self.publish()
    }

    fn add_signing_keys(&mut self) -> anyhow::Result<()> {
        fs::create_dir_all(self.home.path().join("keys"))?;
        let [snapshot, log] = [Identity::generate(), Identity::generate()];
        [&snapshot, &log].into_iter().try_for_each(|key| key.write(&self.key_path(&key.public())))?;
        self.network.snapshot_keys.push(snapshot.public());
        self.network.log_keys.push(log.public());
        Ok(())
    }

    fn key_path(&self, key: &PublicKey) -> PathBuf {
        self.home.path().join(format!("keys/{key}.key"))
    }

    /// Writes `network.toml` and the signing keys in use, here and into every node's home.
    pub(crate) fn publish(&self) -> anyhow::Result<()> {
        files::write_toml(&self.home.network_path(), &self.network)?;
        self.node_homes()?.iter().try_for_each(|home| self.furnish(home))
    }

    pub(crate) fn node_homes(&self) -> anyhow::Result<Vec<Home>> {
        let mut homes = Vec::new();
        fs::create_dir_all(self.hosts())?;
        for host in self.hosts().read_dir()? {
            for node in host?.path().read_dir()? {
                homes.push(Home::new(node?.path()));
            }
        }
        homes.retain(|home| home.identity_path().exists());
        Ok(homes)
    }

    fn furnish(&self, home: &Home) -> anyhow::Result<()> {
        files::write_toml(&home.network_path(), &self.network)?;
        let name = home.path().file_name().unwrap_or_default().to_string_lossy();
        for (program, keys) in
            [(Program::Directory, &self.network.snapshot_keys), (Program::Log, &self.network.log_keys)]
        {
            if let ([.., in_use, _spare], true) = (&keys[..], name.starts_with(program.name())) {
                Identity::read(&self.key_path(in_use))?.write(&home.signing_key_path())?;
            }
        }
        Ok(())
    }

    fn hosts(&self) -> PathBuf {
        self.home.path().join("hosts")
    }

    pub(crate) fn node_home(&self, program: Program, address: SocketAddr) -> Home {
        Home::new(self.hosts().join(format!("{}/{}-{}", address.ip(), program.name(), address.port())))
    }

    /// The home that holds this key.
    pub(crate) fn find_home(&self, key: &PublicKey) -> anyhow::Result<Option<Home>> {
        Ok(self.node_homes()?.into_iter().find(|home| home.identity().is_ok_and(|own| own.public() == *key)))
    }

    /// Refuses an address at which some node already has a home.
    pub(crate) fn check_free(&self, address: SocketAddr) -> Result<(), BadInput> {
        use Program::*;
        if let Some(replica) = self.network.directory.iter().find(|replica| replica.registry == address) {
            return Err(BadInput(format!("{address} is where the replica at {} takes registrations", replica.address)));
        }
        let homes = [Directory, Log, Planner, Relay, Endpoint].map(|program| self.node_home(program, address));
        match homes.iter().find(|home| home.path().exists()) {
            Some(home) => Err(BadInput(format!("{address} is already the address of {}", home.path().display()))),
            None => Ok(()),
        }
    }

    /// Moves a node's home out of `hosts/`, so that its address is free and nobody starts it by mistake.
    pub(crate) fn retire(&self, key: &PublicKey) -> anyhow::Result<()> {
        if let Some(home) = self.find_home(key)? {
            let retired = self.home.path().join("retired");
            fs::create_dir_all(&retired)?;
            fs::rename(home.path(), retired.join(key.to_string()))?;
        }
        Ok(())
    }

    /// Writes a node's home.
    pub(crate) fn add_node(
        &self,
        program: Program,
        address: SocketAddr,
        identity: &Identity,
        config: &impl Serialize,
    ) -> anyhow::Result<Home> {
        let home = self.node_home(program, address);
        make_private_folder(home.path())?;
        identity.write(&home.identity_path())?;
        files::write_toml(&home.config_path(), config)?;
        self.furnish(&home)?;
        Ok(home)
    }
}
