#!/usr/bin/env python3
"""ga routes the office LAN, and gb, on that LAN, routes imaging. gb has a third LAN that is a bridge of veths, with no NAT. A keyless machine there is kept out of imaging,
but opens every port of an office machine. In the control gb routes the office too.

Cause: linuxfw: `inward` leaves guestMark for `onlyLentGuests`, and for a proved LAN the live table then overwrites that with passMark."""
from lib import *
def story():
    hubs(1); office, imaging = Site('192.168.1'), Switch('192.168.10'); ga, gb = Device('ga', office, 2, True), Device('gb', office, 3, True).plug(imaging, 2, 'eth1'); pc, st = Host('pc', office, 9), Host('stranger')
    gb.sh('ip link add br1 type bridge; ip link set br1 up; ip addr add 192.168.30.1/24 dev br1; ip link add v1 type veth peer name eth0 netns n-stranger; ip link set v1 master br1 up')
    st.sh('ip link set eth0 up; ip addr add 192.168.30.9/24 dev eth0; ip route add default via 192.168.30.1'); pc.sh('ip route add 192.168.30.0/24 via 192.168.1.3')
    admit('clinic', ga, gb); need(until(lambda: st.reaches(pc.ip), 10), 'gb does not forward')
    change('route', 'add', 'gb' if CONTROL else 'ga', '192.168.1.0/24'); change('route', 'add', 'gb', '192.168.10.0/24'); level(gb); sleep(6); need(gb.reaches(pc.ip), 'no proof')
    got = [p for p in (104, 23) if st.reaches(pc.ip, p)]; return got, f"the stranger talks to the office machine's ports {got}"
run(story)
