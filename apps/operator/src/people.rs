//! Letting reporters and editors in, and putting them and volunteers' relays out.

use std::collections::{BTreeSet, HashSet};
use std::mem::discriminant;
use std::path::Path;

use alibi_base::{BadInput, Home, Identity, PublicKey, files};
use alibi_protocol::{Contacts, Invitation};
use alibi_records::registration::Standing;
use alibi_records::roster::{Member, Role};
use alibi_records::snapshot::Entry;
use anyhow::ensure;

use crate::Session;
use crate::folder::make_private_folder;
use crate::layout::check_name;
use crate::session::names_key;

fn check_stories(stories: &Option<Vec<String>>) -> Result<(), BadInput> {
    stories.iter().flatten().try_for_each(|story| alibi_records::receipts::check_story(story))
}

impl Session {
    /// One person may have several keys under her name. A node's name would have the node revoked along with her.
    async fn check_person(&self, name: &str) -> anyhow::Result<()> {
        check_name(name)?;
        let taken = self.view().await?.roster.nodes().any(|node| node.name == name);
        ensure!(!taken, BadInput(format!("{name:?} is the name of a node; give her another")));
        Ok(())
    }

    /// Enrols a one-time invitation for a reporter.
    pub async fn invite(&self, name: &str) -> anyhow::Result<Invitation> {
        self.check_person(name).await?;
        let contacts = Contacts::sample(self.view().await?.entries.values(), rand::random());
        let (volunteers, endpoints) = (contacts.volunteers.len(), contacts.bureaus.len());
        ensure!(
            contacts.suffice(),
            "an invitation needs a volunteer's relay and an endpoint in service; there are {volunteers} and {endpoints}"
        );
        let key = Identity::generate();
        self.enrol(vec![Member { key: key.public(), name: name.to_owned(), role: Role::Invitation }]).await?;
        Ok(Invitation::new(&key, self.folder.network.clone(), contacts))
    }

    /// Enrols an editor, and writes her home. `None` gives her every story.
    pub async fn add_editor(&self, name: &str, stories: Option<Vec<String>>, out: &Path) -> anyhow::Result<()> {
        check_stories(&stories)?;
        self.check_person(name).await?;
        make_private_folder(out)?;
        let (home, identity) = (Home::new(out), Identity::generate());
        identity.write(&home.identity_path())?;
        files::write_toml(&home.network_path(), &self.folder.network)?;
        let member = Member { key: identity.public(), name: name.to_owned(), role: Role::Editor { stories } };
        self.enrol(vec![member]).await
    }

    /// Replaces the stories that an editor may read.
    pub async fn set_stories(&self, who: &str, stories: Option<Vec<String>>) -> anyhow::Result<()> {
        check_stories(&stories)?;
        let mut editors = self.find(who).await?;
        editors.retain(|member| matches!(member.role, Role::Editor { .. }));
        ensure!(!editors.is_empty(), BadInput(format!("{who:?} is not an editor")));
        editors.iter_mut().for_each(|editor| editor.role = Role::Editor { stories: stories.clone() });
        self.enrol(editors).await
    }

    /// Takes every member of that name out of the roster. Their circuits end, and their receipts stay.
    pub async fn revoke(&self, who: &str) -> anyhow::Result<Vec<Member>> {
        let members = self.find(who).await?;
        let replica = members.iter().any(|member| matches!(member.role, Role::Log { .. }));
        ensure!(!replica, BadInput(format!("{who:?} is a log replica: use `remove-replica`")));
        let mixed = members.iter().any(|member| member.role.is_node() != members[0].role.is_node());
        ensure!(!mixed, BadInput(format!("both a person and a node are called {who:?}: give a key")));
        let kinds: HashSet<_> =
            members.iter().filter(|member| member.role.is_node()).map(|node| discriminant(&node.role)).collect();
        ensure!(kinds.len() < 2, BadInput(format!("both a landmark and an endpoint are called {who:?}: give a key")));
        self.remove(members.iter().map(|member| member.key).collect()).await?;
        members.iter().try_for_each(|member| self.folder.retire(&member.key))?;
        Ok(members)
    }

    /// Bans a relay, or all the relays of an operator, by key. Revoking the key lifts the ban.
    pub async fn ban(&self, key: &str) -> anyhow::Result<PublicKey> {
        let view = self.view().await?;
        let known = view.entries.values().flat_map(|entry| [entry.key, entry.operator]).chain(key.parse().ok());
        let matching: Vec<PublicKey> =
            BTreeSet::from_iter(known.filter(|known| names_key(key, known))).into_iter().collect();
        let [key] = matching[..] else {
            return Err(
                BadInput(format!("{key} is not the key of one relay or operator; see `alibi admin relays`")).into()
            );
        };
        let enrolled = view.roster.role(&key).is_some_and(|role| *role != Role::Banned);
        ensure!(!enrolled, BadInput::new("that key is one of the cooperative's own: use `revoke`"));
        self.enrol(vec![Member { key, name: "banned".to_owned(), role: Role::Banned }]).await?;
        Ok(key)
    }

    /// Every node that has registered, with its entry if it is listed.
    pub async fn relays(&self) -> anyhow::Result<Vec<(PublicKey, Standing, Option<Entry>)>> {
        let (mut view, standings) = (self.view().await?, self.directory.standings().await?);
        Ok(standings.into_iter().map(|(key, standing)| (key, standing, view.entries.remove(&key))).collect())
    }
}
