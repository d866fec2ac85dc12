#!/bin/bash
# A laptop joins at a cafe, and then visits for the first time a home whose DHCP names a modem with the address of a clinic's resolver.
# A dhclient hook takes up to TENTHS (100) tenths of a second. The laptop's DNS must then go to the home's modem. Control: no slow hook.
. "$(dirname "$(realpath "$0")")/lib.sh"
mount -t tmpfs none /var/lib/dhcp || die "no dhclient"
box gw lap dns modem; plug gw eth0 inet 198.51.100.10/24 198.51.100.1; switch wire hall; plug gw eth1 wire 192.168.1.1/24; forwards gw
plug dns eth0 wire 192.168.1.9/24 192.168.1.1; serve dns; nameserver dns 203.0.113.1
router home 198.51.100.21/24 wifi 172.21.0.1/24; plug home hall hall 192.168.1.2/24; plug modem eth0 hall 192.168.1.9/24 192.168.1.2; nameserver modem 203.0.113.2
router cafe 198.51.100.22/24 air 172.20.0.1/24; plug lap eth0 wifi 172.21.0.7/24 172.21.0.1
offer() { bg $1 dnsmasq -d -C /dev/null -p0 -i lan --no-ping --dhcp-authoritative --dhcp-leasefile=$W/$1.leases --dhcp-range=$2,$2 --dhcp-option=6,$3
  await 10 grep -q 'IP range' $1.out || die dnsmasq; }
offer home 172.21.0.7 192.168.1.9; offer cafe 172.20.0.7 172.20.0.1
cat >script <<END
#!/bin/bash
case \$reason in BOUND|REBOOT) ip addr add \$new_ip_address/24 dev eth0; ip route add default via \$new_routers; echo nameserver \$new_domain_name_servers >$W/resolv.conf
  for _ in \$(seq \$(cat $W/tenths)); do grep -qs name_servers $W/lap/fence || sleep .1; done;; esac; exit 0
END
chmod +x script
visit() { # SWITCH TENTHS: the hook takes up to so many tenths of a second
  echo $2 >tenths; x net ip link set lap-eth0 down; x lap ip addr flush dev eth0; sleep 1; x net ip link set lap-eth0 master $1 up
  rm -f dhclient.pid; x lap timeout 40 dhclient -1 -cf /dev/null -sf $W/script -pf $W/dhclient.pid eth0 && await 5 test -s dhclient.pid && kill "$(cat dhclient.pid)" || die dhclient; }
homes() { x lap timeout 2 getent ahostsv4 "$1" | grep -q 203.0.113.2; }
visit air 0; found gw 198.51.100.10:41820; enrol lap clinic; sign route add gw 192.168.1.0/24; await 25 answers lap 192.168.1.9 dns || die "no tunnel"
sleep 3; control && TENTHS=0; began=$SECONDS; visit wifi "${TENTHS:-100}"; echo "it took $((SECONDS - began)) s to connect"
await 15 answers lap 192.168.1.9 dns || die "no tunnel afterwards"; sleep 3
await 12 homes private.example && fine "the home's modem answers"
down lap; up lap; await 30 answers lap 192.168.1.9 dns; homes again.example || echo "a restart of the daemon does not mend it"
fault "the home's resolver is out of reach, and the clinic's got $(grep -c private.example dns.asked) of the home's queries"
