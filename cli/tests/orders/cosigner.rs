//! A stand-in for a cosigner, which signs whatever a key that it was given has signed.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::{fs, thread};

use alibi_base::{Hash, Identity, codec};
use base64::prelude::{BASE64_STANDARD, Engine};

use crate::common::{LOG_PORTS, Network, eventually};

const NAME: &str = "example.org/cosigner";
/// The byte by which a signed note names a cosignature.
const KIND: u8 = 4;

#[derive(Clone)]
pub struct Cosigner {
    identity: Identity,
    /// As a replica names them, one after another.
    known: Arc<Mutex<String>>,
}

impl Cosigner {
    /// The log's replicas ask it from their next start.
    pub fn start(network: &Network) -> Self {
        let cosigner = Self { identity: Identity::generate(), known: Arc::default() };
        let (listener, own) = (TcpListener::bind(network.address(7900)).unwrap(), cosigner.clone());
        thread::spawn(move || listener.incoming().flatten().for_each(|caller| drop(own.answer(caller))));
        for port in LOG_PORTS {
            let table = format!("[[cosigner]]\nurl = 'http://{}'\nkey = '{}'\n", network.address(7900), cosigner.key());
            fs::write(network.home_of(&format!("log-{port}")).join("node.toml"), table).unwrap();
        }
        cosigner
    }

    pub fn key(&self) -> String {
        let key = BASE64_STANDARD.encode([&[KIND][..], &self.identity.public().0].concat());
        format!("{NAME}+{}+{key}", codec::to_hex(self.id()))
    }

    /// Waits until `status` fails for its refusal, and takes the keys that are named.
    pub fn learn_from_status(&self, network: &Network) {
        let told = eventually("status names the cosigner", || {
            network.say("audit --home eve --story nothing");
            Some(network.say("status"))
                .filter(|it| it.code == Some(1) && it.out.contains("[cosigner_refuses]"))
                .ok_or(())
        });
        self.known.lock().unwrap().push_str(&told.out);
    }

    fn id(&self) -> [u8; 4] {
        *Hash::of_parts(&[NAME.as_bytes(), &[b'\n', KIND], &self.identity.public().0]).0.first_chunk().unwrap()
    }

    fn answer(&self, mut caller: TcpStream) -> io::Result<()> {
        let (mut request, mut offer) = (BufReader::new(&caller), String::new());
        let head = Vec::from_iter((&mut request).lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
        let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        request.take(length.unwrap_or(0)).read_to_string(&mut offer)?;
        let [_, body, signature] = Vec::from_iter(offer.split("\n\n"))[..] else { return Ok(()) };
        let signer = BASE64_STANDARD.decode(signature.split_whitespace().last().unwrap()).unwrap();
        let is_known = self.known.lock().unwrap().contains(&format!("+{}+", codec::to_hex(&signer[..4])));
        let signed = self.identity.sign_bare(format!("cosignature/v1\ntime 1\n{body}\n").as_bytes());
        let line = BASE64_STANDARD.encode([&self.id()[..], &1_u64.to_be_bytes(), &signed.0].concat());
        let (status, text) =
            if is_known { ("200 OK", format!("\u{2014} {NAME} {line}\n")) } else { ("403 No", "".into()) };
        write!(caller, "HTTP/1.1 {status}\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{text}", text.len())
    }
}
