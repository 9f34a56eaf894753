//! The judge accepts an honest record, and objects to each way of breaking a promise.

use std::sync::Arc;

use alibi_judge::{Costs, Disc, Fault, Judge, Outcome, Receipt, Report, Sent, Summary, Terms, Trip, TripId};
use alibi_world::{Action, Client, Endpoint, Node, Place, Policy, Relay, Which, World};

const LISBON: Place = Place::new(38.72, -9.14);
const MADRID: Place = Place::new(40.42, -3.70);
const PARIS: Place = Place::new(48.86, 2.35);
const MOSCOW: Place = Place::new(55.75, 37.62);
const SECOND: i64 = 1_000_000;

fn policy() -> Policy {
    Policy { never: "RU".parse().unwrap(), never_twice: true }
}

fn world() -> Arc<World> {
    let relays = [Relay::new("a".into(), LISBON), Relay::landmark("b".into(), MADRID), Relay::new("c".into(), PARIS)];
    Arc::new(World {
        relays: relays.into(),
        endpoints: vec![Endpoint { name: "paris".into(), place: PARIS, service_ms: 0.0 }],
        clients: ["<b>one", "two"].map(|name| Client::new(name.into(), LISBON, 0, policy())).into(),
        ..World::default()
    })
}

/// One round trip, and what the log says of it.
#[derive(Clone)]
struct Record {
    client: usize,
    outcome: Outcome,
    sent: Sent,
    terms: Terms,
    proved: bool,
    copies: usize,
    snapshot: Option<u64>,
    age_ms: u32,
    rtts_us: [Option<u32>; 3],
}

/// An honest Proved round trip, sent in that second.
fn honest(second: i64) -> Record {
    let disc = |centre| Disc { centre, radius_m: 1_000 };
    let at_us = second * SECOND;
    Record {
        client: 0,
        outcome: Outcome::Proved,
        sent: Sent {
            id: TripId { session: 1, seq: second as u64 },
            shard: 0,
            relays: [0, 1, 2],
            endpoint: Some(0),
            snapshot: 5,
            sent_us: at_us,
            last_payload_us: at_us,
            replied_us: Some(at_us + 18_000),
            judged_us: None,
            saved_us: Some(at_us + 118_000),
            injected_us: 17_000,
            reply_wrong: false,
            legs: [[LISBON; 2], [LISBON, MADRID], [MADRID, PARIS], [PARIS; 2]].map(|route| vec![route.into()]),
        },
        terms: Terms {
            client: disc(LISBON),
            landmarks: [None, Some(disc(MADRID)), None],
            endpoint: disc(PARIS),
            policy: policy(),
            alliances: Vec::new(),
            margin_ppm: 20_000,
            speed_m_per_s: 206_856_797,
        },
        proved: true,
        copies: 1,
        snapshot: None,
        age_ms: 1_000,
        rtts_us: [Some(18_000), Some(600), Some(600)],
    }
}

type Edit = fn(&mut Record);

fn edited(second: i64, edit: impl FnOnce(&mut Record)) -> Record {
    let mut record = honest(second);
    edit(&mut record);
    record
}

fn unproved(second: i64) -> Record {
    edited(second, |r| (r.outcome, r.proved, r.sent.judged_us) = (Outcome::Unproved, false, r.sent.replied_us))
}

fn trip(record: &Record) -> Trip {
    let (client, outcome, offered_us) = (record.client, record.outcome, record.sent.sent_us);
    Trip { client, policy: policy(), outcome, reason: None, offered_us, sent: Some(record.sent.clone()) }
}

fn receipt(record: &Record) -> Receipt<'_> {
    let Record { proved, age_ms, rtts_us: [rtt_us, entry_rtt_us, exit_rtt_us], ref terms, ref sent, .. } = *record;
    let snapshot = record.snapshot.unwrap_or(sent.snapshot);
    Receipt { id: sent.id, proved, terms, snapshot, age_ms, rtt_us, entry_rtt_us, exit_rtt_us }
}

fn judge(events: &[(i64, Action)], records: &[Record]) -> Summary {
    let mut judge = Judge::new(world());
    events.iter().for_each(|(second, action)| judge.applied(second * SECOND, action));
    for record in records {
        judge.trip(&trip(record));
    }
    records.iter().flat_map(|record| vec![record; record.copies]).for_each(|record| judge.receipt(&receipt(record)));
    judge.finish()
}

fn report(summary: &Summary) -> Report {
    Report::new(&world(), summary, Costs::default()).unwrap()
}

