# A time server that answers after the daemon's start is not heeded

- **Found by** a tester (a model) of clocks.
- **How it showed.** After a power cut the voucher's clock was two hours slow. A server's time server answered 20 s after its daemon had started, and the server went on admitting an expired member for over 90 s.
- **Cause.** A device asked whether its clock was synchronised only when its lease had other work. A step of the clock wakes it, but a clock that was already right does not step.
- **Fix.** It asks each second while its own clock is ahead of the vouchers', is not yet trusted, and has passed an expiry.
- **Cost.** One look at the machine's clock each second, only in that state.
- **Test.** `TestATimeServerThatAnswersLateIsHeededWithinASecond` in `internal/core/lease`.
