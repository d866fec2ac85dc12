# A clinic's resolver was asked in the clear

**Found by** an independent check (a model) of an earlier release. It had been made a limit.

**How it showed.** A laptop that kept its clinic's resolver showed its queries to a hotel, which could answer them.

**Cause.** DNS to any of the machine's resolvers is open, since a home's modem and a clinic's server look alike in `resolv.conf`.

**Fix.** A resolver that the machine has had on a proved link, and has named ever since, is the clinic's. When it is far away, it is reached by the
tunnel or not at all.

**Cost.** Such a laptop has no DNS while its tunnel is down.

**Test.** `TestALaptopThatKeepsItsClinicsResolverAsksItThroughTheMesh`.

**Tried, or left.** It stays open for a machine that has never been on the clinic's LAN, where `status` warns, and on a LAN with the same numbers.
Asking through the tunnel whether a server is there would take a home's DNS to any clinic whose router has the modem's address, and leave it none at
boot.

**Second fix.** The daemon now does ask through the tunnel, but only about a resolver that no DHCP lease names, which spares the home. One that answers is the clinic's from then on.
A modem that is named by hand, and has the address of a clinic's name server, is taken for that server. `TestAClinicsResolverIsAskedThroughTheMeshByAMachineThatWasNeverThere` shows it.
Holding every such resolver back for 2 s while it is asked failed the test of random hosts, whose DNS stopped when a subnet was routed. Only a newly named one is held back now.
Left open: the time until it first answers, and a LAN with the same numbers, whose resolver nothing tells from the clinic's.

**Third fix.** One thing does tell them apart: a lease that offers other resolvers and not this one. It was then named by hand, and stays the clinic's on a LAN with the same numbers. A member that is so named stays the mesh's on a LAN within the range.
Such a machine has no DNS on its clinic's LAN until that is proved. `TestAResolverThatIsNamedByHandStaysTheClinicsOnALANWithItsNumbers` shows it.
Closing every far resolver that no lease names, before it has ever answered, was rejected: another VPN's resolver looks the same, and the machine would have no DNS to find its hubs by.

**Last fix.** What was left open is closed, and [the guess is gone](../no-guesses.md), with the tests that showed it.
