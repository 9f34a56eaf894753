//! An endpoint that also plays the directory, the planner and the log, each of which a test can make misbehave.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use alibi_base::{Hash, Identity, Stamp, wire};
use alibi_onion::client::Trip;
use alibi_onion::endpoint::{Decision, Event, Handle};
use alibi_onion::{Endpoint, Incoming};
use alibi_proof::{Borders, Reason, Verdict};
use alibi_protocol::advice::{self, Answer, Feedback, Plan, Route};
use alibi_protocol::service::{Exchange, Failure, Reply, Request, ServiceList, Slice, Step, Token, Welcome};
use alibi_protocol::{Claims, Contacts, Down, Lease, LeaseRequest, Moment, Up, Vouched, VouchedContacts};
use alibi_records::merkle;
use alibi_records::receipts::{Body, Claim, ClaimId, Context, NotSaved, RunId, Saved, SessionId};
use alibi_records::snapshot::{Anchors, Entry, Head, SignedHead};
use alibi_records::succession::Succession;
use alibi_records::volunteers::Volunteers;

pub const COMMIT: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Bureau {
    /// What the snapshot lists, and what plans say, in the order of the simulation's nodes.
    pub listed: Vec<Entry>,
    pub planned: Vec<Entry>,
    /// The entries from which it makes a plan's proof, if it lies.
    pub claimed: Option<Vec<Entry>>,
    /// The entries from which it draws contacts, if it lies.
    pub named: Option<Vec<Entry>>,
    /// What it answers in place of every plan.
    pub instead: Option<Answer>,
    /// It refuses a request that waives less than this, and names that.
    pub needs_waived: alibi_proof::Waiver,
    pub routes: Vec<Vec<u8>>,
    /// What plans predict.
    pub rtt_us: u32,
    pub snapshot: u64,
    /// The number of its record of her messages.
    pub record: u64,
    /// When it last read the directory, if it no longer can.
    pub cut_off_since: Option<Stamp>,
    /// The older snapshot that it gives to a request that does not insist on a new read.
    pub lags_at: Option<u64>,
    /// The older snapshot under which it gives plans and contacts.
    pub vouches_at: Option<u64>,
    /// The circuit key of its process.
    pub process: [u8; 32],
    /// The first circuit that asks for a lease ends at another instance, whose clock is far ahead.
    pub has_sibling: bool,
    pub first_lessee: Option<Handle>,
    pub forges_heads: bool,
    pub successions: Vec<Succession>,
    pub lease_delay: Duration,
    pub planner_down: bool,
    pub plans_asked: usize,
    pub feedback: Vec<Feedback>,
    /// A relay drops every plan on the first circuit that asks for one.
    pub loses_plans: bool,
    pub first_asker: Option<Handle>,
    pub open_shard: u16,
    pub log_down: bool,
    pub log_delay: Duration,
    pub log_rejects: bool,
    pub receipts: BTreeMap<ClaimId, (Claim, Verdict)>,
    pub runs: usize,
    pub answers_streams: bool,
    pub fills_replies: bool,
    /// Those that it names.
    pub services: Vec<String>,
    /// Those that were opened at this instance. What they carry is thrown away.
    pub streams: BTreeSet<u64>,
    /// The number of each session's latest opening.
    pub openings: BTreeMap<SessionId, u32>,
    pub counts: BTreeMap<SessionId, u64>,
    pub contexts: BTreeMap<(Handle, Hash), Context>,
    pub service_time: Duration,
    /// Each with when it is ready.
    pub replies: Vec<(Stamp, Handle, Trip, Reply)>,
    /// Answers: when each is ready, and how long it may then wait for a cell.
    pub answers: Vec<(Stamp, Handle, Down, Stamp)>,
    /// It adds this to every reply and answer.
    pub news: Option<News>,
}

/// A field of a later release, which a client may skip.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct News(pub u8);

impl wire::Extra for News {
    const NUMBER: u32 = 1_000;
}

pub fn other_key() -> Identity {
    Identity::from_seed([201; 32])
}

pub fn snapshot_key() -> Identity {
    Identity::from_seed([200; 32])
}

impl Bureau {
    pub fn receive(&self, endpoint: &mut Endpoint<()>, packet: Incoming<'_>, now: Stamp) {
        endpoint.receive(now, packet, |_| {
            let services = ServiceList::new(self.services.iter().map(|name| (name, true)));
            let welcome =
                Welcome { record: self.record, date_s: now.raw_ns / 1_000_000_000, services, ..Welcome::default() };
            Decision::Accept { data: (), welcome: welcome.encode() }
        });
    }

