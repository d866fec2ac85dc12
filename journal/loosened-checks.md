# Loosened checks

Up to the fifth release, some checks were eased after a failure, some promises were dropped, and some bugs were moved to the limits unfixed.
An independent reviewer (a model), who wrote none of the tests, compared each such change that had no accepted review with the code at ad50fee6.
A verdict comes from reading, unless it gives a run's result. The runs were made at a33bcfd9 and e74e464b.

## Still weaker

| commit | what was eased | why it is not restored |
|---|---|---|
| 7e5f335d | `in-order` and `never-lost` excuse a saved change that a voter rejected | Much narrower now: each of its voters who passes it must have taken it back. A removal is also excused if one did and a quorum rejected it. The promise has no such exception, so it is a known issue |
| 6c84053f | A landing may take four commands from each admin, not three | With three, seed 4000001905 fails, and no other of CI's 3,750 runs |
| 0a26b11d | Landing runs approve a saved change again after the admins change | The first 1,000 landing seeds pass without that. But the three seeds that had failed were not recorded, so nothing shows that their cause has gone |
| 9f8c2240, 9b8d2676 | `cut-off` excuses a closed quorum's removals | `reported` now requires a report, with no excuse. But no run keeps a quorum open, as the tools do in format 5, and `oracle.open` would take one for closed |
| 9b8d2676, a847e21d | Rules that the formats share are weakened only in the newest | Formats 3 and 4 are both released. `-weaken -format N` runs them, but CI does not, and neither did this review |
| before 58bc3ff | The reach tests require neither `site-load` nor `hub-load` | Of their 160 seeds, 11 miss the first and one the second |
| 69d9ca2e, since that release | A lost site may put 5,200 entries in its NAT, not 2,000 | It is the cost of finding a lone way by TCP in 30 s, which outranks the budget |
| since that release, by a second reviewer | The kernel's test of an outage allows 780 router entries, not 460, and a site 1,400 looks a minute, not 210 | The same cost |
| ea178a53, since that release, by a second reviewer | After a reboot with a sound battery, a timed rule may start 61 minutes late, not 2 s | An uncertain date must open nothing, and the time off is known only by the machine's own clock |
| 63e1fd5b, since that release, by a second reviewer | After any storm, the admins attend a restored sole voucher. Seeds 8219597 and 8233967 failed without that | It is the runbook's step, and the cost of [the rule for restores](unproven-disks.md). A restored device that becomes the only voucher needs it too |
| da19de4f, 02455aa3 | A silent hub may be tried 500 times a second, not 33 | Finding one way among 15,000 members in 30 s needs that rate. No test has a thin hub return under it |
| 67391cdf | A rule that failed `hubs-stall` holds only above 15,000 members | No such scenario runs at that size |
| a6989c39, 56396a16 | `relay-dies`, `new-address-and-443` and `hubs-die-at-peak` are out of CI | About one simulated run in 60 missed its 3 s. Not run again |
| 4aab7339, 3e2a23cc | The lab keeps hubs on separate machines, and the run of 30,000 got 128 in place of 80 | Repeating it takes the cluster. The README gives both runs |
| 6a195320, 5012c80a | Three `e2e` tests run at once, not five, and the busiest scenarios never overlap | No assertion changed, but that load had shown three real bugs. Not run again |
| 174c8773 | The standby's promise assumes that neither machine is overloaded | The promise was new, but was fitted to a slow takeover, which is a known issue |
| none | 48,000 landing seeds ran, of the 100,000 that were wanted | Two unreviewed fixes to the independent judge were not identified |

## Restored since

| commit | what is back |
|---|---|
| 0fc66ce3 | Inside one entry, `in-order` excuses no rejected change |
| 0edd8ba5 | The simulated thin hubs require `recovery` |
| 0478925e | CI plays every independent story, and `auditors`, `backlog`, `crossed`, `reseat`, `sole-holder`, `one-fault` and `quick-heals` |
| 174c8773 | "Never reordered or rolled back", and the promises on exports, on sleep and old disks, and on one fault's bound |
| 0a26b11d | About half of the old disks go unnoticed, and `TestSeeds` checks that share |
| 6c84053f, 18d917e7 | The rejected change that lands late has a known issue and a test. A gateway that returns from a stand-in ends no lease |
| 33d3b03c | A large site's device hears in time although all its sources lie: `TestADeviceOfALargeSiteWhoseSourcesAllLieHearsInTime` |
| d52033de | A lone way out of a very large site is a known issue, with a test |
| 5908db72 | A phone's settings cover every private address, and what still leaks is a known issue |
| 0478925e, 6abdc081, 5eec9a58 | The standby's third clinic, a wait, and the company that `handover` runs in, all before the fifth release |

## As strict as the promise needs

