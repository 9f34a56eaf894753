//! What `page/worker.js` calls, and is called by. The worker holds the files that the user has picked, under paths of its own.
#![expect(unsafe_code, reason = "WebAssembly's imports and exports pass only numbers")]

use std::io::{self, Read};
use std::path::{Path, PathBuf};

use alibi_base::{BadInput, Hash};
use alibi_records::receipts::Cosigners;
use serde::Deserialize;
use serde_json::json;

use crate::{Files, Given, Request};

/// The worker's name for the [`Asked`].
const QUESTION: &str = "";

#[link(wasm_import_module = "worker")]
unsafe extern "C" {
    /// Returns how many bytes it has written, -1 if the file cannot be read, or -2 if there is none.
    fn read(path: *const u8, path_bytes: usize, offset: f64, to: *mut u8, room: usize) -> isize;
    fn random(to: *mut u8, count: usize);
    fn answer(json: *const u8, bytes: usize);
}

#[derive(Deserialize)]
struct Asked {
    file: PathBuf,
    in_folder: Vec<PathBuf>,
    /// Each with its path in the item, if the user has said.
    item_files: Vec<(PathBuf, Option<String>)>,
    network: Option<PathBuf>,
    fingerprint: String,
    permit_from: Option<PathBuf>,
    disowned: Option<PathBuf>,
    vouched: Option<PathBuf>,
    cosigners: Vec<String>,
    cosigners_needed: Option<usize>,
    trust_retired: bool,
}

struct Picked;

struct Reader {
    path: String,
    offset: u64,
}

impl Read for Reader {
    fn read(&mut self, to: &mut [u8]) -> io::Result<usize> {
        // SAFETY: the worker reads and writes only within those lengths.
        let count = unsafe { read(self.path.as_ptr(), self.path.len(), self.offset as f64, to.as_mut_ptr(), to.len()) };
        let kind = if count == -2 { io::ErrorKind::NotFound } else { io::ErrorKind::Other };
        let count = usize::try_from(count).or(Err(io::Error::new(kind, "it was not picked, or has changed since")))?;
        self.offset += count as u64;
        Ok(count)
    }
}

impl Files for Picked {
    fn open(&self, path: &Path) -> io::Result<impl Read> {
        Ok(Reader { path: path.to_string_lossy().into(), offset: 0 })
    }

    fn path_below(&self, folder: &Path, path: &Path) -> Vec<PathBuf> {
        Vec::from_iter(path.strip_prefix(folder).ok().map(Path::to_owned))
    }
}

impl Asked {
    fn request(self) -> Result<Request, BadInput> {
        let Self { file, item_files, network, fingerprint, permit_from, disowned, cosigners, trust_retired, .. } = self;
        let unread = |_| BadInput::new("a fingerprint has 64 digits and letters");
        let fingerprint = (!fingerprint.is_empty()).then(|| fingerprint.parse::<Hash>()).transpose().map_err(unread)?;
        let keys = cosigners.iter().map(|key| key.parse().map_err(BadInput::new)).collect::<Result<_, _>>()?;
        let found = self.in_folder.into_iter().map(|path| Given { path, listed_as: None, is_claimed: false });
        let claimed = item_files.into_iter().map(|(path, listed_as)| Given { path, listed_as, is_claimed: true });
        Ok(Request {
            file,
            given: found.chain(claimed).collect(),
            network,
            fingerprint,
            permit_from,
            disowned,
            vouched: self.vouched,
            cosigners: Cosigners::new(keys, self.cosigners_needed)?,
            trust_retired,
        })
    }
}

#[unsafe(no_mangle)]
extern "C" fn check() {
    let mut out = Vec::new();
    let mut run = || {
        let asked: Asked = serde_json::from_reader(io::BufReader::new(Picked.open(QUESTION.as_ref())?))?;
        asked.request()?.check(&Picked, &mut out)
    };
    let mut told = match run() {
        Ok(finding) => json!({ "passes": finding.passes, "caveat": finding.caveat, "network": finding.network }),
        Err(why) => json!({ "passes": false, "error": format!("{why:#}") }),
    };
    told["words"] = String::from_utf8_lossy(&out).into();
    let told = told.to_string();
    // SAFETY: the worker copies those bytes.
    unsafe { answer(told.as_ptr(), told.len()) }
}

/// Signatures that are checked together each get a random weight.
#[unsafe(no_mangle)]
unsafe extern "Rust" fn __getrandom_v03_custom(to: *mut u8, count: usize) -> Result<(), getrandom::Error> {
    // SAFETY: the caller has that much room.
    unsafe { random(to, count) };
    Ok(())
}
