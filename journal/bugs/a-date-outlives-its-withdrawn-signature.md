# A date outlived its withdrawn signature

**Found by** an independent tester (a model) of changes of the quorum.

**How it showed.** Five admins signed against a device in two false alarms, and all withdrew. The quorum rose to seven. When the same five signed again, the device was removed.

**Cause.** A signature's date stays when it is withdrawn, and the earliest stands, so the new signatures counted as given under the old quorum.

**Fix.** The date must stay, since a dark site may have obeyed the withdrawn signature. But [no device makes up a former quorum itself](five-signatures-remove-a-device-after-the-quorum-rose.md), by dates or by a handover.

**Cost.** Such an order that reaches a device ahead of its dates is obeyed when its sender next offers it, and no longer as the dates arrive. Their arrival brings that about, and clears the memory of messages already read.

**Tests.** `TestAdminsWhoWithdrewBeforeARiseNeedTheNewQuorum` in `internal/core/signer`, and `TestDevicesThatHoldAFormerQuorumFollowOneThatObeyedIt` in `internal/core/replica`.
