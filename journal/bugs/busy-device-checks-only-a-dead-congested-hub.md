# A busy device checks only a congested hub that has died

- **Found by** an independent tester (a model), in the network simulator.
- **How it showed.** A busy device missed its bound of 6.56 s for a removal, and waited for its idle check.
- **Cause.** A busy device checks its first source every 0.6 s. It does not give up a hub that has said that it is congested, so for some seconds after that hub dies it checks no other.
- **Fix.** It checks its next source too while the first is overdue, and gives a congested hub up after 10 s. The fix had waited for [seed 707443](../one-queue.md), whose packets it changes.
- **Test.** `TestABusyDeviceChecksItsNextHubWhileACongestedOneIsMute` in `internal/network/overlay`.
