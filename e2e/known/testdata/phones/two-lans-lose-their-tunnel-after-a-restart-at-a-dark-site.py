#!/usr/bin/env python3
"""A dark clinic must keep its tunnels.

What happens: a gateway that is no voucher routes two LANs, with a member on each, on the default port. Their tunnel is direct. The uplink fails, and the daemons restart.
Both hold leases and reach the gateway, but they never find each other again.
In the control the gateway is a voucher."""
from lib import *
def story():
    hub, = hubs(1); office, imaging = Site('192.168.1'), Switch('192.168.10')
    gw = Device('gw', office, 2, True).plug(imaging, 2, 'eth1'); a, b = Device('a', office, 9), Device('b', imaging, 9)
    b.sh('ip route add default via 192.168.10.2'); sh('ip route add 192.168.10.0/24 via 192.168.1.2', office.ns); a.sh('ip route add 192.168.10.0/24 via 192.168.1.2')
    admit('clinic', gw, a, b); change('route', 'add', 'gw', '192.168.10.0/24', '192.168.1.0/24')
    if CONTROL: change('voucher', 'add', 'gw')
    level(a, gw, b); sleep(5); f = Flow(a, b.addr); need(f.works(20), 'no tunnel'); sleep(15); office.uplink(False); sleep(3); need(f.works(10), 'no tunnel in the dark')
    for d in gw, a, b: d.kill(signal.SIGTERM)
    for d in gw, a, b: d.start()
    sleep(1); back = f.works(90); need(a.reaches(gw.addr) and b.reaches(gw.addr), 'the gateway is out of reach')
    return not back, f'the tunnel is back within 90 s: {bool(back)}'
run(story)
