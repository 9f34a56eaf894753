//! What receipts show, worked out with no network: this crate has no sockets, and nothing of Raft or QUIC.
//!
//! A [`Tally`] holds rechecked receipts to a [`Question`], and gives a [`Report`]. A [`Bundle`] seals both in one file,
//! and [`verify_file`] checks that, or a plain export. Fetching receipts from the log is left to `alibi-audit`.
//! A [`Certificate`] shows the same of one item and its files, on the log's word.

mod bundle;
mod certificate;
mod contents;
#[cfg(test)]
mod known_issues;
mod offline;
mod outcome;
mod pack;
mod report;
mod standing;
mod tally;
mod times;
mod tolerance;

pub use bundle::{Bundle, Sealed};
pub use certificate::{Certificate, Certified, Listing, Uncertified, describe_facts, heed_disowned};
pub use contents::{Contents, Found, Measure};
pub use offline::{Checked, LaterPermit, Trust, verify_file, verify_with};
pub use outcome::{Assessor, Miss, Outcome};
pub use report::{Fault, Finding, NOT_SHOWN, Question, Report, describe_speeds, released_rule};
pub use tally::Tally;
use times::{describe_reach, describe_stages};
pub use times::{describe_shift, stages_of};
pub use tolerance::{Limit, Tolerance};
