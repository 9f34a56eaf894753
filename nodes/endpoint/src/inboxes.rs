//! Finding out whether a bureau's inboxes would store a message, without giving any of them one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use alibi_directory::Examine;
use alibi_inbox::door::GREETING;
use alibi_protocol::service::INBOX_IS_WELL;
use alibi_stream::FarEnd;
use futures_util::future::join_all;
use tokio::io::AsyncReadExt;
use tokio::net::lookup_host;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use crate::config::{INBOX, Service};
use crate::connecting::connect;
use crate::services::call;
use crate::stored::Stored;

/// Time for a forwarder to find that its server is down.
const FORWARDING: Duration = Duration::from_millis(300);
const GREETING_TIME: Duration = Duration::from_millis(500);
/// A trial writes to the inbox's stores, so reporters share one for this long.
const TRIAL_LASTS: Duration = Duration::from_millis(500);

const MOST_NAMED: usize = 20;

/// When a trial ended, and whether the inbox was down.
type Tried = Option<(Instant, bool)>;

/// Tries a service when a reporter asks.
pub struct Trials(BTreeMap<String, (Service, Mutex<Tried>)>, Arc<Stored>);

impl Trials {
    pub fn new(services: &BTreeMap<String, Service>, stored: Arc<Stored>) -> Self {
        let untried = services.iter().map(|(name, service)| (name.clone(), (service.clone(), Mutex::default())));
        Self(untried.collect(), stored)
    }

    /// The first of the services that are listed, unless this is one.
    pub fn instead_of(&self, name: &str) -> Option<Vec<String>> {
        (!self.0.contains_key(name)).then(|| self.0.keys().take(MOST_NAMED).cloned().collect())
    }

    /// Whether it would confirm no message for one of its inboxes.
    pub async fn any_inbox_is_down(&self) -> bool {
        let inboxes = self.0.iter().filter(|(name, (service, _))| service.is_inbox(name));
        join_all(Vec::from_iter(inboxes.map(|(name, _)| self.is_down(name)))).await.contains(&true)
    }

    /// An inbox is as good as down if what it stores cannot be put on the roll.
    pub async fn is_down(&self, name: &str) -> bool {
        let Some((service, last)) = self.0.get(name) else { return false };
        let mut last = last.lock().await;
        match *last {
            Some((ended, is_down)) if ended.elapsed() < TRIAL_LASTS => is_down,
            _ => {
                let listed = [(name.to_owned(), service.clone())].into();
                let noting = timeout(Examine::TRYING, self.1.try_noting());
                let (is_down, noted) = tokio::join!(any_is_down(&listed, Examine::TRYING), noting);
                let is_down = is_down || service.is_inbox(name) && !matches!(noted, Ok(Ok(())));
                last.insert((Instant::now(), is_down)).1
            }
        }
    }
}

/// Whether any of the inboxes among these services fails to show, within `patience`, that it is at work.
pub async fn any_is_down(services: &BTreeMap<String, Service>, patience: Duration) -> bool {
    let is_up = async |(name, service): (&String, &Service)| match service.is_inbox(name) {
        true => call(name, service, b"").await.is_ok_and(|it| it == INBOX_IS_WELL.as_bytes()),
        false if name == INBOX => awaits_a_message(&service.address).await,
        false => timeout(GREETING_TIME, is_an_inbox_elsewhere(name, &service.address)).await != Ok(true),
    };
    let all = timeout(patience, join_all(services.iter().map(is_up))).await;
    all.map_or(true, |all| all.contains(&false))
}

/// Such an inbox lets in only an endpoint that lists it as one. Any other service gets no byte, and a reset.
async fn is_an_inbox_elsewhere(name: &str, address: &str) -> bool {
    let far = lookup_host(address).await.ok().and_then(|mut all| all.find(|it| !it.ip().is_loopback()));
    let (Some(far), mut heard) = (far, [0; GREETING.len()]) else { return false };
    let Ok(mut connection) = connect(far).await else { return false };
    let greets = connection.read_exact(&mut heard).await.is_ok() && heard == *GREETING;
    if greets {
        tracing::warn!(service = name, "it is an inbox, and refuses all until it has `protocol = \"inbox\"`");
    }
    greets
}

