//! What any key may ask of the directory about marks, and the list of disowned anchors that it signs.

use std::fs;
use std::sync::LazyLock;

use alibi_base::{Identity, PublicKey, codec, files};
use alibi_directory::calls::{AddMarks, GetAccounts};
use alibi_directory::marks::{Item, Note, Warrant};
use alibi_records::receipts::Day;
use alibi_records::roster::{Member, Role, Roster};
use alibi_records::{Disowned, Network};

use crate::samples::{NETWORK, RECEIPT};
use crate::values;

const CALLER: PublicKey = PublicKey([1; 32]);
const OTHER: PublicKey = PublicKey([2; 32]);

static SIGNER: LazyLock<Identity> = LazyLock::new(|| Identity::from_seed([7; 32]));

/// A warrant speaks only for its signer and its caller.
pub fn marks(input: &[u8]) -> bool {
    let Some(calls) = values::<Result<AddMarks, GetAccounts>>(input) else { return false };
    for Ok(AddMarks { warrant, .. }) | Err(GetAccounts(warrant)) in calls {
        assert_ne!(warrant.endpoint_of(&OTHER), Some(SIGNER.public()));
        assert_ne!(warrant.endpoint_of(&CALLER), Some(OTHER));
    }
    true
}

pub fn marks_seeds() -> Vec<Vec<u8>> {
    let (warrant, item) = (Warrant::new(&SIGNER, &CALLER), Item { mark: [1; 8], tag: 1, inboxes: 1 });
    let add = |note| Ok(AddMarks { warrant: warrant.clone(), account: SIGNER.public(), notes: vec![note] });
    let calls = [add(Note::Stored(item)), Err(GetAccounts(warrant.clone())), add(Note::GivenUp(item))];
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
