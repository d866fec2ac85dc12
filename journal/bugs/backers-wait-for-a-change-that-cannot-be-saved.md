# Backers waited for a change that could not have been saved

- **Found by** the story `TestCrossedRejectedAndWithdrawnApprovals`, which an independent tester (a model) wrote.
- **How it showed.** Four admins voted for a change, one withdrew, and a fifth voted. The other four rejected it. Its four backers could then cast no vote, with every site connected, and `pending` said that any admin could.
- **Cause.** [The rule that makes a backer wait](voter-passes-a-saved-change-that-it-backs.md) counted five possible votes. But the fifth vote names the withdrawal, so no device counts both (W1).
- **Fix.** The rule counts only one of each such pair. If the fifth voter had not heard, the change may be saved, and the backers still wait. `pending` then names them, and the command that frees them.
- **Cost.** None.
- **Test.** That story, unchanged. `TestBackersPassAChangeWhoseFifthVoteNamesAWithdrawal` and `TestBackersWaitIfTheFifthVoterHadNotHeardTheWithdrawal` hold the two sides, and `TestAnOutvotedBackerKeepsASavedChangeInItsPlace` checks the advice.
