#!/usr/bin/env python3
"""An admin proposes 'route add new SUBNET', which moves a subnet from a live gateway in one change. While that waits, the new gateway is stolen and removed.
The handover then gets its last approval. A laptop at a home with the same numbers sends records to the clinic's scanner throughout.
Later 260 unrelated phones are removed. The daemon of the laptop is off meanwhile. The subnet must stay closed. CONTROL=1 removes 200."""
import sys; sys.dont_write_bytecode = True
from lib import *
def story():
    hub, = hubs(1); east, home = Site('192.168.1'), Site('192.168.1')
    old, new, other, laptop = admit('east', Device('old', east, 2, True), Device('new', east, 3, True), Device('other', east, 4), Device('laptop', home, 9))
    sc = scanner('scanner', east); Host('stranger', home, 50); change('route', 'add', 'old', '192.168.1.0/24'); level(old, laptop)
    f = Flow(laptop, sc.ip); need(f.works(), 'nothing works at first'); leaked = lambda: sum(at == 'stranger' for _, at in list(f.got.values()))
    def tell(n, *a): p = sign(n, *a, must=False); say(f'admin{n}', *a, '->', p.returncode, ' '.join((p.stderr + p.stdout).split())); return (p.stdout.split() or [''])[-1]
    laptop.kill(signal.SIGTERM); move = tell(1, 'route', 'add', 'new', '192.168.1.0/24')
    before = hub.status()['position']; removal = tell(2, 'remove', 'new')
    for n in 3, 2, 3, 2, 3:  # as the tool prints, to leave the handover for later
        if hub.status()['position'] == before: tell(n, 'approve', removal); sleep(1)
    need(hub.status()['position'] > before, 'the removal did not land'); need(not leaked(), 'an early leak')
    tell(2, 'approve', move); sleep(2)
    for n in 1, 3, 2: tell(n, 'approve', '--all'); sleep(1)
    sleep(3); say(hub.q('log', '--from', 3)); say(laptop.warnings())
    need(not leaked(), "the known leak"); say("the hub warns:", hub.warnings()); names = [f"p{i}" for i in range(200 if CONTROL else 260)]
    open("p.csv", "w").write("name,network,via,request\n" + "".join(f"{n},hubs,hub0,\n" for n in names)); change("add", "--csv", "p.csv")
    open("gone", "w").write("\n".join(names) + "\n"); change("remove", "--from", "gone"); sleep(3); say("before a restart:", leaked())
    laptop.start().arrive(); level(laptop); sleep(4)
    return leaked(), f"a stranger's machine at the laptop's home got {leaked()} datagrams for the scanner in the clear"
run(story)
