# A LAN behind a server on two LANs lapsed

- **Found by** an independent tester (a model) of the reach of removals.
- **How it showed.** An imaging LAN lost its uplink. Its devices heard removals through a server that was also on the office LAN, yet all lapsed.
- **Cause.** Requests went only to gateways, borders and lower keys.
- **Fix.** A device whose relays fail asks its linked neighbours in turn. It remembers the one that brought grants, and passes others' requests to it.
- **Tried first.** Asking vouchers among those neighbours too. A large lapsed site then asked its gateway 54 times a second.
- **Cost.** One more request on the LAN for each failed try, and those that it causes.
- **Test.** `TestALANRenewsThroughAServerThatIsOnTwo` in `internal/core/lease`.
