//! Records made by a log that holds the right key: one that lies, or one of an earlier release.

use alibi_base::{Identity, PublicKey};
use alibi_proof::{Borders, Disc, Policy, Reason, Timing, Timings, released};
use alibi_records::Network;
use alibi_records::receipts::{Anchor, Basis, Body, Context, Day, Hop, Link, Run, Session, Times, Verifier};
use alibi_records::snapshot::{self, CircuitKey, Head, Kind};

use alibi_verify::{Fault, Question, Tally, Trust, verify_file};

use super::*;

const FAST_US: u32 = 10_000;
const SLOW_US: u32 = 500_000;
const FIRST: SnapshotId = SnapshotId { number: 1, hash: None };

fn one_stage(rtt_us: u32) -> Times {
    Timings::summed(&[rtt_us]).into()
}

/// Logs a claim as Proved, with the times that `timed` gives for its context, after `lie` has had its way with the
/// record and the snapshot's anchors. Returns the page that holds it, its export, and their verifier.
fn logged(
    timed: impl FnOnce(&mut Context) -> Times,
    lie: impl FnOnce(&mut Record, &mut Vec<snapshot::Entry>),
) -> (Unchecked, Line, Verifier) {
    let [client, directory, log] = [1, 2, 3].map(|seed| Identity::from_seed([seed; 32]));
    let (snapshot_keys, log_keys) = (vec![directory.public()], vec![log.public()]);
    let network = Network {
        format: 1,
        name: "a test".into(),
        operator_keys: vec![],
        snapshot_keys,
        log_keys,
        directory: vec![],
        witnesses: None,
        retired: Vec::new(),
    };
    let disc = |place: &str| Disc::new(place.parse().unwrap(), 1000);
    let (key, kind) = (
        PublicKey([4; 32]),
        Kind::Endpoint { name: "paris".into(), surveyed: disc("48.86,2.35"), steady: true, root: None },
    );
    let (address, circuit_key) = (([127, 0, 0, 1], 1).into(), CircuitKey([5; 32]));
    let mut endpoint = snapshot::Entry { key, address, circuit_key, operator: key, capacity: 1, kind };
    let mut context = Context {
        session: Session::start(client.public(), [6; 16], &[0], None),
        policy: Policy::new(["CN".parse().unwrap()], false),
        borders: Borders::current().hash(),
        endpoint_name: "paris".into(),
        endpoint: Anchor::of(&endpoint).unwrap(),
        hops: [7, 8, 9].map(|key| Hop::Volunteer(PublicKey([key; 32]))).into(),
        basis: Basis::Stages { timing: Timing::Echo, link: Link::Udp },
    };
    let claim = Claim { seq: 0, snapshot: FIRST, lease_age_ms: 0, measured: Ok(timed(&mut context)) };
    if let Kind::Endpoint { surveyed, .. } = &mut endpoint.kind {
        *surveyed = context.endpoint.disc;
    }
    let run = Run::sign(&client, context.hash(), vec![claim]);
    let (mut record, mut anchors) =
        (Record { day: Day(1), run, verdicts: vec![Verdict::FORGED].into() }, vec![endpoint]);
    lie(&mut record, &mut anchors);

    let anchors = Arc::new(Anchors::from(anchors));
    let (anchors_root, anchor_count) = (anchors.root(), anchors.count());
    let head = Head { number: 1, previous: Hash::ZERO, anchors_root, anchor_count, relays_root: Hash::ZERO };
    let named = record.run.claims()[0].snapshot;
    let tree = TreeHead { size: 1, root: record.leaf() };
    let (checkpoint, verifier) = (Checkpoint::sign(&network, 0, &tree, &log), Verifier::new(network));
    let snapshots = Snapshots::from_iter([(named, (verifier.head(&head.sign(&directory)).unwrap(), anchors))]);
    let entries = vec![Entry { index: 0, circuit: verifier.circuit(&context).unwrap(), record: record.clone() }];
    let page = Unchecked { checkpoint, tree, entries, proof: Vec::new(), snapshots, pruned: None };

    let exporter = Batch { page, leaves: vec![(0, tree.root)], paths: OnceLock::new() };
    let line = exporter.line(0, Some((&record.run.claims()[0], Verdict::FORGED)));
    (exporter.page, line, verifier)
}

/// What an audit makes of such a record, and what an offline check does.
fn verdicts(rtt_us: u32, lie: impl FnOnce(&mut Record, &mut Vec<snapshot::Entry>)) -> [Option<Flaw>; 2] {
    let (page, line, verifier) = logged(|_| one_stage(rtt_us), lie);
    [page.check().err().map(|why| why.downcast().unwrap()), verifier.verify(&[line]).remove(0).err()]
}

