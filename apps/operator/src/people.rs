//! Letting reporters in, and putting people and volunteers' relays out.

use std::collections::{BTreeSet, HashSet};
use std::io;
use std::mem::discriminant;

use alibi_base::{BadInput, Identity, PublicKey};
use alibi_directory::{Admin, Order, View};
use alibi_protocol::{Contacts, Invitation};
use alibi_records::receipts::story_key;
use alibi_records::registration::Standing;
use alibi_records::roster::{Member, Role, Roster, is_called, names_key};
use alibi_records::snapshot::Entry;
use anyhow::{bail, ensure};

use crate::Session;
use crate::layout::check_persons_name;
use crate::session::{Change, find};

/// Invitations that are made together take their relays from so many draws, each of which hashes every relay.
const DRAWS: usize = 512;

/// One person may have several keys under her name. A node's name would have the node revoked along with her.
pub(crate) fn check_people(roster: &Roster, names: &[&str]) -> Result<(), BadInput> {
    let nodes: HashSet<_> = roster.nodes().map(|node| story_key(&node.name)).collect();
    let taken = names.iter().find(|name| nodes.contains(&story_key(name)));
    taken.map_or(Ok(()), |name| Err(BadInput(format!("{name:?} is the name of a node; give her another"))))
}

/// What `revoke` has done.
pub struct Revoked {
    pub members: Vec<Member>,
    /// An earlier order had revoked them.
    pub is_repeated: bool,
    /// The editors' spares that had not left their folders. Those only lose their stories, since a restore may have lost the
    /// word that one has left, and it may be the last key to some items.
    pub emptied: Vec<Member>,
    /// The spares of the same name whose editors are present.
    pub spared: Vec<Member>,
}

