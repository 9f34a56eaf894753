//! The operator's word on anchors: where they are, whether they are steady, and that one was not to be trusted.
//!
//! A copy of an anchor's home has its key, so only an address tells which machine the operator has checked. A survey
//! therefore names only a boot that answers at an address which she gave herself, and never one that a node gave.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use alibi_base::{BadInput, Home, Peer, PublicKey, files};
use alibi_directory::Order;
use alibi_directory::surveys::{Boot, Run};
use alibi_proof::{Disc, Point};
use alibi_records::Disowned;
use alibi_records::receipts::Day;
use alibi_records::roster::{Member, Role, Roster, names_key};
use alibi_records::snapshot::CircuitKey;
use anyhow::{Context, bail, ensure};

use crate::session::{Change, UNREAD, find};
use crate::status::landmarks::circuit_keys;
use crate::{Folder, Session};

/// An anchor that has just been started takes a moment to reach the directory.
const START_TIME: Duration = Duration::from_secs(8);
const PAUSE: Duration = Duration::from_millis(200);

/// What a survey changes. What is left out stays as it was.
#[derive(Default, PartialEq)]
pub struct Resurvey {
    pub place: Option<Point>,
    pub radius_m: Option<u32>,
    pub steady: Option<bool>,
}

/// What became of one anchor.
pub struct Surveyed {
    pub member: Member,
    /// Where the machine answered whose boot the survey names. `None` if it is not running.
    pub running_at: Option<SocketAddr>,
    /// Whether its trial stopped it.
    pub is_stopped: bool,
    /// Its home, if a new place was written there.
    pub moved_home: Option<Home>,
}

/// What answers under an anchor's key.
#[derive(Clone, Copy, PartialEq)]
enum Found {
    Running(SocketAddr, Boot),
    /// A run that the directory has yet to hear from.
    Starting,
    Nothing,
}

impl Found {
    fn address(self) -> Option<SocketAddr> {
        if let Self::Running(address, _) = self { Some(address) } else { None }
    }
}

type Addresses = BTreeMap<PublicKey, SocketAddr>;

impl Folder {
    fn addresses_path(&self) -> PathBuf {
        self.home().path().join("addresses.toml")
    }

    /// Those that the operator has given since she wrote the anchors' layouts.
    fn named_addresses(&self) -> Result<Addresses, BadInput> {
        let path = self.addresses_path();
        if path.exists() { files::read_toml(&path) } else { Ok(Addresses::new()) }
    }

    fn name_addresses(&self, new: Addresses) -> anyhow::Result<()> {
        if !new.is_empty() {
            let mut all = self.named_addresses()?;
            all.extend(new);
            files::write_toml(&self.addresses_path(), &all)?;
        }
        Ok(())
    }
}

impl Session {
    /// Surveys the anchors that are called `who`, or all, in the boots that are running. That lifts any stop.
    ///
    /// An anchor that is not running is left alone, unless its survey changes. The new survey then names no boot.
    /// One that answers `at` one of these addresses has that address from now on.
    pub async fn resurvey(
        &self,
        who: Option<&str>,
        at: &[SocketAddr],
        change: &Resurvey,
    ) -> anyhow::Result<Vec<Surveyed>> {
        let folder = self.folder.lock()?;
        let (is_bare, started) = (*change == Resurvey::default(), Instant::now());
        let (members, found) = loop {
            let (view, ledger) = self.read_and_record().await?;
            let members = Vec::from_iter(anchors(&view.roster, who)?.into_iter().map(|it| change.applied_to(it)));
            let several = || BadInput(format!("several members are called {:?}: give the key of one", members[0].name));
            ensure!(change.place.is_none() || members.len() == 1, several());
            let found = self.find_running(&members, at).await?;
            let runs_at = |address: &SocketAddr| found.iter().position(|it| it.address() == Some(*address));
            let silent = at.iter().find(|address| runs_at(address).is_none());
            let may_come = silent.is_some()
                || found.contains(&Found::Starting)
                || change.place.is_none() && found.contains(&Found::Nothing);
            if !may_come || started.elapsed() > START_TIME {
                if let Some(address) = silent {
                    bail!("no such anchor runs at {address} and reaches the directory: start it first");
                }
                folder.name_addresses(at.iter().filter_map(|it| Some((members[runs_at(it)?].key, *it))).collect())?;
                let (mut enrolled, mut boots) = (Vec::new(), Vec::new());
                for (member, found) in members.iter().zip(&found) {
                    match found {
                        Found::Running(_, boot) => boots.push((member.key, *boot)),
                        _ if is_bare => continue,
                        _ => {}
                    }
                    enrolled.push(member.clone());
                }
                ensure!(!enrolled.is_empty(), "no such anchor is running and reaches the directory: start it first");
                let order = Order { id: rand::random(), turn: Some(ledger.turn), enrolled, removed: Vec::new() };
                if self.give_with(order, boots).await? {
                    break (members, found);
                }
            }
            tokio::time::sleep(PAUSE.mul_f64(rand::random())).await;
        };
        folder.settle()?;
        let running = members.iter().zip(&found).filter(|(_, found)| matches!(found, Found::Running(..)));
        // The order stands, whatever comes of the wait.
        let tried =
            tokio::time::timeout(START_TIME, self.await_trials(running.map(|(member, _)| member).collect())).await;
        let stopped = tried.ok().and_then(Result::ok).unwrap_or_default();
        let surveyed = |(member, found): (Member, Found)| {
            let running_at = found.address();
            let moved = change.place.zip(folder.find_home(&member.key)?);
            let moved_home = moved.map(|(place, home)| write_position(home, &member.role, place)).transpose()?;
            Ok(Surveyed { is_stopped: stopped.contains(&member.key), member, running_at, moved_home })
        };
        members.into_iter().zip(found).map(surveyed).collect()
    }

