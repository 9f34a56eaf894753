//! Stands between endpoints and an inbox, and reads from its answers whether it was ever given a piece that it had taken.
//!
//! A connection's *level* is the pieces that the inbox first said it had, and one for each that it has taken since. An
//! upload that resumes starts each connection at the highest level so far, or above it, and never passes its pieces.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use alibi_protocol::upload::{Answer, MARK, PIECE_BYTES, frame, read_frame};
use parking_lot::Mutex;
use rustix::net::sockopt::set_socket_linger;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

#[derive(Debug, Default, Clone, Copy, PartialEq)]
pub struct Levels {
    pub highest: u64,
    /// By how much connections started below the highest level, in all.
    pub fallen: u64,
}

pub struct Tap {
    levels: Arc<Mutex<Levels>>,
    _runtime: Runtime,
}

impl Tap {
    pub fn start(address: &str, inbox: String) -> Self {
        let (runtime, levels) = (Runtime::new().unwrap(), Arc::<Mutex<Levels>>::default());
        let (listener, noted) = (runtime.block_on(TcpListener::bind(address)).unwrap(), levels.clone());
        runtime.spawn(async move {
            loop {
                let Ok((mut endpoint, _)) = listener.accept().await else { continue };
                let (inbox, noted) = (inbox.clone(), noted.clone());
                tokio::spawn(async move {
                    if pass_on(&mut endpoint, &inbox, &noted).await.is_err() {
                        set_socket_linger(&endpoint, Some(Duration::ZERO)).ok();
                    }
                });
            }
        });
        Self { levels, _runtime: runtime }
    }

    pub fn levels(&self) -> Levels {
        *self.levels.lock()
    }
}

async fn pass_on(endpoint: &mut TcpStream, inbox: &str, levels: &Mutex<Levels>) -> io::Result<()> {
    let known = levels.lock().highest;
    let (mut inbox, mut start) = (TcpStream::connect(inbox).await?, Vec::new());
    (&mut *endpoint).take(MARK.len() as u64).read_to_end(&mut start).await?;
    inbox.write_all(&start).await?;
    let ((mut asks, mut to_endpoint), (mut answers, mut to_inbox)) = (endpoint.split(), inbox.split());
    let up = async {
        copy(&mut asks, &mut to_inbox).await?;
        to_inbox.shutdown().await
    };
    let down = async {
        if start != MARK {
            copy(&mut answers, &mut to_endpoint).await?;
            return to_endpoint.shutdown().await;
        }
        let mut level = None::<u64>;
        loop {
            let answer: Answer = read_frame(&mut answers).await?;
            {
                let mut levels = levels.lock();
                if let (Answer::Missing { held_bytes, .. }, None) = (&answer, level) {
                    levels.fallen += known.saturating_sub(*level.insert(held_bytes.div_ceil(PIECE_BYTES)));
                }
                level = level.map(|level| level + u64::from(answer == Answer::Taken));
                levels.highest = levels.highest.max(level.unwrap_or(0));
            }
            to_endpoint.write_all(&frame(&answer)).await?;
        }
    };
    tokio::try_join!(up, down).map(drop)
}
