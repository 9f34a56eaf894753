//! Ties an anchor's [`PlaceCheck`] to the directory, and to the [`Confirmation`] that lets the anchor work.

use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::{Hash, Home, PublicKey, Stamp};
use alibi_directory::calls::Remember;
use alibi_directory::{Fault, Finding, Follower, Learned, Recalled, Word};
use alibi_net::clock;
use alibi_onion::survey::Challenge;
use alibi_records::registration::Hold;
use tokio::runtime::Handle;
use tokio::sync::oneshot::{self, error::TryRecvError};
use tokio::task::JoinHandle;

use crate::handover::Handover;
use crate::place_check::PlaceCheck;
use crate::testifier::Testifier;

/// The least time between calls to the directory.
const CALL_EVERY: Duration = Duration::from_millis(500);
/// A lapsed anchor already ignores cells. Dropping it also ends its circuits, so a brief lapse is spared that.
const DROP_AFTER: Duration = Duration::from_secs(5);
/// A directory that was unread for this long may be back on disks that lack only times, which leaves no gap.
const AWAY: Duration = Duration::from_secs(3);

/// Where Linux keeps the id that a machine was given when its system was installed.
const MACHINE_ID: &str = "/etc/machine-id";

pub(crate) struct Keeper {
    pub check: PlaceCheck,
    key: PublicKey,
    hold: Hold,
    machine: Option<Hash>,
    directory: Follower,
    runtime: Handle,
    testifier: Testifier,
    handover: Handover,
    /// The root of the anchors that the check last followed.
    anchors: Hash,
    /// Whether the directory's memory may have changed since it was last asked.
    outdated: bool,
    /// Whether it may have lost times, so that the next call brings them all.
    forgetful: bool,
    listed: bool,
    call: Option<oneshot::Receiver<Recalled>>,
    called: Stamp,
    reporting: Option<JoinHandle<bool>>,
    lapsed: bool,
}

impl Keeper {
    /// Waits until the directory has said what it remembers.
    pub fn start(
        key: PublicKey,
        home: &Home,
        hold: Hold,
        directory: Follower,
        runtime: Handle,
        testifier: Testifier,
    ) -> Self {
        let id = std::fs::read_to_string(MACHINE_ID).unwrap_or_default();
        let machine = (!id.trim().is_empty()).then(|| Hash::of("alibi machine 1", &(key, id.trim())));
        let recalled = loop {
            if directory.view().roster.surveyed(&key).is_none() {
                break Recalled::default();
            }
            let call = Remember { learned: Learned::default(), word: Word { machine, objectors: None } };
            match runtime.block_on(directory.remember(call)) {
                Ok(recalled) => break recalled,
                Err(error) => tracing::warn!(%error, "cannot recall the timings that would confirm this node's place"),
            }
            std::thread::sleep(CALL_EVERY);
        };
        let mut check = PlaceCheck::new(clock::now(), key, hold.run, hold.claimed, recalled);
        check.follow(&directory.view());
        let handover = Handover::new(home, runtime.clone());
        check.take_over(&handover.read().unwrap_or_default());
        let (called, reporting) = Default::default();
        Self {
            check,
            key,
            hold,
            machine,
            directory,
            runtime,
            testifier,
            handover,
            anchors: Hash::ZERO,
            outdated: false,
            forgetful: false,
            listed: false,
            call: None,
            called,
            reporting,
            lapsed: false,
        }
    }

    /// Call this after each change in the directory. Returns whether it concerns the anchors.
    pub fn follow(&mut self, roster_changed: bool) -> bool {
        let view = self.directory.view();
        self.outdated |= roster_changed;
        let changed = std::mem::replace(&mut self.anchors, view.anchors.root()) != self.anchors || roster_changed;
        if changed {
            self.check.follow(&view);
        }
        changed
    }