| commit | what changed | why it is enough |
|---|---|---|
| 4b6990b3 | A twice-saved change is held only to its first place | It lands once, and there. CI's 3,750 runs also keep the order without this excuse |
| 0a26b11d | Devices need not agree on retired admins' votes | Those count for nothing, and devices must still agree on what is saved |
| 5f2eaa27 | Two weakened rules also count as caught by `in-time` | That check names just their fault, and the seed must pass with the rule in force |
| 21fba3a2 | `checkSuspended` allows a release that outlasts a retirement | It works the release out from the admins' words, and two weakened rules must fail it. It skips a history in which a restored admin said two things |
| da38a81f | The lab waits for a retirement before it picks approvers | A retired admin's approval should not count. The simulator plays that race |
| 0b3434ff, d71d7ac0, c3825a13 | Tests wait for a daemon, a lease or an entry | A bounded wait replaces a guess, and the assertions are the same |
| ebed90ee | Four commands that only look verify no past seal | They took the log's id from the same device, so it could always lie. Signing and `log verify` check |
| 8d953aef | A leak counter exempts probes by the socket's mark | Only the daemon's own packets to one address and port pass |
| 0edd8ba5 | `thin-hubs` expects only `cut-off` and `limits` | That list excuses nothing: any failed verdict fails the run. Its late entries [have a fix](bugs/late-hubs-are-buried-in-handshakes.md), but CI does not play it |
| e75ea378 | `mass-removal` gives one desk a core | The earlier passes were false, and the limit is the same |
| 9d9eec19 | The simulated region has a hub at one site in 20, not 35 | Its test of 1,000 devices passes with either |
| 574a7fb8, 35c7d79b | In `use.txtar`, a copied gateway is woken by a quorum and not by its laptop, and the third admin signs | The old script expected what was a bug. The lease and the tunnel are still required. The new check for a lapse looks only once, but `TestARestoredSoleVoucherResumesOnlyOnTheWordOfTheAdmins` waits a minute |

## The limits

A [limit](../docs/reference/limits.md) stays only with an argument that no fix is possible at the co-op's size. These had none, and moved to the [known issues](../README.md#known-issues).

| was a limit | a possible fix |
|---|---|
| An approved change waits behind an undecided one, and a rejected one lands late | [Option B](approvals.md#what-is-impossible). The argument holds only while a change must take five commands |
| One admin can slow the others | A smaller share of the queue for what only one admin backs |
| A flood can drop a removal on Windows and macOS (741a9b16) | A second port |
| macOS has no guards | Building them |
| A stolen key opens recorded control messages | Short-lived keys |

One case was in neither list, and now has a row and a test: a silent middlebox hides a lone way out by TCP, at the co-op's own size.

The rest stay. In most, two histories look the same to the device that must choose, or a stock app cannot be changed. These came from the known issues, or have the thinnest arguments:

| limit | why it stays |
|---|---|
| Nobody seeks a silent device that has no endpoint (7e86c5ec) | It looks like any of the thousands that are switched off. Servers are now sought |
| A long chain with every hub down (f3aedf83) | Some chain is always too long |
| A reader whose gate has forgotten it is not reset (5908db72) | The reset would cross the rules |
| An unbound UDP server, and a suffix of one label (24c9f210) | The packet is the same as one that would leak. That commit deleted both tests |
| An iPhone needs its tunnel toggled (d874b602) | The app keeps its endpoint. No real app has confirmed that |
| Rivals land in either order, and a race can stop a reseat | Sound for one round of votes at 5 of 9. Nobody has shown that a second round would not help |

## The last changes to checks

Another independent reviewer (a model) read the changes from 0a06a1e5 to d590ef90.

| what changed | verdict |
|---|---|
| The simulated admins attend a restored sole voucher | An easier workload, but the runbook requires that step, and no check changed |
| The audit's planted short export is the last one, since the second can come before any new entry | Sound |
| The tests of recovered records | Stricter |
| Two fixed bugs' scripts, of a revoked helpdesk and of an older backup, gave way to unit tests | No test in CI plays either whole story |

## Since release 9ee9c0cb

A third independent reviewer (a model) read each test and checker that lost a line from 2ade28cb to 52a29421, and the earlier changes in the first four rows.

| what changed | verdict |
|---|---|
| `showsAsUntraced`, and the excuses of `in-order` in `twice.go` | Each follows a stated limit. The first applies only in storms with restores, and the second only after a double signature |
| The histories of `access` allow more `uncertain` answers | Only for a ban that is not in the log, or a gateway's LAN address. Those answers are now required too |
| The audit's `agree` lets a mute device end on an earlier entry, and the planted short export begins later | Sound. The entry must be the log's and the device's last, and its members and lease are still checked |
| Tests of the guards add a rule, stop a removed gateway, or pass `--release` or `--hub-dns` | They follow stricter defaults, which have their own tests |
| A decided change needs the votes of four more agents, not three | The proposer now gives [a notice](notices.md), which counts in no quorum |
| A long order leaves all its bars unsaved, not one | The file of bars now keeps its room for a theft. The restart must still distrust its disk |
| `in-order` and `never-lost` excuse a voter's false `--never-saved` | Only in the new storms that guess. The limits name the late entry, and the lost disk |
| The simulator lets a log stay stopped if recovered records leave too few for a reseat | **Weaker.** It follows the protocol's rule, but counts every recovered admin who is present, and the rule counts only those whose votes bear the mark |
| After a restore, the simulated admins also remove destroyed devices | **An easier workload.** A roll call cannot end otherwise, as the limits say |
| The test of replacing both machines of a pair gave way to two unit tests | **Weaker.** No test in CI plays the whole story. The old test, run twice, kept its connection both times |
| The scripts of fixed bugs gave way to smaller tests, and the seed that took five commands now passes | No test shows that a landing can still take five |
