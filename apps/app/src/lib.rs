//! The reporter's page: joining, choosing countries, posting, and reading replies, with no terminal.
//!
//! Her home is its only storage, so it can run beside her commands. It leaves to `alibi-web` who may use the page.
//! Each module imports only those below it.
//!
//! | Module | Owns |
//! |---|---|
//! | `routes` | What the page can ask, with `posting` and `forecast` |
//! | `door` | Whether her home is new, locked or open |
//! | `office` | What goes on by itself while it is open |
//! | `view` | What the page shows |
//! | `seat` | That a home has one app |

mod door;
mod forecast;
mod office;
mod posting;
mod record;
mod routes;
mod seat;
mod view;

use std::sync::Arc;

use alibi_base::{Home, Identity};
use alibi_web::Server;
use door::Door;
pub use seat::{Seat, Taken};

pub struct App(Arc<Door>);

impl App {
    /// `key` is that of a locked home. Without it, the page asks for her passphrase.
    pub fn new(home: Home, key: Option<Identity>) -> anyhow::Result<Self> {
        Ok(Self(Arc::new(Door::new(home, key)?)))
    }

    /// Runs until `stop`, or until she quits in the page, and then closes its sessions.
    pub async fn serve(self, seat: Seat, server: Server, stop: impl Future<Output = ()>) -> anyhow::Result<()> {
        let quit = async {
            self.0.quit.run_until_cancelled(stop).await;
            self.0.quit.cancel();
            // She can start the next while this one's sessions close.
            drop(seat);
            std::future::pending().await
        };
        tokio::select! {
            failed = server.serve(routes::all(self.0.clone())) => failed,
            () = self.0.run() => Ok(()),
            never = quit => never,
        }
    }
}
