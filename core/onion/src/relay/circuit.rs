//! One circuit at a relay.

use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::Stamp;
use serde::Serialize;

use super::shares::Tenant;
use super::{Host, Passing};
use crate::channel::Channel;
use crate::client::Cause;
use crate::create::{self, Check, Create, ORDERS_BYTES, Opened, RelayOrders, STOP, UNCONFIRMED_TIMEOUT};
use crate::layer::{CELL, CREATED, Note};
use crate::link::{Link, Onward, Signal};
use crate::packet::Cell;
use crate::question::Question;
use crate::stamping::Stamper;
use crate::{CELL_BYTES, Direction, IDLE_TIMEOUT, LinkId, Outgoing, Purpose, early, noise};

/// How often one create may come, which is more often than a client sends it.
const MAX_CREATES: u8 = 16;
/// How often a client is asked to leave before its circuit is closed, and the time that it gets for its last replies
/// and claims.
const WARNINGS: u8 = 2;
const GRACE: Duration = Duration::from_secs(3);

/// What a circuit borrows from its relay for one step.
pub struct Context<'a, H> {
    pub now: Stamp,
    pub circuits: usize,
    pub host: &'a mut H,
}

#[derive(PartialEq, Eq)]
pub enum Fate {
    Lives,
    Ends,
}

pub struct Circuit {
    depth: usize,
    is_exit: bool,
    back: Link,
    onward: Onward,
    layer: Channel,
    stamper: Option<Box<Stamper>>,
    /// When the client was last heard.
    heard: Stamp,
    /// Whether a queue does it little harm, as with any circuit that has no payload to prove.
    tolerant: bool,
    warnings: u8,
    /// Whether the client has been told that the endpoint may be dead, since it was last heard.
    told_of_endpoint: bool,
    /// The end of the grace that follows a warning.
    spared_until: Stamp,
    /// Kept until the client's first cell, which shows that the create came from where it seemed to.
    building: Option<Box<Building>>,
}

struct Building {
    check: Check,
    reply: noise::Reply,
    next_create: Cell,
    creates: u8,
    answers: u8,
    early: early::Receiver,
}

impl Circuit {
    pub fn new(now: Stamp, create: &Create<'_>, back: Link, orders: &RelayOrders, opened: Opened) -> Option<Self> {
        // The entry's layer has no room for a stamp.
        (create.depth > 0 || orders.stamp_key.is_none()).then_some(())?;
        let (onward, nested) = (Onward::new(orders.next, orders.next_secret), &opened.payload[ORDERS_BYTES..]);
        let next_create = create::unnest(&onward, create.depth + 1, orders.next_by_identity, nested);
        let early = early::Receiver::new(orders.early_secret);
        let building =
            Building { check: create.check, reply: opened.reply, next_create, creates: 0, answers: 0, early };
        Some(Self {
            depth: create.depth,
            is_exit: orders.is_exit,
            back,
            onward,
            layer: opened.layer,
            stamper: orders.stamp_key.map(|key| Stamper::new(&key, now).into()),
            heard: now,
            tolerant: orders.tolerant || !orders.carries_payload,
            warnings: 0,
            told_of_endpoint: false,
            spared_until: now,
            building: Some(building.into()),
        })
    }

    pub fn onward_id(&self) -> LinkId {
        self.onward.id
    }

    pub fn tenant(&self) -> Tenant {
        Tenant {
            id: self.back.id,
            source: self.back.peer.0.into(),
            is_live: self.building.is_none(),
            heard: self.heard,
        }
    }

    pub fn expires(&self) -> Stamp {
        self.heard + if self.building.is_some() { UNCONFIRMED_TIMEOUT } else { IDLE_TIMEOUT }
    }

    /// Passes on the circuit's create, the first time and when the client repeats it.
    pub fn create(&mut self, cx: &mut Context<'_, impl Host>, create: &Create<'_>, tag: u64) -> Option<Fate> {
        let building =
            self.building.as_mut().filter(|ours| ours.check == create.check && ours.creates < MAX_CREATES)?;
        building.creates += 1;
        if usize::from(create.stop) == self.depth {
            self.answer(cx.host, &mut [0; CELL_BYTES], Note::Reached, tag)?;
        } else {
            building.next_create[STOP] = create.stop;
            cx.host.send(Outgoing { to: self.onward.peer, bytes: &building.next_create, tag, purpose: Purpose::Setup });
        }
        Some(Fate::Lives)
    }

