//! Whole objects in a folder or a bucket. Every call blocks, but none for ever.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use alibi_base::{BadInput, Hash, files, system};
use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::bucket::{silent, within};
use crate::{Bucket, Caller, Failure, S3};

/// A call may take this long, and more for its bytes.
const PATIENCE: Duration = Duration::from_secs(5);
const SLOWEST_BYTES_A_SECOND: u64 = 200_000;
/// A listing is given as long as so many bytes.
const LISTING_BYTES: u64 = 20 << 20;
/// How long a store counts as failing, or as hung, unless it answers meanwhile.
const GRUDGE: Duration = Duration::from_secs(20);
/// A store that keeps a reader waiting for longer is asked last, for so many times as long.
const SLOW: Duration = Duration::from_secs(2);
const SHUNNED_FOR_WAITS: u32 = 10;
/// How long another server counts as not having a bucket, before it is asked again.
const APART_FOR: Duration = Duration::from_secs(300);
/// A bucket far away needs many reads under way.
const READS_AT_ONCE: usize = 128;

/// What a store lies on. One failure takes all that share it.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ground {
    /// As this host numbers it.
    FileSystem(u64),
    Server(String),
}

/// Paths are relative to its root. A write is durable when it returns, and replaces the object whole or not at all.
pub struct Store {
    pub label: String,
    objects: Box<dyn ObjectStore>,
    root: Path,
    folder: Option<PathBuf>,
    bucket: Option<Bucket>,
    s3: Option<S3>,
    /// By another bucket's server: whether it has this bucket too, and when that was asked.
    ways: Mutex<BTreeMap<String, (bool, Instant)>>,
    caller: Caller,
    reads: Semaphore,
    /// How the last call failed, if it did.
    failure: Mutex<Option<(ErrorKind, Instant)>>,
    lapses: AtomicU64,
    slow_until: Mutex<Instant>,
}

impl Store {
    /// The path must be absolute. The first write makes the folder.
    pub fn in_folder(folder: &std::path::Path) -> Result<Self, BadInput> {
        let root = Path::from_absolute_path(folder).map_err(|why| files::blame(folder, why))?;
        let store = Self::new(folder.display().to_string(), LocalFileSystem::new().with_fsync(true))?;
        Ok(Self { root, folder: Some(folder.into()), ..store })
    }

    pub fn in_bucket(bucket: &Bucket) -> Result<Self, BadInput> {
        let s3 = bucket.open()?;
        Ok(Self { bucket: Some(bucket.clone()), s3: Some(s3.clone()), ..Self::new(bucket.place(), s3.objects)? })
    }

    fn new(label: String, objects: impl ObjectStore) -> Result<Self, BadInput> {
        let caller = Caller::new().map_err(|why| BadInput(format!("{label}: {why}")))?;
        let (objects, reads) = (Box::new(objects), Semaphore::new(READS_AT_ONCE));
        Ok(Self {
            label,
            objects,
            root: Path::default(),
            folder: None,
            bucket: None,
            s3: None,
            ways: Mutex::default(),
            caller,
            reads,
            failure: None.into(),
            lapses: 0.into(),
            slow_until: Instant::now().into(),
        })
    }

    pub fn ground(&self) -> io::Result<Ground> {
        let Some(folder) = self.folder.clone() else {
            return Ok(Ground::Server(self.bucket.iter().map(Bucket::server).collect()));
        };
        let ask = async { timeout(PATIENCE, tokio::task::spawn_blocking(move || system::drive_of(&folder))).await };
        Ok(Ground::FileSystem(self.caller.wait_for(ask).map_err(|_| silent())???))
    }

