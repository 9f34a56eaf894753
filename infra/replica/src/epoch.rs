//! Keeping a group's epochs apart. Each restore begins one, and terms and log ids compare only within one.
//!
//! A replica takes Raft's messages, and gives its files, only within its own epoch. It moves to another only when it
//! [recovers](crate::recovery), and only to the one that the register names.

use alibi_rpc::Call;
use serde::{Deserialize, Serialize};

use crate::Epoch;

/// A call that only a replica of this epoch answers.
#[derive(Serialize, Deserialize)]
pub(crate) struct Within<C>(pub Epoch, pub C);

impl<C: Call> Call for Within<C> {
    const NAME: &'static str = C::NAME;
    const MAX_REQUEST: usize = C::MAX_REQUEST + 2 * size_of::<Epoch>();
    const MAX_REPLY: usize = C::MAX_REPLY;
    type Reply = C::Reply;
}