    pub fn refuse(&mut self, host: &mut impl Host, note: Note) -> Option<()> {
        self.building.as_mut()?.creates += 1;
        self.answer(host, &mut [0; CELL_BYTES], note, 0)
    }

    pub fn created(&mut self, cx: &mut Context<'_, impl Host>, cell: &mut Cell, tag: u64) -> Option<Fate> {
        self.onward.open_created(cell)?;
        let turn = self.stamper.as_ref().and_then(|it| Some([it.read(self.heard)?, it.read(cx.now)?]));
        self.answer(cx.host, cell, turn.map_or(Note::Pass, Note::Turned), tag).map(|()| Fate::Lives)
    }

    pub fn awaits_created(&self) -> bool {
        self.onward.link.is_none()
    }

    pub fn early(&mut self, host: &mut impl Host, cell: &mut Cell) -> Option<Fate> {
        self.building.as_mut()?.early.pass(cell, self.depth, &self.onward, &mut |packet| host.send(packet))?;
        Some(Fate::Lives)
    }

    pub fn rejected(&mut self, cx: &mut Context<'_, impl Host>, from: SocketAddr, cause: Cause) -> Option<Fate> {
        (from == self.onward.peer).then_some(())?;
        match self.building {
            Some(_) => self.answer(cx.host, &mut [0; CELL_BYTES], Note::Rejected(cause), 0),
            None => self.tell_client(cx.host, Note::Rejected(cause), 0),
        };
        Some(Fate::Ends)
    }

    /// Sends at most one answer for each create.
    fn answer(&mut self, host: &mut impl Host, cell: &mut Cell, note: Note, tag: u64) -> Option<()> {
        let building = self.building.as_mut().filter(|building| building.answers < building.creates)?;
        building.answers += 1;
        CREATED.wrap(cell, self.depth, &mut self.layer, note)?;
        CREATED.prefix(cell, self.depth).copy_from_slice(&building.reply);
        self.back.send_created(cell, &mut |packet| host.send(Outgoing { tag, ..packet }));
        Some(())
    }

    fn tell_client(&mut self, host: &mut impl Host, note: impl Serialize, tag: u64) -> Option<()> {
        let mut cell = [0; CELL_BYTES];
        CELL.wrap(&mut cell, self.depth, &mut self.layer, note)?;
        self.back.send(&mut cell, Signal::Layers, tag, &mut |packet| host.send(packet));
        Some(())
    }

    /// Passes on a warning that the endpoint may be dead: at most one for each cell that the client has sent.
    pub fn warned(&mut self, host: &mut impl Host) -> Option<Fate> {
        (self.is_exit && self.building.is_none() && !self.told_of_endpoint).then_some(())?;
        self.told_of_endpoint = true;
        self.tell_client(host, Note::Warned, 0).map(|()| Fate::Lives)
    }

    /// Asks the client to leave, and closes the circuit of one that stays.
    #[cold]
    fn shed(&mut self, cx: &mut Context<'_, impl Host>) -> Option<Fate> {
        if self.warnings == WARNINGS {
            return Some(self.forget(cx.host, Cause::Busy));
        }
        (self.warnings, self.spared_until) = (self.warnings + 1, cx.now + GRACE);
        self.tell_client(cx.host, Note::Crowded, 0).map(|()| Fate::Lives)
    }

    /// Ends the circuit, and tells both of its ends.
    fn forget(&mut self, host: &mut impl Host, cause: Cause) -> Fate {
        self.tell_client(host, Note::Refused(cause), 0);
        self.destroy(host)
    }

    pub fn hang_up(&mut self, host: &mut impl Host, from: SocketAddr) -> Option<Fate> {
        (*self.back.peer == from).then(|| self.destroy(host))
    }

    fn destroy(&mut self, host: &mut impl Host) -> Fate {
        match &mut self.onward.link {
            Some(link) if self.building.is_some() => link.abandon(&mut |packet| host.send(packet)),
            Some(link) => link.signal(Signal::Destroy, &mut |packet| host.send(packet)),
            None => {}
        }
        Fate::Ends
    }

