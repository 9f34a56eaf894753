//! Ties an anchor's [`Lookout`] to the directory, to its own disk, and to the confirmation that lets it work.

use std::time::Duration;

use alibi_base::{Home, PublicKey, Stamp};
use alibi_directory::calls::Accuse;
use alibi_directory::{Case, Dispute, Follower, Sighting};
use alibi_records::Confirmation;
use alibi_records::registration::{Hold, Standing};
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use crate::lookout::Lookout;
use crate::note::Note;

/// Holds the sightings that the directory has not recorded, so that a restart meanwhile clears nothing.
const FILE: &str = "sightings-1";
/// The least time between calls to the directory.
const CALL_EVERY: Duration = Duration::from_millis(250);

pub(crate) struct Informer {
    pub lookout: Lookout,
    port: u16,
    confirmation: Confirmation,
    directory: Follower,
    runtime: Handle,
    note: Note,
    noted: Vec<Sighting>,
    /// Whether the directory's evidence may have changed since it was last asked.
    pub outdated: bool,
    /// With the sightings that it reports.
    call: Option<(Vec<Sighting>, JoinHandle<Option<Case>>)>,
    called: Stamp,
    /// What it last logged: its doubt, and how many anchors firmly contradict it.
    doubt: Option<Standing>,
    contradicted: usize,
}

impl Informer {
    pub fn new(key: PublicKey, home: &Home, hold: &Hold, directory: Follower, runtime: Handle) -> Self {
        let note = Note::new(home, FILE, runtime.clone());
        let noted: Vec<Sighting> = note.read().unwrap_or_default();
        let lookout = Lookout::new(key, hold.claimed, &noted, &mut rand::rng());
        let (port, confirmation, (call, called, doubt, contradicted)) =
            (hold.port, hold.confirmation.clone(), Default::default());
        Self {
            lookout,
            port,
            confirmation,
            directory,
            runtime,
            note,
            noted,
            outdated: true,
            call,
            called,
            doubt,
            contradicted,
        }
    }

    /// Stops the anchor, or lets it go on. Call this after anything that the lookout was told.
    pub fn enforce(&mut self) {
        let doubt = self.lookout.doubt();
        self.confirmation.set_doubt(doubt);
        match doubt {
            _ if doubt == self.doubt => {}
            Some(Standing::Contradicted) => tracing::error!(
                "an answer between this node and another anchor came too soon for their places, or it is suspended \
                 for that, so it carries nothing; if `alibi status` names it, check its place and `resurvey` it"
            ),
            Some(standing) => tracing::error!("this node is {standing}"),
            None => tracing::info!("nothing stands against this node's place"),
        }
        self.doubt = doubt;
    }

    /// Exchanges news with the directory.
    pub fn confer(&mut self, now: Stamp) {
        if let Some((reported, call)) = self.call.take_if(|(_, call)| call.is_finished()) {
            match self.runtime.block_on(call) {
                Ok(Some(case)) => {
                    let contradicted = case.disputes.iter().filter(|(_, dispute)| *dispute == Dispute::Firm).count();
                    if std::mem::replace(&mut self.contradicted, contradicted) < contradicted {
                        tracing::warn!(
                            contradicted,
                            "the directory has on record anchors that are too near to this node"
                        );
                    }
                    self.lookout.hear(now, &reported, &case);
                }
                _ => self.outdated = true,
            }
            self.enforce();
        }
        let sightings = self.lookout.unreported();
        if sightings != self.noted && self.note.is_idle() {
            self.note.write(&sightings);
            self.noted.clone_from(&sightings);
        }
        if self.call.is_none() && self.called + CALL_EVERY <= now && (self.outdated || !sightings.is_empty()) {
            let (call, directory) = (Accuse { port: self.port, sightings: sightings.clone() }, self.directory.clone());
            let accuse = async move {
                let warn = |error: &_| tracing::warn!(%error, "cannot tell or ask the directory about doubted places");
                directory.accuse(&call).await.inspect_err(warn).ok()
            };
            (self.call, self.called, self.outdated) = (Some((sightings, self.runtime.spawn(accuse))), now, false);
        }
    }
}