/// Asserts that exactly these faults are found.
#[track_caller]
fn expect(events: &[(i64, Action)], records: &[Record], faults: &[Fault]) -> Report {
    let report = report(&judge(events, records));
    let found: Vec<_> = report.broken_promises.iter().map(|line| line.rsplit_once(": ").unwrap().0).collect();
    assert_eq!(found, faults.iter().map(|fault| fault.describe()).collect::<Vec<_>>());
    report
}

#[test]
fn each_false_receipt_is_caught() {
    let cases: [(Fault, Edit); 14] = [
        (Fault::CrossedForbidden, |r| r.sent.legs[2].push(vec![PARIS, MOSCOW, MADRID])),
        // By Tokyo and back, with no point in Russia.
        (Fault::CrossedForbidden, |r| r.sent.legs[2].push(vec![PARIS, Place::new(35.7, 139.7), MADRID])),
        (Fault::CarriedTwice, |r| r.sent.legs[0].push(vec![LISBON, Place::new(45.0, 1.0), LISBON])),
        (Fault::WeakConstants, |r| r.terms.margin_ppm = 19_999),
        (Fault::WeakConstants, |r| r.terms.speed_m_per_s = 199_861_639),
        // The bound is 27.2 ms, and would be 39.6 ms with the detour counted twice.
        (Fault::NeverOnceFails, |r| r.rtts_us[0] = Some(28_000)),
        (Fault::NeverTwiceFails, |r| r.rtts_us[1] = Some(9_000)),
        (Fault::NeverTwiceFails, |r| r.rtts_us[2] = None),
        (Fault::NamesLess, |r| r.terms.policy.never_twice = false),
        (Fault::NamesLess, |r| r.terms.policy.never = "CN".parse().unwrap()),
        (Fault::OtherSnapshot, |r| r.snapshot = Some(6)),
        (Fault::WaypointElsewhere, |r| r.sent.legs[1].push(vec![LISBON, PARIS])),
        (Fault::FalseLandmark, |r| r.terms.landmarks[2] = Some(r.terms.endpoint)),
        (Fault::LeaseTooOld, |r| r.age_ms = 30_001),
    ];
    expect(&[], &[honest(0), edited(1, |r| r.rtts_us[0] = Some(26_500))], &[]);
    for (fault, edit) in cases {
        assert_eq!(expect(&[], &[honest(0), edited(1, edit)], &[fault]).false_proofs, 1);
    }
    let allied = edited(0, |r| r.terms.alliances = vec!["PT FR".parse().unwrap()]);
    expect(&[], &[allied], &[Fault::CarriedTwice, Fault::NeverTwiceFails]);

    let mut judge = Judge::new(world());
    judge.receipt(&receipt(&honest(0)));
    assert_eq!(judge.finish().found(Fault::NothingSent), 1);
}

#[test]
fn a_detour_that_is_unproved_breaks_nothing() {
    let mut record = unproved(0);
    record.sent.legs[1].push(vec![LISBON, MOSCOW, MADRID]);
    assert_eq!(expect(&[], &[record, honest(1)], &[]).detoured, 1);
}

#[test]
fn lost_receipts_wrong_replies_and_impossible_records_are_caught() {
    let cases: [(Fault, Edit); 7] = [
        (Fault::ReceiptLost, |r| r.copies = 0),
        (Fault::ReceiptLost, |r| r.proved = false),
        (Fault::LoggedTwice, |r| r.copies = 2),
        (Fault::ToldBeforeSaved, |r| r.sent.saved_us = None),
        (Fault::WrongReply, |r| r.sent.reply_wrong = true),
        (Fault::RoutesMissing, |r| r.sent.legs[3].clear()),
        (Fault::FasterThanFibre, |r| r.rtts_us[0] = Some(15_000)),
    ];
    for (fault, edit) in cases {
        let report = expect(&[], &[honest(0), edited(100, edit)], &[fault]);
        assert_eq!((report.false_proofs, report.lost_receipts), (0, u64::from(fault == Fault::ReceiptLost)));
    }
    expect(&[], &[edited(0, |r| (r.outcome, r.sent.saved_us, r.copies) = (Outcome::Unknown, None, 0))], &[]);
    expect(&[], &[honest(0), edited(1, |r| (r.sent.id.seq, r.copies) = (0, 0))], &[Fault::IdReused]);
}

