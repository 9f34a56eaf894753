//! What any key may ask of the directory about marks, and the list of disowned anchors that it signs.

use std::fs;
use std::sync::LazyLock;

use alibi_base::{Identity, PublicKey, codec, files};
use alibi_directory::calls::{ChangeMarks, GetMarks};
use alibi_directory::marks::{Change, Marks, Warrant};
use alibi_proof::Disc;
use alibi_records::receipts::Day;
use alibi_records::roster::{Member, Role, Roster};
use alibi_records::{Disowned, Network};

use crate::samples::{NETWORK, RECEIPT};
use crate::values;

const CALLER: PublicKey = PublicKey([1; 32]);
const OTHER: PublicKey = PublicKey([2; 32]);

static SIGNER: LazyLock<Identity> = LazyLock::new(|| Identity::from_seed([7; 32]));

/// A warrant speaks only for its signer and its caller, and changes no other endpoint's marks.
pub fn marks(input: &[u8]) -> bool {
    let Some(calls) = values::<Result<ChangeMarks, GetMarks>>(input) else { return false };
    let (mut marks, mut roster) = (Marks::default(), Roster::default());
    for key in [SIGNER.public(), OTHER] {
        let role = Role::Endpoint { surveyed: Disc::new("48.9,2.4".parse().unwrap(), 1000), steady: true };
        roster.insert(Member { key, name: "paris".into(), role });
    }
    marks.change(&OTHER, Change::Add(vec![[0; 8]]), &roster);
    let before = marks.of(&OTHER, &roster).unwrap();
    for call in calls {
        let (Ok(ChangeMarks(warrant, _)) | Err(GetMarks(warrant))) = &call;
        let is_enrolled = |endpoint: &PublicKey| roster.is_node(endpoint);
        assert_eq!(warrant.endpoint_of(&OTHER).filter(is_enrolled), None);
        if let (Some(endpoint), Ok(ChangeMarks(_, change))) = (warrant.endpoint_of(&CALLER), call) {
            marks.change(&endpoint, change, &roster);
            assert_eq!(marks.of(&endpoint, &roster).is_some(), endpoint == SIGNER.public());
        }
    }
    assert_eq!(marks.of(&OTHER, &roster), Some(before));
    true
}

pub fn marks_seeds() -> Vec<Vec<u8>> {
    let warrant = Warrant::new(&SIGNER, &CALLER);
    let change = |change: fn(_) -> Change| Ok(ChangeMarks(warrant.clone(), change(vec![[0; 8], [1; 8]])));
    let calls = [change(Change::Add), Err(GetMarks(warrant.clone())), change(Change::Drop)];
    vec![calls.iter().flat_map(codec::encode).collect()]
}

/// No list that passes for the directory's lacks the disowning that it signed.
pub fn disowned(input: &[u8]) -> bool {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, input).unwrap();
    let Ok(list) = files::read_toml::<Disowned>(file.path()) else { return false };
    let objection = list.objection(&RECEIPT.context, Day(1), |_| None);
    assert!(objection.is_some() || !list.is_of(&Network { snapshot_keys: vec![SIGNER.public()], ..NETWORK.clone() }));
    true
}

pub fn disowned_seeds() -> Vec<Vec<u8>> {
    let (mut roster, file) = (Roster::default(), tempfile::NamedTempFile::new().unwrap());
    let key = RECEIPT.context.anchors().next().unwrap().key;
    roster.insert(Member { key, name: "paris".into(), role: Role::Disowned { from: Day(1) } });
    files::write_toml(file.path(), &Disowned::sign(&SIGNER, std::time::UNIX_EPOCH, 0, &roster)).unwrap();
    vec![fs::read(file.path()).unwrap()]
}
