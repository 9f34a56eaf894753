//! Opening an S3 bucket, and calling it from a thread that may block.

use std::io::{self, ErrorKind};
use std::time::Duration;

use alibi_base::BadInput;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::client::{HttpClient, HttpConnector};
use object_store::{ClientOptions, RetryConfig};
use reqwest::Url;
use serde::Deserialize;
use tokio::runtime::{Builder, Runtime};

use crate::answers::OnlyS3;
use crate::failure::plainly;
use crate::trust;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A call is given up after this long, and more for its bytes.
const PATIENCE: Duration = Duration::from_secs(30);
/// Many calls may share a slow link, and one that is given up has used it for nothing. TCP notices a dead host sooner.
const SLOWEST_BYTES_A_SECOND: u64 = 4_000;
const RETRIES: usize = 2;
const RETRY_WITHIN: Duration = Duration::from_secs(5);

/// Nothing has a default that leads elsewhere: the client asks neither the environment nor a cloud's metadata service.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bucket {
    endpoint: String,
    name: String,
    region: Option<String>,
    access_key_id: String,
    secret_access_key: String,
    /// In PEM. It is trusted in place of the host's authorities.
    certificate: Option<String>,
    /// The operator's word that its server has a write on disk before it answers. No S3 call shows that.
    #[serde(default)]
    pub syncs: bool,
}

/// A bucket's client, whose calls have no limit of time.
#[derive(Clone)]
pub struct S3 {
    pub objects: AmazonS3,
    pub(crate) http: HttpClient,
    pub(crate) url: Url,
    pub(crate) region: String,
}

#[derive(Debug)]
struct Made(HttpClient);

impl HttpConnector for Made {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(self.0.clone())
    }
}

impl Bucket {
    pub fn place(&self) -> String {
        format!("{}/{}", self.endpoint.trim_end_matches('/'), self.name)
    }

    pub(crate) fn server(&self) -> String {
        self.endpoint.split('/').nth(2).unwrap_or_default().to_ascii_lowercase()
    }

    /// This bucket, if the other's endpoint leads to the same server.
    pub(crate) fn by_way_of(&self, other: &Self) -> Self {
        Self { endpoint: other.endpoint.clone(), certificate: other.certificate.clone(), ..self.clone() }
    }

    /// Nothing is sent yet.
    pub fn open(&self) -> Result<S3, BadInput> {
        let endpoint = self.endpoint.trim_end_matches('/');
        if !["http://", "https://"].iter().any(|scheme| endpoint.starts_with(scheme)) {
            return Err(BadInput(format!("the endpoint {endpoint:?} must start with http:// or https://")));
        }
        let region = self.region.as_deref().unwrap_or("us-east-1");
        // These go into a request's address and headers, where the client would panic at any other character.
        let sent =
            [("endpoint", endpoint), ("name", &self.name), ("region", region), ("access_key_id", &self.access_key_id)];
        let is_plain = |text: &str| text.chars().all(|c| c.is_ascii_graphic() && !"\"<>\\^`{|}?#".contains(c));
        if let Some((field, _)) = sent.iter().find(|(_, text)| text.is_empty() || !is_plain(text)) {
            return Err(BadInput(format!("a bucket's {field} is empty, or has a space or another odd character")));
        }
        let blame = |why: anyhow::Error| BadInput(format!("{}: {why:#}", self.place()));
        let url = Url::parse(&self.place()).map_err(|why| blame(why.into()))?;
        // A proxy of the environment's, or a redirection, could carry items off the site.
        let http = reqwest::Client::builder()
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none())
            .http1_only()
            .connect_timeout(CONNECT_TIMEOUT)
            .tls_backend_preconfigured(trust::config(self.certificate.as_deref())?)
            .build();
        let http = HttpClient::new(OnlyS3(http.map_err(|why| blame(why.into()))?));
        let objects = AmazonS3Builder::new()
            .with_http_connector(Made(http.clone()))
            .with_allow_http(true)
            .with_endpoint(endpoint)
            .with_bucket_name(&self.name)
            .with_region(region)
            .with_access_key_id(&self.access_key_id)
            .with_secret_access_key(&self.secret_access_key)
            .with_retry(RetryConfig { max_retries: RETRIES, retry_timeout: RETRY_WITHIN, ..RetryConfig::default() })
            .build();
        Ok(S3 { objects: objects.map_err(|why| blame(why.into()))?, http, url, region: region.into() })
    }
}

