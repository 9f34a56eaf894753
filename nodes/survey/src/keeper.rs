//! Ties an anchor's [`Timer`] to the directory, to its disk, and to the confirmation that lets it work.

use std::time::Duration;
use std::{fs, io};

use alibi_base::{Home, PublicKey, Stamp, codec, files};
use alibi_directory::Follower;
use alibi_directory::surveys::{Boot, Conflict, Surveys};
use alibi_net::clock;
use alibi_onion::NodeKeys;
use alibi_records::registration::{Hold, Standing};
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use crate::lost_time::LostTime;
use crate::note::Note;
use crate::timer::Timer;

/// Holds the boot in which this home was first started.
const FIRST_BOOT: &str = "first-boot-1";
/// Holds the conflicts that the directory has not recorded.
const CONFLICTS: &str = "conflicts-1";
/// The least time between calls to the directory.
const CALL_EVERY: Duration = Duration::from_millis(100);
/// The surveys can change with no news of the roster, as at a registration, so it also asks without any.
const ASK_EVERY: Duration = Duration::from_secs(10);

pub(crate) struct Keeper {
    pub timer: Timer,
    /// Whether the surveys may have changed since it last asked.
    pub outdated: bool,
    key: PublicKey,
    keys: NodeKeys,
    hold: Hold,
    started: Stamp,
    directory: Follower,
    runtime: Handle,
    lost_time: LostTime,
    note: Note,
    noted: Vec<Conflict>,
    call: Option<JoinHandle<Option<Surveys>>>,
    called: Stamp,
    is_listed: bool,
    /// What it last logged.
    doubt: Option<Standing>,
}

impl Keeper {
    /// Waits until the directory has been read.
    pub fn start(
        (key, keys): (PublicKey, NodeKeys),
        home: &Home,
        hold: Hold,
        directory: Follower,
        runtime: Handle,
    ) -> io::Result<Self> {
        let lost_time = LostTime::recall(home, hold.confirmation.clone(), runtime.clone())?;
        // The stamp comes first, so that any suspend which the boot lacks shows in it.
        let (started, boot) = (clock::now(), crate::host::boot(clock::asleep_since_boot() + lost_time.total())?);
        let is_first_boot = is_first_boot(home, boot)
            .inspect_err(|error| tracing::warn!(%error, "cannot tell whether this is this node's first boot"))
            .unwrap_or(false);
        let note = Note::new(home, CONFLICTS, runtime.clone());
        let noted: Vec<Conflict> = note.read().unwrap_or_default();
        Ok(Self {
            timer: Timer::new(started, (key, keys.clone()), (boot, is_first_boot), noted.clone(), &mut rand::rng()),
            outdated: true,
            key,
            keys,
            hold,
            started,
            directory,
            runtime,
            lost_time,
            note,
            noted,
            call: None,
            called: Stamp::default(),
            is_listed: false,
            doubt: Some(Standing::Unchecked),
        })
    }

    /// When to call [`Self::confer`]. An anchor that waits to be listed looks for news at every turn.
    pub fn deadline(&self, now: Stamp) -> Stamp {
        if self.is_listed && self.call.is_none() && !self.outdated { self.timer.deadline() } else { now }
    }

    /// Stops the anchor, or lets it go on. Returns whether it may.
    pub fn enforce(&mut self, now: Stamp) -> bool {
        let keeps_time = now.slept_since(self.started) || self.lost_time.mind(now);
        let view = self.directory.view();
        let role = view.roster.role(&self.key).filter(|role| role.surveyed().is_some() && keeps_time);
        let doubt = role.map_or(Some(Standing::Unchecked), |_| self.timer.doubt(now));
        self.hold.confirmation.set_steady(role.is_some_and(|role| role.is_steady()) && self.timer.is_steady());
        self.hold.confirmation.set(self.started, doubt);
        match doubt {
            _ if doubt == self.doubt => {}
            None => tracing::info!("this node's place is confirmed"),
            Some(Standing::Contradicted) => tracing::error!(
                "an answer between this node and another anchor came too soon for their places, so it carries nothing; \
                 `alibi status` names the other: check both places, and run `alibi admin resurvey`"
            ),
            Some(standing) => tracing::warn!("this node is {standing}"),
        }
        self.doubt = doubt;
        doubt.is_none()
    }

    /// Exchanges news with the directory.
    pub fn confer(&mut self, now: Stamp) {
        if let Some(call) = self.call.take_if(|call| call.is_finished()) {
            match self.runtime.block_on(call) {
                Ok(Some(surveys)) => self.timer.follow(now, surveys),
                _ => self.outdated = true,
            }
        }
        if self.timer.conflicts() != self.noted && self.note.is_idle() {
            self.noted = self.timer.conflicts().into();
            self.note.write(&self.noted);
        }
        let view = self.directory.view();
        let is_listed = view.anchors.get(&self.key).is_some_and(|entry| entry.circuit_key == self.hold.run);
        let is_enrolled = view.roster.surveyed(&self.key).is_some();
        drop(view);
        self.hold.confirmation.set_listed(is_listed);
        self.is_listed = is_listed;

        let has_slept = now.slept_since(self.started) || self.hold.confirmation.timekeeping().is_in_doubt();
        if self.call.is_some() || now < self.called + CALL_EVERY || !is_enrolled || has_slept {
            return;
        }
        let (dispatch, is_news) = self.timer.dispatch(now, is_listed);
        if is_news || self.outdated || self.called + ASK_EVERY <= now {
            let (directory, keys) = (self.directory.clone(), self.keys.clone());
            self.call = Some(self.runtime.spawn(async move {
                let warn = |error: &_| tracing::warn!(%error, "cannot ask the directory about this node's place");
                directory.confer(&keys, &dispatch).await.inspect_err(warn).ok()
            }));
            (self.called, self.outdated) = (now, false);
        }
    }
}

/// The directory takes only the first boot that it hears of. This shows an earlier one that never reached it.
fn is_first_boot(home: &Home, boot: Boot) -> io::Result<bool> {
    let path = home.data().join(FIRST_BOOT);
    match fs::read(&path) {
        Ok(bytes) => Ok(codec::decode(&bytes).is_ok_and(|first| boot.is(first))),
        Err(why) if why.kind() == io::ErrorKind::NotFound => {
            fs::create_dir_all(home.data())?;
            files::write_durably(&path, &codec::encode(&boot)).map(|()| true)
        }
        Err(why) => Err(why),
    }
}
