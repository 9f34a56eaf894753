//! The attempts of releases up to 0.6.0, whose sessions named no item, and whose pieces had no keys.
//!
//! Those releases kept their counts in her home, under an id that is a hash of her secret key, the file and its terms.
//! This finds a file's counts by making its ids again, and by asking the inbox which of her other ids had its contents.
//! Nothing here is ever written.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use alibi_base::{Hash, Home, files};
use alibi_protocol::upload::{Counted, Manifest, Recalled, UploadId};
use serde::Deserialize;

use alibi_client::{Profile, Reporter, bureau_names};

/// Every list of so many bureaus is tried. Past that, she must spell the list as she did then, or use the same inbox.
const LISTED_BUREAUS: usize = 12;

/// The counts of one upload, or the sum of several.
#[derive(Debug, Clone, Default, PartialEq, Eq, Deserialize)]
pub struct Counts {
    pub bureau: Option<String>,
    #[serde(default = "before_tags")]
    attempts: Vec<u32>,
    #[serde(default)]
    pub record_lost: bool,
    pub bytes: Bytes,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize)]
pub struct Bytes {
    pub proved: u64,
    pub unproved: u64,
    pub unknown: u64,
}

/// How an inbox names the attempts of releases before 0.6.0.
fn before_tags() -> Vec<u32> {
    vec![0]
}

#[derive(Default)]
pub struct Untagged {
    /// All that her home has, of any file.
    counts: BTreeMap<UploadId, Counts>,
    /// The ids that are known to be this file's, whether or not they were used.
    own: BTreeSet<UploadId>,
    /// The secret and the bureau of an upload that these terms allow, which is then resumed.
    pub resumed: Option<(Hash, Option<String>)>,
}

impl Untagged {
    pub fn find(reporter: &Reporter, profile: &Profile, service: &str, manifest: &Manifest) -> anyhow::Result<Self> {
        let secret = |bureaus: String| {
            let terms = (bureaus, service, &profile.policy, &profile.story);
            Hash::of("alibi upload secret", &(reporter.identity.seed(), terms, manifest))
        };
        let (counts, id) = (read(&reporter.home)?, |bureaus| manifest.id(&secret(bureaus)));
        let mut names = BTreeSet::from_iter(bureau_names(&profile.contacts.bureaus));
        names.extend(counts.values().filter_map(|counts| counts.bureau.clone()));
        let given = profile.bureaus.to_string();
        let mut own = BTreeSet::from_iter(names.iter().cloned().chain(["any".into(), given.clone()]).map(id));
        if !counts.is_empty() {
            own.extend(lists(&names).map(id).filter(|id| counts.contains_key(id)));
        }
        let allowed = names.into_iter().filter(|name| profile.bureaus.allows(name));
        let begun = |bureaus: String| counts.get(&id(bureaus.clone())).map(|it| (secret(bureaus), it.bureau.clone()));
        let resumed = std::iter::once(given).chain(allowed).find_map(begun);
        Ok(Self { counts, own, resumed })
    }

    /// What to ask the inbox about. `continued` is the upload to which this release may have added bytes.
    pub fn questions(&self, continued: UploadId) -> Vec<Counted> {
        let question = |&id: &UploadId| {
            let Counts { attempts, bytes, .. } = self.counts.get(&id).cloned().unwrap_or_default();
            Counted { id, attempts, bytes: if id == continued { u64::MAX } else { bytes.total() } }
        };
        BTreeSet::from_iter(self.own.iter().chain(self.counts.keys())).into_iter().map(question).collect()
    }

    pub fn hear(&mut self, Recalled { id, has_contents, has_more }: Recalled) {
        self.own.extend(has_contents.then_some(id));
        self.counts.entry(id).or_insert_with(Counts::lost).record_lost |= has_more;
    }

    pub fn total(&self) -> Counts {
        let mut total = Counts::default();
        for Counts { record_lost, bytes, .. } in self.own.iter().filter_map(|id| self.counts.get(id)) {
            total.record_lost |= record_lost;
            total.bytes.proved += bytes.proved;
            total.bytes.unproved += bytes.unproved;
            total.bytes.unknown += bytes.unknown;
        }
        total
    }
}

