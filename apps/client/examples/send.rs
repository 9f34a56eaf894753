// From a home in which `alibi join` has saved a policy:
//
//     cargo run -p alibi-client --example send -- ~/.alibi echo "The minister resigned at noon."

use std::time::Duration;

use alibi_client::{BadInput, Client, Error, Home, Receipt, Reporter};

pub async fn send(home: Home, service: &str, text: &str) -> Result<(Vec<u8>, Receipt), Error> {
    let (client, patience) = (Client::open(&Reporter::open(home)?, Some("example"))?, Duration::from_secs(15));
    let mut message = client.send(service, text);
    let reply = message.reply().await.map(Vec::from);
    let closed = client.close(patience).await;
    let reply = reply?;
    closed?;
    Ok((reply, message.receipt(patience).await?))
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Error> {
    let [_, home, service, text] = &Vec::from_iter(std::env::args())[..] else {
        return Err(BadInput::new("give a home folder, a service and a message").into());
    };
    let (reply, receipt) = send(Home::new(home), service, text).await?;
    println!("{}\nreceipt {}, Proved: {}", String::from_utf8_lossy(&reply), receipt.id, receipt.is_proved());
    Ok(())
}
