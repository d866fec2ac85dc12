"""Promise: a site is `dark` after 100 s, and a webhook says so. Only a lying member is said to be able to hide that.

Five of a clinic's twelve computers share another LAN, as at a course. The clinic's uplink fails. It never shows as `dark`: only as
`degraded: gw-c is not answering`, as if its computers carried on, with a full lease left. No site-dark event comes, so nobody carries
files, and its leases end. The vouchers still show a whole lease while the clinic's server refuses its own computers.

Cause: recognisesSite (core/fleet/standin.go) takes any LAN with more than four of a site's computers for the site, even when the
site's gateway and most of its computers were heard at another one until that moment.
CONTROL=1 has four laptops away."""
from lib import *


def story():
    gw = found('--lease', '60s'); b, c = vouchers('b', 'c'); vouchers('d'); server = member('records', 'c').serve(443); pcs = [member(f'pc{i}', 'c') for i in range(6)]
    [member(f'away{i}', 'hotel', network='c') for i in range(4 if CONTROL else 5)]; level(); gw.spawn('watch', '--json', log='events'); sleep(15)
    need(pcs[0].reaches(server.addr, 443), 'no connection'); dark('c'); sleep(115)
    site = next(s for s in gw.status()['sites'] if s['network'] == 'c'); alarm = 'site-dark' in open('gw-a.events').read()
    need(server.status()['lease'] == 'lapsed' and not pcs[0].reaches(server.addr, 443), 'the clinic did not lapse')
    return site['health'] not in ('dark', 'lapsed') or not alarm, f'the clinic has been cut off for 115 s and has lapsed; gw-a says "{site["health"]}: {site.get("why")}", with {site["lease_left"]:.0f} s left, and raised {"an" if alarm else "no"} alarm'


run(story)
