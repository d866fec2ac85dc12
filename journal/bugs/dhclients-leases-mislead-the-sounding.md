# dhclient's leases mislead the sounding of a resolver

**Found by** an independent tester (a model) of [the last fix to it](homes-resolver-becomes-the-clinics-between-leases.md).

**How it shows.** A laptop once had a clinic's lease. At a café its user names that clinic's resolver by hand, and is asking it in the clear. That fix brought this back. And on a first visit to a home, with a hook that takes seconds, the home's DNS goes to the clinic's resolver and stays there.

**Cause.** A resolver that any old lease names is never sounded. One that is sounded before dhclient has recorded its lease is saved as the clinic's, and nothing overrules that.

**Fix.** Old leases no longer count. A resolver that has answered through the tunnel is the clinic's, except while a current lease names it. The answer is kept apart from a proved link, which no far lease overrules.
A lease suspends the answer and does not cancel it, or the next LAN would be asked in the clear until the resolver had answered again.

**Cost.** While no lease is current, as during a slow hook or with Wi-Fi down beside a spare uplink, a home's queries go through the tunnel to the clinic's resolver with its modem's address. That ends with the lease.
A LAN that offers that very address gets the queries of a machine that has never been at the clinic.

**Tests.** `TestOnlyACurrentLeaseTakesAResolverFromTheClinic` and `TestAServerThatHasAnsweredThroughTheTunnelIsOpenOnlyWhileACurrentLeaseNamesIt`. Both cases were also run with the real dhclient.
