//! A stream that takes the service's bytes only from Proved round trips.

use std::time::Duration;

use alibi_protocol::service::{Reply, Request};
use alibi_stream::Carrier;
use tokio::time::Instant;

use alibi_client::NoReply;

const PATIENCE: Duration = Duration::from_secs(120);

/// An exchange that is sent again gets the same bytes back, so it is sent until they have come by a Proved round trip.
#[derive(Clone)]
pub struct ProvedOnly<C>(pub C);

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Unbrought {
    #[error(transparent)]
    NoReply(#[from] NoReply),
    #[error("for two minutes no round trip that brought the next bytes was Proved; try a better connection")]
    NeverProved,
}

impl<C: Carrier<Error = NoReply>> Carrier for ProvedOnly<C> {
    type Error = Unbrought;
    type Turn = C::Turn;

    fn piece_bytes(&self) -> usize {
        self.0.piece_bytes()
    }

    async fn turn(&self, bytes: usize) -> C::Turn {
        self.0.turn(bytes).await
    }

    fn spare_room(&self, turn: &mut C::Turn) -> usize {
        self.0.spare_room(turn)
    }

    async fn call(&self, request: Request) -> Result<Reply, Unbrought> {
        let give_up = Instant::now() + PATIENCE;
        while Instant::now() < give_up {
            let (reply, proof) = self.0.call_to_prove(request.clone()).await?;
            if reply.cargo().is_empty() {
                return Ok(reply);
            }
            if let Some(proof) = proof
                && proof.await.is_ok()
            {
                return Ok(reply);
            }
        }
        Err(Unbrought::NeverProved)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU8, Ordering};

    use super::*;

    /// Each reply holds its own number. The first has no verdict, and only the one of this number is Proved.
    #[derive(Clone)]
    struct Scripted(Arc<AtomicU8>, u8);

    impl Carrier for Scripted {
        type Error = NoReply;
        type Turn = ();

        fn piece_bytes(&self) -> usize {
            1
        }

        async fn turn(&self, _: usize) {}

        fn spare_room(&self, (): &mut ()) -> usize {
            1
        }

        async fn call(&self, request: Request) -> Result<Reply, NoReply> {
            Ok(self.call_to_prove(request).await?.0)
        }

        async fn call_to_prove(&self, _: Request) -> Result<(Reply, Option<alibi_stream::Proof>), NoReply> {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let (number, (prove, proof)) = (self.0.fetch_add(1, Ordering::Relaxed), tokio::sync::oneshot::channel());
            (number == self.1).then(|| prove.send(()));
            Ok((Reply::Body(vec![number]), Some(proof).filter(|_| number > 0)))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn bytes_are_taken_only_from_a_proved_round_trip() {
        let request = Request::Message { service: String::new(), body: Vec::new() };
        let brought = async |proved| ProvedOnly(Scripted(Arc::default(), proved)).call(request.clone()).await;
        assert_eq!(brought(3).await, Ok(Reply::Body(vec![3])));
        assert_eq!(brought(200).await, Err(Unbrought::NeverProved));
    }
}
