# A DHCP client's own setting was taken for a lease

**Found by** an independent tester (a model) of [the fix for old leases](dhclients-leases-mislead-the-sounding.md), which made it worse.

**How it showed.** A clinic's resolver was named with dhcpcd's `static` or dhclient's `supersede`, and a café saw its queries in the clear.

**Cause.** Both clients record such a server as if DHCP had offered it.

**Fix.** A server that their settings name counts as named by hand. Reading dhcpcd's raw lease would not help dhclient, which keeps none.
That alone left the old protection lost where the settings are in another file. So an answer is final again if DHCP cannot have named that server: the only uplink has a lease, and none has ever named it.
That must hold for a minute. Without the wait, the same tester brought the slow hook's bug back with two LANs that gave one address.

**Cost.** Settings are read only from `/etc/dhcpcd.conf`, `/etc/dhcp/dhclient*.conf` and `/etc/dhclient*.conf`. A client that is started with another file still misleads the guard about a resolver that is not yet known. The guards have since stopped reading these files.

**A further attempt failed.** If the records of these two clients open no server that answers through the tunnel, that script holds. But a home's modem then stays the clinic's for good: the clinic's resolver got 55 of a home's queries, and the home's own was out of reach.
That needs only the usual settings and a shared address such as 192.168.1.1, so it is the worse bug. No reading of the records can serve both: dhclient's lease for an offered server and for a superseded one differ only in their times.
The packaged daemon cannot see the client's command line (`ProtectProc`). What is left is to ask the DHCP server itself, which was not tried.

**Test.** `TestAServerThatTheDHCPClientIsSetToUseIsNamedByHand`, `TestNoLaterLeaseOpensAResolverThatWasPlainlyNamedByHand`, `TestALeaseThatIsRecordedLateTakesItsResolverBack`. Both clients were also run.
