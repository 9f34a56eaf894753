//! Finding the items whose senders may have dropped them, and that [one loss](alibi_protocol::mail::custody) would lose.

use std::collections::BTreeMap;
use std::time::Duration;

use alibi_base::PublicKey;
use alibi_desk::{Bureau, Holdings};
use alibi_protocol::mail::custody::{Custody, Shortfall};
use alibi_protocol::mail::{Failure, ItemId, Shelf};
use alibi_records::keyholders::Keepers;
use alibi_records::roster::{Role, Roster};
use tokio::time::timeout;

use crate::Session;

const LISTING_TIME: Duration = Duration::from_secs(120);
/// An order has been carried out by then, and `status` looks again.
const TIME_AFTER_ORDER: Duration = Duration::from_secs(10);
const MOST_NAMED: usize = 5;

#[derive(Default)]
pub struct Shortfalls {
    /// Each after its subject.
    pub problems: Vec<(String, String)>,
    pub notes: Vec<String>,
}

impl Shortfalls {
    fn unchecked(subject: String, why: impl std::fmt::Display) -> (String, String) {
        (subject, format!("it is not known whether two keys open each item: {why}"))
    }
}

impl Session {
    /// What to tell the operator after an order about editors, their stories or their spares.
    pub async fn shortfalls(&self) -> Shortfalls {
        let find = async {
            let roster = self.view().await?.roster;
            let instances = roster.nodes().filter(|node| matches!(node.role, Role::Endpoint { .. }));
            anyhow::Ok(self.shortfalls_at(&roster, instances.map(|node| (&*node.name, node.key))).await)
        };
        timeout(TIME_AFTER_ORDER, find).await.ok().and_then(Result::ok).unwrap_or_else(|| Shortfalls {
            problems: vec![Shortfalls::unchecked("the bureaus".into(), "run `alibi status`")],
            notes: Vec::new(),
        })
    }

    /// Asks these instances, each after its bureau's name.
    pub(crate) async fn shortfalls_at(
        &self,
        roster: &Roster,
        instances: impl Iterator<Item = (&str, PublicKey)>,
    ) -> Shortfalls {
        let (mut named, replicas) = (BTreeMap::<_, Vec<_>>::new(), self.directory_group().members);
        instances.for_each(|(name, key)| named.entry(name).or_default().push(key));
        let bureau = |(name, keys): (&str, Vec<_>)| Bureau::new(name.into(), &keys, &replicas, self.node.clone());
        let (bureaus, mut found) = (Vec::from_iter(named.into_iter().map(bureau)), Shortfalls::default());
        let Ok(holdings) = timeout(LISTING_TIME, Holdings::list(&bureaus, None, &[])).await else {
            found.problems.push(Shortfalls::unchecked("the bureaus".into(), "they have not listed them in time"));
            return found;
        };
        for (name, why) in &holdings.silent {
            if *why == Failure::NotYours.into() {
                found.notes.push(format!("the items at {name} are checked once the directory runs this release"));
            } else {
                found.problems.push(Shortfalls::unchecked(format!("bureau {name}"), why));
            }
        }

        let (mut keepers, mut short) = (BTreeMap::new(), BTreeMap::<_, Vec<ItemId>>::new());
        for id in holdings.ids() {
            let parcels = holdings.custody(id);
            let story = parcels[0].parcel.label.shelf;
            let keepers =
                keepers.entry(story).or_insert_with(|| Keepers::of(roster, |it| Shelf::of_story(it) == story));
            match Shortfall::of_released(&parcels, keepers) {
                None if !parcels.iter().all(Custody::is_untold) => {}
                shortfall => short.entry((story, shortfall)).or_default().push(id),
            }
        }
        let labels = roster.members().filter_map(|member| member.role.stories()?).flatten();
        let labels = BTreeMap::from_iter(labels.map(|label| (Shelf::of_story(label), label)));
        for ((story, shortfall), ids) in short {
            let subject =
                labels.get(&story).map_or("a story that nobody has by name".into(), |it| format!("story {it:?}"));
            let named = Vec::from_iter(ids.iter().take(MOST_NAMED).map(ItemId::to_string)).join(", ");
            let items =
                format!("{} of its items ({named}{})", ids.len(), if ids.len() > MOST_NAMED { ", …" } else { "" });
            let (lack, remedy) = match shortfall {
                None => {
                    found.notes.push(format!(
                        "{subject}: whether two keys open {items} is known once an editor has fetched with this release"
                    ));
                    continue;
                }
                Some(Shortfall::NoCopy) => ("no present editor has fetched", "have one run `alibi desk fetch`"),
                Some(Shortfall::OneKey) => (
                    "only one key is shown to open",
                    "have its editors run `alibi desk fetch`, and then `alibi desk spare` or `alibi desk hand-over`",
                ),
                Some(Shortfall::NoKey) => (
                    "no key that has the story is shown to open",
                    "give it to an editor or a spare that had it, for `alibi desk fetch` or `alibi desk hand-over`",
                ),
            };
            found
                .problems
                .push((subject, format!("{lack} {items}, whose senders may have dropped their copies: {remedy}")));
        }
        found
    }
}
