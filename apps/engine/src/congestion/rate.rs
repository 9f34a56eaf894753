//! How many cells a second the path carries without a queue.
//!
//! A queue spoils proofs long before it drops a cell, and an answer tells of it only an RTT later. So the rate does not
//! look for the path's by passing it.
//!
//! - It rises only to what short trains have [shown](Gauge::carried) the path to carry. So it doubles each RTT, and ends
//!   just below the path's.
//! - It falls for a queue that [stands](Gauge::look), for a policer's losses, and if no cells have lately gone so fast.
//!   After a [jam](Jam) of pieces it starts low again.
//! - A shaper passes trains, and so do the gaps in others' traffic. So where a rise has met a queue, it goes by small steps.
//!
//! `journal/a-pace-by-evidence.md` has what each rule gains, and names the designs that lost.

use alibi_onion::LinkId;
use alibi_onion::client::Passage;

use super::gauge::{Finding, Gauge, Queue};
use super::jam::{End, Jam, News};
use super::pacer::{Pacer, TRAIN_SPEED, Ticket};
use super::path::Path;
use super::policer::Policer;
use super::resends::Resends;
use super::search::Search;

/// The share that she takes of what the path has shown, and the most that a cut takes off beyond its excess.
const SHARE: f64 = 0.985;
const UNDERCUT: f64 = 0.03;
/// A train that shows so many times its own rate calls for another at once.
const GOOD_RISE: f64 = 1.025;
/// The rate goes by steps from the first share of the one at which a rise met a queue, to the second.
const STEPPING: [f64; 2] = [0.9, 1.25];
/// Over so many cells, or so many seconds if that is longer, some must have gone at this share of the rate.
const CONFIRMING: (f64, f64, f64) = (150.0, 0.25, 0.7);
/// The share of the rate from which she searches again after a jam.
const AFTER_JAM: f64 = 0.125;
/// The active circuit, the standby, and one that she has just left.
const GAUGES: usize = 3;

#[derive(Debug, Default)]
pub struct Rate {
    /// A round trip counts for the cells of its longer direction.
    pub cells_per_s: f64,
    pub search: Search,
    gauges: Vec<(LinkId, Gauge)>,
    /// The pacer's place at the latest cut. Earlier answers show nothing of the rate since.
    cut: u64,
    /// The rate and the ceiling before that, while those answers may yet undo it.
    uncut: Option<(f64, f64)>,
    /// What the path carried when a rise last met a queue, and when the rate last rose.
    ceiling: f64,
    rose_s: f64,
    /// The cells since the rate was last confirmed, and the largest share of it at which some of them went.
    seen: (f64, f64),
    jam: Jam,
    policer: Policer,
    resends: Resends,
}

impl Rate {
    /// It takes no notice of the cells before this place.
    pub fn starting_at(cells_per_s: f64, cut: u64) -> Self {
        Self { cells_per_s, cut, ..Self::default() }
    }

    /// Takes another circuit. The rate carries over, since her own link usually sets it.
    pub fn change_to(&mut self, link: LinkId, path: &Path) {
        if self.gauge(Some(link)).is_none() {
            self.gauges.truncate(GAUGES - 1);
            self.gauges.insert(0, (link, Gauge::new(path)));
        }
        if path.is_tcp {
            // A new connection's kernel starts slowly, and would queue the rest.
            self.cells_per_s = 0.0;
        } else {
            self.resends = Resends::default();
        }
        // Whatever ended the last circuit may have ended the search too, before it had begun.
        if self.cells_per_s < 2.0 * path.first_rate() {
            self.search = Search::default();
        }
        self.set(if self.cells_per_s == 0.0 { path.first_rate() } else { self.cells_per_s }, path);
    }

    pub fn gauge(&self, link: Option<LinkId>) -> Option<&Gauge> {
        self.gauges.iter().find(|(known, _)| Some(*known) == link).map(|(_, gauge)| gauge)
    }

    /// Whether a policer dropped her cells not long before this round trip left.
    pub fn is_policed(&self, ticket: &Ticket) -> bool {
        self.policer.is_known(ticket.at_s)
    }

    /// Whether cells should leave in trains.
    pub fn has_trains(&self, path: &Path, now_s: f64) -> bool {
        self.search.has_trains(now_s) && 1.01 * self.cells_per_s < self.greatest(path).min(self.policer.limit(now_s))
    }

    /// Takes a round trip whose every cell was timed.
    pub fn answered(&mut self, ticket: &Ticket, passage: &Passage, path: &Path, pacer: &mut Pacer, now_s: f64) {
        self.policer.arrived(ticket, passage.arrived());
        let Some((_, gauge)) = self.gauges.iter_mut().find(|(link, _)| Some(*link) == ticket.link) else { return };
        if gauge.delay_s(passage) > 2.0 * path.room_s() {
            self.policer.held(ticket);
        }
        let carried = gauge.carried(ticket, passage, path);
        let (finding, may_rise) =
            (gauge.look(ticket, passage, path, self.cut), ticket.was_held && !gauge.misses_many());
        self.confirm(ticket, carried, path);
        match finding {
            Some(Finding::Queue(queue)) => self.back_off(queue, path, pacer, now_s),
            // These left at the earlier rate, so that was not what made the queue.
            Some(Finding::Calm) if ticket.place < self.cut => {
                (self.cells_per_s, self.ceiling) = self.uncut.take().unwrap_or((self.cells_per_s, self.ceiling))
            }
            _ if may_rise && ticket.place >= self.cut => self.rise(ticket.rate, SHARE * carried, path, now_s),
            _ => {}
        }
    }