    pub fn timers(&self, endpoint: &Endpoint<()>) -> impl Iterator<Item = Stamp> {
        let replies = self.replies.iter().map(|(ready, ..)| *ready);
        self.answers.iter().map(|(ready, ..)| *ready).chain(replies).chain(endpoint.deadline())
    }

    pub fn serve(&mut self, endpoint: &mut Endpoint<()>, now: Stamp) {
        while let Some(event) = endpoint.next_event() {
            match event {
                Event::Request { circuit, trip, request } => {
                    if let Some(reply) = Request::decode(&request).and_then(|(request, _)| self.reply(request)) {
                        self.replies.push((now + self.service_time, circuit, trip, reply));
                    }
                }
                Event::Control { circuit, message } => self.answer(circuit, Up::read(&message).unwrap(), now),
                Event::Closed { .. } => {}
            }
        }
        for (_, circuit, trip, reply) in self.replies.extract_if(.., |(ready, ..)| *ready <= now) {
            endpoint.reply(circuit, trip, wire::write_with(&reply, self.news.as_ref())).ok();
        }
        for (_, circuit, answer, deadline) in self.answers.extract_if(.., |(ready, ..)| *ready <= now) {
            endpoint.send_control(circuit, wire::write_with(&answer, self.news.as_ref()), deadline).ok();
        }
    }

    fn reply(&mut self, request: Request) -> Option<Reply> {
        Some(match request {
            Request::Message { body, .. } => Reply::Body(body),
            Request::Stream { .. } if !self.answers_streams => return None,
            Request::Stream { id, step: Step::Open { .. } } => {
                self.streams.insert(id);
                Reply::Opened(Token::default())
            }
            Request::Stream { step: Step::Exchange(Exchange { room, .. }), .. } if self.fills_replies => {
                Reply::Slice(Slice { offset: 0, bytes: vec![0; room.into()], standing: Default::default() })
            }
            Request::Stream { id, .. } if self.streams.contains(&id) => Reply::Done,
            Request::Stream { .. } => Reply::Failed(Failure::StreamGone),
            Request::Masthead { .. } | Request::HandOver { .. } | Request::Bureaus | Request::Word { .. } => {
                Reply::Failed(Failure::NoDirectory)
            }
        })
    }

    fn answer(&mut self, circuit: Handle, message: Up, now: Stamp) {
        self.plans_asked += usize::from(matches!(message, Up::Plan { .. }));
        let (answer, delay, within_ms) = match message {
            Up::Lease(request) => (self.lease(circuit, &request, now), self.lease_delay, request.answer_within_ms),
            Up::Plan { .. } if self.loses_plans && *self.first_asker.get_or_insert(circuit) == circuit => return,
            Up::Plan { nonce, request } if request.waived.and(&self.needs_waived) != request.waived => {
                let refusal =
                    advice::Refusal { waiver: Some(self.needs_waived.clone()), ..advice::Cause::NoWayAround.into() };
                (Down::Plan { nonce, answer: Some(Vouched::Refused(refusal).into()) }, Duration::ZERO, 0)
            }
            Up::Plan { nonce, .. } => (Down::Plan { nonce, answer: self.plan() }, Duration::ZERO, 0),
            Up::Claims(Claims { run, .. }) if self.is_saving(circuit, run.id(), now) => {
                (Down::StillSaving(run.id()), Duration::ZERO, 0)
            }
            Up::Claims(claims) if !self.log_down => {
                (self.save(circuit, &claims), COMMIT + self.log_delay, claims.notice_within_ms)
            }
            Up::TryInbox(name) if self.services.contains(&name) => (Down::InboxTried { is_down: false }, COMMIT, 0),
            Up::TryInbox(_) if !self.services.is_empty() => {
                (Down::NoSuchService { listed: Vec::new() }, Duration::ZERO, 0)
            }
            Up::Successions(_) => {
                (Down::Successions(self.successions.clone(), self.head(self.snapshot).0.into()), Duration::ZERO, 0)
            }
            Up::Feedback(feedback) => return self.feedback.push(feedback),
            Up::Contacts => (
                Down::Contacts(Contacts::sample(self.named.as_ref().unwrap_or(&self.listed).iter(), 0)),
                Duration::ZERO,
                0,
            ),
            Up::VouchedContacts => {
                let named = self.named.as_ref().unwrap_or(&self.listed).iter();
                let listed = Volunteers::new(self.head(self.vouches_at.unwrap_or(self.snapshot)).0, named.clone());
                (
                    Down::VouchedContacts(VouchedContacts::new(Contacts::sample(named, 0), &listed).into()),
                    Duration::ZERO,
                    0,
                )
            }
            _ => return,
        };
        self.answers.push((now + delay, circuit, answer, now + Duration::from_millis(within_ms.into())));
    }