    /// That of the first of the `others` whose server has this bucket too, or else its own.
    ///
    /// This store must have those random bytes at that path. They are asked for at each other server, with this bucket's keys.
    pub fn ground_among<'a>(
        &'a self,
        others: impl IntoIterator<Item = &'a Self>,
        path: &str,
        bytes: &[u8],
    ) -> io::Result<Ground> {
        let has_it = |own: &Bucket, other: &Bucket| {
            let known =
                self.ways.lock().get(&other.server()).copied().filter(|(has, at)| *has || at.elapsed() < APART_FOR);
            let read = || Self::in_bucket(&own.by_way_of(other)).ok()?.read(path, bytes.len() as u64).ok();
            let way = known.unwrap_or_else(|| (read().is_some_and(|it| it == bytes), Instant::now()));
            self.ways.lock().insert(other.server(), way);
            way.0
        };
        let is_beside = |other: &&Self| {
            let both = self.bucket.as_ref().zip(other.bucket.as_ref());
            both.is_some_and(|(own, it)| own.server() == it.server() || has_it(own, it))
        };
        others.into_iter().find(is_beside).unwrap_or(self).ground()
    }

    /// Whether a write is known to be on disk when it returns. An S3 server may answer first.
    pub fn syncs(&self) -> bool {
        self.bucket.as_ref().is_none_or(|bucket| bucket.syncs)
    }

    /// How many calls have failed, and [shown no loss](Failure::shows_a_loss). What could not be read while this grew is unknown.
    pub fn lapses(&self) -> u64 {
        self.lapses.load(Relaxed)
    }

    /// Whether its last call failed, a moment ago.
    pub fn is_failing(&self) -> bool {
        self.last_failure().is_some()
    }

    /// Whether it has lately kept a reader waiting.
    pub fn is_slow(&self) -> bool {
        Instant::now() < *self.slow_until.lock()
    }

    fn last_failure(&self) -> Option<ErrorKind> {
        self.failure.lock().filter(|(_, at)| at.elapsed() < GRUDGE).map(|(kind, _)| kind)
    }

    fn key(&self, path: &str) -> io::Result<Path> {
        Path::parse(format!("{}/{path}", self.root)).map_err(io::Error::other)
    }

    async fn attempt<T>(
        &self,
        bytes: u64,
        call: impl Future<Output = Result<T, impl Into<anyhow::Error>>>,
    ) -> io::Result<T> {
        let outcome = within(PATIENCE + Duration::from_secs(bytes / SLOWEST_BYTES_A_SECOND), call).await;
        let failure = outcome.as_ref().err().map(io::Error::kind).filter(|kind| *kind != ErrorKind::NotFound);
        self.lapses.fetch_add(outcome.as_ref().is_err_and(|why| !Failure::of(why).shows_a_loss()).into(), Relaxed);
        *self.failure.lock() = failure.map(|kind| (kind, Instant::now()));
        outcome
    }

    /// An object, or its first `most` bytes.
    pub fn read(&self, path: &str, most: u64) -> io::Result<Vec<u8>> {
        Ok(self.read_with_version(path, most)?.0)
    }

    /// As [`Self::read`], with the [version](Self::version) that came in the same answer.
    pub fn read_with_version(&self, path: &str, most: u64) -> io::Result<(Vec<u8>, Hash)> {
        let key = self.key(path)?;
        self.caller.wait_for(self.fetch(&key, 0..most))
    }

    /// An object that lacks a byte which a read needs has nothing to give, which is an answer and no failure.
    async fn unless_short<T>(
        &self,
        (key, needed): (&Path, u64),
        read: impl Future<Output = object_store::Result<T>>,
    ) -> object_store::Result<Result<T, ObjectMeta>> {
        match read.await {
            Err(why) if !matches!(why, object_store::Error::NotFound { .. }) => {
                self.objects.head(key).await.ok().filter(|object| object.size <= needed).map(Err).ok_or(why)
            }
            read => read.map(Ok),
        }
    }

    /// A bucket is waited for as long as its bytes keep coming, however slow its link is.
    async fn fetch(&self, key: &Path, range: Range<u64>) -> io::Result<(Vec<u8>, Hash)> {
        let (start, len) = (range.start, range.end - range.start);
        let read = self.objects.get_opts(key, GetOptions { range: Some(range.into()), ..GetOptions::default() });
        let answer = match self.attempt(len, self.unless_short((key, start), read)).await? {
            Ok(answer) => answer,
            Err(short) => return Ok((Vec::new(), version_of(&short))),
        };
        let version = version_of(&answer.meta);
        if self.folder.is_some() {
            return Ok((self.attempt(len, answer.bytes()).await?.into(), version));
        }
        let (mut parts, mut bytes) = (answer.into_stream(), Vec::new());
        while (bytes.len() as u64) <= len
            && let Some(part) = self.attempt(len, parts.try_next()).await?
        {
            bytes.extend_from_slice(&part);
        }
        Ok((bytes, version))
    }

    /// Reads many spans at once, for somebody who is waiting: a store that has just hung is not asked.
    pub fn read_spans(&self, spans: &[(String, Range<u64>)]) -> Vec<Result<Bytes, ErrorKind>> {
        let read = async |together: &[(String, Range<u64>)]| {
            let (_turn, key) = (self.reads.acquire().await, self.key(&together[0].0)?);
            if self.last_failure() == Some(ErrorKind::TimedOut) {
                self.lapses.fetch_add(1, Relaxed);
                return Err(silent());
            }
            let ranges = Vec::from_iter(together.iter().map(|(_, range)| range.clone()));
            if self.folder.is_none() {
                return Ok(vec![self.fetch(&key, ranges[0].clone()).await?.0.into()]);
            }
            let (len, last) =
                (ranges.iter().map(|it| it.end - it.start).sum(), ranges.iter().map(|it| it.end - 1).max());
            let read = self.unless_short((&key, last.unwrap_or(0)), self.objects.get_ranges(&key, &ranges));
            Ok(self.attempt(len, read).await?.unwrap_or_else(|_| vec![Bytes::new(); ranges.len()]))
        };
        // A file is opened once for all its spans. A bucket's client would also fetch up to a megabyte between two.
        let groups = || spans.chunk_by(|one, next| self.folder.is_some() && one.0 == next.0);
        let each = |(together, read): (&[_], io::Result<Vec<Bytes>>)| match read {
            Ok(all) => all.into_iter().map(Ok).collect(),
            Err(why) => vec![Err(why.kind()); together.len()],
        };
        let began = Instant::now();
        let answers = self.caller.wait_for(join_all(groups().map(read)));
        if began.elapsed() > SLOW {
            *self.slow_until.lock() = Instant::now() + began.elapsed() * SHUNNED_FOR_WAITS;
        }
        groups().zip(answers).flat_map(each).collect()
    }

    pub fn write(&self, path: &str, bytes: Vec<u8>) -> io::Result<()> {
        let (len, key) = (bytes.len() as u64, self.key(path)?);
        self.caller.wait_for(self.attempt(len, self.objects.put(&key, bytes.into()))).map(drop)
    }

    /// The names of the folders directly under a path.
    pub fn folders(&self, path: &str) -> io::Result<Vec<String>> {
        let key = self.key(path)?;
        let found = self.caller.wait_for(self.attempt(LISTING_BYTES, self.objects.list_with_delimiter(Some(&key))))?;
        Ok(found.common_prefixes.iter().filter_map(Path::filename).map(str::to_owned).collect())
    }

    /// Every object at any depth under a path, with its size.
    pub fn list(&self, path: &str) -> io::Result<Vec<(String, u64)>> {
        let key = self.key(path)?;
        let list = async { self.objects.list(Some(&key)).try_collect().await };
        let found: Vec<ObjectMeta> = self.caller.wait_for(self.attempt(LISTING_BYTES, list))?;
        let relative = |key: &Path| key.as_ref()[self.root.as_ref().len()..].trim_start_matches('/').to_owned();
        Ok(found.iter().map(|object| (relative(&object.location), object.size)).collect())
    }

    /// Changes whenever the object is written.
    pub fn version(&self, path: &str) -> io::Result<Hash> {
        Ok(version_of(&self.caller.wait_for(self.attempt(0, self.objects.head(&self.key(path)?)))?))
    }

    /// Destroys the versions that a bucket may have kept of an object. What it has no time for is left to the next call.
    pub fn remove_old_versions(&self, path: &str) -> io::Result<()> {
        let (Some(s3), key) = (&self.s3, self.key(path)?) else { return Ok(()) };
        self.caller.call(0, s3.destroy_old_versions(key.as_ref()))
    }

    /// Destroys everything under a path, with any old versions of it.
    pub fn remove_all(&self, path: &str) -> io::Result<()> {
        let (key, folder) = (self.key(path)?, self.folder.as_ref().map(|folder| folder.join(path)));
        let remove = async {
            if let Some(s3) = &self.s3 {
                s3.destroy_remains(key.as_ref()).await?;
            }
            let Some(folder) = folder else {
                let delete =
                    async |found: object_store::Result<ObjectMeta>| self.objects.delete(&found?.location).await;
                return Ok(self.objects.list(Some(&key)).then(delete).try_collect::<()>().await?);
            };
            // A crash can leave a draft there, which `object_store` neither lists nor deletes.
            let remove = move || {
                std::fs::remove_dir_all(&folder)
                    .and_then(|()| std::fs::File::open(files::folder_of(&folder))?.sync_all())
            };
            match tokio::task::spawn_blocking(remove).await? {
                Err(why) if why.kind() != ErrorKind::NotFound => Err(anyhow::Error::from(why)),
                _ => Ok(()),
            }
        };
        self.caller.wait_for(self.attempt(LISTING_BYTES, remove))
    }
}

