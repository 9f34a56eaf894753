//! A directory replica's process: who may ask what, and the leader's publishing.

pub(crate) mod allowance;
mod closing;
mod disowning;
mod entering;
mod gateway;
mod people;
pub(crate) mod signing;

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use alibi_base::{BadInput, Home, PublicKey};
use alibi_onion::NodeKeys;
use alibi_onion::survey::Bond;
use alibi_records::Network;
use alibi_records::keyholders::Keyring;
use alibi_records::roster::{Member, Role, Roster};
use alibi_replica::{Group, GroupName, Options, Replica, Unavailable, Witnesses, Writer};
use alibi_rpc::{Call, Error, Node};
use serde::{Deserialize, Serialize};

use self::allowance::Allowances;
use self::signing::Signer;
use crate::bookmark::Bookmark;
use crate::bureaus::GetFormer;
use crate::bureaus::keeper::Keeper;
use crate::calls::{
    Confer, Conferred, Confirm, Feed, Follow, GetDeltas, GetLedger, GetLogShards, GetOperators, GetReleasedMarks,
    GetReleases, GetSnapshot, GetStandings, GetSurveys, IsClosed, KeepReleasedMark, Progress, Redeem, Register, Remind,
    Report, Resurvey, SetFull, WriteNothing,
};
use crate::checkup::Examine;
use crate::clocks::Clock;
use crate::desk::{
    AskInbox, GetKeepers, GetKeyholders, GetMasthead, GetNewsroom, SetApart, WasRevoked, roles_of, spare_of,
};
use crate::follower::canvass::Canvass;
use crate::history::History;
use crate::ledger::Order;
use crate::reads::Reads;
use crate::registry::{self, Reminder};
use crate::state::{Command, State};
use crate::{ListedKeys, Successions, inheriting};

/// The least time between snapshots.
pub const PUBLISH_INTERVAL: Duration = Duration::from_millis(250);
/// The same, if only volunteers have changed. Every follower hears of each snapshot, and every client stores its number.
pub const VOLUNTEERS_INTERVAL: Duration = Duration::from_secs(1);
/// How long a follower's call waits for news. Its lease is renewed at least this often. It is longer than
/// `VOLUNTEERS_INTERVAL`, so that under churn one call does for both.
pub const FOLLOW_WAIT: Duration = Duration::from_millis(1200);
/// Followers are many, and each makes few calls at once.
const CALLS_PER_CALLER: u32 = 32;
const DELTAS_A_CALL: usize = 256;
/// Only saves and whole views are larger, and those are rare.
const REUSED_BYTES: i32 = 128 << 10;

/// A replica's `node.toml`. Its addresses are in `network.toml`.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Whether it takes TCP port 443, for editors whose networks pass only the web. A new home does, and one from before 0.9
    /// does not, since a web server there may want the port. See `journal/only-port-443.md`.
    #[serde(default)]
    pub tcp_443: bool,
    /// The nodes that a new directory enrols, so that a new network needs only to be started.
    #[serde(default)]
    pub founders: Vec<Member>,
}

impl Default for Config {
    fn default() -> Self {
        Self { tcp_443: true, founders: Vec::new() }
    }
}

/// Formats this replica as a founding member of a new directory.
pub fn create(home: &Home) -> anyhow::Result<()> {
    Ok(alibi_replica::create(&home.data(), &Network::of(home)?.directory_peers())?)
}

