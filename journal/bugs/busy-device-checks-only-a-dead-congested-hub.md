# A busy device checks only a congested hub that has died

- **Found by** an independent tester (a model), in the network simulator.
- **How it showed.** A busy device missed its bound of 6.56 s for a removal, and waited for its idle check.
- **Cause.** A busy device checks its first source every 0.6 s. It does not give up a hub that has said that it is congested, so for some seconds after that hub dies it checks no other.
- **Still open.** [A fix](../../experiments/thin-hubs/check-the-next-hub.patch) has it check its next source too, and mends the test below. But it changes the packets of [seed 707443](../thin-hubs.md#a-seed-that-passes-by-luck), which then misses `recovery`, so it has not shipped.
- **Test.** `TestKnownIssueABusyDeviceChecksOnlyACongestedHubThatHasDied` in `internal/network/overlay`.
