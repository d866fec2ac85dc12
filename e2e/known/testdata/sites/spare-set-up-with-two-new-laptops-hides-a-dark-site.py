"""Head office sets up a clinic's second gateway and two new laptops for it, on one bench beside its own voucher. The clinic, with six computers,
goes dark and lapses. It never shows as dark. Cause: noteArrival (core/fleet/spares.go) takes any two of the site's computers for the site, for good.
CONTROL=1 has one laptop on the bench."""
from netlib import *
def story():
    gw = found('--lease', '60s'); b, c = vouchers('b', 'c'); vouchers('d'); pcs = [member(f'pc{i}', 'c') for i in range(5)]
    [member(f'new{i}', 'a', network='c') for i in range(1 if CONTROL else 2)]
    member('gw-c2', 'a', hub=True, network='c'); change('voucher', 'add', 'gw-c2'); level(); gw.spawn('watch', '--json', log='events'); sleep(10); dark('c'); sleep(112)
    site = next(s for s in gw.status()['sites'] if s['network'] == 'c'); alarm = 'site-dark' in open('gw-a.events').read()
    need(pcs[0].status()['lease'] == 'lapsed', 'the clinic did not lapse')
    return site['health'] not in ('dark', 'lapsed') or not alarm, f'the clinic has lapsed; gw-a says "{site["health"]}: {site.get("why")}", with {site["lease_left"]:.0f} s left; alarm: {alarm}'
run(story)
