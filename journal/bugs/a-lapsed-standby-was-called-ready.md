# A lapsed standby was called ready

- **Found by** an independent tester (a model) of upgrades.
- **How it showed.** A standby on the older release lapsed after the switch of format. Its leader still called it ready, and the subnet was dead once the leader died.
- **Cause.** The election used each member's claim to be fit, which covers its lease and its LANs. `status` did not.
- **Fix.** A pair is ready only if the idle member is as fit as the leader.
- **Cost.** None.
- **Test.** `TestALapsedStandbyIsNotReady`