/// One store's own threads, so that a store which hangs uses up nobody else's.
pub struct Caller(Option<Runtime>);

impl Caller {
    pub fn new() -> io::Result<Self> {
        Ok(Self(Some(Builder::new_multi_thread().worker_threads(1).enable_all().build()?)))
    }

    /// Blocks for a call that moves so many bytes. It fails with `NotFound` only if the store answers that nothing is there.
    pub fn call<T>(
        &self,
        bytes: u64,
        call: impl Future<Output = Result<T, impl Into<anyhow::Error>>>,
    ) -> io::Result<T> {
        self.wait_for(within(PATIENCE + Duration::from_secs(bytes / SLOWEST_BYTES_A_SECOND), call))
    }

    pub(crate) fn wait_for<T>(&self, work: impl Future<Output = T>) -> T {
        self.0.as_ref().expect("it is not dropped").block_on(work)
    }
}

impl Drop for Caller {
    /// A plain drop would panic inside another runtime.
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

pub(crate) async fn within<T>(
    limit: Duration,
    call: impl Future<Output = Result<T, impl Into<anyhow::Error>>>,
) -> io::Result<T> {
    tokio::time::timeout(limit, call).await.map_err(|_| silent())?.map_err(|error| plainly(&error.into()))
}

pub(crate) fn silent() -> io::Error {
    io::Error::new(ErrorKind::TimedOut, "it does not answer")
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use object_store::ObjectStoreExt;

    use super::*;

    /// Writes an object to a server that treats each connection so.
    fn write_to(scheme: &str, bytes: u64, serve: fn(TcpStream) -> io::Result<()>) -> io::Result<()> {
        let server = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("endpoint = '{scheme}://{}'", server.local_addr().unwrap());
        std::thread::spawn(move || server.incoming().flatten().try_for_each(serve));
        let text = endpoint + "\nname = 'n'\naccess_key_id = 'a'\nsecret_access_key = 's'";
        let s3 = toml::from_str::<Bucket>(&text).unwrap().open().unwrap();
        Caller::new()?.call(bytes, s3.objects.put(&"object".into(), vec![0; bytes as usize].into())).map(drop)
    }

    #[test]
    fn a_write_has_time_for_its_bytes() {
        let slowly = |mut line: TcpStream| {
            for _ in 0..32 {
                std::thread::sleep(PATIENCE / 30);
                line.read_exact(&mut [0; 10_000])?;
            }
            line.write_all(b"HTTP/1.1 200 OK\r\nETag: \"1\"\r\nContent-Length: 0\r\n\r\n")?;
            io::copy(&mut line, &mut io::sink()).map(drop)
        };
        write_to("http", 320_000, slowly).unwrap();
    }

    #[test]
    fn a_failure_is_told_with_its_cause() {
        let without_tls = |mut line: TcpStream| {
            line.write_all(b"HTTP/1.1 400 Bad Request\r\n\r\n")?;
            io::copy(&mut line, &mut io::sink()).map(drop).or(Ok(()))
        };
        let told = write_to("https", 1, without_tls).unwrap_err().to_string();
        assert!(told.contains("corrupt message"), "{told}");
    }

    /// Without its endpoint or a key, `object_store` would ask Amazon or a metadata service. Nothing is sent here.
    #[test]
    fn a_bucket_that_lacks_its_endpoint_or_a_key_is_refused() {
        let lines = ["endpoint = 'http://127.0.0.1:9'", "name = 'n'", "access_key_id = 'a'", "secret_access_key = 's'"];
        let opens = |text: String| toml::from_str::<Bucket>(&text).is_ok_and(|bucket| bucket.open().is_ok());
        assert!(opens(lines.join("\n")));
        for line in lines {
            assert!(!opens(lines.join("\n").replace(line, "")), "{line}");
        }
        for (sound, odd) in [("'http://127.0.0.1:9'", "''"), ("'a'", "''"), ("'a'", "\"a\\n\""), ("'n'", "'n n'")] {
            assert!(!opens(lines.join("\n").replace(sound, odd)), "{odd}");
        }
    }
}