impl Counts {
    fn lost() -> Self {
        Self { record_lost: true, ..Self::default() }
    }
}

impl Bytes {
    pub fn total(&self) -> u64 {
        self.proved + self.unproved + self.unknown
    }
}

fn read(home: &Home) -> anyhow::Result<BTreeMap<UploadId, Counts>> {
    // Release 0.6.0 left a mark beside each record.
    let mut counts = BTreeMap::from_iter(ids_in(&home.data().join("begun"), "").map(|id| (id, Counts::lost())));
    let uploads = super::record::folder(home)?;
    for id in ids_in(&uploads, ".toml") {
        // One that cannot be read casts doubt on its own file, and on no other.
        counts.insert(id, files::read_toml(&uploads.join(format!("{id}.toml"))).unwrap_or_else(|_| Counts::lost()));
    }
    Ok(counts)
}

fn ids_in(folder: &Path, suffix: &str) -> impl Iterator<Item = UploadId> {
    let entries = folder.read_dir().into_iter().flatten().flatten();
    entries.filter_map(move |entry| entry.file_name().to_str()?.strip_suffix(suffix)?.parse().ok())
}

/// Each way to name some of these bureaus.
fn lists(names: &BTreeSet<String>) -> impl Iterator<Item = String> {
    (1..1_u32 << names.len().min(LISTED_BUREAUS)).map(|chosen| {
        let names = names.iter().take(LISTED_BUREAUS).enumerate().filter(|(place, _)| chosen >> place & 1 == 1);
        Vec::from_iter(names.map(|(_, name)| name.as_str())).join(", ")
    })
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    const IDS: [UploadId; 3] = [UploadId([1; 16]), UploadId([2; 16]), UploadId([3; 16])];
    const RELEASED: &str = "format = 1\nattempts = [7]\nbytes = { proved = 5, unproved = 3, unknown = 2 }";

    /// From a home with counts for the first id, and only a mark for the second.
    fn found(own: &[UploadId]) -> Untagged {
        let folder = tempfile::tempdir().unwrap();
        for (name, text) in [(format!("uploads/{}.toml", IDS[0]), RELEASED), (format!("data/begun/{}", IDS[1]), "")] {
            let path = folder.path().join(name);
            fs::create_dir_all(files::folder_of(&path)).and_then(|()| fs::write(&path, text)).unwrap();
        }
        Untagged { counts: read(&Home::new(folder.path())).unwrap(), own: own.iter().copied().collect(), resumed: None }
    }

    #[test]
    fn a_mark_without_its_counts_casts_doubt_on_its_own_file_alone() {
        assert_eq!(IDS.map(|id| found(&[id]).total().record_lost), [false, true, false]);
        assert_eq!(IDS.map(|id| found(&[id]).total().bytes.unproved), [3, 0, 0]);
    }

    #[test]
    fn the_inbox_shows_which_counts_are_this_files_and_which_lack_an_attempt() {
        let told = |own, id, has_contents, has_more| {
            let mut untagged = found(own);
            untagged.hear(Recalled { id, has_contents, has_more });
            (untagged.total().bytes.unproved, untagged.total().record_lost)
        };
        assert_eq!(told(&[], IDS[0], true, false), (3, false));
        assert_eq!(told(&[], IDS[0], true, true), (3, true));
        assert_eq!(told(&[], IDS[0], false, true), (0, false));
        assert_eq!(told(&IDS[2..], IDS[2], true, false), (0, true));
        assert_eq!(told(&IDS[2..], IDS[2], false, true), (0, true));
    }

    #[test]
    fn bureaus_are_listed_as_a_profile_spells_them() {
        let names = BTreeSet::from(["oslo", "paris"].map(String::from));
        assert_eq!(
            Vec::from_iter(lists(&names)),
            ["oslo", "paris", &alibi_client::Bureaus::Named(names.clone()).to_string()]
        );
    }
}
