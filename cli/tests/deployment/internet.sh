#!/bin/sh
# Builds a small internet. Run it in new user, mount and network namespaces: it is the router, and ends with its input.
#
# Hosts 1 to 5 are each at 198.51.100.N, or hostN.test, behind 1:1 NAT that also turns a host's own packets around.
# Host 5 has IPv6 too. Host 6 has only IPv6, behind a firewall that lets in nothing but answers.
set -eu
mount -t tmpfs none /run
echo '127.0.0.1 localhost' > /run/hosts
mount --bind /run/hosts /etc/hosts
sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 net.ipv6.conf.default.accept_dad=0 \
    net.ipv4.conf.all.send_redirects=0 net.ipv4.conf.default.send_redirects=0
nft 'add table nat; add chain nat private { type filter hook prerouting priority -300; ip daddr 10.0.0.0/8 drop; }'
nft 'add chain nat in { type nat hook prerouting priority -100; }'
nft 'add chain nat out { type nat hook postrouting priority 100; }'

for n in 1 2 3 4 5 6; do
    ip netns add "$n"
    ip netns exec "$n" sysctl -qw net.ipv6.conf.default.accept_dad=0
    ip link add "to$n" up type veth peer name eth0 netns "$n"
    ip -n "$n" link set lo up
    ip -n "$n" link set eth0 up
done
for n in 1 2 3 4 5; do
    ip address add "10.0.$n.1/24" dev "to$n"
    ip -n "$n" address add "10.0.$n.2/24" dev eth0
    ip -n "$n" route add default via "10.0.$n.1"
    nft add rule nat in ip daddr "198.51.100.$n" dnat to "10.0.$n.2"
    nft add rule nat out ip saddr "10.0.$n.2" snat to "198.51.100.$n"
    echo "198.51.100.$n host$n.test" >> /run/hosts
done
for n in 5 6; do
    ip address add "2001:db8:$n::1/64" dev "to$n"
    ip -n "$n" address add "2001:db8:$n::3/64" dev eth0
    ip -n "$n" route add default via "2001:db8:$n::1"
done
# Left to itself, the kernel would send from this newer address, and not from the one that a relay lists.
ip -n 5 address add 2001:db8:5::2/64 dev eth0
nft 'add table ip6 wall; add chain ip6 wall pass { type filter hook forward priority 0; }'
nft add rule ip6 wall pass oifname to6 ct state != established drop

echo ready
cat
