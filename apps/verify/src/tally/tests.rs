use alibi_proof::{Borders, Disc, Policy, Timing, Timings, released};
use alibi_records::receipts::{Anchor, Basis, Circuits, Hop, ItemTag, Link, Session, Times};
use alibi_records::snapshot::{CircuitKey, SnapshotId};

use super::*;

const STAGES: Basis = Basis::Stages { timing: Timing::Own, link: Link::Udp };

fn never(code: &str) -> Policy {
    Policy::new([code.parse().unwrap()], false)
}

fn disc(place: &str) -> Disc {
    Disc::new(place.parse().unwrap(), 1000)
}

/// To Warsaw, under never CN, by way of landmarks in Lisbon and Berlin.
fn context(basis: Basis) -> Context {
    let key = PublicKey([1; 32]);
    let anchor = |place| Anchor { key, circuit_key: CircuitKey([2; 32]), disc: disc(place) };
    let [lisbon, berlin] = ["38.72,-9.14", "52.52,13.40"].map(|place| Hop::SteadyLandmark(anchor(place)));
    Context {
        session: Session::start(key, [3; 16], &[0], None),
        policy: never("CN"),
        borders: Borders::current().hash(),
        endpoint_name: "warsaw".into(),
        endpoint: anchor("52.23,21.01"),
        hops: vec![Hop::Volunteer(key), lisbon, berlin],
        basis,
    }
}

fn audit(context: &Context, asked: Policy, times: Times) -> Report {
    let circuit = Circuits::default().add(context).unwrap();
    let claim = Claim { seq: 0, snapshot: SnapshotId { number: 1, hash: None }, lease_age_ms: 0, measured: Ok(times) };
    let mut tally = Tally::new(Question { policy: Some(asked), ..Question::default() });
    tally.receipt(&circuit, Day(1), &claim, Verdict::FORGED, None);
    tally.opening_or_closing(&circuit, &Body::Close { count: 1 });
    tally.report()
}

fn limits(context: &Context, policy: &Policy) -> [u32; 3] {
    let terms = context.terms(Borders::current(), policy).unwrap();
    [0, 1, 2].map(|stage| terms.stages()[stage].max_rtt_us().unwrap())
}

#[test]
fn an_audit_fails_for_a_waived_country_however_fast_the_round_trip_and_never_passes_in_silence() {
    let mut context = context(STAGES);
    let times = Times::from(Timings::summed(&limits(&context, &never("BY"))));
    assert_eq!(audit(&context, never("BY"), times).outcome(), "passed");
    context.session.waived = Waiver::of_all(&never("BY"));
    assert_eq!(Vec::from_iter(audit(&context, never("BY"), times).faults.into_keys()), [Fault::Waived]);
    assert_eq!(audit(&context, never("CN"), times).outcome(), "passed, but says nothing of what was waived: BY");

    let (circuit, mut own) = (Circuits::default().add(&context).unwrap(), Tally::new(Question::default()));
    let claim = Claim { seq: 0, snapshot: SnapshotId { number: 1, hash: None }, lease_age_ms: 0, measured: Ok(times) };
    own.receipt(&circuit, Day(1), &claim, Verdict::FORGED, None);
    assert!(own.report().faults.contains_key(&Fault::Waived));

    context.session.waived = Waiver::of_all(&context.policy);
    assert!(Circuits::default().add(&context).is_err(), "a receipt may not name what its session waives");
}

#[test]
fn a_session_that_waived_the_audits_country_fails_it_even_with_no_receipt_unless_it_sent_nothing() {
    let mut context = context(STAGES);
    context.session.waived = Waiver::of_all(&never("BY"));
    let circuit = Circuits::default().add(&context).unwrap();
    let fails = |asked, last: Body| {
        let mut tally = Tally::new(Question { policy: Some(never(asked)), ..Question::default() });
        tally.opening_or_closing(&circuit, &last);
        tally.report().faults.contains_key(&Fault::Waived)
    };
    assert!(fails("BY", Body::Open { number: 0 }));
    assert!(!fails("CN", Body::Open { number: 0 }) && !fails("BY", Body::Close { count: 0 }));
}

