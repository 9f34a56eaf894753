//! The receipt log and the editor's commands, against real directory and log processes.

mod alerts;
mod archiving;
mod auditing;
#[path = "../browser/mod.rs"]
mod browser;
mod cosigning;
mod counting;
mod cut_off;
mod disowning;
mod faults;
#[path = "../common/midnight.rs"]
mod midnight;
mod operating;
mod rewinding;
mod sharing;
mod standings;
mod tampering;
mod witnessing;
mod writing;

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;

use alibi_audit::{Editor, Filter};
use alibi_base::{Home, Identity, PublicKey};
use alibi_log::Submitter;
use alibi_logbench::{Reporter, Rig, Signed, WITNESSES, eventually};
use alibi_proof::{Disc, Point, Policy, Verdict};
use alibi_records::receipts::{ClaimId, Hop, NotSaved, Saved, Session};
use alibi_records::roster::Role;
use alibi_records::snapshot::{Entry, SnapshotId};

const BERLIN: &str = "52.52,13.40";
const PARIS: &str = "48.8566,2.3522";
const FRANKFURT: &str = "50.11,8.68";

/// A rig with an endpoint in Paris, a landmark in Frankfurt, and the folder `editor`, which reads every story.
struct Newsroom {
    rig: Rig,
    endpoint: (Identity, Entry),
    /// Those that a new session's circuit passes.
    landmarks: Vec<Entry>,
    editor: Identity,
    submitter: Submitter,
    snapshot: SnapshotId,
}

fn point(text: &str) -> Point {
    text.parse().unwrap()
}

fn never(codes: &[&str]) -> Policy {
    Policy::new(codes.iter().map(|code| code.parse().unwrap()), false)
}

impl Newsroom {
    async fn start() -> Self {
        Self::with_directories(1).await
    }

    async fn with_directories(count: usize) -> Self {
        midnight::keep_clear();
        let rig = Rig::start(Path::new(env!("CARGO_BIN_EXE_alibi")), &std::env::temp_dir(), count).await.unwrap();
        let editor = rig.enrol("editor", Role::auditor(None)).await.unwrap();
        rig.home("editor", &editor).unwrap();
        let anchors = rig.add_anchors(&[(Some("paris"), point(PARIS)), (None, point(FRANKFURT))]).await.unwrap();
        let [endpoint, (_, landmark)] = anchors.try_into().unwrap();
        let submitter = rig.submitter(&endpoint.0).await.unwrap();
        let snapshot = rig.directory.view().snapshot().unwrap();
        Self { rig, endpoint, landmarks: vec![landmark], editor, submitter, snapshot }
    }

    /// A newly enrolled reporter, on a circuit through the landmark. So the endpoint has her credential.
    async fn reporter(&self, story: &str, policy: Policy) -> Reporter {
        let identity = self.rig.enrol("reporter", Role::Client).await.unwrap();
        eventually("her credential", async || self.submitter.credential(identity.public()).await.ok()).await.unwrap();
        self.session(identity, 0, story, policy)
    }

    fn session(&self, identity: Identity, shard: u16, story: &str, policy: Policy) -> Reporter {
        let nonce = *Identity::generate().seed().first_chunk().unwrap();
        let session = Session {
            client: identity.public(),
            nonce,
            shard,
            story: Some(story.into()),
            item: None,
            first_day: None,
            waived: Default::default(),
        };
        let [entry, exit] = [1, 3].map(|key| [Hop::Volunteer(PublicKey([key; 32]))]);
        let hops = entry.into_iter().chain(self.landmarks.iter().map(Hop::of)).chain(exit);
        Reporter::new(identity, session, policy, hops.collect(), &self.endpoint.1).unwrap()
    }

    async fn submit(&self, signed: &Signed) -> Result<Saved, NotSaved> {
        self.submitter.submit(signed.context.clone(), signed.run.clone()).await
    }

    async fn save(&self, signed: &Signed) {
        save(&self.submitter, signed).await;
    }

    /// Saves a whole session of that many Proved round trips.
    async fn save_session(&self, mut reporter: Reporter, count: usize) -> Reporter {
        self.save(&reporter.open()).await;
        self.save(&reporter.run(self.snapshot, vec![true; count])).await;
        self.save(&reporter.close()).await;
        reporter
    }

    /// Every receipt that this key is given for the filter. An id that comes twice fails the test.
    async fn read(&self, reader: &Identity, filter: &Filter) -> anyhow::Result<BTreeMap<ClaimId, Verdict>> {
        let mut receipts = BTreeMap::new();
        let editor = Editor::connect(self.rig.network.clone(), reader.clone()).await?;
        let scanned = editor.scan(filter, |circuit, claim, verdict| {
            assert_eq!(receipts.insert(ClaimId { session: circuit.session(), seq: claim.seq }, verdict), None);
        });
        scanned.await.map(|()| receipts)
    }

    /// Stops the directory and the witnesses, does something with each one's disk and a place for a copy, and starts them.
    fn with_disks(&mut self, change: impl Fn(&Path, &Path)) {
        self.rig.directories.clear();
        self.rig.witnesses.clear();
        let witnesses = (0..WITNESSES).map(|number| self.rig.witness_home(number));
        for home in witnesses.chain([Home::new(self.rig.path().join("directory-0"))]) {
            change(&home.data(), &home.path().join("old-disk"));
        }
        (0..WITNESSES).for_each(|number| self.rig.start_witness(number).unwrap());
        self.rig.start_directory(0).unwrap();
    }

    fn copy_disks(&mut self) {
        self.with_disks(|data, old| {
            assert!(Command::new("cp").arg("-r").args([data, old]).status().unwrap().success())
        });
    }

    /// The directory goes on from those copies only since every witness goes back with it.
    fn roll_back(&mut self) {
        self.with_disks(|data, old| std::fs::remove_dir_all(data).and_then(|()| std::fs::rename(old, data)).unwrap());
    }

    /// Runs `alibi` with these words, checks its exit code, and returns all that it printed.
    #[track_caller]
    fn alibi(&self, words: &str, code: i32) -> String {
        let output = self.rig.command().args(words.split(' ')).output().unwrap();
        let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert_eq!(output.status.code(), Some(code), "alibi {words}\n{printed}");
        printed
    }
}

/// Sends a run until it is saved, as a client's outbox does, and checks its verdicts.
async fn save(submitter: &Submitter, signed: &Signed) {
    let (submitter, Signed { context, run, .. }) = (submitter.clone(), signed.clone());
    let attempt = async move || submitter.submit(context.clone(), run.clone()).await.ok();
    let saved = eventually("a run to be saved", attempt).await.unwrap();
    assert_eq!((saved.run(), saved.verdicts()), (signed.run.id(), signed.verdicts.as_slice()));
}

fn receipts_of(signed: &Signed) -> impl Iterator<Item = (ClaimId, Verdict)> {
    let id = |claim: &alibi_records::receipts::Claim| ClaimId { session: signed.context.session.id(), seq: claim.seq };
    signed.run.claims().iter().map(id).zip(signed.verdicts.iter().copied())
}

#[track_caller]
fn assert_says(printed: &str, words: &str) {
    assert!(printed.contains(words), "expected {words:?} in:\n{printed}");
}
