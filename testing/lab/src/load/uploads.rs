//! Requests that carry pieces of an endless upload, sealed by the product, so that the judge can see what a detour exposes.
//!
//! A piece takes the place of a request's noise. So no size changes, and the run is otherwise the same.

use alibi_base::codec;
use alibi_client::{Event, Offer};
use alibi_judge::Cargo;
use alibi_protocol::service::Reply;
use alibi_stream::keyed::{Sealer, Ticket};
use foldhash::HashMap;

use super::talk::{Reporter, What};
use crate::stage::echo;

/// Of the clients that are not marked as uploading, only the first seal, lest that count in a large run's figures.
const UPLOADERS: usize = 256;
/// A shorter request has no room for a key beside a piece.
const LEAST_REQUEST_BYTES: usize = 128;
/// A frame begins with its length.
const LENGTH_BYTES: usize = 4;

/// Keys by their offsets, an offset, and a piece.
type Frame = (Vec<(u64, [u8; 32])>, u64, Vec<u8>);

/// A frame, and the ticket of its piece.
type Sealed = (Vec<u8>, Option<Ticket>);

#[derive(Default)]
pub struct Uploads {
    /// By client.
    sealers: HashMap<usize, Sealer>,
    /// Each request under way, by its first attempt's tag.
    requests: HashMap<u64, (Vec<u8>, Option<Sealed>)>,
    /// By client. An upload offers these again, so the keys in them do leave.
    refused: HashMap<usize, Vec<Sealed>>,
}

impl Uploads {
    /// A client's next offer, and the news of it.
    pub fn offer(&mut self, reporter: &Reporter, tag: u64) -> (Offer, What) {
        let mut request = reporter.request(tag);
        let cargo =
            ((reporter.uploads || reporter.client < UPLOADERS) && request.len() >= LEAST_REQUEST_BYTES).then(|| {
                let room = request.len() - echo::NAMING_BYTES;
                let again = self.refused.entry(reporter.client).or_default().pop_if(|(frame, _)| frame.len() <= room);
                let (frame, ticket) = again
                    .unwrap_or_else(|| self.sealers.entry(reporter.client).or_default().seal(&mut vec![0; room], room));
                request[echo::NAMING_BYTES..][..frame.len()].copy_from_slice(&frame);
                let cargo = overhear(&frame);
                self.requests.insert(tag, (request.clone(), Some((frame, ticket))));
                cargo
            });
        let is_piece = reporter.uploads && cargo.as_ref().is_some_and(|cargo| cargo.piece.is_some());
        (Offer { is_piece, ..Offer::message(tag, echo::SERVICE, request) }, What::Offered { tag, cargo })
    }

    /// `None` if it is nothing to the judge. A piece gets the client's own verdict on its first attempt, which
    /// frees every key that the log's would.
    pub fn news(&mut self, reporter: &Reporter, event: Event) -> Option<What> {
        match &event {
            Event::Replied { tag, reply: Reply::Body(body) } => {
                let sent = self.requests.get(&(tag % Offer::TAGS)).map(|(request, _)| echo::reply(request));
                let due = sent.unwrap_or_else(|| echo::reply(&reporter.request(tag % Offer::TAGS)));
                return Some(What::Replied { tag: *tag, intact: *body == due });
            }
            Event::Refused { tag, .. } => {
                if let Some((_, Some(unsent))) = self.requests.remove(&(tag % Offer::TAGS)) {
                    self.refused.entry(reporter.client).or_default().push(unsent);
                }
            }
            Event::Ended { tag, verdict, retry, .. } => {
                self.end(reporter.client, *tag, verdict.is_proved(), retry.is_none())
            }
            _ => {}
        }
        super::reporter::news(event)
    }

    fn end(&mut self, client: usize, tag: u64, is_proved: bool, is_last_attempt: bool) {
        let Some((_, sealed)) = self.requests.get_mut(&(tag % Offer::TAGS)) else { return };
        let ticket = sealed.take().and_then(|(_, ticket)| ticket);
        ticket.into_iter().for_each(|ticket| self.sealers.entry(client).or_default().judge(ticket, is_proved));
        if is_last_attempt {
            self.requests.remove(&(tag % Offer::TAGS));
        }
    }
}

fn overhear(frame: &[u8]) -> Cargo {
    let (keys, _offset, sealed): Frame =
        codec::decode(&frame[LENGTH_BYTES..]).expect("the product's frames have this form");
    Cargo { piece: sealed.first_chunk().copied(), keys: keys.into_iter().map(|(_, key)| key).collect() }
}
