//! Forwarding a round trip's request to a listed TCP service, on a connection of its own.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::PublicKey;
use alibi_inbox::roll;
use alibi_protocol::mail::{self, Ask, ItemId, Kind, Label};
use alibi_protocol::service::{Failure, MAX_BODY_BYTES, Reply, Request, Step, is_for_the_web};
use alibi_stream::{Bell, Streams, end_cleanly};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::config::{Protocol, Service};
use crate::connecting::{connect, connect_inbox};
use crate::exit::Exit;
use crate::newsroom::ask_inbox;
use crate::stored::Stored;

/// The requests that one thread lets wait for one service.
pub const MAX_WAITING: usize = 8192;
pub const REPLY_TIMEOUT: Duration = Duration::from_secs(20);

/// One thread's way to the plain services. It knows the framed ones only by name.
pub struct Services {
    listed: BTreeMap<String, Listed>,
    exit: Option<Exit>,
    streams: Streams,
    stored: Arc<Stored>,
}

struct Listed {
    service: Service,
    room: Semaphore,
}

impl Services {
    pub fn new(
        services: &BTreeMap<String, Service>,
        exit: Option<Exit>,
        streams: Streams,
        stored: Arc<Stored>,
    ) -> Self {
        let listed = |service| Listed { service, room: Semaphore::new(MAX_WAITING) };
        Self {
            listed: services.iter().map(|(name, service)| (name.clone(), listed(service.clone()))).collect(),
            exit,
            streams,
            stored,
        }
    }

    /// Turns a request for a plain service into its reply. `bell_for` makes a stream's bell.
    pub async fn answer(&self, client: PublicKey, request: Request, bell_for: impl FnOnce(u64) -> Bell) -> Reply {
        let reply = match request {
            Request::Message { service, body } => self.forward(&service, &body).await.map(Reply::Body),
            Request::Stream { id, step } => self.step(client, id, bell_for(id), step).await,
            Request::HandOver { item, story, shelf, key } => {
                let label = Label { kind: Kind::Key, id: ItemId::new(&client, item), shelf };
                let inbox = self.listed.get(mail::SERVICE).map(|it| &it.service);
                match ask_inbox(inbox, &self.stored, &Ask::put_key(story, label, key)).await {
                    mail::Answer::Stored(_) => Ok(Reply::Done),
                    _ => Err(Failure::NoReply),
                }
            }
            Request::Masthead { .. } | Request::Bureaus | Request::Word { .. } => Err(Failure::Malformed),
        };
        reply.unwrap_or_else(Reply::Failed)
    }

    async fn step(&self, client: PublicKey, id: u64, bell: Bell, step: Step) -> Result<Reply, Failure> {
        match step {
            Step::Open { host, port } => {
                let (name, service) = match (self.find(&host, port), &self.exit) {
                    (Err(_), Some(exit)) if is_for_the_web(&host, port) => {
                        return self
                            .streams
                            .open(client, id, bell, exit.clone().connect(client, host, port))
                            .await
                            .map(Reply::Opened);
                    }
                    (found, _) => found?,
                };
                let stored = service.is_inbox(name).then(|| self.stored.clone());
                let address = service.address.clone();
                let connected = async move {
                    match stored {
                        Some(stored) => stored.connect_stream(address).await,
                        None => connect(address).await,
                    }
                };
                self.streams.open(client, id, bell, connected).await.map(Reply::Opened)
            }
            Step::Exchange(exchange) => self.streams.exchange(client, id, bell, exchange).await.map(Reply::Slice),
            Step::Close { clean } => {
                self.streams.close(client, id, clean);
                Ok(Reply::Done)
            }
        }
    }

    /// The plain service listed as `host:port`, or else as `host`. Names are only compared, never resolved.
    fn find(&self, host: &str, port: u16) -> Result<(&String, &Service), Failure> {
        let plain = self.listed.iter().filter(|(_, listed)| listed.service.protocol != Protocol::Framed);
        let plain = plain.map(|(name, listed)| (name, &listed.service));
        let host = host.strip_suffix('.').unwrap_or(host);
        let named = |wanted: &str| plain.clone().find(|(name, _)| name.eq_ignore_ascii_case(wanted));
        let found = named(&format!("{host}:{port}")).or_else(|| named(host));
        found.ok_or_else(|| Failure::Unlisted { listed: plain.map(|(name, _)| name.clone()).collect() })
    }

    async fn forward(&self, name: &str, body: &[u8]) -> Result<Vec<u8>, Failure> {
        let listed =
            self.listed.get(name).ok_or_else(|| Failure::Unlisted { listed: self.listed.keys().cloned().collect() })?;
        if listed.service.is_inbox(name) && body.starts_with(roll::MARK) {
            return Err(Failure::Malformed);
        }
        let _place = listed.room.try_acquire().map_err(|_| Failure::Busy)?;
        match timeout(REPLY_TIMEOUT, call(name, &listed.service, body)).await.or(Err(Failure::NoReply))? {
            reply if !listed.service.is_inbox(name) => reply,
            Ok(reply) if body.is_empty() && reply == alibi_protocol::service::INBOX_IS_WELL.as_bytes() => Ok(reply),
            Ok(reply) => self.stored.note_reply(&reply).await.map(|()| reply),
            // She would take it for delivery.
            Err(Failure::ReplyTooLarge) => Err(Failure::NotTheInbox),
            Err(failure) => Err(failure),
        }
    }
}