/// Changes whenever the object is written.
pub fn version_of(object: &ObjectMeta) -> Hash {
    Hash::of("alibi store version", &(object.size, object.last_modified.timestamp_micros(), &object.e_tag))
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};

    use super::*;

    /// It has `mark` in each bucket whose name starts so.
    fn serve(start: &'static str) -> u16 {
        let server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let port = server.local_addr().unwrap().port();
        std::thread::spawn(move || {
            for mut line in server.incoming().flatten() {
                let head =
                    Vec::from_iter(BufReader::new(&line).lines().map_while(Result::ok).take_while(|it| !it.is_empty()));
                let answer = match head.first().is_some_and(|first| first.starts_with(&format!("GET /{start}"))) {
                    true => {
                        "206 Partial Content\r\nETag: 1\r\nContent-Length: 4\r\nContent-Range: bytes 0-3/4\r\n\r\nmark"
                    }
                    false => "404 Not Found\r\nContent-Length: 0\r\n\r\n",
                };
                write!(line, "HTTP/1.1 {answer}").unwrap();
            }
        });
        port
    }

    #[test]
    fn two_names_of_one_server_are_one_ground() {
        let store = |(host, port, name)| {
            let text = format!(
                "endpoint = 'http://{host}:{port}'\nname = '{name}'\naccess_key_id = 'a'\nsecret_access_key = 's'"
            );
            Store::in_bucket(&toml::from_str(&text).unwrap()).unwrap()
        };
        let (a, b) = (serve("a"), serve("b"));
        let stores =
            [("127.0.0.1", b, "b1"), ("127.0.0.1", a, "a1"), ("localhost", a, "a2"), ("localhost", a, "a3")].map(store);
        let [other, first, rest @ ..] =
            [0, 1, 2, 3].map(|it| stores[it].ground_among(&stores[..it], "mark", b"mark").unwrap());
        assert!(other != first && rest.iter().all(|ground| *ground == first));
    }

    #[test]
    fn only_the_old_versions_of_that_very_object_are_removed() {
        let (server, (tell, deleted)) =
            (std::net::TcpListener::bind("127.0.0.1:0").unwrap(), std::sync::mpsc::channel());
        let endpoint = format!("endpoint = 'http://{}'", server.local_addr().unwrap());
        let version = |(key, id, is_latest)| {
            format!("<Version><Key>{key}</Key><VersionId>{id}</VersionId><IsLatest>{is_latest}</IsLatest></Version>")
        };
        let versions = [("mark", 3, true), ("mark", 2, false), ("marker", 1, false)].map(version).concat();
        std::thread::spawn(move || {
            for mut line in server.incoming().flatten() {
                let head =
                    Vec::from_iter(BufReader::new(&line).lines().map_while(Result::ok).take_while(|it| !it.is_empty()));
                let body = match head[0].strip_prefix("DELETE ") {
                    Some(what) => tell.send(what.to_owned()).map(|()| String::new()).unwrap(),
                    None => format!("<ListVersionsResult>{versions}</ListVersionsResult>"),
                };
                write!(line, "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{body}", body.len())
                    .unwrap();
            }
        });
        let bucket =
            toml::from_str(&(endpoint + "\nname = 'n'\naccess_key_id = 'a'\nsecret_access_key = 's'")).unwrap();
        Store::in_bucket(&bucket).unwrap().remove_old_versions("mark").unwrap();
        assert_eq!(Vec::from_iter(deleted.try_iter()), ["/n/mark?versionId=2 HTTP/1.1"]);
    }

    #[test]
    fn a_bucket_is_read_for_as_long_as_its_bytes_keep_coming() {
        let server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("endpoint = 'http://{}'", server.local_addr().unwrap());
        let bucket =
            toml::from_str(&(endpoint + "\nname = 'n'\naccess_key_id = 'a'\nsecret_access_key = 's'")).unwrap();
        std::thread::spawn(move || {
            let (mut line, _) = server.accept().unwrap();
            BufReader::new(&line).lines().find(|header| header.as_ref().unwrap().is_empty());
            write!(
                line,
                "HTTP/1.1 206 Partial Content\r\nETag: 1\r\nContent-Length: 7\r\nContent-Range: bytes 0-6/7\r\n\r\n"
            )
            .unwrap();
            for byte in b"receipt" {
                std::thread::sleep(PATIENCE / 6);
                line.write_all(&[*byte]).unwrap();
            }
        });
        let store = Store::in_bucket(&bucket).unwrap();
        assert_eq!(store.read_spans(&[("object".into(), 0..7)]), [Ok(Bytes::from("receipt"))]);
        assert!(store.is_slow(), "other stores are now asked first");
    }
}
