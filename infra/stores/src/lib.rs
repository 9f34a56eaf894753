//! Folders and S3 buckets, as the files that list them have it, for the inbox and the log's archive.
//!
//! What is kept in a store, and in how many, is left to those.

mod answers;
mod bucket;
mod failure;
mod remains;
mod store;
mod trust;

use std::path::Path;

use alibi_base::{BadInput, files};
pub use bucket::{Bucket, Caller, S3};
pub use failure::Failure;
use serde::de::DeserializeOwned;
pub use store::Ground;
pub use store::{Store, version_of};

/// Reads a file that lists stores. The parser's whole message would quote a line, which may hold a secret key.
pub fn read_list<T: DeserializeOwned>(list: &Path) -> Result<T, BadInput> {
    toml::from_str(&files::read_text(list)?).map_err(|why| files::blame(list, why.message()))
}
