//! The machine as Raft drives it: applying, saving, and opening from a save.

use std::any::Any;
use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use alibi_base::{PublicKey, codec};
use futures_util::{Stream, TryStreamExt};
use openraft::alias::{SnapshotMetaOf, SnapshotOf};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, LogIdOptionExt, RaftSnapshotBuilder, Snapshot, SnapshotMeta};
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use tokio::sync::watch;

use crate::raft::{self, Command, Entry, LogId, Members, Outcome, Types};
use crate::store::disk::Disk;
use crate::store::manifest::{Manifest, RULES};
use crate::store::wal::Wal;
use crate::store::watchdog::STALLED_AFTER;
use crate::{Files, Machine, blocking};

pub(crate) type Raft = openraft::Raft<Types, State>;

/// How often one who waits for the machine looks whether that is worth it.
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// A [`Machine`] with its types erased, so that Raft is compiled once for all services.
pub(crate) trait AnyMachine: Any + Send + Sync {
    fn apply_encoded(&mut self, command: &[u8]) -> io::Result<Outcome>;
    fn blob(&self) -> Vec<u8>;
    fn account(&self) -> Vec<u8>;
    fn extends(&self, head: &[u8]) -> io::Result<bool>;
    fn admission(&self, head: &[u8]) -> io::Result<Option<Vec<u8>>>;
    fn confession(&self) -> Option<Vec<u8>>;
}

impl<M: Machine> AnyMachine for M {
    fn apply_encoded(&mut self, command: &[u8]) -> io::Result<Outcome> {
        // Skipping a command that another version wrote would silently part this replica from the others.
        let command = codec::decode(command).map_err(|_| io::Error::other("a command is of an unknown format"))?;
        Ok(Outcome { value: Some(Box::new(self.apply(command)?)) })
    }

    fn blob(&self) -> Vec<u8> {
        self.save()
    }

    fn account(&self) -> Vec<u8> {
        self.head()
    }

    fn extends(&self, head: &[u8]) -> io::Result<bool> {
        self.descends_from(head)
    }

    fn admission(&self, head: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.own_up(head)?.map(|command| codec::encode(&command)))
    }

    fn confession(&self) -> Option<Vec<u8>> {
        self.doubt().map(|command| codec::encode(&command))
    }
}

pub(crate) type Opener = Box<dyn Fn(Option<&[u8]>, Files) -> io::Result<Box<dyn AnyMachine>> + Send + Sync>;

/// Shows that no one else is writing files that no save lists.
pub(crate) type Receiving = tokio::sync::OwnedMutexGuard<()>;

/// Clones share one machine. The number is that of the run of Raft that this one serves.
#[derive(Clone)]
pub(crate) struct State(Arc<Kept>, u64);

struct Kept {
    disk: Arc<Disk>,
    wal: Wal,
    files: Files,
    opener: Opener,
    /// `None` while it is being opened. Its lock also keeps the files and `position` still.
    machine: RwLock<Option<Box<dyn AnyMachine>>>,
    position: Mutex<(Option<LogId>, Members)>,
    departed: Mutex<BTreeSet<PublicKey>>,
    saved: Mutex<Arc<Manifest>>,
    /// Held while a save is written or the machine is opened.
    saving: Mutex<()>,
    /// Held while files that no save lists yet are arriving.
    receiving: Arc<tokio::sync::Mutex<()>>,
    unsaved_bytes: AtomicU64,
    applied: watch::Sender<u64>,
    /// The run of Raft that may change the machine, and a lock that it holds while it does.
    run: AtomicU64,
    driving: Mutex<()>,
    /// Whether the machine has failed to apply or open, and has yet to get further.
    stuck: AtomicBool,
    /// When it began the command that it is applying.
    applying: Mutex<Option<Instant>>,
}

impl State {
    /// The files can be read at once, and the machine after [`State::open`].
    pub fn new(disk: Arc<Disk>, wal: Wal, files: Files, opener: Opener, saved: Manifest) -> Self {
        files.reset(&saved);
        let kept = Kept {
            position: (saved.applied, saved.members.clone()).into(),
            departed: saved.departed.clone().into(),
            saved: Arc::new(saved).into(),
            disk,
            wal,
            files,
            opener,
            machine: None.into(),
            saving: ().into(),
            receiving: Arc::default(),
            unsaved_bytes: 0.into(),
            applied: watch::Sender::new(0),
            run: 0.into(),
            driving: ().into(),
            stuck: false.into(),
            applying: None.into(),
        };
        Self(Arc::new(kept), 0)
    }

    pub fn for_raft(&self) -> Self {
        Self(self.0.clone(), self.0.run.load(Relaxed))
    }

