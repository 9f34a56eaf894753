// Sends a message from a home in which `alibi join` has saved a policy.
//
//     cargo run -p alibi-client --example send -- ~/.alibi inbox "The minister resigned at noon."

use std::time::Duration;

use alibi_base::Home;
use alibi_client::{Client, Reporter, Settings};
use alibi_protocol::service::{Reply, Request};

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let Ok([_, home, service, message]) = <[String; 4]>::try_from(Vec::from_iter(std::env::args())) else {
        anyhow::bail!("give a home folder, a service and a message");
    };
    let reporter = Reporter::open(Home::new(home))?;
    let client = Client::start(&reporter, reporter.profile(Settings::default(), None)?)?;

    // The reply comes first, and never waits for the receipt.
    let trip = client.round_trip(Request::Message { service, body: message.into_bytes() });
    match trip.reply.await? {
        Ok(Reply::Body(body)) => println!("reply: {}", String::from_utf8_lossy(&body)),
        Ok(other) => println!("the service gave no reply: {other:?}"),
        Err(cause) => println!("{cause}"),
    }

    // Close whatever happened: without the session's count, an audit says that something may be missing.
    client.close(Duration::from_secs(15)).await?;
    let (receipt, verdict) = trip.saved.await?;
    println!("receipt {receipt}: {verdict:?}");
    Ok(())
}