/// Runs a replica until the process ends.
pub fn run(home: &Home, limit: crate::Limit) -> anyhow::Result<()> {
    let (Config { tcp_443, founders }, network) = (home.config()?, Network::of(home)?);
    let (identity, signing_key) = (home.identity()?, home.signing_key()?);
    let own = network.directory.iter().find(|replica| replica.key == identity.public());
    let own = *own.ok_or(BadInput::new("network.toml does not list this replica's key under `directory`"))?;
    if !network.snapshot_keys.contains(&signing_key.public()) {
        return Err(BadInput::new("network.toml does not list signing.key under `snapshot_keys`").into());
    }
    let operator = *network.operator_keys.last().ok_or(BadInput::new("network.toml lists no operator key"))?;
    alibi_replica::runtime(REUSED_BYTES)?.block_on(async {
        let node = Node::bind_for(&identity, own.address, CALLS_PER_CALLER)?;
        node.ready_when(|| false);
        let (witnesses, signer) = (Witnesses::new(&node, &network)?.following(home), signing_key.clone());
        let (members, group) = (network.directory_peers(), GroupName::Directory);
        let writer = Writer::new(witnesses.clone(), group, &signer);
        let options = Options { data: home.data(), members, operator, group, witnesses: witnesses.clone(), signer };
        let replica = Replica::<State>::start(&node, options, ()).await?;
        ListedKeys::serve(&node, &network, |_| false);
        let running = alibi_witness::Running::of(&network);
        node.serve_admitted(move |_, alibi_witness::GetRunning| std::future::ready(running.clone()));
        let own_state = replica.clone();
        let known = move || own_state.unchecked(|state| state.view.roster.successions()).unwrap_or_default();
        Successions::serve(&node, &network, known);
        let bureaus = Keeper::new(&node, &replica, witnesses.clone(), writer);
        bureaus.serve(&node);
        let group = Group::new(&node, &network.directory_peers());
        let releases = registry::Releases::default();
        let clock = Clock::start()?;
        let reminder = registry::start(
            own.registry,
            &signing_key,
            group.clone(),
            replica.clone(),
            releases.clone(),
            clock.clone(),
        )?;
        let (network, (reads, allowances)) = (Arc::new(network), Default::default());
        let server = Server {
            node: node.clone(),
            replica: replica.clone(),
            group,
            network,
            listed_operator: operator,
            reads,
            bureaus: bureaus.clone(),
            reminder,
            releases,
            clock: clock.clone(),
            keys: NodeKeys::new(&identity, &mut rand::rng()),
            allowances,
            signer: Signer::of(home)?.into(),
            limit,
        };
        server.serve_all();
        let gate = server.clone();
        clock.serve(&node, move |key| gate.role(key).is_some_and(|role| role.surveyed().is_some()));
        let (reader, writer) = (server.clone(), server.clone());
        let may_read =
            move |key: &_| reader.network.operator_keys.contains(key) || reader.allows(Callers::Readers, key);
        crate::vouching::serve(&node, home, may_read, move |key| writer.allows(Callers::Operator, key));
        gateway::open(&server, &identity, own, witnesses, tcp_443).await;
        tokio::spawn(server.clone().follow_operator());
        tokio::spawn(server.clone().keep_key_in_force());
        tracing::info!(address = %own.address, "directory replica started");
        found(&replica, founders).await;
        let own = replica.clone();
        node.ready_when(move || own.local(|_| ()).is_ok());
        tokio::spawn(crate::gauges::keep_publishing(replica.clone()));
        tokio::spawn(bureaus.keep());
        tokio::spawn(inheriting::catch_up(replica.clone()));
        publish(&server).await
    })
}

async fn found(replica: &Replica<State>, founders: Vec<Member>) {
    while !founders.is_empty() && replica.local(|state| state.founded) != Ok(true) {
        if replica.propose(&Command::Found(founders.clone())).await.is_err() {
            tokio::time::sleep(PUBLISH_INTERVAL).await;
        }
    }
}

/// While this replica leads, signs a snapshot whenever the list or the key should change.
async fn publish(server: &Server) -> ! {
    let (replica, mut published_for, mut volunteers_due) = (&server.replica, None, Instant::now());
    loop {
        tokio::time::sleep(PUBLISH_INTERVAL).await;
        let Ok(term) = replica.leading() else { continue };
        let signing_key = &server.signing_key();
        let next = replica.local(|state| {
            let now = Some((term, signing_key.public(), state.listing.position(), state.view.position));
            let due = now != published_for
                && (volunteers_due <= Instant::now() || state.listing.changes_anchors(&state.view));
            due.then(|| (now, state.listing.next_snapshot(&state.view, state.next_number(), signing_key)))
        });
        match next {
            // If the proposal fails, a later turn makes it again.
            Ok(Some((_, Some(delta)))) => {
                volunteers_due = Instant::now() + VOLUNTEERS_INTERVAL - PUBLISH_INTERVAL / 2;
                drop(replica.propose(&Command::Publish(Box::new(delta))).await);
            }
            Ok(Some((now, None))) => published_for = now,
            Ok(None) | Err(_) => {}
        }
    }
}