/// Those of these members whom `revoke` means.
fn revocable(members: Vec<Member>, who: &str) -> anyhow::Result<Vec<Member>> {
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
    /// Enrols a one-time invitation for each name. `hand_out` gets each once it is enrolled, in their order.
    pub async fn invite(
        &self,
        names: &[&str],
        mut hand_out: impl FnMut(&str, Invitation) -> io::Result<()>,
    ) -> anyhow::Result<()> {
        names.iter().copied().try_for_each(check_persons_name)?;
        let (network, view) = self.present_keys().await?;
        check_people(&view.roster, names)?;
        let draws = Vec::from_iter(names.iter().take(DRAWS).map(|_| Contacts {
            snapshot: view.number(),
            ..Contacts::sample(view.entries.values(), rand::random()).abridged()
        }));
        if let Some(contacts) = draws.iter().find(|contacts| !contacts.suffice()) {
            let (volunteers, endpoints) = (contacts.volunteers.len(), contacts.bureaus.len());
            bail!(
                "an invitation needs a volunteer's relay and an endpoint in service; there are {volunteers} and {endpoints}"
            );
        }
        for names in names.chunks(Admin::MEMBERS_AN_ORDER) {
            let invited = Vec::from_iter(names.iter().map(|&name| (name, Identity::generate())));
            let member = |(name, key): &(&str, Identity)| Member {
                key: key.public(),
                name: name.to_string(),
                role: Role::Invitation,
            };
            // Nobody has a key before it is enrolled, so the order may come at any time, and need hold up no other.
            let enrolled = invited.iter().map(member).collect();
            self.give(Order { id: rand::random(), turn: None, enrolled, removed: Vec::new() }).await?;
            for ((name, key), contacts) in invited.iter().zip(draws.iter().cycle()) {
                hand_out(name, Invitation::new(key, network.abridged(), contacts.clone()))?;
            }
        }
        Ok(())
    }

    /// Takes every member of that name out of the directory. Their circuits end, and their receipts stay.
    ///
    /// An editor who is enrolled again has two spares of one name. The name then means the earlier one.
    pub async fn revoke(&self, who: &str) -> anyhow::Result<Revoked> {
        let revoked = self.order_about(Some(who), |View { roster, .. }| {
            let earlier = || {
                let is_called = is_called(who);
                anyhow::Ok(Vec::from_iter(self.folder.revoked(roster)?.into_iter().filter(|it| is_called(&it.key, &it.name))))
            };
            let mut members = match find(roster, who) {
                Ok(found) => revocable(found, who)?,
                Err(nobody) => {
                    let members = Some(earlier()?).filter(|it| !it.is_empty()).ok_or(nobody)?;
                    let repeated = Revoked { members, is_repeated: true, emptied: Vec::new(), spared: Vec::new() };
                    return Ok((Change::default(), repeated));
                }
            };
            let has_editor = |member: &Member| member.as_spare().map(|spare| roster.get(&spare.editor).is_some());
            let is_orphaned = |member: &Member| has_editor(member) == Some(false);
            let has_orphan = members.iter().any(is_orphaned);
            let spared = Vec::from_iter(members.extract_if(.., |it| has_orphan && has_editor(it) == Some(true)));
            if let Some(Member { key, .. }) = members.iter().find(|it| has_editor(it) == Some(true) && !names_key(who, &it.key)) {
                ensure!(
                    !earlier()?.iter().any(is_orphaned),
                    BadInput(format!(
                        "the earlier spare of that name is already revoked. To revoke her present one too, run `alibi admin revoke {key}`"
                    ))
                );
            }
            let removed = Vec::from_iter(members.iter().map(|member| member.key));
            let in_her_folder = |member: &Member| {
                let mut spare = member.as_spare().filter(|it| removed.contains(&it.editor)).map(|_| member.clone())?;
                let Role::Spare { stories, is_apart: false, .. } = &mut spare.role else { return None };
                *stories = Some(Vec::new());
                Some(spare).filter(|it| !self.folder.mark_of_signed_spare(&it.key).exists())
            };
            let emptied = Vec::from_iter(roster.members().filter_map(in_her_folder));
            self.folder.note_revoked(&members)?;
            Ok((Change { enrolled: emptied.clone(), removed }, Revoked { members, is_repeated: false, emptied, spared }))
        });
        let revoked = revoked.await;
        // This retires a node's home, also if an earlier try removed the node.
        if revoked.as_ref().map_or_else(|why| why.is::<BadInput>(), |it| it.members.iter().any(|it| it.role.is_node()))
        {
            self.folder.lock()?;
        }
        revoked
    }

    /// The operator's word that the roster is right, which opens a directory that may have lost orders.
    pub async fn confirm_members(&self) -> anyhow::Result<()> {
        let (_, ledger) = self.read_and_record().await?;
        self.gather_ledgers().await?;
        let is_done = self.directory.confirm_members(ledger.turn).await?;
        ensure!(is_done, "another order came first: look at `alibi admin members`, and run this again");
        self.read_and_record().await.map(drop)
    }

    /// Bans a relay, or all the relays of an operator, by key. Revoking the key lifts the ban.
    ///
    /// A key that the directory does not know is taken for a slip, unless she says that it `is_unseen`.
    pub async fn ban(&self, key: &str, is_unseen: bool) -> anyhow::Result<PublicKey> {
        let registered = self.relays().await?;
        let relays = registered.iter().map(|(key, ..)| *key);
        let operators = self.directory.operators().await?;
        let roster = self.view().await?.roster;
        let whole = key.parse().ok().filter(|key| is_unseen || roster.get(key).is_some());
        let known = relays.chain(operators).chain(whole);
        let matching: Vec<PublicKey> =
            BTreeSet::from_iter(known.filter(|known| names_key(key, known))).into_iter().collect();
        let [key] = matching[..] else {
            return Err(BadInput(format!(
                "{key} is not the key of one relay or operator; see `alibi admin relays`. To ban one that is not \
                 there, give its whole key and --unseen"
            ))
            .into());
        };
        self.order_about(Some(&key.to_string()), |view| {
            let enrolled = view.roster.role(&key).is_some_and(|role| *role != Role::Banned);
            ensure!(!enrolled, BadInput::new("that key is one of the cooperative's own: use `revoke`"));
            Ok((Change::enrol(vec![Member { key, name: "banned".to_owned(), role: Role::Banned }]), key))
        })
        .await
    }

    pub async fn releases(&self) -> std::collections::BTreeMap<PublicKey, alibi_base::version::Release> {
        self.directory.releases(&self.node).await
    }

    /// Every node that has registered, with its entry if it is listed.
    pub async fn relays(&self) -> anyhow::Result<Vec<(PublicKey, Standing, Option<Entry>)>> {
        let (mut view, standings) = (self.view().await?, self.directory.standings().await?);
        Ok(standings.into_iter().map(|(key, standing)| (key, standing, view.entries.remove(&key))).collect())
    }
}