#[test]
fn a_receipt_answers_another_policy_stage_by_stage() {
    let released = |stages: [u32; 3]| {
        let (rtt_us, stages) = (stages.iter().sum(), released::StageTimes::Three(stages));
        Times::Released(released::Timings { rtt_us, entry_rtt_us: None, exit_rtt_us: None, stages })
    };
    for basis in [STAGES, Basis::Position(disc("40.42,-3.70").into())] {
        let (context, is_released) = (context(basis), basis != STAGES);
        let times = |stages: [u32; 3]| if is_released { released(stages) } else { Timings::summed(&stages).into() };
        let [first_us, second_us, last_us] = limits(&context, &never("BY"));

        let in_time = audit(&context, never("BY"), times([first_us, second_us, last_us]));
        assert!(in_time.passed() && in_time.rechecked == 1, "{in_time}");
        assert_eq!(in_time.by_released_rule, u64::from(is_released));
        assert_eq!(in_time.to_string().contains("rule before 0.7.0"), is_released);

        let late = audit(&context, never("BY"), times([first_us - 5_000, second_us, last_us + 1])).to_string();
        let words = ["FAILED", "landmark 01010101 to bureau", "reached BY"];
        assert!(words.iter().all(|word| late.contains(word)), "{late}");
    }
}

#[test]
fn stage_times_answer_never_twice_although_the_reporter_did_not_ask() {
    let (context, twice) = (context(STAGES), Policy::new([], true));
    let audit = |first_us| audit(&context, twice.clone(), Timings::summed(&[first_us, 40_000, 6_000]).into());
    assert!(audit(3_000).passed() && audit(3_000).rechecked == 1, "{}", audit(3_000));
    assert!(!audit(30_000).passed() && audit(30_000).to_string().contains("could have seen both"), "{}", audit(30_000));
}

#[test]
fn only_an_unproved_piece_whose_key_never_left_is_accepted_for_its_content_and_it_still_counts() {
    let audit = |accepts, item: Option<u8>, never_twice, reason| {
        let mut context = context(STAGES);
        (context.session.item, context.policy.never_twice) = (item.map(|byte| ItemTag([byte; 16])), never_twice);
        let (circuit, mut question) = (Circuits::default().add(&context).unwrap(), Question::default());
        question.tolerance.accepts_proved_content = accepts;
        let (mut tally, snapshot) = (Tally::new(question), SnapshotId { number: 1, hash: None });
        let claim = Claim { seq: 0, snapshot, lease_age_ms: 0, measured: Err(reason) };
        tally.receipt(&circuit, Day(1), &claim, Verdict::Unproved(reason), None);
        let measured = Ok(Timings::summed(&[3_000, 30_000, 6_000]).into());
        tally.receipt(&circuit, Day(1), &Claim { seq: 1, measured, ..claim }, Verdict::FORGED, None);
        tally.opening_or_closing(&circuit, &Body::Close { count: 2 });
        let report = tally.report();
        assert_eq!(serde_json::from_str::<Report>(&serde_json::to_string(&report).unwrap()).unwrap(), report);
        assert!(report.to_string().contains("1 Proved, 1 Unproved") && report.outcome() != "passed", "{report}");
        (report.passed(), report.items_with_content_proved)
    };
    assert_eq!(audit(true, Some(1), false, Reason::LostCell), (true, 1));
    assert_eq!(audit(false, Some(1), false, Reason::LostCell), (false, 1));
    assert_eq!(audit(true, None, false, Reason::LostCell), (false, 0));
    assert_eq!(audit(true, Some(1), true, Reason::LostCell), (false, 0));
    assert_eq!(audit(true, Some(1), false, Reason::SnapshotLost), (false, 0));
}

