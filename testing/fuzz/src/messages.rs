//! Messages from peers that hold the right keys.

use std::hint::black_box;
use std::sync::LazyLock;
use std::time::Duration;

use alibi_base::{Stamp, codec};
use alibi_directory::View;
use alibi_engine::chooser::{Chooser, Memory};
use alibi_planner::Planning;
use alibi_protocol::Vouched;
use alibi_protocol::advice;
use alibi_protocol::service::{Reply, Request};
use alibi_protocol::{Dismissal, Down, Hello, Up};
use alibi_records::receipts::{Checkpoint, Circuits, Context, CosignerKey, Run, Shift, check_signatures};
use alibi_records::registration::{self, Answer};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::call::Call;
use crate::samples::{self, ENTRIES, NETWORK};
use crate::values;

/// It has signed nothing.
const COSIGNER: &str = "example.org/cosigner+9c859227+BJq/Kt/5UWApLQ0dCIOMW7bAFE+mWlK5OvN911xSwNGD";

pub fn registration(input: &[u8]) -> bool {
    black_box(codec::decode::<Answer>(input).ok());
    let Some(Ok(request)) = registration::Request::decode(input) else { return false };
    if let Some(registration) = request.registration.filter(registration::Registration::is_signed) {
        assert_eq!(registration, samples::registration());
    }
    true
}

/// All that an enrolled client can have an endpoint pass on to the planners and the log.
pub fn to_endpoint(input: &[u8]) -> bool {
    black_box((Hello::decode(input).is_ok_and(|hello| hello.is_signed(&[])), values::<Request>(input)));
    let Some(messages) = values::<Up>(input) else { return false };
    let (mut map, planning) = (LazyLock::new(samples::map), Planning::new(Default::default()));
    for message in messages {
        match message {
            Up::Plan { request, .. } => drop(planning.answer(&map, &request, &mut StdRng::seed_from_u64(0))),
            Up::Feedback(feedback) => map.heard(&alibi_planner::Report::new(&alibi_base::PublicKey([0; 32]), feedback)),
            Up::Claims(claims) => claims.context.iter().for_each(|context| judge(context, &claims.run)),
            _ => {}
        }
    }
    true
}

fn judge(context: &Context, run: &Run) {
    let Ok(circuit) = Circuits::default().add(context) else { return };
    black_box((run.id(), run.is_well_formed(), check_signatures([circuit.signature(run)])));
    for claim in run.claims() {
        assert!(!circuit.judge(claim, |_| None).is_proved(), "proved with no endpoint listed");
        black_box(
            circuit.judge(claim, |key| {
                samples::RECEIPT.listing.anchors.iter().map(|it| &it.entry).find(|it| it.key == *key)
            }),
        );
    }
}

pub fn to_client(input: &[u8]) -> bool {
    black_box((values::<Reply>(input), values::<Dismissal>(input), alibi_protocol::Contacts::from_bytes(input)));
    let memory = codec::decode::<Memory>(input).unwrap_or_default();
    let (mut chooser, mut now) =
        (Chooser::new(samples::goal(), memory, &mut StdRng::seed_from_u64(0)), Stamp::default());
    black_box(chooser.next(now, Default::default()));
    let Some(messages) = values::<Down>(input) else { return false };
    for message in messages {
        match message {
            Down::Plan { answer: Some(answer), .. } => {
                // No changed plan passes its check, so the chooser is given the plan as it came.
                if let Vouched::Plan(_, plan, _) = &*answer {
                    chooser.answered(now, Some(advice::Answer::Plan(plan.clone())), Default::default());
                }
                black_box(answer.check(|head| head.verify(&NETWORK.snapshot_keys).ok()));
            }
            Down::Lease(lease) => {
                let Ok(head) = lease.head.verify(&NETWORK.snapshot_keys) else { continue };
                let genuine = &samples::RECEIPT.listing;
                assert_eq!(lease.head, genuine.head);
                for entry in lease.anchors.iter().flatten().filter_map(|anchor| head.check(anchor).ok()) {
                    assert!(genuine.anchors.iter().any(|anchor| anchor.entry == *entry), "a forged anchor passed");
                }
            }
            _ => {}
        }
        now = now + Duration::from_secs(1);
        if let alibi_engine::chooser::Step::Refuse { refusal, .. } = chooser.next(now, Default::default()) {
            black_box(refusal.to_string());
        }
    }
    true
}

pub fn calls(input: &[u8]) -> bool {
    black_box(codec::decode::<View>(input).ok());
    let Some(calls) = values::<Call>(input) else { return false };
    let mut map = LazyLock::new(samples::map);
    for call in calls {
        match call {
            Call::Submit(submit) => {
                submit.contexts.iter().zip(&submit.runs).for_each(|(context, run)| judge(context, run))
            }
            Call::Checkpoint(note) => {
                let checkpoint: Checkpoint = codec::decode(&codec::encode(&note)).unwrap();
                let genuine = samples::RECEIPT.checkpoint.verify(&NETWORK, 0).unwrap();
                assert!(checkpoint.verify(&NETWORK, 0).ok().is_none_or(|head| head == genuine));
                let cosigner: CosignerKey = COSIGNER.parse().unwrap();
                assert_eq!(cosigner.line_among(&note, &checkpoint), None);
                assert!(note.parse::<CosignerKey>().ok().is_none_or(|key| key.to_string() == note.trim()));
            }
            Call::Read(read) => drop(black_box(read.filter.to_string())),
            Call::Page(page) => {
                let head = samples::RECEIPT.checkpoint.verify(&NETWORK, 0).unwrap();
                let leaf = |(index, stored): (u64, alibi_log::calls::Stored)| {
                    (index, stored.into_record(page.day, alibi_base::Hash::ZERO).leaf())
                };
                let leaves: Vec<_> = page.records.into_iter().map(leaf).collect();
                assert!(leaves.is_empty() || !head.includes(&leaves, &page.proof), "a forged record is included");
            }
            Call::Registers(reading) => {
                assert!(!reading.verify(&NETWORK.operator_keys), "a forged set of witnesses is believed");
                for held in reading.groups().values() {
                    black_box((held.epoch.to_string(), held.voters(), held.heads().count()));
                }
            }
            Call::Survey(timings) => {
                map.surveyed(&ENTRIES[0].key, &timings);
                map.tick();
            }
            _ => {}
        }
    }
    true
}

/// A sender signs what shift she likes, and a desk and an audit put it in words.
pub fn shift(input: &[u8]) -> bool {
    let Ok((shift, context)) = codec::decode::<(Shift, Context)>(input) else { return false };
    Circuits::default()
        .add(&context)
        .inspect(|_| drop(black_box(alibi_verify::describe_shift(&context, &shift))))
        .is_ok()
}