    /// Revokes an anchor, and has audits fail what rests on it from a day on.
    ///
    /// One that was revoked earlier goes by its whole key. One that was disowned earlier gets the new day.
    /// Also returns where the signed list of all that are disowned was written.
    pub async fn disown(&self, who: &str, from: Day) -> anyhow::Result<(Member, PathBuf)> {
        let disowned = self.order_about(Some(who), |view| {
            let was_anchor = |it: &&Member| it.role.surveyed().is_some() || matches!(it.role, Role::Disowned { .. });
            let named = view.roster.members().filter(was_anchor).filter(|it| it.name == who || names_key(who, &it.key));
            let revoked = who.parse().ok().filter(|key| view.roster.get(key).is_none());
            let keys = named.map(|it| (it.key, &*it.name)).chain(revoked.map(|key| (key, "a revoked anchor")));
            let members = Vec::from_iter(keys.map(|(key, name)| Member {
                key,
                name: name.into(),
                role: Role::Disowned { from },
            }));
            match members.len() {
                1 => Ok((Change::enrol(members.clone()), members[0].clone())),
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

    /// Waits until each is listed as it was surveyed, or cannot be. Returns those that were stopped.
    async fn await_trials(&self, members: Vec<&Member>) -> anyhow::Result<Vec<PublicKey>> {
        loop {
            let (surveys, view) = (self.directory.surveys().await?, self.view().await?);
            let is_settled = |Member { key, role, .. }: &&Member| {
                let listed =
                    view.anchors.get(key).filter(|it| it.root().is_none() && it.is_steady() == role.is_steady());
                let is_as_surveyed = listed.is_some_and(|entry| entry.surveyed() == role.surveyed());
                surveys.stated_place(key).map_or(listed.is_none(), |_| is_as_surveyed && surveys.place(key).is_ok())
            };
            if members.iter().all(is_settled) {
                return Ok(surveys.iter().filter(|(_, it)| it.stopped_by.is_some()).map(|(key, _)| *key).collect());
            }
            tokio::time::sleep(PAUSE).await;
        }
    }

    /// Challenges each at the addresses that the operator gave, and at the last two from which it registered.
    async fn find_running(&self, members: &[Member], at: &[SocketAddr]) -> anyhow::Result<Vec<Found>> {
        let (surveys, homes) = (self.directory.surveys().await.context(UNREAD)?, self.folder.hosts().with_keys()?);
        let runs_of = |key| surveys.get(key).into_iter().flat_map(|it| [it.run, it.earlier_run]).flatten();
        let (mut named, mut peers) = (self.folder.named_addresses()?, BTreeSet::new());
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
            all.push(found(name, given.copied(), &Vec::from_iter(runs_of(key)), &heard)?);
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
    let declared = runs.iter().find(|run| run.circuit_key == *key).and_then(|run| run.declared);
    Ok(declared.map_or(Found::Starting, |(boot, _)| Found::Running(address, boot)))
}

fn address_in(home: &Home, role: &Role) -> Option<SocketAddr> {
    if matches!(role, Role::Landmark { .. }) {
        home.config().ok().map(|config: alibi_relay::Config| config.listen)
    } else {
        home.config().ok().map(|config: alibi_endpoint::Config| config.listen)
    }
}

impl Resurvey {
    fn applied_to(&self, mut member: Member) -> Member {
        if let Role::Landmark { surveyed, steady } | Role::Endpoint { surveyed, steady } = &mut member.role {
            *surveyed = Disc::new(self.place.unwrap_or(surveyed.centre), self.radius_m.unwrap_or(surveyed.radius_m));
            *steady = self.steady.unwrap_or(*steady);
        }
        member
    }
}

/// What the operator is told of an anchor that she has not stated steady.
pub fn not_steady(name: &str) -> String {
    format!(
        "{name} is not stated steady, so it carries no payload. If nothing pauses, migrates or moves its machine while it \
         runs, say so with `alibi admin resurvey {name} --steady true`."
    )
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
            found("tower", Some(surveyed), &[latest, earlier], &[(clone, run_of(3)), (surveyed, run_of(start))])
                .is_err()
        };
        assert_eq!([0, 4, 3].map(refuses), [true, true, false]);
    }
}
