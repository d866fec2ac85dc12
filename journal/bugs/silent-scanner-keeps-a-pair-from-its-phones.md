# A scanner that was switched off kept a restarted standby from carrying the phones

- **Found by** an independent tester (a model) of standby gateways.
- **How it showed.** After a power cut the gateway stayed dead, and the routed LAN's only scanner stayed off. The standby took no address, so the phones on their own LAN reached nothing.
- **Cause.** One verdict decided both whether a member may lead and whether its subnets are open. The phones' LAN cannot show that the routed one is home's, so it did not count.
- **Fix.** A member that recognises only its phones' LAN may lead, with its subnets closed. It is not ready, and yields to a partner that is. Counting the phones' LAN for the subnets too was rejected, since one cable can be moved alone.
- **Second fix.** A new tester found that a sound partner asked such a leader for proof, got none, and took itself for moved. The leader now says that it proves nothing.
- **Cost.** None.
- **Test.** `TestAMemberWhoseRoutedLANIsSilentCarriesItsPhonesAndNoSubnet` in `internal/device/gateway/pair`.
