//! `alibi verify`.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use alibi_base::{BadInput, Hash};
use alibi_checker::{Files, Given, Request};
use alibi_records::Disowned;
use alibi_records::receipts::{CosignerKey, Cosigners};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("keys").required(true).multiple(true))]
pub struct Verify {
    /// Exported receipts, one JSON object a line; a bundle; or an item's certificate
    file: PathBuf,
    /// With a certificate: a file that must be one of its item's; may be repeated
    #[arg(long = "file", value_name = "PATH")]
    item_files: Vec<PathBuf>,
    /// Which of the item's files that must be, such as files/photo.jpg; if given, once for each --file, in their order
    #[arg(long = "as", value_name = "PATH", requires = "item_files")]
    listed_as: Vec<String>,
    /// The file with the network's public keys
    #[arg(long, value_name = "NETWORK_TOML", group = "keys")]
    network: Option<PathBuf>,
    /// Accept only the one bundle that has this fingerprint, and without --network use its own copy of the keys
    #[arg(long, value_name = "HASH", group = "keys")]
    fingerprint: Option<Hash>,
    /// For a bundle of the first format: a newer bundle, whose permit shows that the same key is an editor's
    #[arg(long, value_name = "BUNDLE")]
    permit_from: Option<PathBuf>,
    /// The signed list of disowned anchors [default: disowned.toml beside NETWORK_TOML, if it is there]
    #[arg(long, value_name = "DISOWNED_TOML")]
    disowned: Option<PathBuf>,
    /// Fail each receipt or certificate whose checkpoint this outside cosigner has not signed; may be repeated
    #[arg(long, value_name = "NAME+ID+KEY")]
    cosigner: Vec<CosignerKey>,
    /// How many of those cosigners are enough [default: all]
    #[arg(long, value_name = "NUMBER", requires = "cosigner")]
    cosigners_needed: Option<usize>,
    /// Take the word of a key that has been retired, because you have had the file since before then
    #[arg(long)]
    trust_retired: bool,
}

impl Verify {
    /// Says whether everything holds.
    pub fn run(self) -> anyhow::Result<bool> {
        if ![0, self.item_files.len()].contains(&self.listed_as.len()) {
            return Err(BadInput::new("give one --as for each --file, or check that file by itself").into());
        }
        let mut listed = self.listed_as.into_iter();
        let given = Vec::from_iter(self.item_files.into_iter().map(|path| Given {
            path,
            listed_as: listed.next(),
            is_claimed: true,
        }));
        let cosigners = Cosigners::new(self.cosigner, self.cosigners_needed)?;
        let beside = |path_of: fn(&Path) -> PathBuf| {
            let Some(path) = self.network.as_deref().map(path_of) else { return Ok(None) };
            path.try_exists().map_err(|why| alibi_base::files::blame(&path, why)).map(|exists| exists.then_some(path))
        };
        let (beside, vouched) = (beside(Disowned::path_beside)?, beside(alibi_records::vouched::Vouched::path_beside)?);
        let Self { file, network, fingerprint, permit_from, trust_retired, .. } = self;
        let disowned = self.disowned.or(beside);
        let request =
            Request { file, given, network, fingerprint, permit_from, disowned, vouched, cosigners, trust_retired };
        Ok(request.check(&Disk, &mut io::stdout().lock())?.passes)
    }
}

struct Disk;

impl Files for Disk {
    fn open(&self, path: &Path) -> io::Result<impl Read> {
        File::open(path)
    }

    /// As it was typed, and then by its folder's true path. A link counts by its own name.
    fn path_below(&self, folder: &Path, path: &Path) -> Vec<PathBuf> {
        let (Ok(folder), Ok(typed)) = (folder.canonicalize(), std::path::absolute(path)) else { return Vec::new() };
        let resolved = || Some(typed.parent()?.canonicalize().ok()?.join(typed.file_name()?));
        let below = |path: PathBuf| {
            let root = path.ancestors().skip(1).find(|it| it.canonicalize().is_ok_and(|it| it == folder))?;
            Some(PathBuf::from_iter(path.strip_prefix(root).ok()?))
        };
        [Some(typed.clone()), resolved()].into_iter().flatten().filter_map(below).collect()
    }
}
