# `receipts` called a healthy site silent while its gateway ran the seventh release

- **Found by** an independent tester (a model).
- **How it showed.** A replacement gateway was in place, and it and two computers had signed. The site was listed as silent.
- **Cause.** A spare counts for its site only once it says that it has met it, and that release cannot say.
- **Fix.** Up to four of the site's signers are asked whether the spare is on their LAN, and two that say so stand in for its answer.
- **Cost.** While those computers run the seventh release too, the site is still listed.
- **Test.** `TestTwoComputersAnswerForASpareOfAnEarlierRelease` in `internal/core/fleet`.
