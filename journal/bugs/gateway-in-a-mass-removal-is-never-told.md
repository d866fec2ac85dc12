# A gateway in a mass removal was never told

- **Found by** an independent tester (a model) of cut-off.
- **How it showed.** A gateway was removed with 300 devices while its uplink was down. It then called the hubs, never learnt of its removal, and went on serving the removed devices.
- **Cause.** A hub answers a removed key only if it was a gateway, and asked the roster. That remembers the places of the last 256 removed devices.
- **Fix.** At each logged removal, a device notes which of its own peers were gateways.
- **Wrong guess.** That the notice had outgrown a direct message.
- **Second fix.** The note did not outlast a restart, and a list of over about 1,000 keys does outgrow a message. A hub whose roster has forgotten a caller's place now reads the log to see whether it was ever a gateway. A long notice goes in parts, 27 kB for each call.
- **Third fix.** Another tester (a model) showed that a hub which had passed the removal by a checkpoint sent no notice. It had noted no order, and looked only in the newest entries. That reading of the log now also finds the entry.
- **Cost.** One pass over the peers for each logged removal. One reading of the log after each start, if such a device calls.
- **Tests.** `TestAGatewayIsToldThoughTheRosterHasForgottenItsPlace` and `TestALongNoticeArrivesInParts` in `internal/network/transport`, and those of `internal/core/replica/notice_test.go`.