    /// Ends what the present run of Raft is doing to the machine, and waits for that.
    pub fn halt(&self) {
        self.0.run.fetch_add(1, Relaxed);
        drop(self.0.driving.lock());
    }

    pub fn is_stuck(&self) -> bool {
        self.0.stuck.load(Relaxed)
    }

    /// Whether a command keeps the machine locked while it waits for the disk.
    pub fn is_held_up(&self) -> bool {
        self.0.applying.lock().is_some_and(|began| began.elapsed() >= STALLED_AFTER) && self.0.disk.reads().is_stalled()
    }

    /// The last entry that was applied.
    pub fn position(&self) -> Option<LogId> {
        self.0.position.lock().0
    }

    /// `None` while the machine is not open, or is held up. The threads that call this also carry all the replica's calls.
    pub fn view<M: Machine, T>(&self, view: impl FnOnce(&M) -> T) -> Option<T> {
        (self.unless_held_up()?.as_deref()? as &dyn Any).downcast_ref().map(view)
    }

    /// The same for any machine, with the last entry that it has applied and the members by then.
    pub fn inspect<T>(&self, look: impl FnOnce(&dyn AnyMachine, Option<LogId>, &Members) -> T) -> Option<T> {
        let machine = self.unless_held_up()?;
        let (applied, members) = self.0.position.lock().clone();
        Some(look(machine.as_deref()?, applied, &members))
    }

