//! What a replicated service implements.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Files;

/// A deterministic state machine, whose durable state is a blob and some append-only [`Files`].
///
/// The same commands must give the same bytes in the files on every replica: that is what lets one replica repair or
/// extend another's files. The blob need only mean the same. No method runs on an async worker, so all may block.
pub trait Machine: Send + Sync + Sized + 'static {
    /// What a replica knows without being told by a command, such as the group's signing key.
    type Config: Send + Sync + 'static;
    /// Encoded, a command may take up to [`crate::MAX_COMMAND`] bytes. A caller's retry may commit it twice.
    type Command: Serialize + DeserializeOwned;
    /// What the proposer of a command gets back. It never leaves the process.
    type Outcome: Send + Sync + 'static;

    /// Rebuilds the machine from a blob that [`Machine::save`] gave on any replica, with the files as they were then.
    /// `None` is a new machine. This happens at each start, and after a replica fell far behind.
    fn open(config: &Self::Config, saved: Option<&[u8]>, files: Files) -> io::Result<Self>;

    /// Applies a committed command. A command that makes no sense is an outcome; only a failed read is an error,
    /// after which the machine is dropped and opened again.
    fn apply(&mut self, command: Self::Command) -> io::Result<Self::Outcome>;

    /// All the state that is not in the files. Replicas save at different moments, so this must not change the files.
    fn save(&self) -> Vec<u8>;

    /// A short account of the state, which the witnesses keep. It may take up to 64 KiB.
    fn head(&self) -> Vec<u8>;

    /// Whether a head, of any replica in this epoch, is of this state or of an earlier one from which this one came.
    ///
    /// A replica that says no has parted from its group, and is refilled. An error says that it cannot tell for now.
    fn descends_from(&self, head: &[u8]) -> io::Result<bool>;

    /// For a head that a witness holds and this state lacks, although a quorum has taken this state: the command that
    /// records that loss, unless it is on record. The witness keeps the head until then.
    ///
    /// No witness knows whether a quorum took its value, so the head may have been confirmed.
    fn own_up(&self, _head: &[u8]) -> io::Result<Option<Self::Command>> {
        Ok(None)
    }

    /// For a group that may have lost its last commands, though none that was witnessed: the command that records that.
    /// It may be committed more than once. A service that confirms only what is witnessed needs none.
    fn doubt(&self) -> Option<Self::Command> {
        None
    }
}
