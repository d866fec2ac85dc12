# A restart lost the first digest

- **Found by** an independent tester (a model) of the pages and alerts.
- **How it showed.** A voucher was given a webhook. The helpdesk removed a laptop, the daemon restarted within five minutes, and no digest told of it.
- **Cause.** The position from which digests count was stored only at the first look at a new entry.
- **Fix.** It is stored when it is chosen.
- **Cost.** One write.
- **Test.** `TestWhereTheFirstDigestStartsIsStoredAtOnce` in `internal/device/daemon`.
