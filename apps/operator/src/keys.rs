//! Changing the operator's key, and those that sign snapshots and checkpoints.
//!
//! Each change leaves an empty order in the directory, whose id shows any copy of the folder whether it has those keys.
//!
//! No command hands out a `network.toml`, or changes what one lists, before it has made that check. One that must work while
//! the directory is down asks the witnesses, whose register has those ids. Where they are lost or new, a copy of the directory
//! and the replicas that still run may know.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::time::{Duration, SystemTime};

use alibi_base::{BadInput, Hash, Identity, Peer, PublicKey, files};
use alibi_directory::{Legacy, ListedKeys, Order, View, key_changes};
use alibi_records::Network;
use alibi_records::receipts::Day;
use alibi_records::succession::NewKeys;
use alibi_records::witness::GroupName;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};

use crate::history::History;
use crate::lock::Locked;
use crate::session::Denied;
use crate::{Folder, Session};

/// Is there from the start of a change until its command ends.
const CHANGING: &str = "changing-keys.toml";
/// The keys that the nodes had at the last change, one on each line. Older copies of the folder have their secrets.
const EARLIER_NODES: &str = "keys/earlier-nodes";
/// A new network's keys, and their spares.
const FIRST_PAIRS: usize = 2;
/// For those who may be down.
pub(crate) const ASK_TIME: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Changing {
    /// How many `snapshot_keys` `network.toml` listed before.
    from: usize,
    /// The operator's new key. A release before 0.9 made none.
    operator: Option<PublicKey>,
    /// The boot in which she was told of it. Only a power cut leaves such a mark of a command that has ended.
    told_in: Option<String>,
}

fn outdated() -> BadInput {
    BadInput::new(
        "another copy of this folder has changed the keys: copy its `keys` and `network.toml` here. If that copy is lost, \
         copy a node's `network.toml` here, and run `alibi admin change-keys --only-spares`",
    )
}

/// Whether a node's `log_keys` are all in this file.
fn has_all(network: &Network, listed: &[PublicKey]) -> bool {
    listed.iter().all(|key| network.log_keys.contains(key))
}

impl Session {
    /// The `network.toml` to hand out, and the directory's view. A folder that has missed a change of keys is refused.
    pub(crate) async fn present_keys(&self) -> anyhow::Result<(Network, View)> {
        loop {
            let (view, ledger) = self.read_and_record().await?;
            let (network, id) = self.folder.keys_if_obeyed(&ledger.done)?;
            if network.log_keys.len() <= FIRST_PAIRS || ledger.done.contains(&id) {
                return Ok((network, view));
            }
            self.give(Order { id, turn: Some(ledger.turn), enrolled: Vec::new(), removed: Vec::new() }).await?;
        }
    }

    /// The check alone. It needs no more of the directory than a change of its members does.
    pub(crate) async fn check_keys(&self) -> anyhow::Result<()> {
        let (ledger, _) = self.directory.ledger().await.map_err(|why| self.refusal(why))?;
        Ok(self.folder.keys_if_obeyed(&ledger.done).map(drop)?)
    }

    async fn is_obeyed(&self) -> anyhow::Result<bool> {
        self.check_keys().await.map(|()| true).or_else(|why| if why.is::<Denied>() { Ok(false) } else { Err(why) })
    }

    /// The same, for a command without which the directory may never answer. Silence says nothing.
    pub(crate) async fn check_keys_by(&self, copy: Option<&Path>, replicas: &[Peer]) -> anyhow::Result<()> {
        let ask = async |replica: &Peer| self.node.call(*replica, &ListedKeys, ASK_TIME).await.ok();
        let witnesses = self.witnesses()?;
        let (answers, lists) = tokio::join!(witnesses.each(ASK_TIME), join_all(replicas.iter().map(ask)));
        for register in answers.iter().filter_map(|(_, answer)| answer.as_ref().ok()?.held(GroupName::Directory)) {
            self.folder.keys_unless_outdated(&Legacy::of(register)?.key_changes)?;
        }
        if let Some(ledger) =
            copy.and_then(|copy| alibi_directory::ledger_in(copy, &self.folder.backup_keys().ok()?).ok())
        {
            self.folder.keys_unless_outdated(&ledger.done)?;
        }
        let own = Network::of(self.folder.home())?;
        Ok(lists.iter().flatten().all(|listed| has_all(&own, listed)).then_some(()).ok_or_else(outdated)?)
    }

