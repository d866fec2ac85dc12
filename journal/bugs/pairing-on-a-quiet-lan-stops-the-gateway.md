# Pairing on a quiet LAN stopped the gateway

- **Found by** an independent tester (a model) of standby gateways.
- **How it showed.** A gateway with two LANs got a standby with a shared address on the idle one. It took itself for moved, and both LANs stopped.
- **Cause.** The fix for a guest that passed for home counted only LANs with a shared address, even if no machine had ever answered there.
- **Fix.** If those LANs have no landmarks, the others count.
- **Cost.** Such a pair can again take a guest that moves with it for a landmark.
- **Test.** `TestAMemberWhoseSharedLANIsQuietGoesByItsOtherLAN` in `internal/device/gateway/pair`.
