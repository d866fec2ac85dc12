#!/usr/bin/env python3
"""A routing fault parts a server with a public address, and a thief's home, from the hub. A clinic's laptop still reaches both the hub and the server.
The thief's laptop is removed, and the server must drop it within 30 s. CONTROL=1: the laptop has a tunnel to the server in use."""
import sys; sys.dont_write_bytecode = True
from lib import *
def story():
    hub, = hubs(1); server = Device('server', Site(), 10); server.join('--endpoint', server.ip + ':41820')
    _, laptop, thief = admit('east', server, Device('laptop', Site('192.168.1'), 11), Device('thief', Site('172.20.0'), 9))
    f = Flow(thief, server.addr); need(f.works(), 'no tunnel to begin with')
    if CONTROL: need(Flow(laptop, server.addr).works(), 'the laptop has no tunnel')
    sleep(5); behind = f'{{ w{server.site.n}, w{thief.site.n} }}'; part = lambda a, b: [f'iifname {a} oifname {b} drop', f'iifname {b} oifname {a} drop']
    table('inet', 'fault', 'forward', *part(behind, f'w{hub.site.n}'), *part(f'w{thief.site.n}', f'w{laptop.site.n}')); sleep(20)
    need(f.works() and laptop.reaches(server.ip), 'the server is out of reach'); change('remove', 'thief'); a = now(); need(until(lambda: laptop.logged('barred'), 10), 'the laptop did not hear')
    heard = until(lambda: server.logged('barred'), 75); took = now() - a; late = sum(t > a + 30 for t, _ in list(f.got.values()))
    return took > 30, f"the server had {'' if heard else 'not '}heard after {took:.0f} s, and took {late} of the thief's datagrams after 30 s"
run(story)
