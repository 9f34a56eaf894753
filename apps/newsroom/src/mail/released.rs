//! Items that left the outbox under release 0.7.0, which kept no note of them. Only the records of their uploads are left.

use std::time::SystemTime;

use alibi_proof::Policy;
use alibi_protocol::mail;
use alibi_records::receipts::ItemTag;

use super::Mailbox;
use crate::transfer::record;
use alibi_client::Reporter;

pub struct Uploaded {
    pub tag: ItemTag,
    /// When its last attempt began, in milliseconds since 1970.
    pub sent_ms: u64,
    /// That of her latest item at its bureau, since its own was not kept.
    pub policy: Policy,
}

/// A file that she sent to the inbox of a bureau to which she has also posted cannot be told from an item.
pub fn uploads(reporter: &Reporter) -> anyhow::Result<Vec<Uploaded>> {
    let posted = Mailbox::of(reporter).posted_under();
    let uploaded = |(tag, kept, time): (ItemTag, record::Kept, SystemTime)| {
        let went_to = |bureau: &str| kept.bureaus.contains_key(&record::choice(mail::SERVICE, bureau));
        let policy = posted.iter().find(|(bureau, _)| went_to(bureau))?.1.clone();
        let sent_ms = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        Some(Uploaded { tag, sent_ms, policy })
    };
    Ok(record::all(&reporter.home)?.into_iter().filter_map(uploaded).collect())
}
