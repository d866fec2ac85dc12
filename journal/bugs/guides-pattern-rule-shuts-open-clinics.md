# The guide's rule with a pattern shut every open clinic

- **Found by** an independent tester (a model) who worked from the manual.
- **How it showed.** The printed `rules add 'clinic-*'` was the first rule of each clinic that had none, so their members stopped reaching each other. Only the prompt warned.
- **Cause.** The example lacked the rules that keep a clinic open.
- **Fix.** The guide says so, and gives the open clinic those rules first. The prompt begins with every network that the change shuts, and the number of their members. It used to stop after 40 warnings.
- **What lost.** Adding the rules that keep a clinic open would have left it open behind the first rule that is meant to close it. Refusing such a command was built and taken out, because the released guide prints it and scripts run it. So the command still closes an open clinic, after its warning.
- **Test.** `TestTheRecipesForAccessDoWhatTheySay` in `internal/people/cli` runs the guide's commands in order. It passed before too, since it checks only the end state. `TestAPromptNamesEveryOpenNetworkThatAChangeShuts` in `core/signer` has the prompt.
