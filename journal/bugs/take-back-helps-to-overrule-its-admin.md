# A take-back helps to overrule its own admin

- **Found by** an independent tester (a model) of the two pages.
- **How it showed.** With a quorum of three, two admins rejected a suspension and its signer took it back. When the phone was really stolen, her approval suspended nothing.
- **Cause.** Her own withdrawal counted as the third rejection of her signature, and a quorum's rejection is for good.
- **Fix.** Only other admins count.
- **Cost.** In a log of format 4, a device of 66a9f5b0 keeps the old rule, and so does not suspend such a phone until it is upgraded.
- **Test.** `TestAnAdminWhoTookASuspensionBackIsOverruledOnlyByAQuorumOfOthers`.