#[derive(Clone)]
struct Server {
    node: Node,
    replica: Replica<State>,
    group: Group,
    network: Arc<Network>,
    /// The last in `network.toml`.
    listed_operator: PublicKey,
    reads: Arc<Reads>,
    bureaus: Arc<Keeper>,
    reminder: Reminder,
    releases: registry::Releases,
    clock: Clock,
    /// Anchors seal their dispatches for these.
    keys: NodeKeys,
    allowances: Arc<parking_lot::Mutex<Allowances>>,
    signer: Arc<Signer>,
    limit: crate::Limit,
}

/// Whom a call is for. The operator may make any.
#[derive(Clone, Copy)]
enum Callers {
    Operator,
    Replicas,
    Endpoints,
    Surveyors,
    /// Those who must know which reporters and editors are enrolled.
    Gatekeepers,
    /// Log replicas, for what they may ask even of a closed directory.
    Shards,
    /// Nodes and editors, for the news, which is itself a confirmed read.
    Followers,
    /// The same, for old snapshots.
    Historians,
    /// Those who may read some of the log, and spares, which find their way as editors do.
    Readers,
    /// Those, and the endpoints that ask on a reporter's behalf.
    Judges,
    /// Editors and their spares.
    Desks,
}

impl Server {
    fn role(&self, key: &PublicKey) -> Option<Role> {
        self.replica.local(|state| state.member(key).map(|member| member.role)).ok().flatten()
    }

    fn operator(&self) -> PublicKey {
        let listed = self.listed_operator;
        self.replica.unchecked(|state| state.view.roster.operator_after(listed)).unwrap_or(listed)
    }

    async fn follow_operator(self) {
        let mut applied = self.replica.applied();
        loop {
            self.replica.obey(self.operator());
            let Ok(()) = applied.changed().await else { return };
        }
    }

    fn allows(&self, callers: Callers, key: &PublicKey) -> bool {
        let role = || self.role(key);
        *key == self.operator()
            || match callers {
                Callers::Operator => false,
                Callers::Replicas => self.replica.status().voters.iter().any(|replica| replica.key == *key),
                Callers::Endpoints => matches!(role(), Some(Role::Endpoint { .. })),
                Callers::Surveyors => {
                    matches!(role(), Some(Role::Endpoint { .. } | Role::Landmark { .. } | Role::Planner { .. }))
                }
                Callers::Gatekeepers => matches!(role(), Some(Role::Endpoint { .. } | Role::Log { .. })),
                Callers::Shards => matches!(role(), Some(Role::Log { .. })),
                Callers::Readers => matches!(role(), Some(Role::Editor { .. } | Role::Spare { .. } | Role::Client)),
                Callers::Judges => matches!(role(), Some(Role::Editor { .. } | Role::Client | Role::Endpoint { .. })),
                Callers::Desks => role().is_some_and(|role| role.stories().is_some()),
                Callers::Followers | Callers::Historians => {
                    role().is_some_and(|role| role.is_node() || matches!(role, Role::Editor { .. }))
                }
            }
    }

    /// Whether the quorum and the witnesses must confirm the caller's role, which this replica may be the last to believe in.
    ///
    /// A log replica gets old snapshots without that, since saving receipts needs them. A replica that cannot hear of its
    /// revocation has no later snapshot either.
    fn must_confirm(&self, callers: Callers, key: &PublicKey) -> bool {
        match callers {
            Callers::Operator | Callers::Replicas => false,
            Callers::Followers => self.role(key).is_some_and(|role| !role.is_node()),
            Callers::Historians => self.role(key).is_some_and(|role| !matches!(role, Role::Log { .. })),
            Callers::Endpoints
            | Callers::Surveyors
            | Callers::Gatekeepers
            | Callers::Shards
            | Callers::Readers
            | Callers::Judges
            | Callers::Desks => true,
        }
    }