    /// Whether some other copy has changed the keys, although the directory's hosts have no later file than this one.
    async fn is_ousted(&self) -> bool {
        let ask = async |replica: Peer| self.node.call(replica, &ListedKeys, ASK_TIME).await.ok();
        let lists = join_all(self.folder.network.directory_peers().into_iter().map(ask)).await;
        lists.iter().flatten().all(|listed| has_all(&self.folder.network, listed))
            && match self.check_keys().await {
                Err(why) if !why.is::<BadInput>() => self.check_keys_by(None, &[]).await.is_err(),
                checked => checked.is_err_and(|why| why.is::<Denied>()),
            }
    }
}

/// What a change of keys came to.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Changed {
    Anew,
    /// It finished one that was cut short, and made no second.
    Resumed,
    /// This folder's key was retired. So no node obeys its new one before that has the new `network.toml`.
    TakenOver {
        /// If not, nothing shows what the log signed since the change before.
        has_witnesses: bool,
    },
}

impl Folder {
    /// Replaces the operator's key, the directory's and the log's. Run again after it was cut short, it makes no second change.
    ///
    /// It tells of the last day for which the log's key before vouches.
    pub async fn change_keys(&self, may_take_over: bool, tell: impl FnOnce(Changed, Day)) -> anyhow::Result<()> {
        let mut folder = self.lock()?;
        let (mark, pairs) = (folder.home().path().join(CHANGING), folder.network.snapshot_keys.len());
        let (boot, session) = (alibi_net::clock::boot_id()?, || Session::open(Self::open(self.home().path())?));
        if may_take_over && (folder.is_retired()? || !mark.exists() && session()?.is_ousted().await) {
            let session = Session::with_key(Self::open(self.home().path())?, &folder.home().identity()?)?;
            let has_witnesses = folder.take_over(&session).await?;
            tell(Changed::TakenOver { has_witnesses }, folder.last_day());
            return Ok(());
        }
        let earlier = mark.exists().then(|| files::read_toml::<Changing>(&mark)).transpose()?;
        let earlier = earlier.filter(|it| it.told_in.as_ref().is_none_or(|told_in| *told_in == boot));
        // One that lost to another copy's change, or was overruled, has nothing to finish.
        let is_listed = |key: PublicKey| folder.network.operator_keys.contains(&key);
        let earlier = earlier.filter(|it| it.from == pairs || it.operator.is_none_or(is_listed));
        let (from, mut operator) = earlier.as_ref().map_or((pairs, None), |it| (it.from, it.operator));
        if from == pairs {
            let session = session()?;
            let successor = match operator {
                Some(key) => Identity::read(&folder.key_path(&key))?,
                None => {
                    session.present_keys().await?;
                    session.check_directory_list().await?;
                    folder.catch_up_with(&session.settled_witnesses().await?)?;
                    session.learn_host_keys().await??;
                    folder.new_key()?
                }
            };
            let today = session.directory.disowned().await.ok().and_then(|it| it.as_of.parse().ok());
            let keys = folder.signing_keys_after(&successor, today)?;
            // Once the directory has taken the order, whoever has the log's key could add to the list.
            if operator.is_none() || session.is_obeyed().await? {
                let mut vouched = session.vouched_so_far(&[]).await?;
                vouched.add(session.signed_so_far().await?);
                folder.close_vouched(&vouched, &successor)?;
            }
            operator = Some(successor.public());
            files::write_toml(&mark, &Changing { from, operator, told_in: None })?;
            let (keys, history) = session
                .name_successor(&successor, keys)
                .await
                .map_err(|why| if why.is::<Denied>() { outdated().into() } else { why })?;
            folder.list_keys(&successor, keys, &history)?;
        }
        let session = session()?;
        session.present_keys().await?;
        session.learn_host_keys().await??;
        session.hand_over_vouched().await?;
        session.hand_over_key().await?;
        // Whoever gets a copy of the folder from now on has that key, and must not be the first to show it.
        session.learn_host_keys().await??;
        tell(if earlier.is_some() { Changed::Resumed } else { Changed::Anew }, folder.last_day());
        files::write_toml(&mark, &Changing { from, operator, told_in: Some(boot) })?;
        // From here on the same command is a new order, so nothing may follow, not even a sync.
        Ok(fs::remove_file(mark)?)
    }

    /// Whether the folder lists more than so many keys of the operator's, once any change that is under way has ended.
    pub fn has_changed_keys(path: &std::path::Path, listed: usize) -> bool {
        if path.join(CHANGING).exists() {
            drop(Self::open(path).map(|folder| folder.lock()));
        }
        Self::open(path).is_ok_and(|folder| folder.network.operator_keys.len() > listed)
    }

    /// What to do about a directory that obeys another key.
    pub(crate) fn why_denied(&self) -> BadInput {
        match self.home().path().join(CHANGING).exists() {
            true => BadInput::new("a change of keys was cut short: run `alibi admin change-keys` again"),
            false => outdated(),
        }
    }

