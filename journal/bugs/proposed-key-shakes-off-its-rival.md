# A proposed key shook off its rival

- **Found by** an independent tester (a model), reading the code and then trying each case.
- **How it showed.** A key was proposed under another machine's code, and the real machine then asked. The first key joined again with a second code. `approve` now signed the change, so the wrong key got the row's name and tags, and no hub would have reported it. A mix-up in a deployment tool is enough. A phone's page offered to approve such a change even with no second code.
- **Cause.** A hub forgot a waiting key's rival on that key's own word, and the desk never asked the hubs.
- **Fix.** A hub forgets a rival only when `add --waiting` says that it is adding the key under the new code. The command does not say so while a change waits that gives the key another name. The desk runs `approve`'s check, apart from its other checks, so that a slow hub holds up no other card.
- **Cost.** One more question to the hubs, and only when a key has moved. A hub that misses it files a needless report. A page can be 10 s behind the hubs.
- **Test.** `enrol_again.txtar`, `TestOnlyAnAdminsChoiceLeavesAWaitingKeysRivalBehind` and `TestThePageHoldsAChangeWhoseCodeASecondKeyHasUsed`.