#[test]
fn an_older_snapshot_is_caught_across_sessions_in_any_order() {
    let restarted =
        |snapshot, client| edited(9, |r| (r.sent.id.session, r.sent.snapshot, r.client) = (2, snapshot, client));
    expect(&[], &[restarted(6, 0), honest(1)], &[]);
    expect(&[], &[honest(1), restarted(4, 1)], &[]);
    expect(&[], &[honest(1), restarted(4, 0)], &[Fault::OlderSnapshot]);
    expect(&[], &[restarted(4, 0), honest(1)], &[Fault::OlderSnapshot]);
}

#[test]
fn staleness_is_judged_by_the_truth_and_not_by_the_stated_age() {
    let replica = |number| Node::Directory(Which::Number(number));
    let cut = |node, from| Action::Cut { node, from, one_way: false };
    let all = Node::Directory(Which::All);
    let outages = [
        vec![(10, cut(all, None))],
        vec![(5, Action::Kill(replica(0))), (10, Action::Pause(replica(2)))],
        vec![(10, cut(Node::Endpoint(0), Some(all)))],
        vec![(10, cut(all, Some(all)))],
    ];
    for events in &outages {
        expect(events, &[honest(39), unproved(50)], &[]);
        expect(events, &[honest(41)], &[Fault::DirectoryUnreachable]);
    }
    expect(&[(10, cut(all, None)), (45, Action::Heal { node: all, from: None })], &[honest(46)], &[]);
    expect(&[(10, Action::Kill(replica(0))), (10, cut(Node::Endpoint(0), Some(replica(1))))], &[honest(99)], &[]);

    let newer = edited(10, |r| (r.client, r.sent.id.session, r.sent.snapshot) = (1, 2, 8));
    expect(&[], &[newer.clone(), honest(39)], &[]);
    expect(&[], &[newer, honest(41)], &[Fault::SnapshotSuperseded]);
}

#[test]
fn payload_must_stop_once_the_count_is_passed() {
    let then = |count, last: Record| [last].into_iter().chain((0..count).map(unproved)).collect::<Vec<_>>();
    expect(&[], &then(3, honest(10)), &[]);
    expect(&[], &then(4, honest(10)), &[Fault::PayloadAfterCount]);
    expect(&[], &then(4, edited(10, |r| r.sent.id.session = 2)), &[]);
    let mut resent = then(4, honest(10))[1..].to_vec();
    resent[0].sent.last_payload_us = 4 * SECOND;
    expect(&[], &resent, &[Fault::PayloadAfterCount]);
    expect(&[], &[edited(0, |r| (r.outcome, r.proved) = (Outcome::Unproved, false))], &[Fault::NotCounted]);
}

#[test]
fn two_hosts_add_up_to_one_judge() {
    let other = |second| edited(second, |r| (r.client, r.sent.id.session, r.sent.relays) = (1, 2, [2, 1, 0]));
    let hosts =
        [vec![honest(0), unproved(1), honest(119), honest(120)], vec![other(30), Record { copies: 0, ..other(31) }]];
    let mut merged = judge(&[], &hosts[0]);
    merged.merge(serde_json::from_str(&serde_json::to_string(&judge(&[], &hosts[1])).unwrap()).unwrap());
    assert_eq!(merged, judge(&[], &hosts.concat()));

    let report = report(&merged);
    assert_eq!((report.offered, report.proved_saved, report.unproved, report.provable), (5, 4, 1, 5));
    assert_eq!((report.lost_receipts, report.unproved_bytes, report.worst_10s_share), (1, 800, Some(0.0)));
    assert_eq!((report.reply_overhead_p99_ms, report.saved_p99_ms), (Some(1.0), Some(100.352)));
    assert_eq!(report.longest_saving_gap_ms, Some(88_098.0));

    let folder = tempfile::tempdir().unwrap();
    report.write(folder.path()).unwrap();
    let page = std::fs::read_to_string(folder.path().join("report.html")).unwrap();
    assert!(page.contains("&lt;b&gt;one") && !page.contains("<b>one") && !page.contains("NaN"));
}

#[test]
fn a_history_line_has_the_fixed_fields() {
    let mut line = Vec::new();
    trip(&honest(1)).write_history(&world(), "s-1", "s", &mut line).unwrap();
    let line: serde_json::Value = serde_json::from_slice(&line).unwrap();
    assert_eq!((&line["id"], &line["outcome"], &line["never"][0]), (&"s-1".into(), &"proved".into(), &"RU".into()));
    assert_eq!((&line["relays"][1], &line["legs"][1][0][1][0]), (&"b".into(), &40.42.into()));
    assert!(line["judged_us"].is_null() && line["saved_us"] == 1_118_000);
}