/// A program of the bureau's own would take even an empty message for a reporter's. So it gets no byte, and a reset.
async fn awaits_a_message(address: &str) -> bool {
    let Ok(connection) = connect(address).await else { return false };
    loop {
        // A forwarder whose server is down ends the connection, or says so.
        if timeout(FORWARDING, connection.peek(&mut [0])).await.is_ok() {
            return false;
        }
        if !matches!(FarEnd::of(&connection), Ok(FarEnd::Unaccepted)) {
            return true;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{self, Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;
    use crate::config::Protocol;

    /// Whether a program that does this with each connection is down, if it is listed as custom and as an inbox.
    async fn is_down(serve: fn(TcpStream) -> io::Result<()>, patience_s: u64) -> [bool; 2] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        std::thread::spawn(move || listener.incoming().flatten().for_each(|it| drop(serve(it))));
        let listed_as = async |protocol| {
            let services = [("inbox".into(), Service { address: address.clone(), protocol })];
            any_is_down(&services.into(), Duration::from_secs(patience_s)).await
        };
        let as_inbox = listed_as(Protocol::Inbox).await;
        assert_eq!(listed_as(Protocol::Plain).await, as_inbox);
        [listed_as(Protocol::Custom).await, as_inbox]
    }

    fn answer(mut connection: TcpStream, text: &str) -> io::Result<()> {
        connection.read_to_end(&mut Vec::new())?;
        connection.write_all(text.as_bytes())
    }

    #[tokio::test]
    async fn only_an_inboxs_own_word_shows_that_it_is_up() {
        assert_eq!(is_down(|it| answer(it, INBOX_IS_WELL), 30).await, [false, false]);
        assert_eq!(is_down(|it| answer(it, "503 no server"), 30).await, [false, true]);
        assert!(is_down(|_| Ok(()), 30).await[1]);
    }

    #[tokio::test]
    async fn an_inbox_counts_as_down_while_the_roll_cannot_be_written() {
        let (listener, data) = (TcpListener::bind("127.0.0.1:0").unwrap(), tempfile::tempdir().unwrap());
        let services = toml::from_str(&format!("inbox.address = '{}'", listener.local_addr().unwrap())).unwrap();
        std::thread::spawn(move || listener.incoming().flatten().for_each(|it| drop(answer(it, INBOX_IS_WELL))));
        let trials =
            Trials::new(&services, Stored::new(data.path(), &services, crate::off_site::tests::InMemory::new()));
        std::fs::create_dir(data.path().join("stored")).unwrap();
        assert!(trials.any_inbox_is_down().await);
        std::fs::remove_dir(data.path().join("stored")).unwrap();
        while trials.any_inbox_is_down().await {
            tokio::time::sleep(TRIAL_LASTS).await;
        }
    }

    #[tokio::test]
    async fn a_forwarder_that_ends_the_connection_or_speaks_first_has_no_inbox_behind_it() {
        for said in ["", "503 no server"] {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = listener.local_addr().unwrap().to_string();
            let forward = async { listener.accept().await.unwrap().0.into_std().unwrap().write_all(said.as_bytes()) };
            assert!(!tokio::join!(awaits_a_message(&address), forward).0);
        }
    }

    #[tokio::test]
    async fn an_inbox_that_is_listed_as_plain_is_seen_to_hang_behind_a_forwarder() {
        let forward = |mut connection: TcpStream| {
            // It never accepts.
            let inbox = TcpListener::bind("127.0.0.1:0")?;
            let mut onward = TcpStream::connect(inbox.local_addr()?)?;
            io::copy(&mut connection, &mut onward)?;
            io::copy(&mut onward, &mut connection).map(drop)
        };
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let service = Service { address: listener.local_addr().unwrap().to_string(), protocol: Protocol::Plain };
        std::thread::spawn(move || forward(listener.accept()?.0));
        let is_down = any_is_down(&[("inbox".into(), service)].into(), Examine::TRYING).await;
        assert!(is_down, "the forwarder takes the connection and waits, as a working service does");
    }
}
