# An invitation named no hub with IPv6

- **Found by** an independent tester (a model) of links.
- **How it showed.** One of five hubs had IPv6, and the invitation named the other four. A new device with only IPv6 was added, and never heard of it.
- **Cause.** The invitation's hubs were chosen with regard to TCP alone.
- **Fix.** It now leads with a hub for each of TCP, IPv6 and IPv4. A hub that gives a name is judged by its own addresses.
- **Cost.** None.
- **Test.** `TestAnInvitationNamesTheOnlyVoucherOnEachWay` in `internal/network/directory`.
