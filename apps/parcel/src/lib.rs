//! A *parcel*: an item or a reply, sealed for its recipients and signed inside the seal.
//!
//! ```text
//! body     an age file, sealed to a key of this parcel's own: the files' bytes, one after another
//! cover    an age file, sealed to the recipients: the message, the list of files, the body's key, and a signature
//! trailer  the cover's length and SHA-256, and a mark
//! ```
//!
//! The cover comes last, so that a parcel is written in one pass, before its recipients are known, and is addressed by
//! appending to it. The signed list has each file's hash, so knowing the body's key lets nobody change the body.
//!
//! It opens no socket, and leaves to its callers who the recipients should be.

mod cover;
mod dropped;
mod folder;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzz;
mod handing;
mod keys;
mod names;
mod open;
mod own_key;
mod pack;
mod placing;
mod sources;
mod stages;
#[cfg(test)]
mod tests;

pub use cover::{Contents, Cover, Heading, ItemHeading, ReplyHeading};
pub use dropped::Dropped;
pub use folder::{Draft, discard, ids_in, make_folder, sweep};
pub use handing::CoverKey;
pub use names::{FILES, MESSAGE, as_posted, name_as_text};
pub use open::{Parcel, Unopened, lock_in};
pub use own_key::OwnKey;
pub use pack::{Packable, pack, pack_without};
pub use placing::Renamed;
pub use sources::{EMPTY_PIPE, Sources};
pub use stages::syncing_behind;

pub const MAX_MESSAGE_BYTES: usize = 1_000_000;
/// Files and folders together.
pub const MOST_ENTRIES: usize = 100_000;
/// With the largest cover and age's own bytes, such a parcel is still a file that an inbox takes.
pub const MAX_FILES_BYTES: u64 = 7_950_000_000;
/// All the files' paths together.
const MAX_PATHS_BYTES: usize = 16 << 20;
