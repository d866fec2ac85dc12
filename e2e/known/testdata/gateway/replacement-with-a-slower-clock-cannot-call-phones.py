#!/usr/bin/env python3
"""A gateway's clock is an hour fast. It dies, and is replaced by the runbook, with `phone restore`. Its phones take the replacement's calls for replays. CONTROL=1 leaves the clock right.
The one daemon gets the error through its own vDSO page. Needs x86-64."""
import sys; sys.dont_write_bytecode = True
from lib import *
def clock_error(process, seconds):
    process.send_signal(signal.SIGSTOP); sleep(.05); page = lambda pid: next(int(l.split('-')[0], 16) for l in open(f'/proc/{pid}/maps') if '[vdso]' in l)
    start, entry = page(process.pid), ctypes.cast(ctypes.CDLL('linux-vdso.so.1')['__vdso_clock_gettime'], ctypes.c_void_p).value - page('self')
    with open(f'/proc/{process.pid}/mem', 'r+b', buffering=0) as m:
        m.seek(start); m.write(bytes.fromhex('b8e40000000f0585ff7507488106') + struct.pack('<i', seconds) + b'\xc3'); m.seek(start + entry); m.write(b'\xe9' + struct.pack('<i', -entry - 5))
    process.send_signal(signal.SIGCONT)
def story():
    hubs(2); east, cell = Site('192.168.1'), Site('172.20.0'); gw, laptop = admit('east', Device('gw', east, 2, True), Device('laptop', east, 20)); clock_error(gw.proc, 0 if CONTROL else 3600)
    idle, busy = phone('idle', gw, east, 60), phone('busy', gw, east, 61); need(until(lambda: laptop.reaches(idle.addr) and busy.reaches(laptop.addr), 40), 'the phones never worked'); gw.q('phone', 'backup', 'east.gateway'); sleep(12)
    gw.power(False); new = Device('gw2', east, 2, True).join(); new.q('phone', 'restore', 'east.gateway'); change('add', new.start().request, '--replace', 'gw'); sh('ip neigh flush all', east.ns); new.arrive(); [h.sh('ip neigh flush all') for h in (idle, busy, laptop)]
    reached = Flow(laptop, idle.addr).works(60); f = Flow(busy, laptop.addr); need(f.works(40), 'the busy phone did not return'); busy.move(cell, 61); sleep(1); roamed = f.works(60)
    return not (reached and roamed), f"the idle phone {'answers' if reached else 'is out of reach for 60 s'}; the busy one {'works' if roamed else 'is dead 60 s'} after it left the Wi-Fi"
run(story)