    /// Its `network.toml`, and the id of the change that made those keys.
    pub(crate) fn keys_unless_outdated(&self, orders: &BTreeSet<u64>) -> Result<(Network, u64), BadInput> {
        // It is read after the orders, since a change writes the file before it gives its order.
        let network = Network::of(self.home())?;
        let (id, mut changes) =
            (key_changes::change_to(&network), key_changes::changes_from(network.log_keys.len(), orders));
        changes.all(|change| change == id).then_some((network, id)).ok_or_else(outdated)
    }

    /// The same, once the directory has obeyed this folder. Since 0.9 every change replaces the operator's key, so any
    /// other was overruled.
    fn keys_if_obeyed(&self, orders: &BTreeSet<u64>) -> Result<(Network, u64), BadInput> {
        self.keys_unless_outdated(if self.network.operator_keys.len() > 1 {
            const { &BTreeSet::new() }
        } else {
            orders
        })
    }

    fn last_day(&self) -> Day {
        self.network.retired.iter().map(|it| it.last_day).max().unwrap_or_default()
    }

    /// They come from her new key, so a change that was cut short makes the same again.
    fn signing_keys_after(&self, operator: &Identity, today: Option<Day>) -> std::io::Result<NewKeys> {
        let derive = |purpose| {
            let key = Identity::from_seed(Hash::of(purpose, &operator.seed()).0);
            key.write(&self.key_path(&key.public())).map(|()| key.public())
        };
        // A date that is too early would fail sound receipts. The replicas have the rest of today, and tomorrow, to restart.
        let last_day = Day(Day::of(SystemTime::now()).max(today.unwrap_or(Day(0))).0 + 1);
        Ok(NewKeys { directory: derive("alibi directory key")?, log: derive("alibi log key")?, last_day })
    }

    /// The homes of the nodes that have not been replaced since the last change of keys.
    pub(crate) fn nodes_with_earlier_keys(&self) -> anyhow::Result<Vec<String>> {
        let path = self.home().path().join(EARLIER_NODES);
        let earlier = path.try_exists()?.then(|| files::read_text(&path)).transpose()?.unwrap_or_default();
        let earlier = BTreeSet::<PublicKey>::from_iter(earlier.lines().flat_map(str::parse));
        let homes = self.hosts().with_keys()?.into_iter().filter(|(key, _)| earlier.contains(key));
        let name = |(_, home): (_, alibi_base::Home)| {
            Some(home.path().strip_prefix(home.path().ancestors().nth(2)?).ok()?.display().to_string())
        };
        Ok(BTreeSet::from_iter(homes.filter_map(name)).into_iter().collect())
    }

    /// One for snapshots and one for checkpoints.
    pub(crate) fn new_signing_keys(&self) -> anyhow::Result<[PublicKey; 2]> {
        Ok([self.new_key()?.public(), self.new_key()?.public()])
    }

    fn new_key(&self) -> std::io::Result<Identity> {
        fs::create_dir_all(self.home().path().join("keys"))?;
        let key = Identity::generate();
        key.write(&self.key_path(&key.public())).map(|()| key)
    }
}

impl Locked {
    fn list_keys(&mut self, operator: &Identity, keys: NewKeys, history: &History) -> anyhow::Result<()> {
        let nodes = String::from_iter(self.hosts().with_keys()?.iter().map(|(key, _)| format!("{key}\n")));
        files::write_durably(&self.home().path().join(EARLIER_NODES), nodes.as_bytes())?;
        self.take_up_vouched(operator.public())?;
        self.publish(|network| {
            network.succeed(operator.public(), keys);
            history.add_to(network);
            network.witnesses = network.witnesses.take().map(|set| set.signed_by(operator));
        })?;
        self.take_up_key()
    }

    /// It needs nobody's leave. Only whoever can put a `network.toml` on the hosts gains anything by it.
    ///
    /// Returns whether the witnesses answered. It cannot wait for them, since only a folder that has taken over can found others.
    async fn take_over(&mut self, session: &Session) -> anyhow::Result<bool> {
        let (history, signed) = tokio::join!(session.history(), session.signed_so_far());
        let (history, operator, has_witnesses) = (history?, self.new_key()?, signed.is_ok());
        let mut vouched = session.vouched_so_far(&history.successions).await?;
        vouched.add(signed.into_iter().flatten());
        self.close_vouched(&vouched, &operator)?;
        self.list_keys(&operator, self.signing_keys_after(&operator, None)?, &history).map(|()| has_witnesses)
    }
}
