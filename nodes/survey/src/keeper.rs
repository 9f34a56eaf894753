//! Ties an anchor's [`Timer`] to the directory, to its disk, and to the confirmation that lets it work.

use std::time::Duration;
use std::{fs, io};

use alibi_base::{Home, PublicKey, Stamp, codec, files};
use alibi_directory::Follower;
use alibi_directory::surveys::{Boot, Conflict, Dispatch, Surveys};
use alibi_net::{clock, counter};
use alibi_onion::NodeKeys;
use alibi_records::registration::{Hold, Standing};
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use crate::note::Note;
use crate::timekeeping::Start;
use crate::timer::Timer;
use crate::watch::{Watch, ms};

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
    watch: Watch,
    note: Note,
    noted: Vec<Conflict>,
    /// One with news, and when it was made. It waits until the stretch is known to have lasted so long.
    unsent: Option<(Dispatch, Stamp)>,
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
        let count = counter::watch()?;
        // The stamp comes first, so that any suspend which the boot lacks shows in it.
        let (started, boot) = (clock::now(), crate::host::boot(home)?);
        let has_run = home.data().join(FIRST_BOOT).try_exists()?;
        let watch = Watch::start(
            (key, boot, Start { ms: ms(started), count }),
            (home, has_run),
            directory.clone(),
            runtime.clone(),
        )?;
        let is_first_boot = is_first_boot(home, boot)
            .inspect_err(|error| tracing::warn!(%error, "cannot tell whether this is this node's first boot"))
            .unwrap_or(false);
        let note = Note::new(home, CONFLICTS, runtime.clone());
        let noted: Option<Vec<Conflict>> = note.read().map_err(|why| {
            io::Error::other(format!(
                "{why}; it may say that an anchor answered too soon for its place, so check the anchors' places before you delete it"
            ))
        })?;
        let noted = noted.unwrap_or_default();
        Ok(Self {
            timer: Timer::new(started, (key, keys.clone()), (boot, is_first_boot), noted.clone(), &mut rand::rng()),
            outdated: true,
            key,
            keys,
            hold,
            started,
            directory,
            runtime,
            watch,
            note,
            noted,
            unsent: None,
            call: None,
            called: Stamp::default(),
            is_listed: false,
            doubt: Some(Standing::Unchecked),
        })
    }

    /// When to call [`Self::confer`]. An anchor that waits to be listed looks for news at every turn.
    pub fn deadline(&self, now: Stamp) -> Stamp {
        let is_idle = self.is_listed && self.call.is_none() && self.unsent.is_none() && !self.outdated;
        if is_idle { self.timer.deadline().min(self.watch.deadline(now)) } else { now }
    }

    /// Stops the anchor, or lets it go on. Returns whether it may.
    pub fn enforce(&mut self, now: Stamp) -> bool {
        let keeps_time = now.slept_since(self.started) || self.watch.keeps_time(now);
        let view = self.directory.view();
        let role = view.roster.role(&self.key).filter(|role| role.surveyed().is_some() && keeps_time);
        let doubt = role.map_or(Some(Standing::Unchecked), |_| self.timer.doubt(now));
        self.hold.confirmation.set_steady(role.is_some_and(|role| role.is_steady()) && self.timer.is_steady());
        self.hold.confirmation.set_vouched(self.watch.timekeeping.vouched_ms());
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
                Ok(Some(surveys)) => {
                    self.timer.follow(now, surveys);
                    self.timer.declared_boot().inspect(|name| self.watch.timekeeping.adopt(*name));
                }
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

        if !is_enrolled || now.slept_since(self.started) {
            return;
        }
        if self.call.is_none() && self.unsent.is_none() && self.called + CALL_EVERY <= now {
            let (dispatch, is_news) = self.timer.dispatch(now, is_listed);
            if is_news || self.outdated || self.called + ASK_EVERY <= now {
                self.unsent = Some((dispatch, if is_news { now } else { Stamp::default() }));
            }
        }
        let endorsed =
            |watch: &Watch, (dispatch, made): &(Dispatch, Stamp)| watch.timekeeping.endorse(dispatch, ms(*made));
        let is_waiting = self.unsent.as_ref().is_some_and(|unsent| endorsed(&self.watch, unsent).is_none());
        self.watch.turn(now, is_waiting || self.hold.confirmation.holds_a_ticket());
        if let Some(dispatch) = self.unsent.as_ref().and_then(|unsent| endorsed(&self.watch, unsent)) {
            let (directory, keys) = (self.directory.clone(), self.keys.clone());
            self.call = Some(self.runtime.spawn(async move {
                let warn = |error: &_| tracing::warn!(%error, "cannot ask the directory about this node's place");
                directory.confer(&keys, &dispatch).await.inspect_err(warn).ok()
            }));
            (self.unsent, self.called, self.outdated) = (None, now, false);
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