/// Of an answer that is too large. Whether one that goes on past this was to her message stays unknown.
const MOST_DISCARDED_BYTES: u64 = 64 << 20;

/// Only an answer shows that the service has the message. Its kernel acknowledges bytes that it never reads, and a
/// forwarder whose server is down ends the connection in good order.
pub async fn call(name: &str, service: &Service, body: &[u8]) -> Result<Vec<u8>, Failure> {
    let address = service.address.as_str();
    let mut connection = if service.is_inbox(name) { connect_inbox(address).await } else { connect(address).await }?;
    let (reader, mut writer) = connection.split();
    let (mut reader, mut reply) = (reader.take(MAX_BODY_BYTES as u64 + 1), Vec::new());
    let write = async {
        writer.write_all(body).await?;
        end_cleanly(&mut writer).await
    };
    tokio::try_join!(write, reader.read_to_end(&mut reply)).map_err(|_| Failure::NoReply)?;
    // Only the end of an answer, however long, shows whether the message was read.
    reader.set_limit(MOST_DISCARDED_BYTES);
    let discarded = tokio::io::copy(&mut reader, &mut tokio::io::sink()).await.map_err(|_| Failure::NoReply)?;
    match reply.len() {
        0 => Err(Failure::Unanswered),
        _ if discarded == MOST_DISCARDED_BYTES || !was_taken(&connection).await => Err(Failure::NoReply),
        1..=MAX_BODY_BYTES => Ok(reply),
        _ => Err(Failure::ReplyTooLarge),
    }
}

/// Waits until a connection that both sides have ended is over, which it usually is already. A service that answered
/// and closed before the message reached it resets it instead of acknowledging that.
async fn was_taken(connection: &TcpStream) -> bool {
    while connection.peer_addr().is_ok() {
        sleep(Duration::from_millis(1)).await;
    }
    matches!(connection.take_error(), Ok(None))
}

#[cfg(test)]
mod tests {
    use std::io;

    use rustix::net::sockopt;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn the_kernel_probes_a_silent_connection_and_gives_it_up_within_two_minutes() {
        let stream = connect(echo().await).await.unwrap();
        assert!(sockopt::socket_keepalive(&stream).unwrap());
        let probing = sockopt::tcp_keepintvl(&stream).unwrap() * sockopt::tcp_keepcnt(&stream).unwrap();
        assert!(sockopt::tcp_keepidle(&stream).unwrap() + probing <= Duration::from_secs(120));
    }

    async fn call_plain(address: &str, body: &[u8]) -> Result<Vec<u8>, Failure> {
        call("plain", &Service { address: address.into(), protocol: Protocol::Plain }, body).await
    }

