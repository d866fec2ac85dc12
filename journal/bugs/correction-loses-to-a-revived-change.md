# A correction loses to the revival of the change that it follows

- **Found by** an independent tester (a model) of the fix for [late additions](late-addition-repeats-a-whole-change.md).
- **How it shows.** An edit is saved at a dark clinic, where an admin then proposes its correction. The other signers reject the edit, or the addition ahead of it, unawares. When the clinic returns the edit is owed under a new id and lands first.
  The correction is logged as not done, and the stricter of the two holds, which can leave a device in no network. Proposing it again mends that.
- **Cause.** The correction follows the edit's first id, so its revival counts as a concurrent change.
- **First fix.** A rejected edit is now left out and keeps its id, so its correction holds. An edit behind a late addition, or one that the previous release cancelled, still gets a new id. So does one whose admins have changed.
- **Fix.** In format 4 a revival names its earlier ids, and a change that follows one of those follows the revival. Naming ids was not enough: a correction that is proposed
  after the edit was accepted as not done names nothing, and relies on its stamp. So the revival also names the position at which the edit was accepted. These lost, on paper:

| way | why not |
|---|---|
| Give every revival the new fields once the log has switched | A change that was owed across the switch would have two ids, and could land twice. The format of the entry that saved it decides instead |
| Revive with no stamp | Its grants would then beat a concurrent change that takes them away |
| Yield to a correction that waits | One admin could then be rid of a saved expiry by proposing its end |
| Have each correction follow the revival's id too | It is safe, and the likeliest. But every prompt and log would name a change that does not exist, and a part of a change has no id that can be foretold |

- **Test.** `correction_test.go` in `internal/core/signer`. For format 3, which is frozen, `TestLimitInFormat3ACorrectionLosesToTheRevivalOfWhatItFollows` shows the limit. Only an earlier release can still propose either change there.
