# A laptop lapsed when the tiers above it were gone

- **Found by** an independent tester (a model), on 46 real daemons with a lease of 30 s. No release had it.
- **How it showed.** Most of a site was switched off, or its Wi-Fi began to isolate clients. Devices in the third [tier](../tiers.md) then lapsed, though their gateway answered.
- **Cause.** The overlay tried 40 silent neighbours, three at a time, before it gave up on the tiers. Meanwhile the lease had nobody to ask, so it counted no failure and never fell back.
- **Fix.** A device that nobody above answers renews through its gateway. After two rounds of silence it also follows the gateway, until a neighbour answers.
- **Tests.** `TestADeviceThatNobodyAboveAnswersRenewsThroughItsGateway` and `TestADeviceThatIsIsolatedFromItsNeighboursHearsFromItsGateway`.