    async fn echo() -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = format!("localhost:{}", listener.local_addr().unwrap().port());
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                let (mut reader, mut writer) = stream.into_split();
                tokio::spawn(async move { tokio::io::copy(&mut reader, &mut writer).await });
            }
        });
        address
    }

    async fn ask(services: &Services, service: &str, body: &[u8]) -> Reply {
        let request = Request::Message { service: service.to_owned(), body: body.to_vec() };
        let client = alibi_base::Identity::from_seed([1; 32]).public();
        services.answer(client, request, |_| unreachable!("a message has no bell")).await
    }

    fn serving(listed: &BTreeMap<String, Service>, data: &tempfile::TempDir) -> Services {
        Services::new(
            listed,
            None,
            Streams::new(tokio::runtime::Handle::current()),
            Stored::new(data.path(), listed, crate::off_site::tests::InMemory::new()),
        )
    }

    #[tokio::test]
    async fn a_stream_finds_only_what_is_listed() {
        let at = |port| format!("127.0.0.1:{port}");
        let listed = [("wiki", 1), ("wiki:22", 2), ("git.example:443", 3)];
        let listed = listed.map(|(name, port)| (name.into(), Service { address: at(port), protocol: Protocol::Plain }));
        let data = tempfile::tempdir().unwrap();
        let services = serving(&listed.into(), &data);
        let asked = [("WIKI.", 80), ("wiki", 22), ("git.example", 443), ("git.example", 80), ("127.0.0.1", 1)];
        let found = asked.map(|(host, port)| services.find(host, port).ok().map(|(_, it)| it.address.clone()));
        assert_eq!(found, [Some(at(1)), Some(at(2)), Some(at(3)), None, None]);
    }

    #[tokio::test]
    async fn a_service_sees_a_reset_if_its_message_is_cut_short() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut connection = connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut served, _) = listener.accept().await.unwrap();
        connection.write_all(b"half").await.unwrap();
        drop(connection);
        assert_eq!(served.read_to_end(&mut Vec::new()).await.unwrap_err().kind(), io::ErrorKind::ConnectionReset);
    }

    #[tokio::test]
    async fn only_listed_services_are_reached_and_replies_come_back_whole() {
        let address = echo().await;
        let listed = [("framed", Protocol::Framed), ("plain", Protocol::Plain)];
        let listed = listed.map(|(name, protocol)| (name.into(), Service { address: address.clone(), protocol }));
        let data = tempfile::tempdir().unwrap();
        let (services, large) = (serving(&listed.into(), &data), vec![7; MAX_BODY_BYTES]);
        let (small_reply, large_reply) = tokio::join!(ask(&services, "plain", b"hi"), ask(&services, "plain", &large));
        assert_eq!((small_reply, large_reply), (Reply::Body(b"hi".to_vec()), Reply::Body(large)));
        let over = ask(&services, "plain", &vec![7; MAX_BODY_BYTES + 1]).await;
        assert_eq!(over, Reply::Failed(Failure::ReplyTooLarge));
        let listed = vec!["framed".to_owned(), "plain".to_owned()];
        assert_eq!(ask(&services, &address, b"").await, Reply::Failed(Failure::Unlisted { listed }));
    }

    #[tokio::test]
    async fn a_connection_that_is_given_up_as_it_opens_is_reset_and_not_an_empty_message() {
        let service = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        assert!(futures_util::FutureExt::now_or_never(connect(service.local_addr().unwrap())).is_none());
        let read = io::Read::read(&mut service.accept().unwrap().0, &mut [0]);
        assert_eq!(read.map_err(|error| error.kind()), Err(io::ErrorKind::ConnectionReset));
    }

    #[tokio::test]
    async fn no_other_programs_answer_is_taken_for_an_inboxs() {
        let listed = [("desk".into(), Service { address: echo().await, protocol: Protocol::Inbox })];
        let data = tempfile::tempdir().unwrap();
        let services = serving(&listed.into(), &data);
        assert_eq!(ask(&services, "desk", b"503 no server").await, Reply::Failed(Failure::NotTheInbox));
        assert_eq!(ask(&services, "desk", roll::MARK).await, Reply::Failed(Failure::Malformed));
        assert!(matches!(ask(&services, "desk", b"Stored as messages/1.txt\n").await, Reply::Body(_)));
    }

    #[tokio::test]
    async fn a_service_named_inbox_is_held_to_the_inboxs_answer_unless_it_is_listed_as_custom() {
        let (address, page) = (echo().await, vec![7; MAX_BODY_BYTES + 1]);
        let replies = async |protocol: &str| {
            let listed = toml::from_str(&format!("[inbox]\naddress = {address:?}\n{protocol}")).unwrap();
            let data = tempfile::tempdir().unwrap();
            let services = serving(&listed, &data);
            [ask(&services, "inbox", b"503 no server").await, ask(&services, "inbox", &page).await]
        };
        for protocol in ["", "protocol = 'plain'", "protocol = 'inbox'"] {
            assert_eq!(replies(protocol).await, [const { Failure::NotTheInbox }; 2].map(Reply::Failed), "{protocol}");
        }
        let its_own = [Reply::Body(b"503 no server".into()), Reply::Failed(Failure::ReplyTooLarge)];
        assert_eq!(replies("protocol = 'custom'").await, its_own);
    }

    #[tokio::test]
    async fn an_answer_that_is_too_large_is_no_sign_that_the_message_was_read() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let deaf = async {
            let mut connection = listener.accept().await.unwrap().0;
            connection.write_all(&[7; 2 * MAX_BODY_BYTES]).await.unwrap();
            connection.readable().await.unwrap();
            sleep(Duration::from_millis(50)).await;
        };
        assert_eq!(tokio::join!(call_plain(&address, b"news"), deaf).0, Err(Failure::NoReply));
    }

    #[tokio::test]
    async fn an_orderly_end_with_no_answer_is_not_a_reply() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let turn_away = async {
            let mut connection = listener.accept().await.unwrap().0;
            connection.shutdown().await.unwrap();
            connection
        };
        assert_eq!(tokio::join!(call_plain(&address, b"news"), turn_away).0, Err(Failure::Unanswered));
    }

    #[tokio::test]
    async fn the_answer_of_a_service_that_closes_without_reading_is_not_a_reply() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        std::thread::spawn(move || {
            listener.incoming().flatten().for_each(|mut it| _ = io::Write::write(&mut it, b"busy"))
        });
        // Its end and the message must cross, which over a distance they always do.
        for _ in 0..2000 {
            let reply = call_plain(&address, b"news").await;
            assert!(reply.is_err(), "{reply:?}");
        }
    }
}
