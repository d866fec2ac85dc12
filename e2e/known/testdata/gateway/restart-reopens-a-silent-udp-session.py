#!/usr/bin/env python3
"""Only the laptop may call the server. It sends one datagram. Both daemons are then killed, stay off for 200 s, and start again. The server sends to the laptop's port. CONTROL=1 leaves them running. IDLE=1 waits first, and restarts at once. It takes 4 minutes."""
import sys; sys.dont_write_bytecode = True
from lib import *
def story():
    hubs(1); s = Site('192.168.1'); a, b = admit('east', Device('laptop', s, 9), Device('server', s, 10)); change('rules', 'add', 'east', 'device:laptop -> device:server udp'); level(a, b)
    c, v = a.socket(socket.SOCK_DGRAM), b.socket(socket.SOCK_DGRAM); c.bind(('', 5001)); v.bind(('', 5000)); v.settimeout(10); c.settimeout(1); c.sendto(b'x', (b.addr, 5000)); v.recv(9); sleep(3)
    idle = os.environ.get('IDLE')
    if idle: sleep(230)
    CONTROL or (a.kill(), b.kill()); idle or sleep(200); CONTROL or (a.start().arrive(), b.start().arrive()); need(Flow(a, b.addr).works(), 'no tunnel'); n = 0
    for _ in range(5):
        try: v.sendto(b'y', (a.addr, 5001)); c.recv(9); n += 1
        except OSError: pass
    return n, f'{n} of 5 datagrams that no rule allows reached the laptop'
run(story)