    /// Takes what a train of questions has shown her link to carry.
    pub fn gauged(&mut self, carried: f64, path: &Path, now_s: f64) {
        self.rise(self.cells_per_s, SHARE * carried, path, now_s);
    }

    fn rise(&mut self, sent: f64, shown: f64, path: &Path, now_s: f64) {
        let [from, to] = STEPPING.map(|share| share * self.ceiling);
        let most = if sent < to { from.max(sent * (1.0 + path.step())) } else { f64::MAX };
        let rate = shown.min(most).min(TRAIN_SPEED * sent).min(self.policer.limit(now_s)).min(self.greatest(path));
        if rate > self.cells_per_s {
            if shown > GOOD_RISE * sent && rate > 1.01 * self.cells_per_s {
                self.search = Search::default();
            }
            self.rose_s = now_s;
            self.set(rate, path);
        }
    }

    /// Rests and waits for cues can drain each queue before it is seen to stand.
    fn confirm(&mut self, ticket: &Ticket, carried: f64, path: &Path) {
        let ((cells, share), (least_cells, least_s, least_share)) = (&mut self.seen, CONFIRMING);
        *cells += f64::from(ticket.cells * u32::from(ticket.was_held && ticket.is_bulk));
        *share = share.max(carried / ticket.rate * f64::from(ticket.is_bulk));
        if *cells > least_cells.max(self.cells_per_s * least_s) {
            let kept = std::mem::take(&mut self.seen).1 / least_share;
            if kept < 1.0 {
                self.set(self.cells_per_s.min(ticket.rate * kept.max(0.5)), path);
            }
        }
    }

    /// Falls to what the path carried, and has the pacer wait for the queue to drain.
    fn back_off(
        &mut self,
        Queue { length_s, growth, sent, has_bulk }: Queue,
        path: &Path,
        pacer: &mut Pacer,
        now_s: f64,
    ) {
        let pause_s = (length_s + growth * path.rtt_s).clamp(0.0, 2.0 * path.rtt_s);
        pacer.pause(pause_s, now_s);
        let (carried, uncut) = (sent / (1.0 + growth.max(0.0)), (self.cells_per_s, self.ceiling));
        if now_s < self.rose_s + 3.0 * path.rtt_s {
            self.ceiling = carried;
        }
        // The queues that a few messages meet are others'.
        let least = if has_bulk { 0.0 } else { path.first_rate() };
        let rate = self.cells_per_s.min(carried * (1.0 - growth.clamp(0.0, UNDERCUT))).max(least);
        self.cut_to(rate, path, pacer, now_s + pause_s);
        self.uncut = Some(uncut);
    }

    /// Takes the end of any round trip of bulk.
    pub fn ended(&mut self, ticket: &Ticket, end: End, path: &Path, pacer: &Pacer) {
        match path.has_pieces.then(|| self.jam.take(ticket, end, path, pacer.place())).flatten() {
            Some(News::Jammed) => {
                if matches!(end, End::Held(_)) {
                    self.policer.held(ticket);
                }
                let least = path.slow_rate();
                (self.cut, self.search) = (pacer.place(), Search::default());
                self.set(self.cells_per_s.min(least.max(AFTER_JAM * ticket.rate)), path);
            }
            Some(News::Mistaken(rate)) => self.set(rate, path),
            None => {}
        }
    }

    /// Whether a cut has yet to show its effect, and this round trip left before it. What a full buffer dropped is no news then.
    pub fn has_answered(&self, ticket: &Ticket) -> bool {
        ticket.place < self.cut && self.gauges.iter().any(|(_, gauge)| gauge.has_just_cut())
    }

    /// Takes a round trip that lost a cell, and of which so many `arrived`.
    pub fn lost(&mut self, ticket: Ticket, arrived: u32, path: &Path, pacer: &mut Pacer, now_s: f64) {
        self.policer.arrived(&ticket, arrived);
        let (cells, least_s) = (ticket.cells.saturating_sub(arrived).max(1), path.rtt_s / 2.0 + path.room_s());
        let Some((rate, is_news)) = self.policer.lost(ticket, cells, least_s, pacer.place(), now_s) else { return };
        // The rest of its losses are known by the end of this pause.
        pacer.pause(f64::from(is_news) * 2.0 * path.rtt_s, now_s);
        self.cut_to(rate, path, pacer, now_s);
    }

    /// Takes the kernels' word on a round trip by TCP.
    pub fn settled(&mut self, cells: u32, was_resent: bool, path: &Path) {
        self.resends.learn(cells, was_resent, self.cells_per_s, path.first_rate());
        if was_resent {
            self.set(self.cells_per_s, path);
        }
    }

    fn cut_to(&mut self, rate: f64, path: &Path, pacer: &Pacer, drained_s: f64) {
        (self.cut, self.search) = (pacer.place(), Search::put_off(drained_s + path.rtt_s));
        self.set(rate, path);
    }

    fn greatest(&self, path: &Path) -> f64 {
        path.greatest_rate(path.piece_cells).min(self.resends.greatest_rate.unwrap_or(f64::MAX))
    }

    fn set(&mut self, rate: f64, path: &Path) {
        (self.cells_per_s, self.uncut) = (rate.max(path.least_rate()).min(self.greatest(path)), None);
        tracing::debug!(searching = self.search.is_on(), "the pace is {:.0} cells a second", self.cells_per_s);
    }
}
