"""Promise: `receipts` lists the sites that may not have the order, also during an upgrade.

Clinic c's gateway was once replaced, is in place, and still runs 9ee9c0cb. It and two computers on its LAN sign. One computer is off.
An upgraded voucher lists c under "silent sites", so the runbook has the admins text it. It errs on the safe side.

Cause: Node.Away (core/fleet/spares.go) takes no answer to kindWhere for "on the bench", and 9ee9c0cb never answers.
CONTROL=1 upgrades that gateway. $QMESH_9EE9C0CB names the seventh release."""
from lib import *


def story():
    old = os.environ['QMESH_9EE9C0CB']
    gw = found(); b, c = vouchers('b', 'c'); vouchers('d'); pcs = [member(f'pc{i}', 'c') for i in range(3)]; member('laptop', 'a'); level()
    c.down(); heir = Host('heir', 'c', None if CONTROL else old).join(name='gw-c'); change('add', heir.request, '--replace', 'gw-c'); heir.up().leased(); sleep(15); pcs[0].down()
    change('remove', 'laptop', '--reason', 'stolen'); sleep(2); r = gw.json('receipts', 'laptop'); need(r['missing'] == ['pc0'], f'missing: {r["missing"]}')
    return r['unheard'], f'signed: {r["signed"]}; silent sites: {r["unheard"]}'


run(story)
