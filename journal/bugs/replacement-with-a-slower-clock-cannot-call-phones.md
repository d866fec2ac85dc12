# A gateway's replacement with a slower clock cannot call its phones

- **Found by** an independent tester (a model) of standby gateways.
- **How it showed.** A lone gateway whose clock was an hour fast died, and was replaced with `phone restore`. An idle phone could not be reached, and one that left the Wi-Fi fell silent.
- **Cause.** A phone ignores a call that is dated no later than the last under the same key. That date died with the gateway, and a stock phone never tells it.
- **Fix.** From [format 6](../format-6.md#dating-calls-to-phones), the log gives each gateway that takes over phones a later era, which dates its calls. Under an older log the fault stays, since a partner on an earlier release would then be ignored.
- **Failed attempt.** While a phone was seen to be there, and had never answered a lone gateway, its third to sixth calls were dated 2 hours, 2 days, a year and 19 years ahead. The script then held. But a lost call looks just like an ignored one, so a 15 s fault of the uplink made the dates jump with every clock right. A new tester then showed idle phones out of reach after that gateway was restored from a backup, or was given a standby. That needs no wrong clock and can last for years, so it was undone.
- **Test.** `TestAReplacementCallsAPhoneWhoseLastGatewayHadAFastClock` in `internal/device/tunnel/session`.
