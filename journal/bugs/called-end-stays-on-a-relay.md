# The end that was called stayed on a relay

**Found by** the test that upgrades a mesh behind NATs one device at a time, which failed now and then.

**How it showed.** Of two devices behind ordinary NATs, the caller went direct and the other went on sending through the relay for as long as the tunnel lasted.
A cut-down copy of the test failed 3 of 60 runs with a new relay, and it failed with the third release throughout too.

**Cause.** The called end probed the caller's address, and a millisecond later checked its relay. The newest answer wins, so the relay kept the path.
Later tries punch by the peer's record, which only a caller looks up. The caller was direct already, and asked for no more punches.

**Wrong guesses.** A clash of ports in the routers' tables, and the relay's restart. The tables showed the hole open and in use.

**Fix.** Each try for a cheaper path also probes the addresses from which the peer has answered. A peer whose packets arrive directly always has one.

**Cost.** Up to four more probes in each try of a relayed tunnel, so four a minute, and none between devices that never met directly.

**Tests.** `TestBothEndsLeaveTheRelayWheneverTheCalledOneAnswers`. The upgrade test asked the same of a called device of the third release, which cannot be mended.
In a mesh of that release the device now calls first, as one more check before all the others. The cut-down copy then passed 180 of 180 runs, and without that call 120 of 120 on the fixed code.
An independent checker (a model) found that the first version of this excused the two older releases too, which do not need it.
