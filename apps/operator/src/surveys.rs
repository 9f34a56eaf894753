//! The operator's word on anchors: where they are, whether they are steady, and that one was not to be trusted.
//!
//! A copy of an anchor's home has its key, so that does not tell which machine the operator has checked. Her word is
//! therefore taken only for a machine that answers at an address which she gave herself. It passes from one machine to
//! another only if she gives the address again, and then only her word on the place does.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use alibi_base::{BadInput, Home, Peer, PublicKey, files};
use alibi_directory::Order;
use alibi_directory::surveys::{Anchor, Boot, Host, Likeness, Run, Surveys};
use alibi_proof::{Disc, Point};
use alibi_records::Disowned;
use alibi_records::receipts::Day;
use alibi_records::roster::{Member, Role, Roster, names_key};
use alibi_records::snapshot::CircuitKey;
use anyhow::{Context, bail, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::session::{Change, UNREAD, find};
use crate::status::landmarks::circuit_keys;
use crate::{Folder, Session};

/// An anchor that has just been started takes a moment to reach the directory.
const START_TIME: Duration = Duration::from_secs(8);
const PAUSE: Duration = Duration::from_millis(200);
/// In her folder: the addresses that she has given since she wrote the anchors' layouts, and the hosts that she last
/// surveyed, which a restored directory may have forgotten.
const ADDRESSES: &str = "addresses.toml";
const HOSTS: &str = "machines.toml";

/// What a survey changes. What is left out stays as it was.
#[derive(Default)]
pub struct Resurvey {
    pub place: Option<Point>,
    pub radius_m: Option<u32>,
    pub steady: Option<bool>,
    /// The machines whose places she has checked. An anchor that answers at one has that address from now on.
    pub at: Vec<SocketAddr>,
}

/// What became of one anchor.
pub struct Surveyed {
    pub member: Member,
    /// Where the machine answered that her word is about. `None` if it is not running, or she only withdrew her word.
    pub running_at: Option<SocketAddr>,
    /// Whether its trial stopped it.
    pub is_stopped: bool,
    /// Its home, if a new place was written there.
    pub moved_home: Option<Home>,
    /// Whether a survey names its latest boot.
    pub is_surveyed: bool,
    /// Why it carries no payload, if it is not steady.
    pub advice: Option<String>,
}

/// What answers under an anchor's key.
#[derive(Clone, Copy, PartialEq)]
enum Found {
    Running(SocketAddr, Boot, Likeness),
    /// A run that the directory has yet to hear from.
    Starting,
    Nothing,
}

impl Found {
    fn address(self) -> Option<SocketAddr> {
        if let Self::Running(address, ..) = self { Some(address) } else { None }
    }
}

impl Folder {
    fn by_anchor<T: DeserializeOwned>(&self, file: &str) -> anyhow::Result<BTreeMap<PublicKey, T>> {
        let path = self.home().path().join(file);
        Ok(if path.try_exists()? { files::read_toml(&path)? } else { BTreeMap::new() })
    }

    fn note_by_anchor<T: Serialize + DeserializeOwned>(
        &self,
        file: &str,
        new: Vec<(PublicKey, T)>,
    ) -> anyhow::Result<()> {
        if !new.is_empty() {
            let mut all = self.by_anchor(file)?;
            all.extend(new);
            files::write_toml(&self.home().path().join(file), &all)?;
        }
        Ok(())
    }

    /// Refuses an order that would leave the false proofs standing, while she takes them to have failed.
    fn check_disowning(&self, roster: &Roster, who: &str, key: &PublicKey, from: Day) -> anyhow::Result<()> {
        let (role, today) = (roster.role(key), Day::of(SystemTime::now()));
        // A correction may lift it from every receipt, and today's may be saved tomorrow.
        let ahead = if matches!(role, Some(Role::Disowned { .. })) { 2 } else { 0 };
        ensure!(
            from.0.saturating_sub(today.0) <= ahead,
            BadInput(format!("--from {from} is in the future, so it would fail no receipt; today is {today} in UTC"))
        );
        if names_key(who, key) {
            return Ok(());
        }
        // Nothing keeps a revoked anchor's name, and its successor or forerunner often has the same.
        let (mut homes, mut revoked) = (self.hosts().with_keys()?, self.orders()?.gone);
        for home in self.retired()? {
            if let Some(old) = home.path().file_name().and_then(|name| name.to_str()?.parse().ok()) {
                revoked.insert(old);
                homes.push((old, home));
            }
        }
        let mut others = Vec::new();
        for old in revoked.iter().filter(|old| roster.get(old).is_none()) {
            // Only its home can show that a node was no anchor.
            let settings = homes.iter().find(|(its, _)| its == old).map(|(_, home)| home.config_path());
            match settings.map(|path| anchors_address(&path)).transpose()? {
                Some(Some(address)) => others.push(format!("{old} for the one that was at {address}")),
                Some(None) => {}
                None => others.push(format!("{old} for a node of which this folder has no home")),
            }
        }
        ensure!(
            others.is_empty(),
            BadInput(format!(
                "a revoked anchor may have been called {who:?} too, so give a key: {key:?} for the one that the directory lists, or {}",
                others.join(", or ")
            ))
        );
        Ok(())
    }
}

/// Where the node with these settings listens, if it is an anchor.
fn anchors_address(settings: &Path) -> anyhow::Result<Option<SocketAddr>> {
    #[derive(Deserialize)]
    struct Settings {
        listen: Option<SocketAddr>,
        position: Option<Point>,
    }
    let settings: Option<Settings> = settings.try_exists()?.then(|| files::read_toml(settings)).transpose()?;
    Ok(settings.and_then(|it| it.position.and(it.listen)))
}

impl Session {
    /// Records her word on the anchor that is called `who`, or on all. A word [on the place](Resurvey::states_place) is a
    /// survey of the boot that is running, and lifts any stop.
    ///
    /// An anchor that is not running is left alone, unless its survey changes. The new survey then names no boot.
    pub async fn resurvey(&self, who: Option<&str>, change: &Resurvey) -> anyhow::Result<Vec<Surveyed>> {
        let folder = self.folder.lock()?;
        let started = Instant::now();
        let all = loop {
            let (view, ledger) = self.read_and_record().await?;
            let surveys = self.directory.surveys().await.context(UNREAD)?;
            let members = anchors(&view.roster, who)?;
            let (found, is_withdrawal) = if change.steady == Some(false) && !change.states_place() {
                (vec![Found::Nothing; members.len()], true)
            } else {
                ensure!(who.is_none() || members.len() == 1, several(&members, &surveys));
                (self.find_running(&members, &surveys, &change.at).await?, false)
            };
            let silent = change.at.iter().find(|address| found.iter().all(|it| it.address() != Some(**address)));
            let may_come = silent.is_some()
                || found.contains(&Found::Starting)
                || change.place.is_none() && found.contains(&Found::Nothing);
            if is_withdrawal || !may_come || started.elapsed() > START_TIME {
                if let Some(address) = silent {
                    bail!("no such anchor runs at {address} and reaches the directory: start it first");
                }
                let changed = |(member, found)| Ok((change.applied_to(member, found, &surveys)?, found));
                let all: Vec<_> = members.into_iter().zip(found).map(changed).collect::<anyhow::Result<_>>()?;
                if self.give_word(&all, change, &surveys, ledger.turn).await? {
                    break all;
                }
            }
            tokio::time::sleep(PAUSE.mul_f64(rand::random())).await;
        };
        folder.settle()?;
        let running = all.iter().filter_map(|(member, found)| found.address().and(Some(member)));
        // The order stands, whatever comes of the wait.
        let tried = tokio::time::timeout(START_TIME, self.await_trials(running.collect())).await;
        let surveys = tried.ok().and_then(Result::ok).unwrap_or_default();
        let surveyed = |(member, found): (Member, Found)| {
            let moved = change.place.zip(folder.find_home(&member.key)?);
            Ok(Surveyed {
                running_at: found.address(),
                is_stopped: surveys.get(&member.key).is_some_and(|it| it.stopped_by.is_some()),
                moved_home: moved.map(|(place, home)| write_position(home, &member.role, place)).transpose()?,
                is_surveyed: is_surveyed(&surveys, &member.key),
                advice: why_unsteady(&member, &surveys),
                member,
            })
        };
        all.into_iter().map(surveyed).collect()
    }

    /// Returns whether the order was carried out.
    async fn give_word(
        &self,
        all: &[(Member, Found)],
        change: &Resurvey,
        surveys: &Surveys,
        turn: u64,
    ) -> anyhow::Result<bool> {
        let (mut enrolled, mut boots, mut addresses) = (Vec::new(), Vec::new(), Vec::new());
        for (member, found) in all {
            // A machine that has been steady since it booted is still where that boot was surveyed.
            let has_survey = |boot| {
                is_surveyed(surveys, &member.key) && surveys.get(&member.key).and_then(Anchor::boot) == Some(boot)
            };
            match *found {
                Found::Running(address, boot, _) if change.states_place() || has_survey(boot) => {
                    boots.push((member.key, boot));
                    addresses.extend(change.at.contains(&address).then_some((member.key, address)));
                }
                _ if change.is_bare() => continue,
                _ => {}
            }
            enrolled.push(member.clone());
        }
        ensure!(!enrolled.is_empty(), "no such anchor is running and reaches the directory: start it first");
        let hosts = Vec::from_iter(boots.iter().filter_map(|(key, boot)| Some((*key, boot.host()?))));
        let order = Order { id: rand::random(), turn: Some(turn), enrolled, removed: Vec::new() };
        let is_done = self.give_with(order, boots).await?;
        if is_done {
            self.folder.note_by_anchor(ADDRESSES, addresses)?;
            self.folder.note_by_anchor(HOSTS, hosts)?;
        }
        Ok(is_done)
    }

    /// Revokes an anchor, and has audits fail what rests on it from a day on.
    ///
    /// One that was revoked earlier goes by its whole key. One that was disowned earlier gets the new day.
    /// Also returns where the signed list of all that are disowned was written.
    pub async fn disown(&self, who: &str, from: Day) -> anyhow::Result<(Member, PathBuf)> {
        let disowned = self.order_about(Some(who), |view| {
            let was_anchor = |it: &&Member| it.role.surveyed().is_some() || matches!(it.role, Role::Disowned { .. });
            let named = view.roster.members().filter(was_anchor).filter(|it| it.name == who || names_key(who, &it.key));
            let revoked: Option<PublicKey> = who.parse().ok().filter(|key| view.roster.get(key).is_none());
            if let Some(key) = revoked
                && !self.folder.orders()?.gone.contains(&key)
                && !self.folder.home().path().join("retired").join(key.to_string()).try_exists()?
            {
                return Err(BadInput(format!(
                    "your folder knows of no node that had the key {key}: compare it with the names in retired/, or use the \
                     folder that revoked it"
                ))
                .into());
            }
            let keys = named.map(|it| (it.key, &*it.name)).chain(revoked.map(|key| (key, "a revoked anchor")));
            let members = Vec::from_iter(keys.map(|(key, name)| Member {
                key,
                name: name.into(),
                role: Role::Disowned { from },
            }));
            match members.len() {
                1 => {
                    self.folder.check_disowning(&view.roster, who, &members[0].key, from)?;
                    Ok((Change::enrol(members.clone()), members[0].clone()))
                }
                0 => {
                    Err(BadInput(format!("no anchor is called {who:?}; for one that was revoked, give its whole key"))
                        .into())
                }
                _ => Err(BadInput(format!("several anchors are or were called {who:?}: give the key of one")).into()),
            }
        });
        let disowned = disowned.await?;
        // This retires its home.
        let folder = self.folder.lock()?;
        let path = Disowned::path_beside(&folder.home().network_path());
        let list = self
            .directory
            .disowned()
            .await
            .context("it is disowned, but no list was written: run the command again")?;
        files::write_toml(&path, &list)?;
        Ok((disowned, path))
    }

    /// Waits until each is listed as it was surveyed, or cannot be.
    async fn await_trials(&self, members: Vec<&Member>) -> anyhow::Result<Surveys> {
        loop {
            let (surveys, view) = (self.directory.surveys().await?, self.view().await?);
            let is_settled = |Member { key, .. }: &&Member| {
                let listed = view.anchors.get(key).map(|entry| (entry.surveyed(), entry.is_steady()));
                let stated = surveys.stated_place(key).ok();
                listed == stated.as_ref().map(|place| (Some(place.disc), surveys.is_steady(key)))
                    && surveys.place(key).ok() == stated
            };
            if members.iter().all(is_settled) {
                return Ok(surveys);
            }
            tokio::time::sleep(PAUSE).await;
        }
    }

    /// Challenges each at the addresses that the operator gave, and at the last two from which it registered.
    async fn find_running(
        &self,
        members: &[Member],
        surveys: &Surveys,
        at: &[SocketAddr],
    ) -> anyhow::Result<Vec<Found>> {
        let (hosts, homes) = (self.folder.by_anchor::<Host>(HOSTS)?, self.folder.hosts().with_keys()?);
        let runs_of = |key| surveys.get(key).into_iter().flat_map(|it| [it.run, it.earlier_run]).flatten();
        let (mut named, mut peers) = (self.folder.by_anchor(ADDRESSES)?, BTreeSet::new());
        for Member { key, role, .. } in members {
            let own = homes.iter().filter(|(own, _)| own == key).filter_map(|(_, home)| address_in(home, role));
            let own = Vec::from_iter(own);
            // Of several homes, any may be a copy's.
            if let [address] = own[..] {
                named.entry(*key).or_insert(address);
            }
            let given = named.get(key).into_iter().chain(at).chain(&own).copied();
            peers.extend(runs_of(key).map(|run| run.address).chain(given).map(|address| Peer { key: *key, address }));
        }
        let (own, asked) = (self.node.peer().address.ip(), Vec::from_iter(peers.iter().copied()));
        let answers = tokio::task::spawn_blocking(move || circuit_keys(own, &asked)).await??;
        let mut all = Vec::new();
        for Member { key, name, .. } in members {
            let own = peers.iter().zip(&answers).filter(|(peer, _)| peer.key == *key);
            let heard = Vec::from_iter(own.filter_map(|(peer, &answer)| Some((peer.address, answer?))));
            let given = heard.iter().map(|(address, _)| address).find(|it| at.contains(it)).or(named.get(key));
            let likeness = |boot: Boot, address| match (surveys.likeness(key, boot, address), hosts.get(key)) {
                (sure @ (Likeness::Same | Likeness::Other), _) => sure,
                _ if given != named.get(key) => Likeness::Other,
                (_, Some(host)) if boot.host() != Some(*host) => Likeness::Other,
                (_, Some(_)) => Likeness::SameAsRestored,
                (likeness, None) => likeness,
            };
            all.push(found(name, given.copied(), &Vec::from_iter(runs_of(key)), &heard, likeness)?);
        }
        Ok(all)
    }
}

/// Takes the address that the operator gave for an anchor, its runs, and the circuit key that answered at each address.
/// A run that answers with its own key is in the boot that it declared.
fn found(
    name: &str,
    given: Option<SocketAddr>,
    runs: &[Run],
    heard: &[(SocketAddr, CircuitKey)],
    likeness: impl Fn(Boot, SocketAddr) -> Likeness,
) -> anyhow::Result<Found> {
    let Some((one, key)) = heard.first() else { return Ok(Found::Nothing) };
    if let Some((other, _)) = heard.iter().find(|(_, its_key)| its_key != key) {
        bail!("two machines run under the key of {name}, at {one} and {other}: stop the one that you did not survey");
    }
    let Some(address) = given.filter(|address| heard.contains(&(*address, *key))) else {
        let known =
            given.map_or("your folder has no address for it".into(), |it| format!("not at {it}, which you gave"));
        bail!(
            "{name} answers at {one}, but {known}, so that may be a copy of it. Nothing was recorded. \
             If you have checked the place of the machine at {one}, repeat this with `--at {one}`"
        );
    };
    let declared = runs.iter().find(|run| run.circuit_key == *key).and_then(|run| Some((run.declared?.0, run.address)));
    Ok(declared.map_or(Found::Starting, |(boot, from)| Found::Running(address, boot, likeness(boot, from))))
}

fn is_surveyed(surveys: &Surveys, anchor: &PublicKey) -> bool {
    surveys.stated_place(anchor).is_ok_and(|place| !place.is_proved)
}

fn address_in(home: &Home, role: &Role) -> Option<SocketAddr> {
    if matches!(role, Role::Landmark { .. }) {
        home.config().ok().map(|config: alibi_relay::Config| config.listen)
    } else {
        home.config().ok().map(|config: alibi_endpoint::Config| config.listen)
    }
}

impl Resurvey {
    /// Whether she vouches for the place. A word on steadiness alone does not.
    pub fn states_place(&self) -> bool {
        self.steady.is_none() || self.place.is_some() || self.radius_m.is_some() || !self.at.is_empty()
    }

    /// Whether it only repeats the place on record.
    pub fn is_bare(&self) -> bool {
        (self.place, self.radius_m, self.steady) == (None, None, None)
    }

    fn applied_to(&self, mut member: Member, found: Found, surveys: &Surveys) -> anyhow::Result<Member> {
        let (Member { key, name, .. }, mut is_steady) = (&member, member.role.is_steady());
        match found {
            Found::Running(address, _, Likeness::Other) => {
                ensure!(self.at.contains(&address), "{} Nothing was recorded.", on_another_machine(&member, address));
                is_steady = false;
            }
            Found::Running(.., Likeness::Unknown) => is_steady = false,
            Found::Running(..) => {}
            // She may mean a machine that is to take the place of the last.
            _ => ensure!(
                is_steady || self.steady != Some(true) || surveys.get(key).is_none_or(|it| it.run.is_none()),
                "{name} ({key:?}) is not running, so nothing shows which machine is steady: start it first"
            ),
        }
        if let Role::Landmark { surveyed, steady } | Role::Endpoint { surveyed, steady } = &mut member.role {
            *surveyed = Disc::new(self.place.unwrap_or(surveyed.centre), self.radius_m.unwrap_or(surveyed.radius_m));
            *steady = self.steady.unwrap_or(is_steady);
        }
        Ok(member)
    }
}

/// What the operator is told of an anchor that is not on a steady machine. Each command in it is about one machine, and
/// states only what she is told to check.
pub(crate) fn why_unsteady(member: &Member, surveys: &Surveys) -> Option<String> {
    let Member { key, name, role } = member;
    let address = surveys.get(key).and_then(|it| it.run).map(|run| run.address);
    let at = address.map(|address| format!(" at {address}")).unwrap_or_default();
    match surveys.latest_likeness(key).zip(address) {
        Some((Likeness::Other, address)) => Some(on_another_machine(member, address)),
        _ if !role.is_steady() => Some(format!(
            "{name} is not stated steady, so it carries no payload. If nothing pauses, migrates or moves its machine{at}, \
             or has since it booted, say so with `alibi admin resurvey {key:?} --steady true`."
        )),
        Some((Likeness::Unknown | Likeness::SameAsRestored, _)) if surveys.place(key).is_ok() => Some(format!(
            "{name} ({key:?}) carries no payload, since nothing shows that the machine{at} is the one that you stated \
             steady. Check its place, and run `alibi admin resurvey {key:?}`."
        )),
        _ => None,
    }
}

fn on_another_machine(Member { key, name, .. }: &Member, address: SocketAddr) -> String {
    format!(
        "{name} ({key:?}) runs at {address} on a machine that you have not vouched for, so it carries no payload. If you \
         put it there, check its place and run `alibi admin resurvey {key:?} LAT,LON --at {address}`."
    )
}

fn several(members: &[Member], surveys: &Surveys) -> BadInput {
    let one = |Member { key, .. }: &Member| match surveys.get(key).and_then(|it| it.run) {
        Some(run) => format!("{key:?} at {}", run.address),
        None => format!("{key:?} (never started)"),
    };
    BadInput(format!(
        "several machines are called {:?}, and your word is about one. Give its key: {}",
        members[0].name,
        Vec::from_iter(members.iter().map(one)).join(", or ")
    ))
}

/// The anchors with this name or key, or all. There is at least one.
fn anchors(roster: &Roster, who: Option<&str>) -> Result<Vec<Member>, BadInput> {
    let mut members = who.map_or_else(|| Ok(roster.nodes().cloned().collect()), |who| find(roster, who))?;
    members.retain(|member| member.role.surveyed().is_some());
    members.sort_by(|one, other| one.name.cmp(&other.name));
    match who {
        _ if !members.is_empty() => Ok(members),
        Some(who) => Err(BadInput(format!("{who:?} is neither a landmark nor an endpoint"))),
        None => Err(BadInput::new("no landmark or endpoint is enrolled")),
    }
}

fn write_position(home: Home, role: &Role, position: Point) -> anyhow::Result<Home> {
    if matches!(role, Role::Landmark { .. }) {
        files::write_toml(&home.config_path(), &alibi_relay::Config { position, ..home.config()? })?;
    } else {
        files::write_toml(&home.config_path(), &alibi_endpoint::Config { position, ..home.config()? })?;
    }
    Ok(home)
}

#[cfg(test)]
mod tests {
    use alibi_directory::surveys::Surveys;

    use super::*;

    #[test]
    fn restarts_of_either_machine_hide_no_clone() {
        let (key, place, mut surveys) = (PublicKey([1; 32]), "51.5,0".parse().unwrap(), Surveys::default());
        let role = Role::Landmark { surveyed: Disc::new(place, 1000), steady: true };
        surveys.order(&[Member { key, name: "tower".into(), role }], &[], |_| true);
        let [surveyed, clone] = [1, 2].map(|host| SocketAddr::from(([192, 0, 2, host], 7300)));
        let run_of = |start| CircuitKey([start; 32]);
        for (start, address) in (0..).zip([surveyed, clone, clone, clone]) {
            surveys.register(&key, address, run_of(start), place);
        }
        let [latest, earlier] = surveys.get(&key).map(|it| [it.run, it.earlier_run].map(Option::unwrap)).unwrap();
        assert_eq!([latest.address, earlier.address], [clone, surveyed]);
        // Start 4 is the surveyed machine's, and has yet to register. Start 3 is one machine with two addresses.
        let refuses = |start| {
            let heard = [(clone, run_of(3)), (surveyed, run_of(start))];
            found("tower", Some(surveyed), &[latest, earlier], &heard, |_, _| Likeness::Same).is_err()
        };
        assert_eq!([0, 4, 3].map(refuses), [true, true, false]);
    }
}
