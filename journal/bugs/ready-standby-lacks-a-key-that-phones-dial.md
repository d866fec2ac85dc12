# A ready standby lacks a key that the phones dial

- **Found by** a tester (a model) of tunnels and gateways.
- **How it showed.** Both machines said that the pair was ready, and the phones were silent whenever the standby led. The key had been restored after the pair first met, or the phones had been moved with `edit --via` and had kept their settings.
- **Cause.** A member asked for its partner's keys once in each run. And it passed on only the keys that the log names, which for a moved phone is the new gateway's own.
- **Fix.** Every reply to the partner lists the keys on offer. A member that lacks one asks again, and is not ready meanwhile. A key under which a phone has had a session counts as dialled, and `pair-dials` remembers that.
- **Cost.** Up to 47 bytes more in each reply. A partner of the last release lists nothing, and is asked once. A moved phone that has not been heard since the upgrade still has its key passed on only once it is.
- **Tests.** `TestARunningStandbyGetsAKeyThatIsRestoredLater` and `TestAKeyThatAPhoneDialsIsPassedOnThoughTheLogNamesAnother` in `gateway/pair`.
