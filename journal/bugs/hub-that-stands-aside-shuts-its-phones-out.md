# A hub that stood aside shut its own phones out

**Found by** an independent tester (a model) of gateways and phones.

**How it showed.** After a drill, phones on mobile data reached nothing.

**Cause.** A hub never relayed its own pair's phones, even while it did not carry them.

**Fix.** It relays them to its partner as it does any others.

**Cost.** None.

**Test.** `TestAHubThatStandsAsideRelaysItsPairsPhones` in `internal/device/gateway/roam`.
