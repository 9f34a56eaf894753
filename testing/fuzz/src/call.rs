//! The calls and replies that the `calls` target reads.

use alibi_log::calls::{Page, Read, Retain, Retained, Submit};
use serde::{Deserialize, Serialize};

/// What calls carry among the cooperative's nodes, the operator and editors.
#[derive(Serialize, Deserialize)]
pub enum Call {
    Submit(Submit),
    Checkpoint(String),
    Read(Read),
    Page(Page),
    Retain(Retain),
    Retained(Retained),
    LogStatus(alibi_log::Status),
    ReplicaStatus(alibi_replica::Status),
    Survey(Vec<alibi_protocol::advice::Timing>),
    Registers(Box<alibi_records::witness::Reading>),
}
