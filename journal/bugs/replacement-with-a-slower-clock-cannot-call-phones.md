# A gateway's replacement with a slower clock could not call its phones

- **Found by** an independent tester (a model) of standby gateways.
- **How it showed.** A lone gateway whose clock was an hour fast died, and was replaced with `phone restore`. An idle phone could not be reached, and one that left the Wi-Fi fell silent.
- **Cause.** A phone ignores a call that is dated no later than the last under the same key. That date died with the gateway, and a stock phone never tells it.
- **Fix.** While a phone is seen to be there, and has never answered this gateway, its third to sixth calls are dated 2 hours, 2 days, a year and 19 years ahead. Later calls follow the first date that it answers. This also serves a gateway that is rebuilt. A pair does not search, since its members tell each other the date.
- **Rejected.** Dating every replacement's calls far ahead would have all its phones ignore a partner on the fifth release.
- **Cost.** The first such phone is back 10 to 25 s after its next keepalive. If a phone's first two calls are only lost, the dates jump for no reason. Phones then ignore the calls of the fifth release, or of a pair whose machines are both new, until their tunnels are switched off and on.
- **Tests.** `TestAReplacementCallsThePhonesOfAGatewayWhoseClockWasFast` and `TestAReplacementDatesNoCallAheadForAPhoneThatIsAway` in `internal/device/tunnel/session`.
