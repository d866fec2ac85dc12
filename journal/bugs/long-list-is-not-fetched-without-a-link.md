# A long list was not fetched without a link

**Found by** an independent tester (a model) of cut-off. A server whose sources were all removed served them for 59 s. With the hubs down, such an order took 1.4 s for each tunnel.

**Cause.** An abridged order from a member with no link was dropped.

**Fix.** The device links to that member: at once if it has no link off site, and otherwise once its links have had 5 to 6 s. The server then heard in 1.6 s, and a chain of 30 in 18 s.

**Cost.** Such a link stays for 5 minutes.

**Tests.** `TestALongListIsFetchedFromAMemberWithNoLink`.
