//! Giving a rig's log an archive, and an S3 server for it.

use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;
use std::{fs, io};

use alibi_log::archiving::Settings;

use crate::{Process, Rig};

const SECRET: &str = "only-for-tests";

/// Prepares a folder for SeaweedFS to run in, and returns its options. The first write to a bucket makes it.
///
/// It names sockets in `/tmp` after four ports, so two servers at once need ports that are four apart, whatever their addresses.
pub fn weed_options(folder: &Path, s3: SocketAddr, user: &str) -> io::Result<String> {
    let users = format!(
        r#"{{"identities": [{{"name": "{user}", "actions": ["Admin", "Read", "Write", "List"],
            "credentials": [{{"accessKey": "{user}", "secretKey": "{SECRET}"}}]}}]}}"#
    );
    fs::create_dir_all(folder.join("weed")).and_then(|()| fs::write(folder.join("users.json"), users))?;
    let (ip, port) = (s3.ip(), s3.port());
    let [master, volume, filer, own] = [10_000, 10_001, 10_002, 10_003].map(|above| port + above);
    Ok(format!(
        "server -dir=weed -ip={ip} -ip.bind={ip} -master.telemetry=false -master.volumeSizeLimitMB=64 -volume.max=200 \
         -volume.minFreeSpace=0 -filer.localSocket=filer.sock -s3 -s3.ip.bind={ip} -s3.port={port} \
         -s3.localSocket=s3.sock -s3.config=users.json -master.port.grpc={master} -volume.port.grpc={volume} \
         -filer.port.grpc={filer} -s3.port.grpc={own}"
    ))
}

impl Rig {
    /// Stops all the running replicas of a shard, and starts them with this `archive.toml`.
    pub async fn set_archive(&mut self, shard: u16, settings: &str) -> anyhow::Result<()> {
        let numbers = Vec::from_iter(self.logs.keys().filter(|(of, _)| *of == shard).map(|(_, number)| *number));
        self.logs.retain(|(of, _), _| *of != shard);
        for number in numbers {
            fs::write(Settings::path_in(&self.log_home(shard, number)), settings)?;
            self.start_log(shard, number)?;
        }
        self.leader(shard).await.map(drop)
    }

    /// Returns the server, and what gives the lines of `archive.toml` for a bucket in it.
    pub fn start_s3(&self, weed: &Path) -> io::Result<(Process, impl Fn(&str) -> String + use<>)> {
        let s3 = SocketAddr::new(crate::rig::loopback().into(), 10_000 + 4 * rand::random_range(0..1500));
        let (mut command, folder) = (Command::new(weed), self.path().join(format!("s3-{}", s3.port())));
        command.args(weed_options(&folder, s3, "log")?.split(' ')).current_dir(&folder);
        let keys = format!("access_key_id = 'log'\nsecret_access_key = '{SECRET}'");
        let bucket = move |name: &str| format!("[[bucket]]\nendpoint = 'http://{s3}'\nname = '{name}'\n{keys}\n");
        Ok((Process::start(&mut command, &folder.join("weed.log"))?, bucket))
    }
}
