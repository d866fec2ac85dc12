# A gateway in a mass removal was never told

- **Found by** an independent tester (a model) of cut-off.
- **How it showed.** A gateway was removed with 300 devices while its uplink was down. It then called the hubs, never learnt of its removal, and went on serving the removed devices.
- **Cause.** A hub answers a removed key only if it was a gateway, and asked the roster. That remembers the places of the last 256 removed devices.
- **Fix.** At each logged removal, a device notes which of its own peers were gateways.
- **Wrong guess.** That the notice had outgrown a direct message.
- **Still open.** The note does not outlast a restart, so a gateway is not told if all its hubs have restarted since such a removal. Nor is it among over about 1,000 devices, whose list does outgrow the message.
- **Cost.** One pass over the peers for each logged removal.
- **Test.** `TestAGatewayIsToldThoughTheRosterHasForgottenItsPlace` in `internal/network/transport`.
