# Tests that can fail

**The problem.** At 56a1ef9 the signature check on address records could be deleted with every test still passing. Nothing said how many
other checks were like it. The simulator had weakened rules, but they cover only the protocol, and CI did not run them.

**What I built.** I listed every call that verifies a signature or a token, and read around each for the quorums, bars and limits beside it. Each became
a patch that takes the check out. Of the first 110, 54 survived the tests of the package that I ran them against. Tests elsewhere would have caught some, and I did
not count those, since a suite of real daemons for each patch takes minutes. All 12 in `desk` survived, as it had no tests. So did the votes and the seal on a checkpoint's earlier
steps, a lock's signatures, and a thaw's proofs. None of the checks was itself wrong. There are now 167 patches, and each is caught.

**Why each patch names its test.** I first let any test of the package fail. That was slow: `lease` took over 90 s of processor time for each patch. It was also misleading. Counting
anyone as a voucher was "caught" by a test of how many laptops go off site in a slow start, which says nothing about vouchers and could stop failing any day.
With named tests the whole list takes 16.5 minutes of processor time. I did not try a tool that mutates every condition,
which would have made thousands of such builds.

**A patch that fits may do nothing.** Of the simulator's 65 patches, four broke no promise:

| patch | why | now |
|---|---|---|
| `quorum` | a second clause had come to uphold the same rule | it weakens both |
| `W2-a-whole-order-stands` | not caught in 3,000 seeds. The order's lane upholds the rule too | it weakens both, and seed 721 caught it |
| `W1-a-signature-names-what-was-heard` | not caught in 3,000 seeds | it tries only scenarios with files and removals, and seed 895 caught it |
| `quarantine-has-a-cap` | not caught in 3,000 seeds | it took about 6,800, so CI allows 40,000 |

The code changed between those runs, and with it every seed's meaning. So the middle two may only have been unlucky.

**Fuzzing** every parser for 15 s found one fault. An endpoint's IPv6 zone could be any text, of any length. It is not in CI, since a run that may find something new
would fail on a commit that did not cause it. **The race detector** found one race, in a test.

**Upgrades.** The fixtures `v1` and `v2` had been written 240 and 91 commits before their releases, so each release's own program wrote another set. A mesh of each release was
then upgraded in four orders, and none showed a fault. The first release's lab cannot join a later one's emulated network, so it is built with the second's.
The second release's command scripts, getting-started page and runbooks were run with this program. Only the CSV's new columns and the wording of one hint differed.
