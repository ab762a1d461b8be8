#!/bin/bash
# ns.sh MEDIAN_MS SIGMA COMMAND...: runs COMMAND in a new network namespace whose loopback traffic is delayed
DELAYED=1 exec unshare -n bash -ec '
ip link set lo up; ip tuntap add delay0 mode tun multi_queue; ip link set delay0 mtu 60000 txqueuelen 30000 up
for k in route_localnet=1 accept_local=1 rp_filter=0; do echo ${k#*=} > /proc/sys/net/ipv4/conf/delay0/${k%=*}; done; echo 0 > /proc/sys/net/ipv4/conf/all/rp_filter
ip route add 127.0.0.0/8 dev delay0 src 127.0.0.1 table 100
ip rule add pref 20 iif lo ipproto tcp lookup 100;ip rule add pref 21 iif lo ipproto udp lookup 100; ip rule add pref 30 lookup local; ip rule del pref 0
for i in 1 2 3; do nice -n -10 ./delay $1 $2 & pid="$pid $!"; done; trap "kill $pid" EXIT; shift 2; sleep 0.2; "$@"' _ "$@"
