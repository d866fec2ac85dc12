# The advice to go ahead of eight changes ignored a ninth

- **Found by** the simulator, in landing seed 4508313017.
- **How it showed.** `pending` names eight changes in the way, each with the admins who can go ahead of it. Those admins did so again and again, but too few of them could deny a ninth.
- **Fix.** Where more are in the way than it names, it says that going ahead takes admins who voted for none of them.
- **Test.** `TestTheAdviceAsksOnlyForVotesThatThosePresentCast`.
