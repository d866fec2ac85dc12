# dhclient's leases mislead the sounding of a resolver

**Found by** an independent tester (a model) of [the last fix to it](homes-resolver-becomes-the-clinics-between-leases.md).

**How it shows.** A laptop once had a clinic's lease. At a café its user names that clinic's resolver by hand, and is asking it in the clear. That fix brought this back. And on a first visit to a home, with a hook that takes seconds, the home's DNS goes to the clinic's resolver and stays there.

**Cause.** A resolver that any old lease names is never sounded. One that is sounded before dhclient has recorded its lease is saved as the clinic's, and nothing overrules that.

**Not fixed.** Untried: sound unless a current lease names it, and let a current lease cancel a mere sounding.

**Tests.** `old-lease-keeps-a-clinics-resolver-in-the-clear.sh` and `first-visit-with-a-slow-hook-makes-a-homes-resolver-the-clinics.sh` in `e2e/known`.
