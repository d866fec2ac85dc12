#!/usr/bin/env python3
"""A server has only IPv6. A neighbour on its LAN has both families, and reaches the hub, which has only IPv4. There is no fault.
The server renews through that neighbour at first, then stops, and lapses. MODE words: voucher, plain (no endpoint), nat. CONTROL=1 gives the hub IPv6."""
import sys; sys.dont_write_bytecode = True
from lib import *
M = os.environ.get('MODE', '')
def story():
    s = Site('nat' if 'nat' in M else 'public', '46'); table(s.ns, 'wall', 'forward', 'meta nfproto ipv4 iifname wan ct state != { established, related } drop')
    (h,), gs = found([Site('public', '46' if CONTROL else '4')], [s, Site()] if 'voucher' in M else [], lease=40); gw, = gs[:1] or admit(h, [Device('gw', s)])
    server = Device('server').plug(s, '6'); server.join(*([] if 'plain' in M else server.endpoints())); admit(h, [server]); level()
    for t in 60, 65, 35: sleep(t); say(server.status()['lease_left'], server.links(), gw.status()['lease_left'], gw.links(), server.key < gw.key)
    lapses = [round(t - T0) for t, e in server.events if e == 'lapsed' and t > T0 + 20]; return lapses, f'the server lapsed at {lapses} s'
run(story)