#[test]
fn the_logs_word_alone_proves_nothing() {
    assert_eq!(verdicts(FAST_US, |_, _| ()), [None, None]);

    let too_slow = Flaw::Verdict { logged: Verdict::FORGED, rechecked: Verdict::Unproved(Reason::TooSlow) };
    assert_eq!(verdicts(SLOW_US, |_, _| ()), [Some(too_slow.clone()), Some(too_slow)]);

    let hurry = |record: &mut Record, _: &mut _| {
        record.run.body =
            Body::Claims(vec![Claim { measured: Ok(one_stage(FAST_US)), ..record.run.claims()[0] }].into());
    };
    assert_eq!(verdicts(SLOW_US, hurry), [Some(Flaw::Signature), Some(Flaw::Signature)]);

    let name_another = |record: &mut Record, _: &mut _| {
        let claim = Claim { snapshot: SnapshotId { hash: Some([0; 8]), ..FIRST }, ..record.run.claims()[0] };
        record.run = Run::sign(&Identity::from_seed([1; 32]), record.run.context, vec![claim]);
    };
    assert_eq!(verdicts(FAST_US, name_another)[1], Some(snapshot::SnapshotError::NotListed(1).into()));

    assert!(verdicts(FAST_US, |_, anchors| anchors.clear()).iter().all(Option::is_some));
    assert!(verdicts(FAST_US, |_, anchors| anchors[0].circuit_key.0[0] ^= 1).iter().all(Option::is_some));
    let unsteady = |_: &mut _, anchors: &mut Vec<snapshot::Entry>| {
        if let Kind::Endpoint { steady, .. } = &mut anchors[0].kind {
            *steady = false;
        }
    };
    let not_steady = Flaw::Verdict { logged: Verdict::FORGED, rechecked: Verdict::Unproved(Reason::NotSteady) };
    assert_eq!(verdicts(FAST_US, unsteady), [Some(not_steady.clone()), Some(not_steady)]);
    assert!(verdicts(FAST_US, |record, _| record.verdicts.clear()).iter().all(Option::is_some));
}

#[test]
fn superseded_borders_prove_only_what_the_newest_would() {
    let second = Borders::by_hash(&Hash::of_parts(&[include_bytes!("../../../../core/proof/borders/2.bin")])).unwrap();
    for (newest_proves, is_released) in [(true, true), (false, true), (true, false), (false, false)] {
        let timed = |context: &mut Context| {
            // From Sabang, the nearest of Malaysia is Pulau Perak, which the second set lacks.
            let sabang = Disc::new("5.89,95.32".parse().unwrap(), 1000);
            if is_released {
                context.basis = Basis::Position(sabang.into());
            } else {
                context.endpoint.disc = sabang;
            }
            (context.borders, context.policy) = (second.hash(), Policy::new(["MY".parse().unwrap()], false));
            let terms = context.terms(if newest_proves { Borders::current() } else { second }, &context.policy);
            let terms = terms.unwrap();
            let Some(rtt_us) = terms.max_whole_rtt_us() else {
                return one_stage(terms.stages()[0].max_rtt_us().unwrap());
            };
            let stages = released::StageTimes::None;
            Times::Released(released::Timings { rtt_us, entry_rtt_us: None, exit_rtt_us: None, stages })
        };
        let (page, line, verifier) = logged(timed, |_, _| ());
        let batch = page.check().expect("what an earlier log proved can still be read");
        let (Entry { circuit, record, .. }, anchors) = (&batch.entries()[0], &batch.page.snapshots[&FIRST].1);
        let (claim, listed) = (&record.run.claims()[0], |key: &PublicKey| anchors.get(key));

        let today = circuit.judge(claim, listed);
        assert_eq!(today.reason(), (!newest_proves).then_some(Reason::OldBorders));
        assert_eq!(circuit.recheck(claim, today, listed), Ok(()));

        let mut tally = Tally::new(Question::default());
        tally.receipt(circuit, record.day, claim, Verdict::FORGED, None);
        let report = tally.report();
        assert_eq!(report.faults.contains_key(&Fault::OldBorders), !newest_proves, "{report}");
        assert_eq!(report.all_avoided.is_empty(), !newest_proves);
        let export = serde_json::to_vec(&line).unwrap();
        let checked = verify_file(export.as_slice(), Trust::Network(verifier.network().clone())).unwrap();
        assert_eq!(checked.passed(), newest_proves, "{checked:?}");
        let released = [is_released, is_released && newest_proves].map(u64::from);
        assert_eq!([report.by_released_rule, checked.by_released_rule], released);
    }
}

#[test]
fn a_receipt_whose_snapshot_an_old_release_lost_is_set_aside() {
    let (page, ..) = logged(|_| one_stage(FAST_US), |_, _| ());
    let claim = page.entries[0].record.run.claims()[0];
    let batch = Unchecked { snapshots: Snapshots::default(), ..page }.check().unwrap();
    assert!(batch.lacks_snapshot(&claim, Verdict::FORGED));
    assert!(!logged(|_| one_stage(FAST_US), |_, _| ()).0.check().unwrap().lacks_snapshot(&claim, Verdict::FORGED));
}