    fn is_saving(&self, circuit: Handle, run: RunId, now: Stamp) -> bool {
        let is_its = |answer: &Down| matches!(answer, Down::Saved(saved) if saved.run() == run);
        self.answers.iter().any(|(ready, to, answer, _)| now < *ready && *to == circuit && is_its(answer))
    }

    pub fn head(&self, number: u64) -> (SignedHead, Anchors) {
        let (anchors, mut volunteers): (Vec<_>, Vec<_>) = self.listed.iter().cloned().partition(Entry::is_anchor);
        volunteers.sort_by_key(|entry| entry.key);
        let anchors = Anchors::from(anchors);
        let head = Head {
            number,
            previous: Hash::ZERO,
            anchors_root: anchors.root(),
            anchor_count: anchors.count(),
            relays_root: merkle::root(&volunteers.iter().map(Entry::leaf).collect::<Vec<_>>()),
        };
        (head.sign(&if self.forges_heads { other_key() } else { snapshot_key() }), anchors)
    }

    fn lease(&mut self, circuit: Handle, request: &LeaseRequest, now: Stamp) -> Down {
        if request.fresh && self.cut_off_since.is_some() {
            return Down::NoLease { nonce: request.nonce };
        }
        let snapshot = self.lags_at.filter(|_| !request.fresh).unwrap_or(self.snapshot);
        let read_begun = match self.has_sibling && *self.first_lessee.get_or_insert(circuit) == circuit {
            true => Moment::new(&[7; 32], u64::MAX / 2),
            false => Moment::new(&self.process, self.cut_off_since.unwrap_or(now).raw_ns / 1000),
        };
        let (head, anchors) = self.head(snapshot);
        let paths = request.landmarks.iter().filter_map(|key| anchors.prove(key).cloned()).collect();
        Down::Lease(Box::new(Lease {
            nonce: request.nonce,
            head,
            read_age_ms: self.cut_off_since.map_or(0, |since| now.at_least_since(since).as_millis() as u32),
            read_begun,
            open_shards: vec![self.open_shard],
            anchors: (request.proven_under != Some(anchors.root())).then_some(paths),
            unlisted: request
                .relays
                .iter()
                .filter(|key| self.listed.iter().all(|it| it.key != **key))
                .copied()
                .collect(),
        }))
    }

    fn plan(&self) -> Option<Box<Vouched>> {
        let routes = self
            .routes
            .iter()
            .map(|hops| Route {
                hops: hops.iter().copied().collect(),
                rtt_us: self.rtt_us,
                slack_us: 10_000,
                crowded: false,
            })
            .collect();
        let plan = Plan { relays: self.planned.clone(), routes };
        let answer = self.instead.clone().unwrap_or(Answer::Plan(plan));
        let volunteers = Volunteers::new(
            self.head(self.vouches_at.unwrap_or(self.snapshot)).0,
            self.claimed.as_ref().unwrap_or(&self.listed).iter(),
        );
        (!self.planner_down).then(|| Box::new(Vouched::new(answer, &volunteers)))
    }

    fn save(&mut self, circuit: Handle, Claims { context, run, .. }: &Claims) -> Down {
        self.contexts.extend(context.iter().map(|context| ((circuit, context.hash()), (**context).clone())));
        let Some(context) = self.contexts.get(&(circuit, run.context)) else {
            return Down::NotSaved(run.id(), NotSaved::NeedContext);
        };
        assert_eq!(
            alibi_records::receipts::check_signatures([alibi_records::receipts::ClientKey::new(
                context.session.client
            )
            .signature(run)]),
            [true]
        );
        let session = context.session.id();
        match run.body {
            Body::Open { number } => drop(self.openings.insert(session, number)),
            Body::Close { count } => drop(self.counts.insert(session, count)),
            _ => {}
        }
        let terms = context.terms(Borders::current(), &context.policy);
        let judge = |claim: &Claim| {
            let verdict = match claim.measured {
                _ if self.log_rejects => Verdict::Unproved(Reason::AnchorsNotInSnapshot),
                Ok(timings) => terms.as_ref().unwrap().judge(&timings, claim.lease_age_ms),
                Err(reason) => Verdict::Unproved(reason),
            };
            let first = *self.receipts.entry(ClaimId { session, seq: claim.seq }).or_insert((*claim, verdict));
            assert_eq!(first.0, *claim, "two different claims have one id");
            first.1
        };
        self.runs += usize::from(!run.claims().is_empty());
        Down::Saved(Saved::committed(run.id(), run.claims().iter().map(judge).collect()))
    }
}
