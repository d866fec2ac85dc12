# A gateway answered its phones from another address

**Found by** an independent tester (a model) of the tunnels and their connectors.

**How it showed.** A gateway with two addresses and no endpoint answered from the wrong one, and the access point's NAT dropped that.

**Cause.** Only a device with an endpoint answered from the address that was dialled.

**Fix.** A phone is always answered from it.

**Cost.** None.

**Test.** `TestAPhoneIsAnsweredFromTheAddressThatItDialled`.
