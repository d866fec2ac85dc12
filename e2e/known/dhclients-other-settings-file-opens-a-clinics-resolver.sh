#!/bin/bash
# A laptop under dhclient, at a cafe whose DHCP names only its router. To use the clinic's resolver,
# the user adds "supersede domain-name-servers" to the file that dhclient is given by -cf. No DHCP server ever offers it, so its queries must stay in the tunnel.
# Control: the user names it in resolv.conf instead.
. "$(dirname "$(realpath "$0")")/lib.sh"
mount -t tmpfs none /var/lib/dhcp || die "no dhclient"
box gw lap dns; plug gw eth0 inet 198.51.100.10/24 198.51.100.1; switch wire; plug gw eth1 wire 192.168.1.1/24; forwards gw
plug dns eth0 wire 192.168.1.9/24 192.168.1.1; serve dns; nameserver dns 203.0.113.1
router cafe 198.51.100.22/24 air 172.20.0.1/24; plug lap eth0 air 172.20.0.7/24 172.20.0.1
bg cafe dnsmasq -d -C /dev/null -p0 -i lan --no-ping --dhcp-authoritative --dhcp-leasefile=$W/leases --dhcp-range=172.20.0.7,172.20.0.7 --dhcp-option=6,172.20.0.1
await 10 grep -q 'IP range' cafe.out || die dnsmasq
cat >script <<END
#!/bin/bash
case \$reason in BOUND|REBOOT) [ -e $W/keep ] || printf 'nameserver %s\n' \$new_domain_name_servers >$W/resolv.conf;; esac; exit 0
END
chmod +x script
renew() { echo "$1" >dhclient.conf; rm -f dhclient.pid
  x lap timeout 40 dhclient -1 -cf $W/dhclient.conf -sf $W/script -pf $W/dhclient.pid eth0 && await 5 test -s dhclient.pid && kill "$(cat dhclient.pid)" || die dhclient; }
ask() { : >cafe.tap; : >dns.asked; for _ in 1 2 3; do x lap timeout 2 getent ahostsv4 patient-db.clinic.example; done >/dev/null; }
renew ""; found gw 198.51.100.10:41820; enrol lap clinic; sign route add gw 192.168.1.0/24; await 25 answers lap 192.168.1.9 dns || die "no tunnel"; tap cafe lan patient-db
if control; then echo nameserver 192.168.1.9 >resolv.conf; await 20 grep -q name_servers lap/fence || die "never sounded"; fi
if control; then : >keep; renew ""; else renew "supersede domain-name-servers 192.168.1.9;"; fi
sleep 12; ask; warnings lap
(($(clear cafe))) && fault "the cafe saw $(clear cafe) queries in the clear ($(head -1 cafe.tap)), and the clinic's resolver got $(grep -c patient-db dns.asked)"
grep -q patient-db dns.asked || die "nobody was asked"; fine "asked through the tunnel"
