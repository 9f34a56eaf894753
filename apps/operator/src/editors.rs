//! Enrolling editors and their [spares](alibi_records::keyholders), and giving them stories.

use std::path::{Path, PathBuf};

use alibi_base::{BadInput, Home, Identity, PublicKey, files};
use alibi_records::keyholders::SPARE_FILE;
use alibi_records::receipts::{check_story, same_story};
use alibi_records::roster::{Member, Role, Roster};
use anyhow::ensure;

use crate::layout::check_persons_name;
use crate::people::check_people;
use crate::session::{Change, find};
use crate::unfinished::{Unfinished, is_unfinished, sync_folder};
use crate::{Folder, Session};

fn check_stories(stories: &Option<Vec<String>>) -> Result<(), BadInput> {
    stories.iter().flatten().try_for_each(|story| check_story(story))
}

fn spares_of<'a>(roster: &'a Roster, editor: &'a PublicKey) -> impl Iterator<Item = &'a Member> {
    roster.members().filter(|member| member.as_spare().is_some_and(|spare| spare.editor == *editor))
}

/// The spare, with these stories besides its own.
fn widened(spare: &Member, more: Option<&[String]>) -> Member {
    let mut spare = spare.clone();
    if let Role::Spare { stories, .. } = &mut spare.role {
        *stories = stories.take().zip(more).map(|(own, more)| {
            let new = more.iter().filter(|story| !own.iter().any(|it| same_story(it, story)));
            own.iter().chain(new).cloned().collect()
        });
    }
    spare
}

impl Folder {
    /// Release 0.9.0 left it for a spare that was made outside its editor's folder, which it enrolled as if it were inside.
    pub(crate) fn mark_of_signed_spare(&self, key: &PublicKey) -> PathBuf {
        self.home().path().join(format!("keys/spare-{key}"))
    }
}

impl Session {
    /// Enrols an editor and her spare, and writes her home. `None` gives her every story. Returns whether that was still to do.
    pub async fn add_editor(&self, name: &str, stories: Option<Vec<String>>, out: &Path) -> anyhow::Result<bool> {
        check_stories(&stories)?;
        check_persons_name(name)?;
        let (network, view) = self.present_keys().await?;
        check_people(&view.roster, &[name])?;
        let (home, operator) = (Home::new(out), self.folder.home().identity()?);
        let is_hers = |key: Identity| {
            view.roster
                .get(&key.public())
                .is_some_and(|it| it.name == name && it.role.stories() == Some(stories.as_deref()))
        };
        if !is_unfinished(out) && Identity::read(&home.identity_path()).is_ok_and(is_hers) {
            return Ok(sync_folder(out).map(|()| false)?);
        }
        let (unfinished, (_, ledger)) = (Unfinished::begin(out)?, self.read_and_record().await?);
        // An earlier try may have enrolled its keys, and they may have been revoked since.
        let key_at = |path: &Path| {
            let earlier = path.try_exists()?.then(|| Identity::read(path)).transpose()?;
            let is_usable =
                |it: &Identity| view.roster.get(&it.public()).is_some() || !ledger.has_changed(&it.public());
            let key = earlier.filter(is_usable).unwrap_or_else(Identity::generate);
            anyhow::Ok(key.write(path).map(|()| key.public())?)
        };
        let (key, spare) = (key_at(&home.identity_path())?, key_at(&out.join(SPARE_FILE))?);
        files::write_toml(&home.network_path(), &network)?;
        let editor = Member::editor(key, name.to_owned(), stories, &operator);
        let members = vec![Member::spare_of(&editor, spare, &operator), editor];
        self.order(|view| Ok((Change::enrol(members.clone()), check_people(&view.roster, &[name])?))).await?;
        unfinished.finish().map(|()| true)
    }

    /// Replaces the stories that an editor may read. Her spare keeps the earlier ones too, so that it can hand them over.
    ///
    /// A spare that is named itself gets these besides its own.
    pub async fn set_stories(&self, who: &str, stories: Option<Vec<String>>) -> anyhow::Result<()> {
        check_stories(&stories)?;
        let operator = self.folder.home().identity()?;
        self.order(|view| {
            let mut changed = Vec::new();
            for member in find(&view.roster, who)? {
                changed.extend(spares_of(&view.roster, &member.key).map(|spare| widened(spare, stories.as_deref())));
                match member.role {
                    Role::Editor { .. } => {
                        changed.push(Member::editor(member.key, member.name, stories.clone(), &operator))
                    }
                    Role::Spare { .. } => changed.push(widened(&member, stories.as_deref())),
                    _ => {}
                }
            }
            ensure!(!changed.is_empty(), BadInput(format!("{who:?} is not an editor")));
            Ok((Change::enrol(changed), ()))
        })
        .await
    }

    /// Makes a key an editor's spare, in the place of any that she has, and with the stories of her earlier ones.
    pub async fn sign_spare(&self, who: &str, key: PublicKey) -> anyhow::Result<Member> {
        let is_sound = key.point().is_some_and(|point| !point.is_weak());
        ensure!(is_sound, BadInput(format!("{key} is no key; `alibi desk spare` prints the command to run")));
        let (operator, (_, ledger)) = (self.folder.home().identity()?, self.read_and_record().await?);
        self.order(|view| {
            let mut editors = find(&view.roster, who)?;
            editors.retain(|member| matches!(member.role, Role::Editor { .. }));
            let [editor] = &editors[..] else {
                return Err(
                    BadInput(format!("{who:?} is not one editor; give her key, from `alibi admin members`")).into()
                );
            };
            let earlier = Vec::from_iter(spares_of(&view.roster, &editor.key));
            if let Some(&same) = earlier.iter().find(|it| it.key == key) {
                return Ok((Change::default(), same.clone()));
            }
            ensure!(view.roster.get(&key).is_none(), BadInput(format!("{key} is already somebody else's key")));
            let revoked = self.folder.revoked(&view.roster)?;
            ensure!(
                !ledger.has_changed(&key) && revoked.iter().all(|it| it.key != key),
                BadInput(format!("{key} was revoked; have her run `alibi desk spare` with a new folder"))
            );
            let hers = revoked.iter().filter(|it| it.as_spare().is_some_and(|spare| spare.editor == editor.key));
            let stories = earlier.iter().copied().chain(hers).filter_map(|it| it.role.stories());
            let mut spare = stories.fold(Member::spare_of(editor, key, &operator), |spare, more| widened(&spare, more));
            // It was made in the place where she keeps it.
            if let Role::Spare { is_apart, .. } = &mut spare.role {
                *is_apart = true;
            }
            self.folder.note_revoked(earlier.iter().copied())?;
            let removed = earlier.iter().map(|it| it.key).collect();
            Ok((Change { enrolled: vec![spare.clone()], removed }, spare))
        })
        .await
    }

    /// Signs the editors and spares whom the operator's present key has not, and returns them.
    pub async fn sign_editors(&self) -> anyhow::Result<Vec<Member>> {
        // It is the last step of a take-over, and the first that the nodes obey.
        self.gather_log_keys().await?;
        self.hand_over_vouched().await?;
        let operator = self.folder.home().identity()?;
        self.order(|view| {
            let editors = Vec::from_iter(newly_signed(&view.roster, &operator));
            Ok((Change::enrol(editors.clone()), editors))
        })
        .await
    }
}

/// Those whom a release up to 0.6.0 enrolled, or a key that was lost.
pub(crate) fn newly_signed(roster: &Roster, operator: &Identity) -> impl Iterator<Item = Member> {
    roster.members().filter_map(move |member| member.signed_by(operator).filter(|signed| signed != member))
}
