//! Letting reporters and editors in, and putting them and volunteers' relays out.

use std::collections::{BTreeSet, HashSet};
use std::mem::discriminant;
use std::path::Path;

use alibi_base::{BadInput, Home, Identity, PublicKey, files};
use alibi_directory::Order;
use alibi_protocol::{Contacts, Invitation};
use alibi_records::registration::Standing;
use alibi_records::roster::{Member, Role, Roster};
use alibi_records::snapshot::Entry;
use anyhow::ensure;

use crate::Session;
use crate::layout::check_name;
use crate::session::{Change, find, names_key};
use crate::unfinished::Unfinished;

fn check_stories(stories: &Option<Vec<String>>) -> Result<(), BadInput> {
    stories.iter().flatten().try_for_each(|story| alibi_records::receipts::check_story(story))
}

/// One person may have several keys under her name. A node's name would have the node revoked along with her.
fn check_person(roster: &Roster, name: &str) -> anyhow::Result<()> {
    let taken = roster.nodes().any(|node| node.name == name);
    ensure!(!taken, BadInput(format!("{name:?} is the name of a node; give her another")));
    Ok(())
}

/// Those whom `revoke` means.
fn revocable(roster: &Roster, who: &str) -> anyhow::Result<Vec<Member>> {
    let members = find(roster, who)?;
    let replica = members.iter().any(|member| matches!(member.role, Role::Log { .. }));
    ensure!(!replica, BadInput(format!("{who:?} is a log replica: use `remove-replica`")));
    let mixed = members.iter().any(|member| member.role.is_node() != members[0].role.is_node());
    ensure!(!mixed, BadInput(format!("both a person and a node are called {who:?}: give a key")));
    let kinds: HashSet<_> =
        members.iter().filter(|member| member.role.is_node()).map(|node| discriminant(&node.role)).collect();
    ensure!(kinds.len() < 2, BadInput(format!("both a landmark and an endpoint are called {who:?}: give a key")));
    Ok(members)
}

impl Session {
    /// Enrols a one-time invitation for a reporter.
    pub async fn invite(&self, name: &str) -> anyhow::Result<Invitation> {
        check_name(name)?;
        let (network, view) = self.present_keys().await?;
        check_person(&view.roster, name)?;
        let contacts = Contacts::sample(view.entries.values(), rand::random());
        let (volunteers, endpoints) = (contacts.volunteers.len(), contacts.bureaus.len());
        ensure!(
            contacts.suffice(),
            "an invitation needs a volunteer's relay and an endpoint in service; there are {volunteers} and {endpoints}"
        );
        let key = Identity::generate();
        // Nobody has the key unless this returns, so the order may come at any time, and need hold up no other.
        let enrolled = vec![Member { key: key.public(), name: name.to_owned(), role: Role::Invitation }];
        self.give(Order { id: rand::random(), turn: None, enrolled, removed: Vec::new() }).await?;
        Ok(Invitation::new(&key, network, contacts))
    }

    /// Enrols an editor, and writes her home. `None` gives her every story.
    pub async fn add_editor(&self, name: &str, stories: Option<Vec<String>>, out: &Path) -> anyhow::Result<()> {
        check_stories(&stories)?;
        check_name(name)?;
        let (network, view) = self.present_keys().await?;
        check_person(&view.roster, name)?;
        let (unfinished, home) = (Unfinished::begin(out)?, Home::new(out));
        // An earlier try may have enrolled its key.
        let identity = home.identity().unwrap_or_else(|_| Identity::generate());
        identity.write(&home.identity_path())?;
        files::write_toml(&home.network_path(), &network)?;
        let member = Member::editor(identity.public(), name.to_owned(), stories, &self.folder.home().identity()?);
        self.order(|view| check_person(&view.roster, name).map(|()| (Change::enrol(vec![member.clone()]), ()))).await?;
        unfinished.finish()
    }

    /// Replaces the stories that an editor may read.
    pub async fn set_stories(&self, who: &str, stories: Option<Vec<String>>) -> anyhow::Result<()> {
        check_stories(&stories)?;
        let operator = self.folder.home().identity()?;
        self.order(|view| {
            let mut editors = find(&view.roster, who)?;
            editors.retain(|member| matches!(member.role, Role::Editor { .. }));
            ensure!(!editors.is_empty(), BadInput(format!("{who:?} is not an editor")));
            let with_stories = |editor: Member| Member::editor(editor.key, editor.name, stories.clone(), &operator);
            Ok((Change::enrol(editors.into_iter().map(with_stories).collect()), ()))
        })
        .await
    }

    /// Signs the keys of the editors whom a release up to 0.6.0 enrolled, and returns those editors.
    pub async fn sign_editors(&self) -> anyhow::Result<Vec<Member>> {
        let operator = self.folder.home().identity()?;
        let signed = |member: &Member| match &member.role {
            Role::Editor { stories, .. } if member.is_unsigned_editor() => {
                Some(Member::editor(member.key, member.name.clone(), stories.clone(), &operator))
            }
            _ => None,
        };
        self.order(|view| {
            let editors = Vec::from_iter(view.roster.members().filter_map(signed));
            Ok((Change::enrol(editors.clone()), editors))
        })
        .await
    }

    /// Takes every member of that name out of the roster. Their circuits end, and their receipts stay.
    pub async fn revoke(&self, who: &str) -> anyhow::Result<Vec<Member>> {
        let revoked = self.order(|view| {
            let members = revocable(&view.roster, who)?;
            Ok((Change::remove(members.iter().map(|member| member.key).collect()), members))
        });
        let revoked = revoked.await;
        // This retires a node's home, also if an earlier try removed the node.
        if revoked.as_ref().map_or_else(|why| why.is::<BadInput>(), |members| members[0].role.is_node()) {
            self.folder.lock()?;
        }
        revoked
    }

    /// The operator's word that the roster is right, which opens a directory that may have lost orders.
    pub async fn confirm_members(&self) -> anyhow::Result<()> {
        let (_, ledger) = self.read_and_record().await?;
        let is_done = self.directory.confirm_members(ledger.turn).await?;
        ensure!(is_done, "another order came first: look at `alibi admin members`, and run this again");
        self.read_and_record().await.map(drop)
    }

    /// Bans a relay, or all the relays of an operator, by key. Revoking the key lifts the ban.
    pub async fn ban(&self, key: &str) -> anyhow::Result<PublicKey> {
        let registered = self.relays().await?;
        let relays = registered.iter().map(|(key, ..)| *key);
        let operators = self.directory.operators().await?;
        let known = relays.chain(operators).chain(key.parse().ok());
        let matching: Vec<PublicKey> =
            BTreeSet::from_iter(known.filter(|known| names_key(key, known))).into_iter().collect();
        let [key] = matching[..] else {
            return Err(
                BadInput(format!("{key} is not the key of one relay or operator; see `alibi admin relays`")).into()
            );
        };
        self.order(|view| {
            let enrolled = view.roster.role(&key).is_some_and(|role| *role != Role::Banned);
            ensure!(!enrolled, BadInput::new("that key is one of the cooperative's own: use `revoke`"));
            Ok((Change::enrol(vec![Member { key, name: "banned".to_owned(), role: Role::Banned }]), key))
        })
        .await
    }

    /// Every node that has registered, with its entry if it is listed.
    pub async fn relays(&self) -> anyhow::Result<Vec<(PublicKey, Standing, Option<Entry>)>> {
        let (mut view, standings) = (self.view().await?, self.directory.standings().await?);
        Ok(standings.into_iter().map(|(key, standing)| (key, standing, view.entries.remove(&key))).collect())
    }
}
