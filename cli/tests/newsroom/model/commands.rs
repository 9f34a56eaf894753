//! The users' commands, each held to the ledger and to the stores' own files.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::time::{Duration, Instant};

use rand::prelude::*;
use serde_json::Value;

use super::Run;
use super::ledger::{Posted, Written};
use super::stores::{BUREAUS, Site};
use crate::{ids, noise};

impl Run {
    /// Whether a command succeeded, unless it was killed.
    fn succeeds(&self, line: &str) -> Option<bool> {
        let [out, err] = ["printed", "said"].map(|name| File::create(self.room.path(name)).unwrap());
        let mut command = self.room.network.command(&Vec::from_iter(line.split(' ')));
        let (mut child, began) = (command.stdout(out).stderr(err).spawn().unwrap(), Instant::now());
        while child.try_wait().unwrap().is_none() && began.elapsed() < self.patience {
            std::thread::sleep(Duration::from_millis(2));
        }
        let code = child.kill().and_then(|()| child.wait()).unwrap().code();
        let said = if code == Some(0) { String::new() } else { fs::read_to_string(self.room.path("said")).unwrap() };
        eprintln!("  {line}: {code:?} after {:.1?} {said:?}", began.elapsed());
        assert!(code.is_none_or(|code| code <= 2), "it has crashed");
        code.map(|code| code == 0)
    }

    /// What a command printed, unless it was killed.
    fn command(&self, line: &str) -> Option<Value> {
        let is_ok = self.succeeds(&format!("{line} --json"))?;
        let told: Value = serde_json::from_slice(&fs::read(self.room.path("printed")).unwrap()).unwrap();
        assert_eq!(told["ok"], is_ok, "{told}");
        Some(told)
    }

    pub(super) fn post(&mut self, sender: &'static str, story: &'static str, bureau: &str, size: usize) {
        let bytes = noise(self.ledger.items.len() as u64, size);
        fs::write(self.room.path("file"), &bytes).unwrap();
        let line = format!("post --home {sender} --story {story} --bureau {bureau} --later file");
        let ran = self.room.run(&line);
        let id = ran.out.trim().to_owned();
        eprintln!("  {line}: {:?} {id}", ran.code);
        if ran.code == Some(0) {
            self.ledger.items.push(Posted { id, sender, story, bytes, is_in_outbox: true, ..Posted::default() });
        }
    }

    pub(super) fn withdraw(&mut self, reporter: &str, dice: &mut StdRng) {
        if let Some(item) = self.ledger.outbox_of(reporter).choose(dice) {
            item.is_in_outbox = false;
            let line = format!("outbox --home {reporter} --remove {}", item.id);
            self.order(&line);
        }
    }

    /// This and the like return whether everyone answered the command.
    pub(super) fn tend(&mut self, reporter: &str, options: &str) -> bool {
        self.ledger.outbox_of(reporter).for_each(|item| item.may_have_left = true);
        let told = self.command(&format!("outbox --home {reporter}{options}")).filter(|told| told["ok"] == true);
        self.check_outbox(reporter);
        for shown in told.iter().flat_map(|told| told["items"].as_array().unwrap()) {
            let (id, state) = (shown["id"].as_str().unwrap(), &shown["state"]);
            let place = BUREAUS.iter().position(|name| state["bureau"] == *name).expect("every item is stored");
            let editors = self.ledger.editors_of(self.ledger.item(id).story);
            let can_be_opened =
                editors.iter().any(|editor| !self.sites[place].copies_for(&self.room, id, editor).is_empty());
            assert!(can_be_opened, "no editor could open what is called stored: {shown}");
            self.ledger.item_mut(id).is_in_log |= state["facts"]["is_count_whole"] == true;
        }
        told.is_some()
    }

