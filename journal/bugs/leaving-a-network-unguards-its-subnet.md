# Leaving a network unguarded its subnet

- **Found by** an independent tester (a model) of the data path.
- **How it showed.** After `edit --leave`, a laptop's records went unencrypted to a home's machine with the scanner's address.
- **Cause.** A device forgot every remembered subnet when it left any network, so that a move would not cost it its new LAN.
- **Fix.** It forgets none, and follows one that is widened. The owner can release a former subnet on one link with `local subnet`.
- **Cost.** A device that moves to a clinic with the same numbers and no route needs that command, which `status` prints.
- **Test.** `TestASubnetStaysClaimedWhenItsNetworkOrRuleGoes` in `internal/core/policy`.
