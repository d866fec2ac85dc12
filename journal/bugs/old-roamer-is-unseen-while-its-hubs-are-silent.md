# A roamer on the fourth release is listed as unseen while its hubs are silent

- **Found by** the developers, who had accepted it as a limit.
- **How it showed.** `devices --unseen` could list a laptop that was in daily use at home.
- **Cause.** That release sends no check-in, so only its hubs see it there. The verdict needed an answer only from its own gateway.
- **Fix.** While any voucher is silent, a computer that has never given its release is unknown, if it has been seen or the log is in format 3.
- **Cost.** One dark clinic keeps such computers off the list. A warning names them.
- **Not covered.** From format 4 on, a computer that no answering gateway has ever seen is still listed, or else one dark clinic would hide every unused spare. If it runs the fourth release it has been shut out since the switch, but may have been used before.
- **Test.** `TestADeviceThatNeverChecksInIsUnknownWhileAVoucherIsSilent` in `internal/device/sightings`.
- **Since then.** That release no longer runs beside this one, so the fix and its test are gone.
