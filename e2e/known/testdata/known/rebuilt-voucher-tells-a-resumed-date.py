#!/usr/bin/env python3
"""As known/access-that-ends-in-a-power-cut-stays-open.py, but one of the three vouchers has its database deleted after the power cut, to be rebuilt from its peers.
With no lease record it trusts its resumed clock, the others then "agree" with it, and the archive lets the expired locum in.
CONTROL=1: the database is kept."""
import sys; sys.dont_write_bytecode = True
from lib import *
def story():
    vouchers = hubs(3); east = Site("192.168.1"); archive, locum = admit("east", Device("archive", east, 10), Device("locum", east, 11))
    change("edit", "locum", "--expires", "70s"); end = now() + 70; level(*vouchers, archive, locum)
    need(until(lambda: locum.reaches(archive.addr), 10), "no tunnel to begin with"); sleep(2)
    for d in *vouchers, archive, locum: d.kill()
    cut = now(); sleep(end + 5 - now()); off = now() - cut
    if not CONTROL: sh(f"rm {vouchers[2].dir}/state.db*")
    for d in vouchers: boot(d, machine(battery=False, clock=-off))
    for d in archive, locum: boot(d, machine(battery=False))
    f = Flow(locum, archive.addr); sleep(35); need(vouchers[2].leased() and archive.leased(), "the mesh did not return"); late = [round(t - end) for t, _ in list(f.got.values())]
    return late, f"the archive took {len(late)} datagrams from the locum after her access had ended" + (f", from {min(late)} to {max(late)} s after" if late else "")
run(story)