    /// The challenges that are due. They must leave no earlier than `now`.
    pub fn poll(&mut self, now: Stamp) -> Vec<(SocketAddr, Challenge)> {
        if now < self.check.deadline() {
            return Vec::new();
        }
        let challenges = self.check.poll(now);
        if let Some(times) = self.check.hand_over(now) {
            self.handover.write(times, now);
        }
        // One that is revoked has no place, and must not register as a volunteer.
        let enrolled = self.directory.view().roster.surveyed(&self.key).is_some();
        self.hold.confirmation.confirm_until(if enrolled { self.check.confirmed_until() } else { Stamp::default() });
        let steady = self.directory.view().roster.role(&self.key).is_some_and(|role| role.is_steady());
        self.hold.confirmation.set_steady(steady);
        self.hold.confirmation.set_rise_us(self.check.rise_us(now));
        challenges
    }

    /// Exchanges news with the directory.
    pub fn confer(&mut self, now: Stamp) {
        let answer = self.call.as_mut().map(oneshot::Receiver::try_recv);
        let told = self.testifier.poll(self.hold.run, self.check.remembered_us());
        self.forgetful |= !self.directory.is_fresher_than(AWAY);
        match answer {
            _ if !told => (self.call, self.outdated) = (None, true),
            Some(Ok(recalled)) => {
                self.call = None;
                self.check.recall(recalled);
                self.check.follow(&self.directory.view());
            }
            Some(Err(TryRecvError::Closed)) => (self.call, self.outdated, self.forgetful) = (None, true, true),
            Some(Err(TryRecvError::Empty)) | None => {}
        }
        if now < self.called + CALL_EVERY {
            return;
        }
        self.called = now;
        let view = self.directory.view();
        let listed = view.entries.get(&self.key).is_some_and(|entry| entry.circuit_key == self.hold.run);
        let enrolled = view.roster.surveyed(&self.key).is_some();
        drop(view);
        self.hold.confirmation.set_listed(listed);
        if !std::mem::replace(&mut self.listed, listed) && listed {
            self.testifier.listed();
            // The directory notes its machine only now.
            self.outdated = true;
        }
        self.note_lapse(now);

        let mut learned = self.check.learned();
        if self.forgetful {
            learned.rtts_us.splice(..0, self.check.remembered_us());
        }
        let word = Word { machine: self.machine, objectors: self.check.new_objectors(now) };
        let has_news = !learned.rtts_us.is_empty() || word.objectors.is_some();
        if enrolled && told && self.call.is_none() && (self.outdated || has_news) {
            let news = Remember { learned, word };
            let ((answer, call), directory) = (oneshot::channel(), self.directory.clone());
            self.runtime.spawn(async move { directory.remember(news).await.map(|recalled| answer.send(recalled)) });
            (self.call, self.outdated, self.forgetful) = (Some(call), false, false);
        }
    }

    /// Has a node whose place stays unconfirmed dropped, under whichever of its runs the directory last heard from.
    fn note_lapse(&mut self, now: Stamp) {
        let lapsed = self.check.lapse() <= now;
        let news = std::mem::replace(&mut self.lapsed, lapsed) != lapsed;
        match (news, lapsed) {
            (true, true) if !self.check.disputes.is_empty() => tracing::error!(
                "another anchor is too near to this node, and no other site shows that this node has stayed, so it carries \
                 nothing; check both places, and `resurvey` or revoke the one that has moved"
            ),
            (true, true) => tracing::error!(
                "other anchors answer later than they did after this node's survey, or not at all, so it carries \
                 nothing; start or revoke any anchor that `alibi status` shows as down; if this node has moved or its \
                 routes have changed, run `alibi admin resurvey`"
            ),
            (true, false) => tracing::info!("this node's place is confirmed again"),
            _ => {}
        }
        if news {
            self.reporting = None;
        }
        let listed = self.directory.view().anchors.get(&self.key).is_some();
        let unsaid = self.reporting.as_ref().is_none_or(|last| last.is_finished() && listed);
        if unsaid && self.check.lapse() + DROP_AFTER <= now {
            let runs = self.check.last_run().into_iter().chain([self.hold.run]);
            let findings = runs.map(|circuit_key| Finding { key: self.key, circuit_key, fault: Fault::Unconfirmed });
            let (findings, directory) = (findings.collect(), self.directory.clone());
            self.reporting = Some(self.runtime.spawn(async move { directory.report(findings).await.is_ok() }));
        }
    }
}
