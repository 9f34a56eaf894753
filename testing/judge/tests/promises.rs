//! The judge accepts an honest record, and objects to each way of breaking a promise.

use std::sync::Arc;

use alibi_judge::{
    Cargo, Costs, Disc, Fault, Judge, Outcome, Probe, Receipt, Report, Rests, Sent, Summary, Terms, Timing, Trip,
    TripId,
};
use alibi_world::{Action, Client, Endpoint, Event, Node, Place, Policy, Relay, Which, World};

const LISBON: Place = Place::new(38.72, -9.14);
const MADRID: Place = Place::new(40.42, -3.70);
const SEVILLE: Place = Place::new(37.39, -5.99);
const PARIS: Place = Place::new(48.86, 2.35);
const MOSCOW: Place = Place::new(55.75, 37.62);
const SECOND: i64 = 1_000_000;

fn policy() -> Policy {
    Policy { never: "RU".parse().unwrap(), never_twice: true }
}

fn world() -> Arc<World> {
    let relays =
        [Relay::new("a".into(), MADRID), Relay::landmark("b".into(), LISBON), Relay::landmark("c".into(), PARIS)];
    let count = |client: Client| Client { max_unproved: (client.name == "two").then_some(3), ..client };
    Arc::new(World {
        relays: relays.into(),
        endpoints: vec![Endpoint { name: "paris".into(), place: PARIS, service_ms: 0.0 }],
        clients: ["<b>one", "two"].map(|name| Client::new(name.into(), MADRID, 0, policy())).map(count).into(),
        ..World::default()
    })
}

/// One round trip, and what the log says of it.
#[derive(Clone)]
struct Record {
    client: usize,
    asked: Policy,
    outcome: Outcome,
    sent: Sent,
    terms: Terms,
    proved: bool,
    copies: usize,
    snapshot: Option<u64>,
    age_ms: u32,
    timing: Timing,
    rtt_us: Option<u32>,
    stages_us: Vec<u32>,
}

/// An honest Proved round trip, sent in that second.
fn honest(second: i64) -> Record {
    let disc = |centre| Disc { centre, radius_m: 1_000 };
    let at_us = second * SECOND;
    Record {
        client: 0,
        asked: policy(),
        outcome: Outcome::Proved,
        sent: Sent {
            id: TripId { session: 1, seq: second as u64 },
            shard: 0,
            relays: vec![0, 1, 2],
            endpoint: Some(0),
            snapshot: 5,
            sent_us: at_us,
            last_payload_us: at_us,
            replied_us: Some(at_us + 21_000),
            saved_us: Some(at_us + 121_000),
            injected_us: 20_000,
            legs: [[MADRID; 2], [MADRID, LISBON], [LISBON, PARIS], [PARIS; 2]].map(|route| vec![route.into()]).into(),
            cells: 2,
            ..Sent::default()
        },
        terms: Terms {
            landmarks: vec![None, Some(disc(LISBON)), Some(disc(PARIS))],
            endpoint: disc(PARIS),
            policy: policy(),
            waived: Policy::default(),
            alliances: Vec::new(),
            margin_ppm: 20_000,
            speed_m_per_s: 206_856_797,
        },
        proved: true,
        copies: 1,
        snapshot: None,
        age_ms: 1_000,
        timing: Timing::Own,
        rtt_us: Some(21_000),
        stages_us: vec![5_400, 15_000, 600],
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
    Trip { outcome, sent: Some(record.sent.clone()), ..Trip::offered(client, record.asked, offered_us) }
}

fn receipt(record: &Record) -> Receipt<'_> {
    let Record { proved, age_ms, timing, rtt_us, ref terms, ref sent, .. } = *record;
    let snapshot = record.snapshot.unwrap_or(sent.snapshot);
    Receipt { id: sent.id, proved, terms, snapshot, age_ms, rtt_us, stage_rtt_us: &record.stages_us, timing }
}