/// Of an item with one saved round trip, by an editor who accepts proved content.
fn audit_item(own: Policy, asked: Option<Policy>, measured: Result<Times, Reason>, count: Option<u64>) -> Report {
    let mut context = context(STAGES);
    (context.session.item, context.policy) = (Some(ItemTag([1; 16])), own);
    audit_attempt(&context, asked, measured, count)
}

fn audit_attempt(
    context: &Context,
    asked: Option<Policy>,
    measured: Result<Times, Reason>,
    count: Option<u64>,
) -> Report {
    let mut question = Question { policy: asked, ..Question::default() };
    question.tolerance.accepts_proved_content = true;
    let (circuit, mut tally) = (Circuits::default().add(context).unwrap(), Tally::new(question));
    let claim = Claim { seq: 0, snapshot: SnapshotId { number: 1, hash: None }, lease_age_ms: 0, measured };
    tally.receipt(&circuit, Day(1), &claim, measured.map_or_else(Verdict::Unproved, |_| Verdict::FORGED), None);
    if measured.is_err() && count == Some(2) {
        let measured = Ok(Timings::summed(&[3_000, 30_000, 6_000]).into());
        tally.receipt(&circuit, Day(1), &Claim { seq: 1, measured, ..claim }, Verdict::FORGED, None);
    }
    count.into_iter().for_each(|count| _ = tally.opening_or_closing(&circuit, &Body::Close { count }));
    tally.report()
}

#[test]
fn keys_excuse_no_unproved_round_trip_from_an_editor_who_asks_for_never_twice() {
    let outcome = |asked| {
        let report = audit_item(never("CN"), Some(asked), Err(Reason::LostCell), Some(2));
        (report.passed(), report.items_with_content_proved)
    };
    assert_eq!([never("NZ"), Policy::new([], true)].map(outcome), [(true, 1), (false, 0)]);
}

#[test]
fn an_item_that_lacks_receipts_never_has_its_content_proved() {
    let proved = |own: Policy, asked: Option<Policy>| {
        let quick = Ok(Timings::summed(&[3_000, 30_000, 6_000]).into());
        [Some(1), Some(2), None]
            .map(|count| audit_item(own.clone(), asked.clone(), quick, count).items_with_content_proved)
    };
    assert_eq!(proved(never("CN"), None), [1, 0, 0]);
    assert_eq!(proved(never("CN"), Some(never("NZ"))), [1, 0, 0]);
    assert_eq!(proved(never("CN"), Some(Policy::new([], true))), [1, 0, 0]);
    assert_eq!(proved(Policy::new([], true), None), [1, 0, 0]);
}

#[test]
fn a_fault_that_another_tally_found_keeps_its_whole_count() {
    let (mut eve, mut tally) = (Tally::new(Question::default()), Tally::new(Question::default()));
    (0..25).for_each(|_| eve.fault(Fault::Pruned, String::new));
    tally.adopt(Day(1), Fault::Pruned, eve.report().faults[&Fault::Pruned].clone());
    assert_eq!(tally.report().faults[&Fault::Pruned].count, 25);
}

#[test]
fn an_audit_that_could_not_ask_a_bureau_calls_no_content_proved_that_a_lost_attempt_could_have_exposed() {
    let proved = |first_day: Option<Day>| {
        let mut context = context(STAGES);
        (context.session.item, context.session.first_day) = (Some(ItemTag([1; 16])), first_day);
        context.policy = never("CN");
        let (circuit, mut tally) = (Circuits::default().add(&context).unwrap(), Tally::new(Question::default()));
        let measured = Ok(Timings::summed(&[3_000, 30_000, 6_000]).into());
        let claim = Claim { seq: 0, snapshot: SnapshotId { number: 1, hash: None }, lease_age_ms: 0, measured };
        tally.receipt(&circuit, Day(9), &claim, Verdict::FORGED, None);
        tally.opening_or_closing(&circuit, &Body::Close { count: 1 });
        tally.unheard(["paris".into()].into());
        tally.report().items_with_content_proved
    };
    assert_eq!([Some(Day(8)), None].map(proved), [1, 0]);
}

