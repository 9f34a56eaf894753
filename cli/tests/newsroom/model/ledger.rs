//! What a run's users have done, and what they were told of it.

use std::collections::BTreeSet;

#[derive(Default)]
pub struct Ledger {
    pub items: Vec<Posted>,
    pub replies: Vec<Written>,
    /// The two who are not revoked, with their stories.
    pub editors: Vec<(String, Vec<&'static str>)>,
    pub hired: usize,
}

#[derive(Default)]
pub struct Posted {
    pub id: String,
    pub sender: &'static str,
    pub story: &'static str,
    pub bytes: Vec<u8>,
    pub is_in_outbox: bool,
    /// In the outbox of the copy of her home.
    pub is_in_copy: bool,
    pub may_have_left: bool,
    /// Its sender was told that it is stored, and that the log has all its receipts.
    pub is_in_log: bool,
    /// The editors who have it on their disks.
    pub readers: BTreeSet<String>,
}

#[derive(Default)]
pub struct Written {
    /// It has one once it is confirmed.
    pub id: Option<String>,
    pub item: String,
    pub words: String,
    pub editor: String,
    pub reader: &'static str,
    pub story: &'static str,
    pub may_have_left: bool,
    /// A try was killed, perhaps as it was about to say that the reply is stored. The next is then a new reply.
    pub was_killed: bool,
    /// Its reader's home has shown it.
    pub has_come: bool,
    pub was_removed: bool,
    /// The sites that must not have it again.
    pub stays_away_from: Vec<usize>,
}

impl Ledger {
    pub fn item(&self, id: &str) -> &Posted {
        self.items.iter().find(|item| item.id == id).expect("it was posted")
    }

    pub fn item_mut(&mut self, id: &str) -> &mut Posted {
        self.items.iter_mut().find(|item| item.id == id).expect("it was posted")
    }

    pub fn items_of(&mut self, reporter: &str) -> impl Iterator<Item = &mut Posted> {
        self.items.iter_mut().filter(move |item| item.sender == reporter)
    }

    pub fn outbox_of(&mut self, reporter: &str) -> impl Iterator<Item = &mut Posted> {
        self.items_of(reporter).filter(|item| item.is_in_outbox)
    }

    pub fn editors_of(&self, story: &str) -> Vec<String> {
        self.editors.iter().filter(|(_, stories)| stories.contains(&story)).map(|(name, _)| name.clone()).collect()
    }

    /// The confirmed ones that her desk must keep in the stores.
    pub fn replies_kept_by(&self, editor: &str, stories: &[&str]) -> impl Iterator<Item = &Written> {
        let confirmed = self.replies.iter().filter(|reply| reply.id.is_some() && !reply.was_removed);
        confirmed.filter(move |reply| reply.editor == editor && stories.contains(&reply.story))
    }

    pub fn summary(&self) -> String {
        let fetched = self.items.iter().filter(|item| !item.readers.is_empty()).count();
        let come = self.replies.iter().filter(|reply| reply.has_come).count();
        format!("{fetched} of {} items fetched, {come} of {} replies read", self.items.len(), self.replies.len())
    }
}
