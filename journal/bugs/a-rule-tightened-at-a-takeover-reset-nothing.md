# A rule tightened at a takeover reset nothing

- **Found by** an independent tester (a model) of standby gateways.
- **How it showed.** A rule was withdrawn as the leader died, or soon after. Both ends of the idle connection that it had allowed hung.
- **Cause.** The standby left the resets to its partner, and did not look again when it took over. And while it was unsure of what its partner had carried, it reset nothing, even a connection that it knew.
- **Fix.** A new leader looks for ended connections. Doubt holds back only the resets of connections that the gate has no note of.
- **Cost.** None.
- **Test.** `TestANewLeaderIsPromptedOnceToResetWhatHasEnded` and `TestANewLeaderIsCertainOnlyOfTheConnectionsThatItKnows`.
