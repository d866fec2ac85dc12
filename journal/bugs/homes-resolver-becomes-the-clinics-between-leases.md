# A home's resolver became the clinic's between leases

**Found by** an independent tester (a model) of the last fixes to the host's guards.

**How it showed.** A home's DHCP named a modem with the address of a clinic's resolver. After a slow dhclient hook, or a loss of carrier beside a spare uplink, the home's DNS went to the clinic's resolver and stayed there.

**Cause.** The [fix for old leases](dhclients-old-lease-opens-a-clinics-resolver.md) also narrowed which servers are spared a sounding. While no lease was current the modem's address was asked through the tunnel, and the answer was saved.

**Fix.** A server that any lease names is not sounded. Only current leases decide which servers were named by hand. By reading, a first visit with a slow hook still has the gap, as no lease names the modem yet. That was not run.

**Cost.** A clinic's resolver that an old lease names is known as the clinic's only once it has been on a proved link.

**Replaced.** That brought an older leak back. [The next fix](dhclients-leases-mislead-the-sounding.md) sounds such a server again, lets the lease overrule the answer, and has the tests.
