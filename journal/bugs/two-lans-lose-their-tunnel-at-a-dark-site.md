# Members on a gateway's two LANs do not find each other again at a dark site

**Found by** a tester (a model), with real daemons.

**How it showed.** A gateway that is no voucher routes two LANs, with a member on each. The uplink fails, and the three daemons restart. Both members hold leases and reach the gateway, but have no tunnel to each other after 90 s. With a gateway that is a voucher, they do.

**Cause.** Not traced. Probably only a voucher passes on the members' addresses, and neither hears the other's announcements across the router.

**Fix.** None yet.

**Cost.** None.

**Test.** `e2e/known/testdata/phones/two-lans-lose-their-tunnel-after-a-restart-at-a-dark-site.py` passes while the bug shows.
