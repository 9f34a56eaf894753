#!/bin/bash
# One shard of the receipt log against etcd: three replicas each, with fsync, on the same cores.
#
#   bench/log.sh PATH_TO_ETCD [OPTIONS]     (--help lists the options; CPUS picks the cores)
#
# With --crowd it measures instead the cores that two shards, the directory and the witnesses take among 100 endpoints.
#
# For etcd (Debian 13 has 3.5): apt-get download etcd-server && dpkg -x etcd-server_*.deb etcd, then pass etcd/usr/bin/etcd.
set -euo pipefail
etcd=$(realpath -e "${1:?usage: bench/log.sh PATH_TO_ETCD [OPTIONS]}")
shift
cd "$(dirname "$0")/.."
cargo build --quiet --release -p alibi -p alibi-logbench
"$etcd" --version | sed -n 1p
exec taskset -c "${CPUS:-0-11}" target/release/logbench --etcd "$etcd" "$@"