#[test]
fn an_item_has_its_content_proved_only_in_an_audit_that_reaches_back_to_its_first_day() {
    let proved = |(from, first_day, count): (Option<u16>, Option<u16>, Option<u64>)| {
        let mut context = context(STAGES);
        (context.session.item, context.policy) = (Some(ItemTag([1; 16])), never("CN"));
        context.session.first_day = first_day.map(Day);
        let scope = Filter { from: from.map(Day), ..Filter::default() };
        let (circuit, mut tally) =
            (Circuits::default().add(&context).unwrap(), Tally::new(Question { scope, ..Question::default() }));
        let measured = Ok(Timings::summed(&[3_000, 30_000, 6_000]).into());
        let claim = Claim { seq: 0, snapshot: SnapshotId { number: 1, hash: None }, lease_age_ms: 0, measured };
        tally.receipt(&circuit, Day(9), &claim, Verdict::FORGED, None);
        count.into_iter().for_each(|count| _ = tally.opening_or_closing(&circuit, &Body::Close { count }));
        tally.report().items_with_content_proved
    };
    assert_eq!([(None, None, Some(1)), (Some(8), Some(8), Some(1)), (None, Some(8), None)].map(proved), [1; 3]);
    assert_eq!([(Some(8), None, Some(1)), (Some(9), Some(8), Some(1)), (None, None, None)].map(proved), [0; 3]);
}

/// The items and those that are Proved, of whole sessions that each have a tag, a first day and perhaps a waiver.
fn count_of(mut tally: Tally, sessions: &[(u8, u16, bool)]) -> (u64, u64) {
    for (nonce, &(tag, first_day, waives)) in (0..).zip(sessions) {
        let mut context = context(STAGES);
        (context.session.item, context.session.first_day) = (Some(ItemTag([tag; 16])), Some(Day(first_day)));
        (context.policy, context.session.nonce) = (never("CN"), [nonce; 16]);
        context.session.waived.never.extend(waives.then(|| "BE".parse::<Country>().unwrap()));
        let circuit = Circuits::default().add(&context).unwrap();
        let measured = Ok(Timings::summed(&[3_000, 30_000, 6_000]).into());
        let claim = Claim { seq: 0, snapshot: SnapshotId { number: 1, hash: None }, lease_age_ms: 0, measured };
        tally.receipt(&circuit, Day(9), &claim, Verdict::FORGED, None);
        tally.opening_or_closing(&circuit, &Body::Close { count: 1 });
    }
    let report = tally.report();
    (report.items, report.items_with_content_proved)
}

#[test]
fn an_item_is_one_through_all_its_waivers() {
    let count = |sessions: &[_]| count_of(Tally::new(Question::default()), sessions);
    assert_eq!(count(&[(1, 0, true), (2, 9, true)]), (1, 0));
    assert_eq!(count(&[(1, 8, false), (1, 0, true), (2, 8, true), (3, 9, false)]), (2, 1));
    assert_eq!(count(&[(1, 8, false), (1, 8, true)]), (1, 0));
}

#[test]
fn a_prune_or_a_loss_puts_in_doubt_only_the_items_that_had_begun() {
    for (fault, last_day, proved) in [(Fault::Pruned, 6, 2), (Fault::Restored, 7, 1), (Fault::NewWitnesses, 9, 0)] {
        let mut tally = Tally::new(Question::default());
        tally.fault_until(Day(last_day), fault, String::new);
        assert_eq!(count_of(tally, &[(1, 7, false), (2, 9, false)]), (2, proved));
    }
    let mut tally = Tally::new(Question::default());
    tally.fault(Fault::Rewritten, String::new);
    assert_eq!(count_of(tally, &[(1, 9, false)]), (1, 0));
}

