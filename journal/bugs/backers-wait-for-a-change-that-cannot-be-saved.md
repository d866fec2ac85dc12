# Backers waited for a change that could not have been saved

- **Found by** the story `TestCrossedRejectedAndWithdrawnApprovals`, which an independent tester (a model) wrote.
- **How it showed.** Four admins voted for a change, one withdrew, and a fifth voted. The other four rejected it. Its four backers could then cast no vote, with every site connected, and `pending` said that any admin could.
- **Cause.** [The rule that makes a backer wait](voter-passes-a-saved-change-that-it-backs.md) counted five possible votes. But the fifth vote names the withdrawal, so no device counts both (W1).
- **First fix.** The rule counted only one of each such pair.
- **Now.** That counting is deleted, since [no rejection frees a voter](../passing-a-rejected-change.md). The backers reject the change too, and a roll call frees them. `pending` names them until then.
- **Test.** That story, in which they now do so.
