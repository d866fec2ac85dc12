# A UDP flow to a routed machine's name died after its gateway's restart

**Found by** an independent tester (a model) of upgrades and restores in a clinic.

**How it showed.** The machine sent first after the restart, and from then on answered under its plain address, which the caller's socket ignored.

**Cause.** The flow was filed under the machine, and only replies kept the address that had been called.

**Fix.** Once the other end has sent, the machine's datagrams bear the address that it used.

**Cost.** None.

**Test.** `TestAMachineThatSendsFirstStillAnswersUnderTheAddressThatWasCalled`.
