#!/usr/bin/env python3
"""ga routes the office LAN, and gb, on that LAN, routes imaging. An untimed rule lets an office PC call the scanner. While gb's daemon is stopped (`guard --watch` runs) the rule
does not hold, and sessions hang until it is back. Cause: these rules are only in Behind.Timed, which the lasting table and the watcher lack. In the control gb routes both LANs, on the same wires."""
from lib import *
def story():
    hub, = hubs(1); office, imaging = Site('192.168.1'), Switch('192.168.10')
    ga, gb = admit('clinic', Device('ga', office, 2, True), Device('gb', office, 3, True).plug(imaging, 2, 'eth1'))
    sc = Host('sc', imaging, 50); sc.sh('ip route add default via 192.168.10.2'); pc = Host('pc', office, 9); pc.sh('ip route add 192.168.10.0/24 via 192.168.1.3')
    change('route', 'add', 'gb' if CONTROL else 'ga', '192.168.1.0/24'); change('route', 'add', 'gb', '192.168.10.0/24'); change('rules', 'add', 'clinic', '192.168.1.9 -> 192.168.10.50 tcp/104'); level(ga, gb)
    if os.environ.get('WATCH') != '0': gb.spawn('watch', 'guard', '--watch')
    sleep(3); need(until(lambda: pc.reaches(sc.ip), 15), 'the rule does not work'); c = need(pc.dial(sc.ip), 'no connection'); ended = []
    def talk():
        while (got := talks(c, 60)) == 'ok': last[0] = now(); sleep(.1)
        ended.append(got)
    last = [0]; bg(talk); sleep(1); gb.kill(signal.SIGTERM); sleep(1); holds = pc.reaches(sc.ip); say('stopped', ended); gb.start().arrive(); t = now(); until(lambda: ended or last[0] > t + 1, 20)
    return ended or not holds, f'with no daemon the rule holds: {holds}; the open session after the restart: {ended or "ok"}'
run(story)