    fn check_outbox(&mut self, reporter: &str) {
        let listed = BTreeSet::from_iter(ids(&self.room.succeed(&format!("outbox --home {reporter} --list"))["items"]));
        for item in self.ledger.outbox_of(reporter).filter(|item| !listed.contains(&item.id)) {
            assert!(!item.readers.is_empty(), "{} has left the outbox, and no editor has it", item.id);
            item.is_in_outbox = false;
        }
        assert_eq!(listed, self.ledger.outbox_of(reporter).map(|item| item.id.clone()).collect());
    }

    pub(super) fn fetch(&mut self, editor: usize) -> bool {
        let (name, stories) = self.ledger.editors[editor].clone();
        let is_hers =
            |item: &&Posted| self.sites.iter().any(|site| site.owes(&site.copies_for(&self.room, &item.id, &name)));
        let offered = BTreeSet::from_iter(self.ledger.items.iter().filter(is_hers).map(|item| item.id.clone()));
        let told = self.command(&format!("desk fetch --home {name} --out {name}-items"));
        let out = self.room.path(&format!("{name}-items"));
        for id in alibi_parcel::ids_in(&out, "").unwrap().iter().map(ToString::to_string) {
            let (read, item) = (|file| fs::read(out.join(&id).join(file)).unwrap(), self.ledger.item_mut(&id));
            assert!(item.may_have_left && read("files/file") == item.bytes, "{id} is not what was sent");
            assert_eq!(serde_json::from_slice::<Value>(&read("item.json")).unwrap()["sender"], item.sender);
            assert!(!item.readers.insert(name.clone()) || stories.contains(&item.story), "{id} is not of her story");
        }
        let Some(told) = told else { return false };
        for absent in told["absent"].as_array().into_iter().flatten().filter(|it| it["absence"] == "missing") {
            let item = self.ledger.item(absent["id"].as_str().unwrap());
            assert!(item.may_have_left && stories.contains(&item.story) && !item.readers.contains(&name), "{absent}");
            assert!(!offered.contains(&item.id) || told["troubles"][0].is_string(), "it is not missing: {absent}");
        }
        self.check_removals();
        if told["troubles"].as_array().is_some_and(Vec::is_empty) {
            let named = BTreeSet::from_iter([ids(&told["absent"]), ids(&told["unfetched"])].concat());
            let mut for_others = 0;
            let lacked =
                self.ledger.items.iter().filter(|it| stories.contains(&it.story) && !it.readers.contains(&name));
            for Posted { id, is_in_log, .. } in lacked.filter(|item| !named.contains(&item.id)) {
                let has_others = |site: &Site| {
                    site.copies(&self.room, "item", id).len() > site.copies_for(&self.room, id, &name).len()
                };
                let is_due = offered.contains(id) || *is_in_log && !self.sites.iter().any(has_others);
                assert!(!is_due, "she lacks {id}, and is not told: {told}");
                for_others += u64::from(*is_in_log);
            }
            assert!(Some(for_others) <= told["for_others"].as_u64(), "{told}");
            for reply in self.ledger.replies_kept_by(&name, &stories) {
                let id = reply.id.as_ref().unwrap();
                assert!(self.sites.iter().any(|site| site.has_reply(&self.room, id)), "{} is in no store", reply.words);
            }
        }
        told["troubles"].as_array().is_some_and(Vec::is_empty)
    }