/// Of one session with a Proved round trip, a gap and no closing count.
fn audit_cut(context: &Context, tolerance: &str, accepts_proved_content: bool, asked: Option<Policy>) -> Report {
    let mut question = Question { tolerance: tolerance.parse().unwrap(), policy: asked, ..Question::default() };
    question.tolerance.accepts_proved_content = accepts_proved_content;
    let (circuit, mut tally) = (Circuits::default().add(context).unwrap(), Tally::new(question));
    let (snapshot, measured) =
        (SnapshotId { number: 1, hash: None }, Ok(Timings::summed(&[3_000, 40_000, 6_000]).into()));
    tally.receipt(&circuit, Day(1), &Claim { seq: 2, snapshot, lease_age_ms: 0, measured }, Verdict::FORGED, None);
    tally.report()
}

#[test]
fn a_session_that_was_cut_short_fails_with_its_gaps_unless_it_is_tolerated() {
    let [failed, passed] = ["cut=0,lost=9", "cut=1"].map(|limit| audit_cut(&context(STAGES), limit, false, None));
    assert_eq!(Vec::from_iter(failed.faults.keys()), [&Fault::Unclosed]);
    assert_eq!(passed.outcome(), "passed only within a tolerance, with 1 of its sessions cut short");
    for report in [failed, passed] {
        assert_eq!(report.to_string().matches("no receipt for number 0 to 1").count(), 1, "{report}");
    }
}

#[test]
fn proved_content_covers_a_cut_session_only_if_its_keys_waited_and_nobody_asks_for_never_twice() {
    let passes = |first_day: Option<u16>, never_twice, accepts, asked| {
        let mut context = context(STAGES);
        (context.session.item, context.session.first_day) = (Some(ItemTag([1; 16])), first_day.map(Day));
        context.policy.never_twice = never_twice;
        let report = audit_cut(&context, "lost=1", accepts, asked);
        assert!(report.cut.count == 1 && report.outcome() != "passed" && report.faults.len() <= 1, "{report}");
        report.passed()
    };
    assert!(passes(Some(1), false, true, None));
    assert!(!passes(Some(1), false, false, None) && !passes(None, false, true, None));
    assert!(!passes(Some(1), true, true, None) && !passes(Some(1), false, true, Some(Policy::new([], true))));
}

#[test]
fn a_receipt_holds_at_any_speed_only_within_the_wider_margin_of_the_policy_that_is_asked_for() {
    for asked in [never("CN"), never("IR")] {
        let (context, speeds) = (context(STAGES), [Speed::AtAnySpeed, Speed::InFibre]);
        let [first_us, ..] = limits(&context, &asked.at_any_speed());
        for (over_us, speed) in (0..).zip(speeds) {
            let report = audit(&context, asked.clone(), Timings::summed(&[first_us + over_us, 23_000, 5_200]).into());
            assert!(report.passed() && report.speeds == [(speed, 1)].into(), "{report}");
        }
    }
}

#[test]
fn an_audit_that_requires_echo_takes_no_receipt_that_rests_on_her_clock() {
    let faults = |timing| {
        let circuit = Circuits::default().add(&context(Basis::Stages { timing, link: Link::Udp })).unwrap();
        let mut tally = Tally::new(Question { requires_echo: true, ..Question::default() });
        let (snapshot, measured) =
            (SnapshotId { number: 1, hash: None }, Ok(Timings::summed(&[3_000, 30_000, 6_000]).into()));
        tally.receipt(&circuit, Day(1), &Claim { seq: 0, snapshot, lease_age_ms: 0, measured }, Verdict::FORGED, None);
        tally.opening_or_closing(&circuit, &Body::Close { count: 1 });
        Vec::from_iter(tally.report().faults.into_keys())
    };
    assert_eq!([Timing::Echo, Timing::Own].map(faults), [vec![], vec![Fault::OwnClock]]);
}
