"""The promise: with --wait, a removal that is in force or accepted exits 0, and signing commands can be run again.
What happens: an admin runs `approve REPORT --wait`, which ends with 3 while others must sign. They do, and the device is removed.
The same command then exits 1. With the id of the removal it exits 0.
The cause, by reading: a report's id is looked up only among the open reports. With CONTROL=1 the second command names the removal."""
from lib import *
def story():
    hub = found(admins=3); enrol(hub, (Device('stolen'), 'hq'), start=False); hub.q('report', 'stolen'); report = need(until(hub.reports, 10), 'no report')[0]['id']
    p = tell(hub, 1, 'approve', report, '--wait', '2s', '--json'); need(p.returncode == 3, 'it did not wait'); id = json.loads(p.stdout)['changes'][0]['id']
    sign(hub, 2, 'approve', id); need(gone(hub, 'stolen'), 'it was not removed')
    p = tell(hub, 1, 'approve', id if CONTROL else report, '--wait', '2s', '--json')
    return p.returncode != 0, f'the device is removed, and the repeated command exited {p.returncode}'
run(story)