    fn unless_held_up(&self) -> Option<RwLockReadGuard<'_, Option<Box<dyn AnyMachine>>>> {
        let mut machine = self.0.machine.try_read();
        while machine.is_none() && !self.is_held_up() {
            machine = self.0.machine.try_read_for(LOOK_EVERY);
        }
        machine
    }

    /// How many entries the machine has applied.
    pub fn applied(&self) -> watch::Receiver<u64> {
        self.0.applied.subscribe()
    }

    /// The newest membership known here to be committed.
    pub fn members(&self) -> Members {
        self.0.position.lock().1.clone()
    }

    pub fn saved(&self) -> Arc<Manifest> {
        self.0.saved.lock().clone()
    }

    pub fn unsaved_bytes(&self) -> u64 {
        self.0.unsaved_bytes.load(Relaxed)
    }

    /// Keeps arriving files from being swept away, and other transfers out.
    pub async fn receiving(&self) -> Receiving {
        self.0.receiving.clone().lock_owned().await
    }

    /// Opens the machine from the last save, and applies again whatever it had applied since.
    pub fn open(&self) -> io::Result<()> {
        let _saving = self.0.saving.lock();
        *self.0.machine.write() = None;
        let (saved, applied) = (self.saved(), self.0.position.lock().0.next_index());
        self.0.files.reset(&saved);
        let mut machine = (self.0.opener)(saved.blob.as_deref(), self.0.files.clone())?;
        let since: Vec<_> = self.0.wal.suffix().range(saved.applied.next_index()..applied).cloned().collect();
        for entry in &since {
            apply_to(machine.as_mut(), entry)?;
        }
        *self.0.machine.write() = Some(machine);
        self.0.applied.send_replace(applied);
        Ok(())
    }

    /// Replaces the machine's state by a save whose files are all here. The machine must then be opened.
    pub fn adopt(&self, save: Arc<Manifest>) -> io::Result<()> {
        let _saving = self.0.saving.lock();
        *self.0.machine.write() = None;
        save.write(&self.0.disk)?;
        self.0.files.reset(&save);
        *self.0.position.lock() = (save.applied, save.members.clone());
        self.0.departed.lock().clone_from(&save.departed);
        *self.0.saved.lock() = save;
        self.0.unsaved_bytes.store(0, Relaxed);
        self.0.stuck.store(false, Relaxed);
        Ok(())
    }

    /// Moves all that is stored into a folder, and returns that. The machine must then adopt a save.
    pub fn set_aside(&self) -> io::Result<PathBuf> {
        let _saving = self.0.saving.lock();
        *self.0.machine.write() = None;
        self.0.files.reset(&Manifest::default());
        *self.0.saved.lock() = Arc::default();
        self.0.disk.set_aside()
    }

    /// Makes what has been applied durable without the log.
    pub fn save(&self) -> io::Result<Arc<Manifest>> {
        let _saving = self.0.saving.lock();
        let guard = self.0.machine.read();
        let Some(machine) = guard.as_ref() else { return Ok(self.saved()) };
        let (applied, members) = self.0.position.lock().clone();
        let departed = self.0.departed.lock().clone();
        let (blob, capture) = (Some(machine.blob().into()), self.0.files.capture());
        self.0.unsaved_bytes.store(0, Relaxed);
        drop(guard);

        let ((files, removed), epoch) = (self.0.files.flush(capture)?, self.saved().epoch);
        let save = Arc::new(Manifest { applied, members, blob, files, epoch, removed, rules: RULES, departed });
        save.write(&self.0.disk)?;
        *self.0.saved.lock() = save.clone();
        self.0.wal.saved(applied);
        if let Ok(receiving) = self.0.receiving.clone().try_lock_owned() {
            self.sweep_while_saving(&receiving);
        }
        Ok(save)
    }

    /// Deletes the files that the last save does not list.
    pub fn sweep(&self, receiving: &Receiving) {
        let _saving = self.0.saving.lock();
        self.sweep_while_saving(receiving);
    }

    fn sweep_while_saving(&self, _: &Receiving) {
        if let Err(error) = self.saved().sweep(&self.0.disk) {
            tracing::error!(%error, "cannot delete a removed file; the next save tries again");
        }
    }

    /// Rewrites the manifest from memory if the disk's copy is damaged. Returns whether it was.
    pub fn scrub_manifest(&self) -> io::Result<bool> {
        let disk = &self.0.disk;
        let is_sound = || matches!(disk.reads().watch(|| Manifest::read(&disk.manifest())), Ok(Some(_)));
        // No save must wait for a read that hangs. It looks again before it writes, as the folder may have changed.
        if is_sound() {
            return Ok(false);
        }
        let _saving = self.0.saving.lock();
        let damaged = !is_sound();
        if damaged {
            self.saved().write(&self.0.disk)?;
        }
        Ok(damaged)
    }

    fn check_run(&self) -> io::Result<()> {
        if self.0.run.load(Relaxed) == self.1 { Ok(()) } else { Err(io::Error::other("Raft was stopped")) }
    }

    fn pause_after(&self, error: io::Error) -> io::Result<()> {
        self.0.stuck.store(true, Relaxed);
        self.0.disk.pause_after(error).and_then(|()| self.check_run())
    }

    fn open_patiently(&self) -> io::Result<()> {
        while let Err(error) = self.open() {
            tracing::error!(%error, "cannot open the machine");
            self.pause_after(error)?;
        }
        Ok(())
    }

    fn apply_patiently(&self, entry: &Entry) -> io::Result<Outcome> {
        loop {
            match self.apply_once(entry) {
                Ok(outcome) => return Ok(outcome),
                Err(error) => {
                    tracing::error!(%error, index = entry.log_id.index, "cannot apply a command");
                    self.pause_after(error)?;
                    self.open_patiently()?;
                }
            }
        }
    }

    fn apply_once(&self, entry: &Entry) -> io::Result<Outcome> {
        let mut slot = self.0.machine.write();
        // A machine that failed may be half changed, so it is not put back.
        let mut machine = slot.take().ok_or_else(|| io::Error::other("the machine is not open"))?;
        *self.0.applying.lock() = Some(Instant::now());
        let outcome = apply_to(machine.as_mut(), entry);
        *self.0.applying.lock() = None;
        let outcome = outcome?;
        *slot = Some(machine);
        let mut position = self.0.position.lock();
        position.0 = Some(entry.log_id);
        if let Some(members) = raft::members_of(entry) {
            raft::note_departures(&mut self.0.departed.lock(), &position.1, &members);
            position.1 = members;
        }
        self.0.stuck.store(false, Relaxed);
        self.0.unsaved_bytes.fetch_add(raft::weight(entry), Relaxed);
        Ok(outcome)
    }
}

pub(crate) fn apply_to(machine: &mut dyn AnyMachine, entry: &Entry) -> io::Result<Outcome> {
    match &entry.payload {
        EntryPayload::Normal(Command(command)) => machine.apply_encoded(command),
        _ => Ok(Outcome::default()),
    }
}

pub(crate) fn snapshot(save: Arc<Manifest>) -> SnapshotOf<Types, Arc<Manifest>> {
    Snapshot { meta: SnapshotMeta { last_log_id: save.applied, last_membership: save.members.clone() }, snapshot: save }
}

impl RaftSnapshotBuilder<Types> for State {
    type SnapshotData = Arc<Manifest>;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, Arc<Manifest>>> {
        let state = self.clone();
        blocking(move || state.save()).await.map(snapshot)
    }
}

