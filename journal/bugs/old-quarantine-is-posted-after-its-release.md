# An old quarantine was posted as the last word on a phone that worked

**Found by** an independent tester (a model) of the fixes to the audit.

**How it showed.** It was still unposted when the daemon ran without its webhook, and the phone was released meanwhile.

**Cause.** Storing unposted events assumed that every run adds to them.

**Fix.** At a start, an unposted quarantine that is over is followed by its release.

**Cost.** None.

**Test.** `TestAQuarantineThatEndedUnseenIsNotTheLastWord` in `internal/device/notify`.
