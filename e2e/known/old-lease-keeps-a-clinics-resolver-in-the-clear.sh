#!/bin/bash
# A laptop has once had a lease at the clinic, whose DHCP names the clinic's resolver. At a cafe, with the tunnel up, its user names that resolver by hand.
# Its queries must go through the tunnel. Control: the clinic's DHCP named only the router.
. "$(dirname "$(realpath "$0")")/lib.sh"
mount -t tmpfs none /var/lib/dhcp || die "no dhclient"
box gw lap dns modem; plug gw eth0 inet 198.51.100.10/24 198.51.100.1; switch wire hall; plug gw eth1 wire 192.168.1.1/24; forwards gw
plug dns eth0 wire 192.168.1.9/24 192.168.1.1; serve dns; nameserver dns 203.0.113.1
router home 198.51.100.21/24 wifi 172.21.0.1/24
router cafe 198.51.100.22/24 air 172.20.0.1/24; plug lap eth0 wifi 172.21.0.7/24 172.21.0.1
offer() { bg $1 dnsmasq -d -C /dev/null -p0 -i ${4:-lan} --no-ping --dhcp-authoritative --dhcp-leasefile=$W/$1.leases --dhcp-range=$2,$2 --dhcp-option=6,$3
  await 10 grep -q 'IP range' $1.out || die dnsmasq; }
offer gw 192.168.1.77 "$(control && echo 192.168.1.1 || echo 192.168.1.9)" eth1; offer cafe 172.20.0.7 172.20.0.1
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
visit wire 0; found gw 198.51.100.10:41820; enrol lap clinic; sign route add gw 192.168.1.0/24; sleep 5; echo "at the clinic: $(grep -o '"name_servers[^]]*]' lap/fence)"
visit air 0; await 40 answers lap 192.168.1.9 dns || die "no tunnel at the cafe"; await 20 bash -c '! grep -q name_servers lap/fence' || die "still known"
echo nameserver 192.168.1.9 >resolv.conf; sleep 20; tap cafe lan patient-db
for i in 1 2 3; do x lap timeout 2 getent ahostsv4 patient-db.clinic.example; done | head -1; warnings lap
(($(clear cafe))) && fault "20 s later the cafe saw $(clear cafe) queries in the clear ($(head -1 cafe.tap)), and the clinic's resolver got $(grep -c patient-db dns.asked)"
grep -q patient-db dns.asked || die "nobody was asked"; fine "the clinic's resolver was asked through the tunnel"