impl RaftStateMachine<Types> for State {
    type SnapshotData = Arc<Manifest>;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Members)> {
        Ok(self.0.position.lock().clone())
    }

    async fn apply<S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send>(
        &mut self,
        entries: S,
    ) -> io::Result<()> {
        let (state, entries): (_, Vec<_>) = (self.clone(), entries.try_collect().await?);
        blocking(move || {
            let _driving = state.0.driving.lock();
            for (entry, proposer) in entries {
                state.check_run()?;
                let outcome = state.apply_patiently(&entry)?;
                state.0.applied.send_replace(entry.log_id.index + 1);
                if let Some(proposer) = proposer {
                    proposer.send(outcome);
                }
            }
            Ok(())
        })
        .await
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, _: &SnapshotMetaOf<Types>, save: Arc<Manifest>) -> io::Result<()> {
        let state = self.clone();
        blocking(move || {
            let _driving = state.0.driving.lock();
            state.check_run()?;
            state.adopt(save)?;
            state.open_patiently().map(|()| state.0.stuck.store(false, Relaxed))
        })
        .await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, Arc<Manifest>>>> {
        Ok(Some(self.saved()).filter(|save| save.applied.is_some()).map(snapshot))
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};

    use alibi_base::Identity;
    use alibi_rpc::Node;
    use rustix::fs::{CWD, Mode, mkfifoat};
    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::{GroupName, Options, Replica, Tuning, Unavailable, Witnesses};

    /// Each command appends a byte, and reads the first.
    struct Rereader(Files);

    impl Machine for Rereader {
        type Config = ();
        type Command = ();
        type Outcome = ();

        fn open((): &(), _: Option<&[u8]>, files: Files) -> io::Result<Self> {
            Ok(Self(files))
        }

        fn apply(&mut self, (): ()) -> io::Result<()> {
            self.0.append("bytes", &[1]);
            self.0.read("bytes", 0, 1).map(drop)
        }

        fn head(&self) -> Vec<u8> {
            Vec::new()
        }

        fn descends_from(&self, _: &[u8]) -> io::Result<bool> {
            Ok(true)
        }

        fn save(&self) -> Vec<u8> {
            Vec::new()
        }
    }

    /// A group of one that has saved one command.
    async fn start(scrub_pause: Duration) -> (Replica<Rereader>, tempfile::TempDir, alibi_witness::Server) {
        let (folder, identity) = (tempfile::tempdir().unwrap(), Identity::generate());
        let node = Node::bind(&identity, ([127, 0, 0, 1], 0).into()).unwrap();
        let (witness, network) = alibi_witness::trial(&folder.path().join("witness"), &identity).await.unwrap();
        let options = Options {
            data: folder.path().into(),
            members: vec![node.peer()],
            operator: identity.public(),
            group: GroupName::Directory,
            witnesses: Witnesses::new(&node, &network).unwrap(),
            signer: identity,
        };
        crate::create(&options.data, &options.members).unwrap();
        let tuning = Tuning { save_after_bytes: 1, scrub_pause, ..Tuning::default() };
        let replica = Replica::<Rereader>::start_tuned(&node, options, tuning, ()).await.unwrap();
        while replica.leading().is_err() {
            sleep(LOOK_EVERY).await;
        }
        save_one(&replica).await;
        (replica, folder, witness)
    }

    async fn save_one(replica: &Replica<Rereader>) {
        replica.propose(&()).await.unwrap();
        while replica.status().saved < replica.status().applied {
            sleep(LOOK_EVERY).await;
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn no_save_waits_for_a_scrub_of_the_manifest_that_hangs() {
        let (replica, folder, _witness) = start(LOOK_EVERY).await;
        let [pipe, link, manifest] = ["pipe", "link", "manifest"].map(|name| folder.path().join(name));
        mkfifoat(CWD, &pipe, Mode::RWXU).unwrap();
        let writer = File::options().read(true).write(true).open(&pipe).unwrap();
        fs::hard_link(&pipe, &link).and_then(|()| fs::rename(&link, &manifest)).unwrap();
        sleep(STALLED_AFTER).await;
        let saved = timeout(Duration::from_secs(15), save_one(&replica)).await;
        fs::remove_file(&manifest).unwrap();
        drop(writer);
        replica.stop().await;
        assert!(saved.is_ok());
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn nobody_waits_for_a_machine_whose_command_hangs_on_a_read() {
        let (replica, folder, _witness) = start(Tuning::default().scrub_pause).await;
        // Opening a pipe hangs until it has a writer.
        let path = folder.path().join("files/bytes");
        fs::remove_file(&path).unwrap();
        mkfifoat(CWD, &path, Mode::RWXU).unwrap();
        tokio::spawn(replica.propose(&()));
        let reader = replica.clone();
        let refusal = tokio::task::spawn_blocking(move || {
            while reader.local(|_| ()) != Err(Unavailable::CatchingUp) {
                std::thread::sleep(LOOK_EVERY);
            }
        });
        let refusal = timeout(Duration::from_secs(15), refusal).await;
        let _writer = File::options().read(true).write(true).open(&path).unwrap();
        replica.stop().await;
        assert!(refusal.is_ok());
    }
}
