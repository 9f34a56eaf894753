//! Items that the log shows as delivered, and that no bureau has.
//!
//! A sender tells the log of a delivery only after a majority of the stores has the item. The desk reads the log first, and
//! then a majority of the stores. So it finds every such item, unless stores have lost it.

use std::collections::BTreeSet;

use alibi_base::PublicKey;
use alibi_log::deliveries::Delivery;
use alibi_protocol::mail::ItemId;
use alibi_records::receipts::Day;
use anyhow::anyhow;
use serde::{Deserialize, Serialize};

use crate::memory::Memory;
use crate::take::Taker;
use crate::{AtRisk, Holdings, Item, Report, Risk};

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Absent {
    pub id: ItemId,
    pub story: String,
    /// `None` if she is no longer enrolled.
    pub sender: Option<String>,
    pub sender_key: PublicKey,
    pub bureau: String,
    pub day: Day,
    pub absence: Absence,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Absence {
    /// No bureau says that it removed it.
    Missing,
    /// Its bureau has removed it on purpose, after an editor had fetched it.
    FetchedBefore,
}

/// Names the items that she lacks and that have left the stores, and those that she `had` before the listing and that
/// their bureaus have lost. A silent bureau's items stay as it last showed them.
pub(crate) async fn find(
    stock: &Holdings,
    had: impl Iterator<Item = &Item>,
    taker: &Taker,
    memory: &mut Memory,
    report: &mut Report,
) {
    memory.removed.retain(|id| !stock.has(*id));
    let mut was_removed = async |id: ItemId, bureau: &str| {
        let is_removed = memory.removed.contains(&id) || stock.was_removed(id, bureau).await?;
        memory.removed.extend(is_removed.then_some(id));
        Ok(is_removed)
    };
    let unasked = |id, why: crate::Unreached| anyhow!(why).context(format!("cannot ask what became of {id}"));
    for (&id, delivery) in memory.delivered.iter().filter(|(id, _)| !stock.has(**id) && taker.lacks(**id)) {
        let absence = if stock.silent.contains_key(&delivery.bureau) {
            memory.absent.get(&id).copied()
        } else {
            let told = was_removed(id, &delivery.bureau).await.map_err(|why| report.troubles.push(unasked(id, why)));
            told.ok().map(|is_removed| if is_removed { Absence::FetchedBefore } else { Absence::Missing })
        };
        let Delivery { sender: sender_key, story, bureau, day, .. } = delivery.clone();
        report.absent.extend(absence.map(|absence| Absent {
            id,
            story,
            sender: None,
            sender_key,
            bureau,
            day,
            absence,
        }));
    }
    let mut last_copies = BTreeSet::new();
    for &Item { id, ref story, ref bureau, .. } in had.filter(|item| !stock.has(item.id) && taker.has(item.id)) {
        let is_lost = match stock.silent.is_empty() {
            true => was_removed(id, bureau).await.map_err(|why| report.troubles.push(unasked(id, why))) == Ok(false),
            false => memory.last_copies.contains(&id),
        };
        if is_lost {
            last_copies.insert(id);
            report.at_risk.push(AtRisk { id, story: story.clone(), risk: Risk::LastCopy });
        }
    }
    if let found @ 1.. = last_copies.difference(&memory.last_copies).count() {
        report.troubles.push(anyhow!("the bureaus have lost {found} of the items that you have"));
    }
    memory.last_copies = last_copies;
}