    /// Handles a cell that is travelling in the given direction.
    pub fn receive(
        &mut self,
        cx: &mut Context<'_, impl Host>,
        direction: Direction,
        cell: &mut Cell,
        tag: u64,
    ) -> Option<Fate> {
        match self.link(direction.reversed())?.open(cell)? {
            Signal::Layers => self.relay(cx, direction, cell, tag),
            Signal::Destroy => (direction == Direction::Forward).then(|| self.destroy(cx.host)),
        }
    }

    /// Notes a question's arrival, and answers it if it asks for that. Only a landmark does.
    fn question(&mut self, cx: &mut Context<'_, impl Host>, question: Question) -> Option<Fate> {
        let stamper = self.stamper.as_mut()?;
        if stamper.read(cx.now).is_none() {
            return Some(self.forget(cx.host, Cause::Forgotten));
        }
        stamper.questions.note(cx.now, question);
        if question.wants_answer {
            let answer = stamper.questions.answer(cx.now);
            self.tell_client(cx.host, (Note::Answer, answer), 0)?;
        }
        Some(Fate::Lives)
    }

    fn relay(
        &mut self,
        cx: &mut Context<'_, impl Host>,
        direction: Direction,
        cell: &mut Cell,
        tag: u64,
    ) -> Option<Fate> {
        if direction == Direction::Forward {
            let note = CELL.unwrap(cell, self.depth, &mut self.layer)?;
            (self.heard, self.building, self.told_of_endpoint) = (cx.now, None, false);
            match note {
                Note::Pass | Note::Asking(_)
                    if cx.now >= self.spared_until && cx.host.sheds(cx.now, cx.circuits, self.tolerant) =>
                {
                    return self.shed(cx);
                }
                Note::Pass => {}
                Note::Asking(number) => {
                    let question = Question { number: u32::from_be_bytes(number), floor: 0, wants_answer: true };
                    if self.question(cx, question)? == Fate::Ends {
                        return Some(Fate::Ends);
                    }
                }
                Note::Ping(_) => return self.tell_client(cx.host, note, tag).map(|()| Fate::Lives),
                Note::Question(question) => return self.question(cx, question),
                _ => return None,
            }
            match self.stamper.as_ref().map(|stamper| (stamper, stamper.read(cx.now))) {
                Some((stamper, Some(reading))) => stamper.stamp(cell, self.depth, reading),
                Some((_, None)) => return Some(self.forget(cx.host, Cause::Forgotten)),
                None => *CELL.tag(cell, self.depth) = Default::default(),
            }
        } else if let Some(building) = &mut self.building {
            building.early.answer()?;
        }
        let (circuit, depth, layers) = (self.back.id, self.depth, self.layers(cell, direction));
        cx.host.passing(Passing { circuit, depth, direction, tag, layers }).then_some(())?;
        self.pass(cx, direction, cell, tag)
    }

    /// The part of a cell that belongs to the hops beyond this one.
    pub fn layers<'a>(&self, cell: &'a mut Cell, direction: Direction) -> &'a mut [u8] {
        &mut cell[CELL.carried(self.depth, direction)]
    }

    pub fn pass(
        &mut self,
        cx: &mut Context<'_, impl Host>,
        direction: Direction,
        cell: &mut Cell,
        tag: u64,
    ) -> Option<Fate> {
        match direction {
            Direction::Forward => CELL.blank_outside(cell, CELL.carried(self.depth, direction)),
            Direction::Backward => {
                let note =
                    self.stamper.as_ref().map_or(Some(Note::Pass), |stamper| stamper.read(cx.now).map(Note::Stamped));
                let Some(note) = note else { return Some(self.forget(cx.host, Cause::Forgotten)) };
                CELL.wrap(cell, self.depth, &mut self.layer, note)?;
            }
        }
        self.link(direction)?.send(cell, Signal::Layers, tag, &mut |packet| cx.host.send(packet));
        Some(Fate::Lives)
    }

    /// The link that sends in a direction.
    fn link(&mut self, toward: Direction) -> Option<&mut Link> {
        match toward {
            Direction::Forward => self.onward.link.as_mut(),
            Direction::Backward => Some(&mut self.back),
        }
    }
}
