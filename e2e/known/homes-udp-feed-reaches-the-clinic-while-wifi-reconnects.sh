#!/bin/bash
# guards.md: a clashing LAN's UDP answers "are dropped on that LAN, through reconnections". A home's machine subscribes to a feed on a laptop
# that also has a spare uplink, such as a mobile modem. Its Wi-Fi drops, and comes back. Control: it has no spare uplink.
. "$(dirname "$(realpath "$0")")/lib.sh"
box gw lap pbx tv; plug gw eth0 inet 198.51.100.10/24 198.51.100.1; switch wire; plug gw eth1 wire 192.168.1.1/24; forwards gw
plug pbx eth0 wire 192.168.1.50/24 192.168.1.1; serve pbx; router home 198.51.100.21/24 wifi 192.168.1.1/24; router cafe 198.51.100.22/24 other 172.20.0.1/24
plug lap eth0 wifi 192.168.1.77/24 192.168.1.1; plug tv eth0 wifi 192.168.1.50/24 192.168.1.1
control || { plug lap wwan other 172.20.0.7/24; x lap ip route add default via 172.20.0.1 metric 700; }
found gw 198.51.100.10:41820; enrol lap clinic; sign route add gw 192.168.1.0/24; await 25 answers lap 192.168.1.50 pbx || die "no PBX"
clashes() { warnings lap | grep -q 'has not proved itself'; }; await 20 clashes || die "no clash"; tap pbx eth0 FOR-THE-TV
bg lap python3 -uc "
import socket as S, time
s = S.socket(2, 2); s.bind(('', 5004)); open('bound', 'w'); a = s.recvfrom(99)[1]; print('subscribed')
while True:
  try: s.sendto(b'FOR-THE-TV', a)
  except OSError: pass
  time.sleep(.2)"
await 10 test -e bound || die "no feed"
x tv python3 -c "
import socket as S
s = S.socket(2, 2); s.bind(('', 5004)); s.sendto(b'subscribe', ('192.168.1.77', 5004))"; await 10 grep -q subscribed lap.out || die "no subscription"
sleep 2; [ -s pbx.tap ] && fault "the clinic's machine got the feed even before the trigger"
x net ip link set lap-eth0 down; x lap ip addr flush dev eth0; control || await 25 answers lap 192.168.1.50 pbx || die "no tunnel by the spare uplink"
await 5 test -s pbx.tap; move lap eth0 wifi 192.168.1.77/24 192.168.1.1
await 20 answers lap 192.168.1.50 pbx || die "no tunnel after it reconnected"; sleep 2; n=$(clear pbx); sleep 2
[ -s pbx.tap ] && fault "the clinic's machine got $n datagrams for the home's, and $(($(clear pbx) - n)) more once it was back"; fine "the clinic's machine got nothing"
