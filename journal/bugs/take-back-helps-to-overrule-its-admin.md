# A take-back helps to overrule its own admin

- **Found by** an independent tester (a model) of the two pages.
- **How it showed.** With a quorum of three, two admins rejected a suspension and its signer took it back. When the phone was really stolen, her approval suspended nothing.
- **Cause.** Her own withdrawal counted as the third rejection of her signature, and a quorum's rejection is for good.
- **Fix.** From format 5, only other admins count.
- **Cost.** Format 4 keeps the old rule, since released devices would otherwise disagree about who is suspended.
- **Test.** `TestAnAdminWhoTookASuspensionBackIsOverruledOnlyByAQuorumOfOthers`.
