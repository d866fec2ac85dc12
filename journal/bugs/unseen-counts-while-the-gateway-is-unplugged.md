# `--unseen` counted the time for which a gateway was unplugged

- **Found by** an independent tester (a model) of the fixes to reports and records.
- **How it showed.** A laptop was used while its gateway's cable was out, and was listed a second later.
- **Cause.** Only a restart or a sleep counted as a break in the gateway's watch.
- **Fix.** Leaving a LAN is a break too.
- **Cost.** A blip of any of a gateway's LANs, or a new address on one, starts every silence again.
- **Test.** `TestASilenceStartsAgainOnceAGatewayHasBeenOffItsLAN` in `e2e/desks`.
