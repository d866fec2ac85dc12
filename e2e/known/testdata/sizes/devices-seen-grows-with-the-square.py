"""Promise: `devices --seen` works among up to 200,000 members.

The members' networks have no gateway of their own, as with roaming laptops, so one hub keeps all their sightings. Five times the members cost that hub about 25 times the processor time.

Cause: Book.Page in device/sightings/book.go sorts and copies the whole book for each page of 250 rows.

CONTROL=1 runs `devices` without --seen."""
from lib import *
def story():
    start(); cost = []
    for first, count in (0, 16000), (16000, 64000):
        enrol(count, 1000, first, quiet=True); sleep(12)
        used = cpu('hub'); p = q('hub', 'devices', *([] if CONTROL else ['--seen']), must=True, limit=150); cost.append((cpu('hub') - used, p.took))
    return cost[1][0] > max(5, 10 * cost[0][0]), 'among 16,000 it cost the hub %.1f s and took %.1f s; ' % cost[0] + 'among 80,000, %.1f s and %.1f s' % cost[1]
run(story)
