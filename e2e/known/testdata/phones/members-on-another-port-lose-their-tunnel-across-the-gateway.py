#!/usr/bin/env python3
"""A dark clinic must keep its tunnels.

What happens: two members with `--listen :41900` are on the two routed LANs of one gateway. Their tunnel is relayed by a hub on the internet, and dies with the uplink.
At 9ee9c0cb it is direct, and goes on. The control uses the default port.

Cause: linuxfw/inward_linux.go `inward` exempts members' tunnels only on port 41820."""
from lib import *
def story():
    hub, = hubs(1); office, imaging = Site('192.168.1'), Switch('192.168.10'); flags = [] if CONTROL else ['--listen', ':41900']
    gw = Device('gw', office, 2, True).plug(imaging, 2, 'eth1'); a, b = Device('a', office, 9, flags=flags), Device('b', imaging, 9, flags=flags)
    b.sh('ip route add default via 192.168.10.2'); a.sh('ip route add 192.168.10.0/24 via 192.168.1.2'); sh('ip route add 192.168.10.0/24 via 192.168.1.2', office.ns)
    admit('clinic', gw, a, b); change('route', 'add', 'gw', '192.168.10.0/24', '192.168.1.0/24'); level(a, b, gw); sleep(3); f = Flow(a, b.addr); need(f.works(20), 'no tunnel'); sleep(10)
    say(a.q('ping', 'b', '-c', '1', must=False).stdout.strip()); office.uplink(False); t = now(); sleep(40)
    return f.silence(t) > 30, f'in 40 s with no uplink, the tunnel was silent for {f.silence(t)} s'
run(story)
