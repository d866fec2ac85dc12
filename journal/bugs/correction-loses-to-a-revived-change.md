# A correction loses to the revival of the change that it follows

- **Found by** an independent tester (a model) of the fix for [late additions](late-addition-repeats-a-whole-change.md).
- **How it shows.** An edit is saved at a dark clinic, where an admin then proposes its correction. The other signers reject the edit, or the addition ahead of it, unawares. When the clinic returns the edit is owed under a new id and lands first.
  The correction is logged as not done, and the stricter of the two holds, which can leave a device in no network. Proposing it again mends that.
- **Cause.** The correction follows the edit's first id, so its revival counts as a concurrent change.
- **Partly fixed.** A rejected edit is now left out and keeps its id, so its correction holds. An edit behind a late addition, or one that the previous release cancelled, still gets a new id. For those, each way was rejected on paper, and none was built:

| way | why not |
|---|---|
| Let a revival answer to its first id | It changes how stored entries are applied, so it needs a new format |
| Revive with no stamp | Its grants would then beat a concurrent change that takes them away |
| Yield to a correction that waits | One admin could then be rid of a saved expiry by proposing its end |
| Have each correction follow the revival's id too | It is safe, and the likeliest. But every prompt and log would name a change that does not exist, and a part of a change has no id that can be foretold |

- **Test.** `TestACorrectionStillLosesToTheRevivalOfWhatItFollows` in `internal/core/signer` is expected to fail.
