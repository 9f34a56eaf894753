//! Telling an endpoint from the other programs of a host that is allowed.
//!
//! Only that host's kernel knows whose a connection is, and it gives a port below 1024 to no ordinary user. There are
//! too few of those for every connection. So a caller that has used one gets a pass, which holds until the inbox ends.

use std::io::{self, ErrorKind};
use std::ops::Range;

use alibi_base::Hash;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::roll;

/// Below these are the ports of well-known servers.
pub const PRIVILEGED_PORTS: Range<u16> = 640..1024;
/// Follows a roll call's mark, which no endpoint passes on for a reporter.
const KNOCK: &[u8] = b"\x01";

/// What an inbox says at once to a caller who needs a pass. It is as long as one.
pub const GREETING: &[u8; 16] = b"\xffalibi inbox: ?\n";

#[derive(Clone, Copy, Default)]
pub struct Pass([u8; 16]);

/// Shows a pass, and returns the right one if the inbox lets the connection in. The request follows that.
pub async fn knock(inbox: &mut TcpStream, mut pass: Pass) -> io::Result<Pass> {
    inbox.write_all(&[roll::MARK, KNOCK, &pass.0].concat()).await?;
    inbox.read_exact(&mut pass.0).await?;
    if pass.0 == *GREETING {
        inbox.read_exact(&mut pass.0).await?;
    }
    Ok(pass)
}

pub(crate) struct Door(Pass);

impl Default for Door {
    fn default() -> Self {
        Self(Pass(rand::random()))
    }
}

impl Door {
    /// Answers a knock, and returns whether `heard` starts one. It fails for a caller who `needs_pass`, and shows none.
    pub async fn answer(&self, connection: &mut TcpStream, heard: &[u8], needs_pass: bool) -> io::Result<bool> {
        let mut shown = Pass::default();
        let knock = heard.strip_prefix(roll::MARK).and_then(|rest| rest.strip_prefix(KNOCK));
        if let Some(begun) = knock {
            begun.chain(&mut *connection).read_exact(&mut shown.0).await?;
        }
        // Comparing hashes takes a time that says nothing of the pass.
        if needs_pass && Hash::of_parts(&[&shown.0]) != Hash::of_parts(&[&self.0.0]) {
            let why = "its host is allowed, but it has yet to show that it is the endpoint there, by a port below 1024; \
                       an endpoint does so for a service that is listed with `protocol = \"inbox\"`";
            return Err(io::Error::new(ErrorKind::PermissionDenied, why));
        }
        if knock.is_some() {
            connection.write_all(&self.0.0).await?;
        }
        Ok(knock.is_some())
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_caller_who_needs_a_pass_gets_in_only_with_one_that_this_door_gave() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let try_at = async |door: &Door, pass, needs_pass| {
            let mut caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let answer = async {
                let (mut served, mut heard) = (listener.accept().await.unwrap().0, [0; roll::MARK.len() + 5]);
                served.read_exact(&mut heard).await.unwrap();
                assert_eq!(door.answer(&mut served, b"news", needs_pass).await.is_err(), needs_pass);
                door.answer(&mut served, &heard, needs_pass).await
            };
            tokio::join!(knock(&mut caller, pass), answer).0
        };
        let (door, other) = (Door::default(), Door::default());
        assert!(try_at(&door, Pass::default(), true).await.is_err());
        let pass = try_at(&door, Pass::default(), false).await.unwrap();
        assert!(try_at(&door, pass, true).await.is_ok() && try_at(&other, pass, true).await.is_err());
    }
}
