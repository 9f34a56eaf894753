//! An editor's desk: fetching her stories' items from every bureau, replying to their senders, and watching the log.
//!
//! No proof covers her way to a bureau, so all that takes it is sealed. The desk prints nothing: a sender's words are
//! only text, and whoever shows them must keep them so.

mod alerts;
mod app;
mod bureau;
mod certify;
mod desk;
mod entitlement;
mod fetch;
mod folder;
mod handing;
mod holdings;
mod kept;
mod keys;
mod marks;
mod memory;
mod mending;
mod missing;
mod nameless;
mod patience;
mod remote;
mod renewing;
mod reply;
mod settled;
mod signs;
mod spare;
mod stories;
mod take;
mod tray;
mod twice;
mod under_way;
mod watch;

pub use alerts::Alert;
pub use app::App;
#[doc(hidden)]
pub use app::upload::receive as receive_reply;
pub use bureau::{Bureau, Unreached};
pub use desk::{Desk, Item};
pub use fetch::{Fetched, Report, Unfetched};
pub use folder::Facts;
pub use handing::Handed;
pub use holdings::Holdings;
pub use kept::Words;
pub use marks::Mark;
pub use mending::{AtRisk, Risk};
pub use missing::{Absence, Absent};
pub use reply::{Replied, Stranded};
pub use spare::Apart;
pub use tray::{Letter, Only, Opened, Part, Query, Row, Rows, Thread, Tray};