    /// She may try again with a reply that was not confirmed.
    pub(super) fn reply(&mut self, editor: usize, dice: &mut StdRng) {
        let (name, stories) = self.ledger.editors[editor].clone();
        let is_due = |reply: &Written| reply.editor == name && reply.id.is_none() && stories.contains(&reply.story);
        let number =
            self.ledger.replies.iter().position(is_due).filter(|_| dice.random()).unwrap_or(self.ledger.replies.len());
        if number == self.ledger.replies.len() {
            let fetched = self.ledger.items.iter().filter(|item| item.readers.contains(&name));
            let Some(&Posted { ref id, sender: reader, story, .. }) = fetched.choose(dice) else { return };
            let (item, words, editor) = (id.clone(), format!("reply{number}"), name.clone());
            self.ledger.replies.push(Written { item, words, editor, reader, story, ..Written::default() });
        }
        let Written { item, words, story, .. } = &self.ledger.replies[number];
        let (is_allowed, outcome) =
            (stories.contains(story), self.succeeds(&format!("desk reply --home {name} {item} {words}")));
        let reply = &mut self.ledger.replies[number];
        reply.may_have_left |= is_allowed;
        reply.was_killed |= outcome.is_none();
        if outcome == Some(true) {
            // The command prints no id.
            let kept = fs::read_dir(self.room.path(&format!("{name}/data/desk/replies"))).unwrap().flatten();
            let newest = kept.max_by_key(|entry| entry.metadata().unwrap().modified().unwrap()).unwrap();
            let id = reply.id.insert(newest.file_name().into_string().unwrap());
            assert!(is_allowed && self.sites.iter().any(|site| site.has_reply(&self.room, id)), "{id} is in no store");
        }
    }

    pub(super) fn remove_reply(&mut self, place: usize, dice: &mut StdRng) {
        let (room, site) = (&self.room, &self.sites[place]);
        let stored =
            self.ledger.replies.iter_mut().filter(|it| it.id.as_ref().is_some_and(|id| site.has_reply(room, id)));
        if let Some(reply) = stored.choose(dice) {
            reply.was_removed = true;
            reply.stays_away_from.extend(site.remove_reply(room, reply.id.as_ref().unwrap()).then_some(place));
            // Stores that are wiped forget a removal, unless its editor has learned of it.
            let editor =
                self.ledger.editors.iter().position(|(name, its)| *name == reply.editor && its.contains(&reply.story));
            let words = reply.words.clone();
            if !editor.is_some_and(|editor| self.fetch(editor)) {
                self.ledger.replies.iter_mut().filter(|it| it.words == words).for_each(|it| it.stays_away_from.clear());
            }
        }
    }

    fn check_removals(&self) {
        for reply in &self.ledger.replies {
            let is_back = |place: &usize| self.sites[*place].has_reply(&self.room, reply.id.as_ref().unwrap());
            assert!(!reply.stays_away_from.iter().any(is_back), "{} was removed, and is back", reply.words);
        }
    }

    pub(super) fn collect(&mut self, reporter: &str) -> bool {
        let is_stored = |id: &String| self.sites.iter().any(|site| site.owes(&site.copies(&self.room, "reply", id)));
        let hers = Vec::from_iter(self.ledger.replies.iter().filter(|it| it.reader == reporter && it.may_have_left));
        let due = Vec::from_iter(hers.iter().filter(|reply| reply.id.as_ref().is_some_and(is_stored)));
        let told = self.command(&format!("replies --home {reporter} --accept-proved-content")).unwrap_or_default();
        let mut come = BTreeSet::new();
        for shown in told["replies"].as_array().into_iter().flatten().map(|it| &it["reply"]) {
            let reply = hers.iter().find(|it| shown["message"] == it.words).expect("it was written to her");
            assert!(shown["editor"] == reply.editor && shown["item"] == reply.item, "{shown}");
            assert!(come.insert(reply.words.clone()) || reply.was_killed, "it has come twice: {shown}");
        }
        let is_whole = told["ok"] == true && told["passed_over"][0].is_null();
        assert!(!is_whole || due.iter().all(|reply| come.contains(&reply.words)), "one has not come: {told}");
        self.ledger
            .replies
            .iter_mut()
            .filter(|reply| reply.reader == reporter)
            .for_each(|reply| reply.has_come = come.contains(&reply.words));
        // It also sends what waits.
        self.ledger.outbox_of(reporter).for_each(|item| item.may_have_left = true);
        self.check_outbox(reporter);
        is_whole
    }
}
