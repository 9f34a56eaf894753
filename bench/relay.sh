#!/bin/bash
# Three relays against three of Tor, tuned: 1,000 circuits and 400 bytes each way, on the same cores.
#
#   bench/relay.sh [--tor FOLDER] [OPTIONS]     (--help lists the options; CPUS picks the cores)
#
# For Tor: apt-get download tor && dpkg -x tor_*.deb tor, then pass --tor "$PWD/tor/usr/bin". Don't install the
# package: its service would join the public network. Everything here runs in a namespace that has only loopback.
set -euo pipefail
cd "$(dirname "$0")/.."
cargo build --quiet --release -p alibi -p alibi-relaybench
ulimit -n "$(ulimit -Hn)"
exec taskset -c "${CPUS:-0-11}" unshare --map-root-user --net sh -c 'ip link set lo up && exec "$@"' sh \
    target/release/relaybench --alibi target/release/alibi "$@"
