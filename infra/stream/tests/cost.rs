//! How many round trips an upload costs, on virtual time. Each is a receipt.

use std::sync::Arc;
use std::time::Duration;

use alibi_base::codec;
use alibi_protocol::service::{Reply, Request, Slice, Standing, Step, Token};
use alibi_stream::keyed::Opener;
use alibi_stream::{Carrier, PIECE_BYTES, Proof, Stream};
use parking_lot::Mutex;
use tokio::io::{AsyncWriteExt, duplex};
use tokio::sync::{Notify, oneshot};
use tokio::time::sleep;

/// It proves every round trip.
#[derive(Clone, Default)]
struct Sound(Arc<Mutex<Far>>);

#[derive(Default)]
struct Far {
    opener: Opener,
    trips: usize,
    bytes: usize,
}

impl Carrier for Sound {
    type Error = ();
    type Turn = ();

    fn piece_bytes(&self) -> usize {
        PIECE_BYTES
    }

    async fn turn(&self, _: usize) {
        sleep(Duration::from_millis(1)).await;
    }

    fn spare_room(&self, (): &mut ()) -> usize {
        0
    }

    async fn call(&self, request: Request) -> Result<Reply, ()> {
        let Request::Stream { step: Step::Exchange(exchange), .. } = request else {
            return Ok(Reply::Opened(Token::default()));
        };
        let mut far = self.0.lock();
        let opened = exchange.bytes.get(4..).map(|frame| far.opener.take(codec::decode(frame).unwrap()).unwrap());
        far.bytes += opened.map_or(0, |bytes| bytes.len());
        far.trips += 1;
        let standing = Standing { limit: u64::MAX, ended: exchange.last, ..Standing::default() };
        Ok(Reply::Slice(Slice { offset: 0, bytes: Vec::new(), standing }))
    }

    async fn call_to_prove(&self, request: Request) -> Result<(Reply, Option<Proof>), ()> {
        let (reply, (prove, proof)) = (self.call(request).await?, oneshot::channel());
        sleep(Duration::from_millis(40)).await;
        prove.send(()).map(|()| (reply, Some(proof)))
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_costs_hardly_more_round_trips_than_it_has_pieces() {
    const PIECES: usize = 500;
    let (carrier, (mut program, pipe), nudge) = (Sound::default(), duplex(2 * PIECE_BYTES), Notify::new());
    let stream = Stream::open(carrier.clone(), "inbox", 1).await.unwrap();
    let write = async {
        program.write_all(&vec![7; PIECES * PIECE_BYTES]).await.unwrap();
        program.shutdown().await.unwrap();
    };
    tokio::join!(stream.carry_keyed(b"", pipe, &nudge), write).0.unwrap();
    let far = carrier.0.lock();
    assert_eq!(far.bytes, PIECES * PIECE_BYTES);
    assert!(far.trips <= PIECES + 10, "{}", far.trips);
}
