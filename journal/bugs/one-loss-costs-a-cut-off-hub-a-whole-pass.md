# One loss cost a cut-off hub a whole pass

**Found by** the network simulator, at seed 614931. One laptop behind a satellite was the only way to a hub, and the hub still lacked an order after 31 s.

**Cause.** The laptop found the hub behind, and sent what it lacked. A burst of loss took some of that, and the check that followed. Only a neighbour is asked again until it answers, so the next try was 16 s later, and met another burst.

**Fix.** So is a hub whose last answer showed another digest. In that seed the orders now arrive in 8 s.

**Cost.** Up to three more checks, once, if such a hub falls silent.

**Tests.** `TestAHubThatWasFoundBehindIsAskedAgainAfterALoss`, and the seed in `TestSeedsThatMissedTheirCutOff`.
