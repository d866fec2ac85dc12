# A DHCP client's own setting was taken for a lease

**Found by** an independent tester (a model) of [the fix for old leases](dhclients-leases-mislead-the-sounding.md), which made it worse.

**How it showed.** A clinic's resolver was named with dhcpcd's `static` or dhclient's `supersede`, and a café saw its queries in the clear.

**Cause.** Both clients record such a server as if DHCP had offered it.

**Fix.** A server that their settings name counts as named by hand. Reading dhcpcd's raw lease would not help dhclient, which keeps none.
That alone left the old protection lost where the settings are in another file. So an answer is final again if DHCP cannot have named that server: the only uplink has a lease, and none has ever named it.
That must hold for a minute. Without the wait, the same tester brought the slow hook's bug back with two LANs that gave one address.

**Cost.** Settings are read only from `/etc/dhcpcd.conf`, `/etc/dhcp/dhclient*.conf` and `/etc/dhclient*.conf`. A client that is started with another file still misleads the guard about a resolver that is not yet known: `e2e/known/dhclients-other-settings-file-opens-a-clinics-resolver.sh`.

**Test.** `TestAServerThatTheDHCPClientIsSetToUseIsNamedByHand`, `TestNoLaterLeaseOpensAResolverThatWasPlainlyNamedByHand`, `TestALeaseThatIsRecordedLateTakesItsResolverBack`. Both clients were also run.
