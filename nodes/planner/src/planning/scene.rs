//! A request under one outlook, and the forecast for any three relays.

use std::cell::OnceCell;
use std::rc::Rc;
use std::sync::Arc;

use super::setting::Setting;
use crate::map::{Node, Outlook, Ticks, Toward};
use alibi_protocol::advice::{RelayId, may_share_circuit};

/// Times are in ticks.
pub(super) struct Scene<'a> {
    pub setting: &'a Setting<'a>,
    pub toward: Toward,
    pub first: First,
    /// The RTT from the endpoint to each place.
    pub last: &'a [Ticks],
    after_middle: OnceCell<Arc<[Ticks]>>,
}

/// The RTT from the client to each place. Clones share what follows from it, which is the same for every endpoint.
#[derive(Clone)]
pub(super) struct First {
    links: Rc<[Ticks]>,
    /// The least time to each place, by way of a volunteer as the entry.
    pub before_middle: Rc<OnceCell<Vec<Ticks>>>,
}

impl First {
    pub fn new(links: Vec<Ticks>) -> Self {
        Self { links: links.into(), before_middle: Rc::default() }
    }
}

impl std::ops::Deref for First {
    type Target = [Ticks];

    fn deref(&self) -> &[Ticks] {
        &self.links
    }
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Forecast<'a> {
    pub hops: [&'a Node; 3],
    pub rtt: i32,
    /// The least of any stage, after each is weighed by its own jitter.
    pub weighed_slack: i32,
}

impl<'a> Scene<'a> {
    pub fn new(setting: &'a Setting<'a>, outlook: Outlook) -> Self {
        Self::from(setting, outlook, setting.first_links(outlook))
    }

    pub fn from(setting: &'a Setting<'a>, outlook: Outlook, first: First) -> Self {
        let endpoint = setting.endpoint.place;
        let toward = Toward { endpoint, traffic: setting.traffic, outlook };
        Self { setting, toward, first, last: setting.map.places.row(endpoint, outlook), after_middle: OnceCell::new() }
    }

    /// The same scene, were the client's links these.
    pub fn with_first(&self, first: First) -> Self {
        Self { first, after_middle: self.after_middle.clone(), ..*self }
    }

    pub fn after_middle(&self) -> &[Ticks] {
        self.after_middle.get_or_init(|| self.setting.map.after_middle(self.toward))
    }

    pub fn row(&self, place: usize) -> &'a [Ticks] {
        self.setting.map.places.row(place, self.toward.outlook)
    }

    /// The RTT from the client, or from the endpoint, to each place.
    pub fn outer_links(&self, end: usize) -> &[Ticks] {
        if end == 0 { &self.first } else { self.last }
    }

    pub fn delay(&self, node: &Node) -> i32 {
        node.delay(self.toward.traffic).into()
    }

    /// The one rule for which circuits are worth offering. Searching and drawing only find them quickly.
    pub fn forecast(&self, hops: [&'a Node; 3]) -> Option<Forecast<'a>> {
        let (setting, [entry, middle, exit]) = (self.setting, hops);
        let stopped = setting.request.shunned.contains(&RelayId::of_circuit(&hops.map(Node::id)));
        if stopped || !setting.may_enter(entry) || !may_share_circuit(&hops.map(|node| &node.entry)) {
            return None;
        }
        let link =
            |link: Ticks, relays: &[&Node]| i32::from(link) + relays.iter().map(|it| self.delay(it)).sum::<i32>();
        let inner = |end: &Node| link(self.row(middle.place)[end.place], &[middle, end]);
        let parts =
            [link(self.first[entry.place], &[entry]) + inner(entry), inner(exit), link(self.last[exit.place], &[exit])];
        let landmarks = [middle, exit].map(|node| node.entry.is_anchor().then_some(node));
        let weighed_slack = setting.stages(landmarks).map(|stages| stages.weighed_slack(parts)).max()?;
        Some(Forecast { hops, rtt: parts.iter().sum(), weighed_slack })
    }
}

impl Forecast<'_> {
    pub fn ids(&self) -> [RelayId; 3] {
        self.hops.map(Node::id)
    }

    /// In any order, as a session counts them.
    pub fn has_relays_of(&self, other: &Self) -> bool {
        self.ids().iter().all(|id| other.ids().contains(id))
    }
}

pub(super) fn apart(one: &Node, other: &Node) -> bool {
    may_share_circuit(&[&one.entry, &other.entry])
}