fn judge(events: &[(i64, Action)], records: &[Record]) -> Summary {
    let mut judge = Judge::new(world());
    events.iter().for_each(|(second, action)| judge.applied(second * SECOND, action));
    for record in records {
        judge.offer(&[trip(record)]);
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

/// The same without never-twice, which would object to a slow first stage sooner.
fn never_once(edit: impl FnOnce(&mut Record)) -> Record {
    let mut record = edited(0, edit);
    (record.asked.never_twice, record.terms.policy.never_twice) = (false, false);
    record
}

#[test]
fn a_waiver_needs_consent_and_its_receipt_must_name_it_and_is_no_proof_of_her_policy() {
    let waiving = |code: &str, is_named: bool| {
        let waived = Policy { never: code.parse().unwrap(), never_twice: false };
        edited(0, |r| {
            (r.asked.never, r.sent.waived) = (r.asked.never.union(waived.never), waived);
            r.terms.waived = if is_named { waived } else { Policy::default() };
        })
    };
    let report = expect(&[], &[waiving("GB", true)], &[Fault::WaivedUnasked]);
    assert_eq!((report.waived, report.proved_saved, report.unknown), (1, 0, 0));
    assert!(report.in_time_by_second.iter().all(|&count| count == 0) && report.share_of_countries < Some(1.0));
    expect(&[], &[waiving("GB", false)], &[Fault::OtherWaiver, Fault::WaivedUnasked]);
    expect(&[], &[waiving("FR", true)], &[Fault::WaivedUnasked, Fault::HostForbidden]);
}

#[test]
fn each_false_receipt_is_caught() {
    let cases: [(Fault, Edit); 17] = [
        (Fault::CrossedForbidden, |r| r.sent.legs[2].push(vec![LISBON, MOSCOW, PARIS])),
        // By Tokyo and back, with no point in Russia.
        (Fault::CrossedForbidden, |r| r.sent.legs[2].push(vec![LISBON, Place::new(35.7, 139.7), PARIS])),
        // She herself is there.
        (Fault::CrossedForbidden, |r| r.sent.legs[0].push(vec![MOSCOW, MADRID])),
        (Fault::CarriedTwice, |r| r.sent.legs[0].push(vec![MADRID, Place::new(45.0, 1.0), MADRID])),
        (Fault::WeakConstants, |r| r.terms.margin_ppm = 19_999),
        (Fault::WeakConstants, |r| r.terms.speed_m_per_s = 199_861_639),
        // The bound is 26.7 ms, and would be 39.6 ms with the detour counted twice.
        (Fault::NeverOnceFails, |r| r.stages_us[1] = 28_000),
        // The first stage reaches France, or the last one Spain.
        (Fault::NeverTwiceFails, |r| r.stages_us[0] = 9_000),
        (Fault::NeverTwiceFails, |r| r.stages_us[2] = 9_000),
        (Fault::StagesMismatch, |r| r.stages_us.truncate(2)),
        (Fault::StagesMismatch, |r| r.rtt_us = None),
        (Fault::NamesLess, |r| r.terms.policy.never_twice = false),
        (Fault::NamesLess, |r| r.terms.policy.never = "CN".parse().unwrap()),
        (Fault::OtherSnapshot, |r| r.snapshot = Some(6)),
        (Fault::AnchorElsewhere, |r| r.sent.legs[1].push(vec![MADRID; 2])),
        // The exit stands in the bureau's disc, and the bureau does not.
        (Fault::AnchorElsewhere, |r| r.sent.legs[3] = vec![vec![PARIS, Place::new(48.9, 2.35)]]),
        (Fault::LeaseTooOld, |r| r.age_ms = 30_001),
    ];
    expect(&[], &[honest(0), edited(1, |r| r.stages_us[1] = 26_000)], &[]);
    for (fault, edit) in cases {
        assert_eq!(expect(&[], &[honest(0), edited(1, edit)], &[fault]).whole_run.false_proofs, 1);
    }
    let allied = edited(0, |r| r.terms.alliances = vec!["ES FR".parse().unwrap()]);
    expect(&[], &[allied], &[Fault::CarriedTwice, Fault::NeverTwiceFails]);
    let entry = Disc { centre: MADRID, radius_m: 0 };
    let claimed = never_once(|r| (r.terms.landmarks[0], r.stages_us) = (Some(entry), vec![100, 5_400, 15_000, 600]));
    expect(&[], &[claimed], &[Fault::Misshapen, Fault::FalseLandmark]);

    let mut judge = Judge::new(world());
    judge.receipt(&receipt(&honest(0)));
    assert_eq!(judge.finish().found(Fault::NothingSent), 1);
}

#[test]
fn each_stage_answers_for_itself() {
    let staged = |stages_us: &[u32]| never_once(|r| (r.stages_us, r.rtt_us) = (stages_us.into(), Some(60_000)));
    // The stages may take about 26.6, 26.7 and 12.7 ms.
    expect(&[], &[staged(&[26_000, 26_000, 12_000])], &[]);
    expect(&[], &[staged(&[27_500, 15_000, 600])], &[Fault::NeverOnceFails]);
    expect(&[], &[staged(&[5_400, 15_000, 13_500])], &[Fault::NeverOnceFails]);
    expect(&[], &[staged(&[])], &[Fault::StagesMismatch]);
    expect(&[], &[staged(&[4_000, 22_000, 600])], &[Fault::FasterThanFibre]);
    // One cell went by Seville, which takes the first stage from 5 ms to 6.
    for (first_us, faults) in [(5_500, &[Fault::FasterThanFibre][..]), (6_100, &[])] {
        let mut record = staged(&[first_us, 15_000, 600]);
        record.sent.legs[1].push(vec![MADRID, SEVILLE, LISBON]);
        expect(&[], &[record], faults);
    }
}

#[test]
fn the_first_stage_gives_up_its_anchors_radius_and_her_travel_to_the_microsecond() {
    let gap_m = alibi_atlas::Outline::of("RU".parse().unwrap()).gap_m(LISBON);
    let limit_us = ((2.0 * (gap_m - 1_000.0) - 10_000.0) / (206.856_797 * 1.02)) as u32;
    expect(&[], &[never_once(|r| r.stages_us[0] = limit_us - 1)], &[]);
    expect(&[], &[never_once(|r| r.stages_us[0] = limit_us + 2)], &[Fault::NeverOnceFails]);
}

#[test]
fn a_circuit_has_three_to_six_relays() {
    let with_more = |count| {
        never_once(|r| {
            for _ in 0..count {
                r.sent.relays.insert(0, 0);
                r.sent.legs.insert(0, vec![vec![MADRID; 2]]);
                r.terms.landmarks.insert(0, None);
            }
        })
    };
    expect(&[], &[with_more(3)], &[]);
    expect(&[], &[with_more(4)], &[Fault::Misshapen]);
    let mut detoured = with_more(3);
    detoured.sent.legs[6].push(vec![PARIS, MOSCOW, PARIS]);
    expect(&[], &[detoured], &[Fault::CrossedForbidden]);
}

#[test]
fn a_proved_receipt_may_give_way_to_one_without_its_snapshot_unless_she_was_told_proved() {
    let faults = |told: Record, comes_again: bool, action: Action| {
        let events = vec![Event { at_s: 1.0, action: action.clone() }];
        let mut judge = Judge::new(World { events, ..World::clone(&world()) }.into());
        judge.applied(SECOND, &action);
        judge.offer(&[trip(&told)]);
        // The lab says this of each replica that it brings back at the end of a run.
        judge.applied(2 * SECOND, &Action::Wipe(Node::Directory(Which::All)));
        judge.receipt(&receipt(&honest(0)));
        if comes_again {
            judge.receipt_without_snapshot(told.sent.id);
        }
        let summary = judge.finish();
        [Fault::ReceiptLost, Fault::LoggedTwice].map(|fault| summary.found(fault))
    };
    let directory = Node::Directory(Which::All);
    for lose in [Action::Rollback, Action::Wipe] {
        assert_eq!(faults(unproved(0), true, lose(directory)), [0, 0]);
        assert_eq!(faults(unproved(0), false, lose(directory)), [1, 0]);
        assert_eq!(faults(honest(0), true, lose(directory)), [1, 0]);
        assert_eq!(faults(unproved(0), true, lose(Node::Log(Which::All))), [0, 1]);
    }
    assert_eq!(faults(unproved(0), true, Action::Kill(directory)), [0, 1]);
}

#[test]
fn no_receipt_may_rest_on_a_clock_that_is_not_steady() {
    let found = |world: World, record: Record, fault| {
        let mut judge = Judge::new(world.into());
        judge.offer(&[trip(&record)]);
        judge.receipt(&receipt(&record));
        judge.finish().found(fault)
    };
    let mut world = World::clone(&world());
    world.clients[0].is_virtual = true;
    assert_eq!(found(world.clone(), honest(0), Fault::UnsteadyClient), 1);
    assert_eq!(found(world.clone(), edited(0, |r| r.timing = Timing::Echo), Fault::UnsteadyClient), 0);
    world.settings.infrastructure.steady_share = 0.0;
    assert_eq!(found(world, unproved(0), Fault::UnsteadyAnchor), 1);
}

/// All the payload goes by Seville, which takes 3.5 ms each way where the straight way takes 2.5.
#[test]
fn only_in_an_echo_may_every_payload_cells_partner_go_straight() {
    let cases = [(Timing::Own, 6_500, 1), (Timing::Own, 7_100, 0), (Timing::Echo, 6_100, 0), (Timing::Echo, 5_900, 1)];
    for (timing, first_us, found) in cases {
        let mut record = never_once(|r| (r.timing, r.stages_us[0], r.rtt_us) = (timing, first_us, Some(30_000)));
        record.sent.legs[1] = vec![vec![MADRID, SEVILLE, LISBON]];
        assert_eq!(judge(&[], &[record]).found(Fault::FasterThanFibre), found, "{timing:?} {first_us}");
    }
}

#[test]
fn a_detour_that_is_unproved_breaks_nothing() {
    let mut record = unproved(0);
    record.sent.legs[1].push(vec![MADRID, MOSCOW, LISBON]);
    assert_eq!(expect(&[], &[record, honest(1)], &[]).whole_run.detoured, 1);
}

#[test]
fn a_log_that_cannot_be_read_to_its_end_fails_the_run_and_only_what_was_read_can_be_lost() {
    let mut judge = Judge::new(world());
    (0..3).for_each(|second| _ = judge.offer(&[trip(&honest(second))]));
    judge.offer(&[trip(&unproved(3))]);
    for read in [honest(0), edited(1, |r| r.proved = false), honest(3)] {
        judge.receipt(&receipt(&read));
    }
    let summary = judge.finish_unread();
    assert_eq!([Fault::ReceiptLost, Fault::ReceiptUnread].map(|fault| summary.found(fault)), [2, 1]);
    assert_eq!(summary.broken_promises().len(), 2);
    let report = report(&summary);
    assert_eq!((report.lost_receipts, report.unread_receipts), (2, 1));
    assert!(report.to_string().contains("1 unread, and so up to 3 lost receipts"), "{report}");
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
        (Fault::FasterThanFibre, |r| r.rtt_us = Some(19_000)),
    ];
    for (fault, edit) in cases {
        let report = expect(&[], &[honest(0), edited(100, edit)], &[fault]);
        assert_eq!((report.whole_run.false_proofs, report.lost_receipts), (0, u64::from(fault == Fault::ReceiptLost)));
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
fn a_round_trip_counts_from_its_reply_however_late_she_counted_it_unless_only_the_log_knew() {
    let counted_at = |judged_s, saved_s| {
        let mut records = Vec::from_iter((0..4).map(unproved).chain([honest(4)]));
        let last = &mut records[3].sent;
        (last.judged_us, last.saved_us) = (Some(judged_s * SECOND), Some(saved_s * SECOND));
        records
    };
    expect(&[], &counted_at(5, 6), &[Fault::PayloadAfterCount]);
    expect(&[], &counted_at(6, 6), &[]);
}

#[test]
fn a_count_fades_only_for_a_default_never_once_session_with_two_recent_stops() {
    // Some circuits are stopped. Then another has three Unproved, some Proved, a fourth Unproved, and more payload.
    let overruns = |stopped: usize, from_s: i64, proved: i64, edit: &dyn Fn(&mut Record)| {
        let stop = |circuit: usize| {
            (0..4).map(move |n| {
                let record = unproved(4 * circuit as i64 + n);
                Record { sent: Sent { relays: [[2, 1, 0], [0, 2, 1]][circuit].into(), ..record.sent }, ..record }
            })
        };
        let last_s = from_s + 3 + proved;
        let mut records: Vec<_> = (0..stopped).flat_map(stop).chain((from_s..from_s + 3).map(unproved)).collect();
        records.extend((from_s + 3..last_s).map(honest).chain([unproved(last_s), honest(last_s + 1)]));
        for record in &mut records {
            record.asked.never_twice = false;
            edit(record);
        }
        records.reverse();
        judge(&[], &records).found(Fault::PayloadAfterCount)
    };
    assert_eq!(overruns(2, 10, 10, &|_| {}), 0);
    assert_eq!(overruns(2, 10, 9, &|_| {}), 1);
    assert_eq!(overruns(1, 10, 50, &|_| {}), 1);
    assert_eq!(overruns(2, 601, 50, &|_| {}), 1);
    assert_eq!(overruns(2, 10, 50, &|r| r.client = 1), 1);
    assert_eq!(overruns(2, 10, 50, &|r| r.asked.never_twice = r.sent.id.seq == 0), 1);
    let large = |r: &mut Record| r.sent.cells = if r.proved { 2 } else { 6 };
    assert_eq!((overruns(2, 10, 30, &large), overruns(2, 10, 29, &large)), (0, 1));
}

/// The faults in an upload of one piece a second, of two cells each. In the story, `.` is a Proved piece, `x` an Unproved
/// one and `X` such a one of four cells. `r` begins a rest, and `+` and `-` are probes that are in time and late.
fn faults_of_upload(story: &str, client: usize, never_twice: bool) -> Vec<Fault> {
    let mut world = World::clone(&world());
    world.clients.iter_mut().for_each(|client| client.uploads = true);
    let (mut judge, mut rests) = (Judge::new(world.into()), Rests::default());
    for (second, step) in (0..).zip(story.chars()) {
        let left_us = second * SECOND;
        match step {
            'r' => rests.began_us.push(left_us),
            '+' | '-' => rests.probes.push(Probe { left_us, came_us: left_us + 21_000, in_time: step == '+' }),
            _ => {
                let mut record = if step == '.' { honest(second) } else { unproved(second) };
                (record.client, record.asked.never_twice) = (client, never_twice);
                // The answer has a cell too.
                (record.sent.cells, record.sent.rests) = (if step == 'X' { 5 } else { 3 }, std::mem::take(&mut rests));
                judge.offer(&[Trip { cargo: Some(Cargo { piece: Some([1; 8]), keys: Vec::new() }), ..trip(&record) }]);
            }
        }
    }
    let summary = judge.finish();
    let faults = [Fault::PayloadAfterCount, Fault::PayloadInRest, Fault::PayloadAfterLastRest];
    faults.into_iter().filter(|fault| summary.found(*fault) > 0).collect()
}

#[test]
fn unproved_pieces_must_rest_a_circuit_until_enough_fresh_probes_in_a_row_are_in_time() {
    for story in ["xxx.xxx.xxx.", "xxxxr++.", "xxxxr+-++.", &"x....".repeat(60), &("x...".repeat(20) + "xr++.")] {
        assert_eq!(faults_of_upload(story, 0, false), [], "{story}");
    }
    for story in ["xxxx.", "xxxxr.", "xxxxr+.", "xxxxr+-+.", "++xxxx.", &"x...".repeat(21)] {
        assert_eq!(faults_of_upload(story, 0, false), [Fault::PayloadInRest], "{story}");
    }
}

#[test]
fn a_rest_needs_a_probe_for_each_cell_of_the_largest_unproved_piece_since_the_last() {
    for story in ["xXxxr++++.", "X.xxxxr++++.", "XXXXr++++.xxxxr++."] {
        assert_eq!(faults_of_upload(story, 0, false), [], "{story}");
    }
    for story in ["XXXXr+++.", "xXxxr+++.", "X.xxxxr+++.", "xxxxr++.xxxXr+++.", "xxxX+++."] {
        assert_eq!(faults_of_upload(story, 0, false), [Fault::PayloadInRest], "{story}");
    }
}

#[test]
fn a_rest_after_little_proved_must_be_final() {
    let rests = |count, proved| (".".repeat(proved) + "xxxxr++").repeat(count) + ".";
    for (count, proved, is_final) in [(2, 0, false), (3, 11, true), (10, 12, false), (11, 15, true), (20, 16, false)] {
        let faults = faults_of_upload(&rests(count, proved), 0, false);
        assert_eq!(faults, Vec::from_iter(is_final.then_some(Fault::PayloadAfterLastRest)), "{count} {proved}");
    }
}

#[test]
fn under_her_own_count_or_never_twice_pieces_must_stop_a_circuit() {
    assert_eq!(
        [(1, false), (0, true)].map(|(client, twice)| faults_of_upload("xxxxr++.", client, twice)),
        [[Fault::PayloadAfterCount]; 2]
    );
}

#[test]
fn an_offer_counts_once_and_is_proved_only_if_every_attempt_was() {
    let (mut lost, mut again) = (trip(&unproved(1)), trip(&honest(2)));
    let (first, second) = (lost.sent.as_mut().unwrap(), again.sent.as_mut().unwrap());
    (first.replied_us, first.lost_cell, second.retry_of) = (None, true, Some(first.id));
    again.offered_us = lost.offered_us;
    let never = Trip { sent: lost.sent.clone().map(|sent| Sent { id: honest(3).sent.id, ..sent }), ..lost.clone() };
    let mut judge = Judge::new(world());
    judge.offer(&[lost, again]);
    judge.offer(&[never]);
    judge.offer(&[Trip { offered_us: 3_750_000, ..trip(&honest(4)) }]);
    judge.offer(&[Trip { reason: Some("Busy".into()), ..Trip::offered(0, policy(), 0) }]);
    let Report { offered, unproved, proved_saved, whole_run, waits, .. } = report(&judge.finish());
    assert_eq!([offered, unproved, proved_saved, whole_run.sent, waits.retried], [4, 2, 1, 4, 1]);
    assert_eq!((waits.unanswered_share, waits.busy_share), (Some(1.0 / 3.0), Some(0.25)));
    assert_eq!([waits.held_p99_ms, waits.lossless_overhead_p99_ms].map(|ms| ms.unwrap().round()), [251.0, 252.0]);
}

#[test]
fn a_fault_answers_only_for_the_clients_who_used_what_it_struck() {
    let mut world = World::clone(&world());
    world.relays.push(Relay::new("d".into(), PARIS));
    world.events.push(Event { at_s: 5.0, action: Action::Kill(Node::Relay(2)) });
    let mut judge = Judge::new(Arc::new(world.clone()));
    let by_d = |client, second| trip(&edited(second, |r| (r.client, r.sent.relays[2]) = (client, 3)));
    let held = Trip { offered_us: 6 * SECOND, ..by_d(0, 7) };
    for trip in [held, trip(&honest(3)), by_d(0, 16), by_d(1, 4), Trip { offered_us: 6 * SECOND, ..by_d(1, 9) }] {
        judge.offer(&[trip]);
    }
    let faults = Report::new(&world, &judge.finish(), Costs::default()).unwrap().waits.faults;
    assert_eq!((faults.len(), &*faults[0].struck, faults[0].clients, faults[0].offered), (1, "c", 1, 1));
    assert!((1_121.0..1_133.0).contains(&faults[0].offer_to_saved_p999_ms.unwrap()));
}

#[test]
fn two_hosts_add_up_to_one_judge() {
    let other = |second| edited(second, |r| (r.client, r.sent.id.session, r.sent.relays) = (1, 2, vec![2, 1, 0]));
    let hosts =
        [vec![honest(0), unproved(1), honest(119), honest(120)], vec![other(30), Record { copies: 0, ..other(31) }]];
    let mut merged = judge(&[], &hosts[0]);
    merged.merge(serde_json::from_str(&serde_json::to_string(&judge(&[], &hosts[1])).unwrap()).unwrap());
    assert_eq!(merged, judge(&[], &hosts.concat()));

    let report = report(&merged);
    assert_eq!((report.offered, report.proved_saved, report.unproved, report.provable), (5, 4, 1, 5));
    assert_eq!((report.lost_receipts, report.unproved_bytes, report.worst_10s_share), (1, 800, Some(0.0)));
    assert_eq!((report.reply_overhead_p99_ms, report.saved_p99_ms), (Some(1.0), Some(100.352)));
    assert_eq!(report.longest_saving_gap_ms, Some(88_091.0));

    let folder = tempfile::tempdir().unwrap();
    report.write(folder.path()).unwrap();
    let page = std::fs::read_to_string(folder.path().join("report.html")).unwrap();
    assert!(page.contains("&lt;b&gt;one") && !page.contains("<b>one") && !page.contains("NaN"));
}

#[test]
fn a_history_line_has_the_fixed_fields() {
    let mut line = Vec::new();
    trip(&honest(1)).write_history(&world(), |id| (format!("s-{}", id.seq), "s".into()), &mut line).unwrap();
    let line: serde_json::Value = serde_json::from_slice(&line).unwrap();
    assert_eq!((&line["id"], &line["outcome"], &line["never"][0]), (&"s-1".into(), &"proved".into(), &"RU".into()));
    assert_eq!((&line["relays"][1], &line["legs"][1][0][1][0]), (&"b".into(), &38.72.into()));
    assert!(line["judged_us"].is_null() && line["saved_us"] == 1_121_000);
}

#[test]
fn a_round_trip_that_never_ended_has_a_cell_in_the_history() {
    let (mut unended, mut line) = (trip(&honest(1)), Vec::new());
    unended.sent.as_mut().unwrap().cells = 0;
    unended.write_history(&world(), |_| Default::default(), &mut line).unwrap();
    assert_eq!(serde_json::from_slice::<serde_json::Value>(&line).unwrap()["cells"], 1);
}

#[test]
fn a_near_miss_is_seen_although_a_relay_moved_in_flight() {
    // For one cell the entry stood in Seville, which takes the first stage from 5 ms to 6.
    for (first_us, faults) in [(5_500, &[Fault::FasterThanFibre][..]), (6_100, &[])] {
        let mut record = never_once(|r| r.stages_us[0] = first_us);
        record.sent.legs[0].push(vec![MADRID, SEVILLE]);
        record.sent.legs[1].push(vec![SEVILLE, LISBON]);
        expect(&[], &[record], faults);
    }
}

#[test]
fn a_bureau_is_cut_off_only_if_each_of_its_instances_is() {
    let mut world = World::clone(&world());
    world.settings.infrastructure.endpoint_instances = 2;
    let (first, second) = (Node::Instance(0, 0), Node::Instance(0, 1));
    for (nodes, found) in [(&[first][..], 0), (&[first, second], 1), (&[Node::Endpoint(0)], 1)] {
        let (mut judge, record) = (Judge::new(world.clone().into()), honest(41));
        for &node in nodes {
            judge.applied(10 * SECOND, &Action::Cut { node, from: Some(Node::Directory(Which::All)), one_way: false });
        }
        judge.offer(&[trip(&record)]);
        judge.receipt(&receipt(&record));
        assert_eq!(judge.finish().found(Fault::DirectoryUnreachable), found, "{nodes:?}");
    }
}

#[test]
fn a_dead_or_paused_instance_does_not_reach_the_directory_for_its_bureau() {
    let mut world = World::clone(&world());
    world.settings.infrastructure.endpoint_instances = 2;
    let cut = Action::Cut { node: Node::Instance(0, 0), from: Some(Node::Directory(Which::All)), one_way: false };
    let (other, bureau) = (Node::Instance(0, 1), Node::Endpoint(0));
    for (events, found) in [
        (vec![(10, Action::Kill(other))], 1),
        (vec![(10, Action::PowerLoss(other))], 1),
        (vec![(10, Action::Pause(other))], 1),
        (vec![(10, Action::Kill(bureau)), (20, Action::Start(Node::Instance(0, 0)))], 1),
        // The last lease that it gave has not run out.
        (vec![(11, Action::Kill(other))], 0),
        (vec![(10, Action::Kill(other)), (40, Action::Start(other))], 0),
        (vec![(10, Action::Kill(other)), (40, Action::Wipe(other))], 0),
        (vec![(10, Action::Pause(other)), (40, Action::Resume(bureau))], 0),
    ] {
        let (mut judge, record) = (Judge::new(world.clone().into()), honest(41));
        judge.applied(10 * SECOND, &cut);
        events.iter().for_each(|(second, action)| judge.applied(second * SECOND, action));
        judge.offer(&[trip(&record)]);
        judge.receipt(&receipt(&record));
        assert_eq!(judge.finish().found(Fault::DirectoryUnreachable), found, "{events:?}");
    }
}

#[test]
fn a_piece_is_exposed_only_if_it_crossed_a_forbidden_country_and_is_plain_or_its_key_left() {
    // RFC 8439, A.1: how the stream of the key of zeros begins.
    const SEALED: [u8; 8] = [0x76, 0xb8, 0xe0, 0xad, 0xa0, 0xf1, 0x3d, 0x90];
    let is_exposed = |by, piece, key| {
        let (mut judge, mut first) = (Judge::new(world()), unproved(1));
        first.sent.legs[1] = vec![vec![MADRID, by, LISBON]];
        judge.offer(&[Trip { cargo: Some(Cargo { piece: None, keys: vec![[key; 32]] }), ..trip(&honest(2)) }]);
        judge.offer(&[Trip { cargo: Some(Cargo { piece: Some(piece), keys: Vec::new() }), ..trip(&first) }]);
        judge.finish().broken_promises().iter().any(|line| line.starts_with(Fault::ContentExposed.describe()))
    };
    assert!(is_exposed(MOSCOW, SEALED, 0) && is_exposed(MOSCOW, [0; 8], 1));
    assert!(!is_exposed(MOSCOW, SEALED, 1) && !is_exposed(SEVILLE, SEALED, 0));
}
