#!/usr/bin/env python3
"""At an admin's computer that awaits admission, 'reject --wait' exits 3 for good in a mesh with several vouchers, though all vouchers have heard.
Cause: Daemon.Confirm (daemon/confirm.go) needs Q vouchers, and Replica.Alike counts only linked ones. A non-member links to at most two hubs, here one (choice.takeUsualSources).
CONTROL=1 admits the computer first."""
import sys; sys.dont_write_bytecode = True
from lib import *
mesh(3); more = ['g2', 'g3', 'g4', 'g5']
for d in more: r = join(d); up(d); change('add', r, '--network', 'hq')
leased(*more); change('voucher', 'add', *more)
r = join('pc'); up('pc')
if CONTROL: change('add', r, '--network', 'hq'); leased('pc')
id = need(until(lambda: (r := sign(1, 'edit', 'g2', '--tag', 'typo', at='pc', check=False)).returncode == 0 and r.id), 'could not sign at pc')
need(until(lambda: all(pending(d) for d in ['gw'] + more)), 'the proposal did not spread')
r = sign(1, 'reject', id, '--wait', '25s', at='pc', check=False, show=True)
need(not any(pending(d) for d in ['gw'] + more), 'the rejection did not spread')
say('links of pc:', [l['device'] for l in status('pc')['links']])
verdict(r.returncode != 0, f'every voucher has dropped the change, and reject --wait 25s exited {r.returncode}')
