# A clock that was fast at a boot ended access for good

- **Found by** an independent tester (a model) of leases and the date.
- **How it showed.** A server rebooted with its hardware clock 9 hours fast. Every access that was to end in those hours ended there at once, and no renewal brought it back. At a dark clinic, the same fault opened a timed rule 8 hours early.
- **Cause.** The stored date was counted on by that clock, and was taken to be as sure as before.
- **Fix.** The time before the boot counts as doubt. So it starts no rule, and ends an access only until the next renewal.
- **What that broke.** Another such tester reopened an ended access, by a second boot with a slow clock. So the date is now saved as it passes an expiry: `TestAnAccessThatEndsBetweenTwoBootsStaysEnded`.
- **Cost.** At a cut-off device, rules start late by the time from its last saved record to its boot. A carried lease cuts that to its way back.
- **Test.** `TestAClockThatIsFastAtABootStartsNoRuleAndEndsNoAccessForGood` in `internal/core/lease`.