    fn shuts_out(&self, state: &State, key: &PublicKey) -> bool {
        state.is_closed && *key != state.view.roster.operator_after(self.listed_operator)
    }

    /// Refuses what was `read` of a state that must tell the caller nothing.
    fn if_open<T>(&self, state: &State, caller: &PublicKey, read: T) -> Result<T, Unavailable> {
        match state.is_stale() {
            _ if self.shuts_out(state, caller) => Err(Unavailable::Closed),
            true => Err(Unavailable::CatchingUp),
            false => Ok(read),
        }
    }

    fn serve<T, C: Call<Reply = Result<T, Unavailable>>, F: Future<Output = C::Reply> + Send + 'static>(
        &self,
        callers: Callers,
        handler: fn(Self, PublicKey, C) -> F,
    ) {
        let (gate, server) = (self.clone(), self.clone());
        let answer = move |key, call| {
            let server = server.clone();
            async move {
                if server.must_confirm(callers, &key)
                    && let Err(why) = server.reads.confirm(&server.replica, Instant::now()).await
                {
                    return Ok(Err(why));
                }
                if !server.allows(callers, &key) {
                    return Err(Error::Denied);
                }
                if !matches!(callers, Callers::Replicas | Callers::Shards)
                    && server.replica.local(|it| server.shuts_out(it, &key)) == Ok(true)
                {
                    return Ok(Err(Unavailable::Closed));
                }
                Ok(handler(server, key, call).await)
            }
        };
        self.node.serve_or_refuse(move |key| gate.allows(callers, key), answer);
    }

    fn serve_all(&self) {
        self.serve_people();
        self.serve_keys();
        self.serve_disowned();
        self.serve_ledger();
        self.serve(Callers::Followers, Self::follow);
        self.serve(Callers::Historians, |server, caller, GetSnapshot(number)| async move {
            // The log asks in order to judge a claim, and none is Proved on a snapshot that may have been stale.
            if matches!(server.role(&caller), Some(Role::Log { .. }))
                && number < server.replica.local(|it| it.sound_from)?
            {
                return Ok(None);
            }
            let snapshot = server.read_history(number, move |history| history.snapshot(number)).await?;
            Ok(snapshot.map(|(head, anchors)| (head, Arc::new(anchors))))
        });
        self.serve(Callers::Historians, |server, caller, GetDeltas(first)| async move {
            let deltas =
                server.read_history(first, move |history| history.deltas(first)?.take(DELTAS_A_CALL).collect()).await?;
            // The last of them may be newer than the read that confirmed the caller.
            if server.must_confirm(Callers::Historians, &caller) { server.tell(|_| deltas).await } else { Ok(deltas) }
        });
        self.serve(Callers::Readers, |server, _, GetLogShards| async move {
            let shards = |roster: &Roster| (0..roster.log_shards()).map(|shard| roster.log_replicas(shard)).collect();
            server.tell(|state| (shards(&state.view.roster), state.view.roster.successions())).await
        });
        self.serve(Callers::Endpoints, |server, _, GetMasthead { reporter, story, nonce }| async move {
            let (roster, asker) = server.tell(|state| (state.view.roster.clone(), state.member(&reporter))).await?;
            Ok(asker.and_then(|asker| Keyring::of(&roster, story, asker, nonce, &server.signing_key())))
        });
        self.serve(Callers::Desks, |server, caller, call: GetKeyholders| async move {
            server.tell(|state| call.answer(&state.view.roster, &caller)).await
        });
        self.serve(Callers::Desks, |server, editor, SetApart(spare)| async move {
            server.replica.propose(&Command::SetApart { editor, spare }).await?;
            server.tell(|state| spare_of(&state.view.roster, &editor).is_some_and(|it| it.key == spare)).await
        });
        self.serve(Callers::Desks, |server, caller, call: GetNewsroom| async move {
            server.tell(|state| call.answer(&state.view.roster, state.reporters.table(), &caller)).await
        });
        self.serve(Callers::Desks, |server, caller, call: AskInbox| {
            let is_by_spare =
                |state: &State| roles_of(&state.view.roster, &caller).iter().any(|role| call.is_for(role));
            let is_allowed = server.role(&caller).is_some_and(|role| call.is_for(&role))
                || caller == server.operator() && matches!(call.ask, alibi_protocol::mail::Ask::List(_))
                || server.replica.local(is_by_spare) == Ok(true);
            call.pass_on(server.node.clone(), is_allowed)
        });
        self.serve(Callers::Desks, |server, caller, call: GetKeepers| async move {
            server.tell(|state| call.answer(&state.view.roster, &caller)).await
        });
        self.serve(Callers::Desks, |server, _, WasRevoked(key)| async move {
            server.tell(|state| state.member(&key).is_none() && state.ledger.has_changed(&key)).await
        });
        self.serve(Callers::Replicas, |server, _, Register(all)| async move {
            let standings = allowance::register(&server.replica, &server.allowances, all).await?;
            server.replica.witnessed().await.map(|()| standings)
        });
        self.serve(Callers::Surveyors, |server, _, Report(findings)| async move {
            server.replica.propose(&Command::Report(findings)).await.map(drop)
        });
        self.serve(Callers::Replicas, |server, _, WriteNothing| async move { server.replica.commit_nothing().await });
        self.serve(Callers::Surveyors, Self::confer);
        self.serve(Callers::Surveyors, |server, _, Remind(lost)| async move {
            server.reminder.ask(lost);
            Ok(())
        });
        self.serve(Callers::Gatekeepers, |server, replica, SetFull(full)| async move {
            server.replica.propose(&Command::SetFull { replica, full }).await.map(drop)
        });
        self.serve(Callers::Endpoints, |server, _, Redeem { invitation, client }| async move {
            server.replica.propose(&Command::Join { invitation, client }).await?;
            if server.replica.local(|state| state.may_rejoin(&invitation, &client))? {
                server.replica.propose(&Command::Rejoin { invitation, client }).await?;
            }
            server.tell(|state| state.is_client(&client)).await
        });
        self.serve(Callers::Gatekeepers, Self::compare);
        let server = self.clone();
        self.node.serve(|_| true, move |caller, shown| server.clone().heed(caller, shown));
        let server = self.clone();
        self.node.serve(
            |_| true,
            move |caller, call| {
                let server = server.clone();
                async move { server.bureaus.leave(caller, call, &server.keys(), server.limit).await }
            },
        );
        self.serve(Callers::Shards, |server, _, GetFormer(shard)| async move { server.bureaus.former(shard).await });
        self.serve(Callers::Gatekeepers, |server, _, call: Canvass| call.pass_on(server.node));
        self.serve(Callers::Gatekeepers, |server, _, GetReleasedMarks(shard)| async move {
            server.replica.local(|state| state.released_marks.of(shard))
        });
        self.serve(Callers::Endpoints, |server, _, KeepReleasedMark(shard, mark)| async move {
            server.replica.propose(&Command::KeepReleasedMark(shard, mark)).await.map(drop)
        });
        self.serve(Callers::Operator, |server, _, Confirm(order)| server.order(order.id, Command::Confirm(order)));
        self.serve(Callers::Operator, |server, _, IsClosed| async move {
            server.replica.read_witnessed(|state| state.is_closed).await
        });
        self.serve(Callers::Operator, |server, _, order: Order| {
            server.order(order.id, Command::Order(order, Vec::new()))
        });
        self.serve(Callers::Operator, |server, _, Resurvey(order, boots)| {
            server.order(order.id, Command::Order(order, boots))
        });
        self.serve(Callers::Operator, |server, _, GetSurveys| async move {
            server.replica.read_witnessed(|state| state.listing.surveys().clone()).await
        });
        self.serve(Callers::Operator, |server, _, GetLedger| async move {
            server.replica.read_witnessed(|state| (state.ledger.clone(), state.leapt_to)).await
        });
        self.serve(Callers::Operator, |server, _, call: crate::running::AskNodes| call.pass_on(server.node));
        self.serve(Callers::Operator, |server, _, call: Examine| call.pass_on(server.node));
        self.serve(Callers::Operator, |server, _, GetOperators| async move {
            server.replica.read_witnessed(|state| state.listing.operators()).await
        });
        self.serve(Callers::Operator, |server, _, GetReleases| async move {
            server.replica.local(|state| {
                state.listing.standings(&state.view.roster).filter_map(|(node, _)| server.releases.of(node)).collect()
            })
        });
        self.serve(Callers::Operator, |server, _, GetStandings| async move {
            server.replica.read_witnessed(|state| state.listing.standings(&state.view.roster).collect()).await
        });
    }

    /// For a call that has been confirmed.
    async fn tell<T>(&self, read: impl FnOnce(&State) -> T) -> Result<T, Unavailable> {
        self.reads.tell(&self.replica, read).await
    }

    async fn follow(self, caller: PublicKey, call: Follow) -> Result<(Feed, Progress), Unavailable> {
        let Follow { after, wait, bookmark, mark } = call;
        self.clock.note_call(caller, mark);
        let arrived = Instant::now();
        if wait {
            let mut applied = self.replica.applied();
            let news = async {
                while self.replica.local(|state| state.has_news(after)) == Ok(false) && applied.changed().await.is_ok()
                {
                }
            };
            drop(tokio::time::timeout(FOLLOW_WAIT, news).await);
        }
        // An endpoint gives leases on what it reads.
        if matches!(self.role(&caller), Some(Role::Endpoint { .. })) {
            self.reads.confirm_for_lease(&self.replica, &self.group, arrived).await?;
        } else {
            self.reads.confirm(&self.replica, arrived).await?;
        }
        self.check_bookmark(caller, bookmark).await?;
        // A node that was revoked meanwhile still hears of that, but of no more people.
        let with_people = self.allows(Callers::Gatekeepers, &caller);
        let progress = |state: &State| Progress { bookmark: Bookmark::of(state), ledger: state.retention.mark() };
        self.tell(|state| self.if_open(state, &caller, (state.feed(after, with_people), progress(state)))).await?
    }

    async fn order(self, id: u64, command: Command) -> Result<bool, Unavailable> {
        self.replica.propose(&command).await?;
        let done = self.replica.local(|state| state.ledger.done.contains(&id))?;
        self.replica.witnessed().await.map(|()| done)
    }

    async fn confer(self, anchor: PublicKey, Confer { mut dispatch, seal }: Confer) -> Result<Conferred, Unavailable> {
        self.replica.leading()?;
        if !Bond::new(&self.keys, dispatch.run.0).is_some_and(|bond| bond.opens(Confer::PURPOSE, &dispatch, &seal)) {
            return Ok(Conferred::SealFor(self.keys.circuit_key()));
        }
        if self.tell(|state| state.listing.surveys().has_ended(&anchor, dispatch.boot)).await? {
            dispatch.boot = dispatch.boot.renamed(rand::random());
        }
        if self.replica.local(|state| state.listing.surveys_after(&anchor, &dispatch, &state.view.roster).is_some())? {
            self.replica.propose(&Command::Dispatch(anchor, dispatch.into())).await?;
        }
        self.tell(|state| Conferred::Surveys(state.listing.surveys().clone())).await
    }

    /// Gives `read` the files.
    ///
    /// A snapshot never changes, so a replica that has the `wanted` one answers alone, even during an election. Only
    /// saying that there is none needs the quorum.
    async fn read_history<T: Send + 'static>(
        &self,
        wanted: u64,
        read: impl FnOnce(&History) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Unavailable> {
        if self.replica.local(|state| state.view.number())? < wanted.max(1) {
            self.reads.confirm(&self.replica, Instant::now()).await?;
        }
        let history = self.replica.local(|state| state.history.clone())?;
        let read = self.replica.unless_reads_hang(tokio::task::spawn_blocking(move || read(&history))).await?;
        let read = read.map_err(io::Error::other).flatten();
        read.inspect_err(|error| tracing::warn!(%error, "cannot read old snapshots")).or(Err(Unavailable::CatchingUp))
    }
}
