//! Her record of what she sent, as the page shows it.

use alibi_client::Reporter;
use alibi_newsroom::disownings;
use alibi_newsroom::mail::{Item, Listing, Record, Recorded, Slip};
use alibi_protocol::mail::ItemId;
use alibi_records::item::Listed;
use anyhow::Context;
use serde::Serialize;

use crate::view::{Posted, shortened};

/// The page shows so many at first, and so many more each time that she asks.
pub const ROWS: usize = 20;

#[derive(Clone, Default, PartialEq, Serialize)]
pub struct Shown {
    is_kept: bool,
    items: usize,
    newest: Vec<Sent>,
}

#[derive(Clone, PartialEq, Serialize)]
struct Sent {
    item: Posted,
    has_certificate: bool,
    may_get_one: bool,
    #[serde(skip)]
    read: (Slip, Item),
}

#[derive(Serialize)]
pub struct Opened {
    message: String,
    files: Vec<Listed>,
    /// What `alibi verify` prints, or why it fails.
    certificate: Option<Result<String, String>>,
}

impl Shown {
    /// It opens no seal again that it opened for this one. It also returns the items that cannot be read, each with why.
    pub fn renewed(
        self,
        reporter: &Reporter,
        rows: usize,
        outbox: &Listing,
    ) -> anyhow::Result<(Self, Vec<(ItemId, String)>)> {
        let (record, mut newest, mut unreadable) = (Record::of(reporter), Vec::new(), Vec::new());
        let slips = record.slips()?;
        // The page shows every item of her outbox, however old.
        let is_kept = |slip: &Slip| outbox.kept.iter().chain(&outbox.items).any(|item| item.id == slip.id);
        let shown = Vec::from_iter(slips.iter().enumerate().filter(|(row, slip)| *row < rows || is_kept(slip)));
        for &(_, slip) in &shown {
            let known = self.newest.iter().find(|sent| sent.read.0 == *slip);
            let known = known.map(|sent| Ok((sent.read.1.clone(), sent.item.opening.clone(), sent.has_certificate)));
            let summary = |it: Recorded| (it.item.clone(), shortened(it.message.clone()), it.certificate().is_some());
            match known.unwrap_or_else(|| record.open(slip).map(summary)) {
                Ok((item, opening, has_certificate)) => newest.push(Sent {
                    item: Posted::of(&item, opening, outbox.disowned.as_ref()),
                    has_certificate,
                    may_get_one: slip.is_open(),
                    read: (slip.clone(), item),
                }),
                // Its certificate may just have come, and given it another name.
                Err(why) if record.slips()?.contains(slip) => unreadable.push((slip.id, format!("{why:#}"))),
                Err(_) => {}
            }
        }
        let items = newest.len() + slips.len() - shown.len();
        Ok((Self { is_kept: record.is_kept(), items, newest }, unreadable))
    }
}

pub fn find(reporter: &Reporter, id: ItemId) -> anyhow::Result<Recorded> {
    let record = Record::of(reporter);
    record.open(record.slips()?.iter().find(|slip| slip.id == id).context("it is no longer in your record")?)
}

pub fn open(reporter: &Reporter, id: ItemId) -> anyhow::Result<Opened> {
    let (recorded, disowned) = (find(reporter, id)?, disownings::known(reporter)?);
    let certificate = recorded.certificate().map(|certificate| {
        certificate.check(&reporter.network, disowned.as_ref()).map(|it| it.to_string()).map_err(|why| why.to_string())
    });
    let files = recorded.listing().files.iter().skip(1).cloned().collect();
    Ok(Opened { message: recorded.message, files, certificate })
}
