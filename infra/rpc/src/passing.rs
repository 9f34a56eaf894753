//! Passing a call on among the replicas of one group, for a caller that cannot reach the one it needs.
//!
//! Such a call has a prefix before its tag: [`PASS_ON`] and the key of the replica that it is for, then, on the second
//! leg, [`PASSED_ON`] and the caller's key. Both replicas check that key and the size limits as for a direct call.

use std::time::Duration;

use alibi_base::{Peer, PublicKey};

use crate::frame::Tag;
use crate::node::Awaited;
use crate::{Error, Node};

pub(crate) const PASS_ON: Tag = *b"pass on ";
pub(crate) const PASSED_ON: Tag = *b"passedon";
/// The caller's own timeout ends the second leg long before this.
const PATIENCE: Duration = Duration::from_secs(3600);

type Find = Box<dyn Fn(&PublicKey) -> Option<Peer> + Send + Sync>;

/// The nodes to which this one passes calls on, and whose word it takes on who made a call.
pub(crate) struct Fellows {
    pub node: Node,
    pub find: Find,
}

impl Fellows {
    pub async fn pass_on(
        &self,
        caller: PublicKey,
        to: PublicKey,
        tag: Tag,
        request: Vec<u8>,
        max_reply: usize,
    ) -> Result<Vec<u8>, Error> {
        let peer = (self.find)(&to).ok_or(Error::NotReady)?;
        let prefix = [&PASSED_ON[..], &caller.0, &tag].concat();
        let awaited = Awaited { max_reply, timeout: PATIENCE, held_for: Duration::ZERO };
        Ok(self.node.exchange(peer, &prefix, request.into(), awaited).await?.0)
    }
}
