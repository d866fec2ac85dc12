# The independent check on TUN

## The problem

The scenarios in `scenarios/independent` run the lab's daemon, in userspace, on an emulated network. Nobody but the authors had checked the shipped program on TUN
through faults, nor many sites behind few hubs, withdrawals with old disks, replacing an admin, expiry, or clinics with one subnet.
So `e2e/independent` was written from the manual by someone who had written none of the product. It uses the command line, sockets and namespaces, and no product code.

## How it works

Every LAN is 192.168.1.0/24 behind a Linux router, with a plain or a fully random masquerade, or only TCP 443. Each flow sends a 1,000-byte datagram and 8,000 bytes of TCP
ten times a second. Every machine records what it hears, and so does a host at the end of every default route, so a leak is a message heard by the wrong machine.
The judge works out from the record alone when a flow must be closed and when it must work. A crash, a pause or a dead hub gives no more time for a cut-off. Only a lost uplink does.

**The thief.** The shipped program obeys its own removal, so a removed device stops sending and proves nothing. A patched program was rejected, because the check would then need the source.
A firewall makes the thief deaf instead. The first one let in only WireGuard's data, and every story passed. A build that ignores expiry then showed the flaw:
the thief could not shake hands with a peer that had restarted, so it was not heard there even with the gate open (84 messages, all after the firewall was lifted).
The firewall now lets in lanes 1 and 2, and the same flow has 2,000 messages heard. A rule fails any story whose thief learns of its fate.

**It can fail.** `TestEachRuleCanFail` spoils a made-up record for each rule. A build that ignores expiry and quarantine failed both stories that it was given, and
the product itself failed three.

## What it found

| finding | how | fix |
|---|---|---|
| With every hub dead, a removal stayed at the site that signed it, while the thief's punched tunnels went on | `TestEveryHubDown`: the thief was heard for 36.2 s, until the hubs returned. At 56a1ef9 it was 0.16 s | a lost device checks its tunnels' other ends: 4.3, 4.7 and 3.5 s in three runs |
| Importing withdrawn signatures said "took 6 new objects", and not that they were withdrawn. They did not count | the scenario `taken-back`. The six were the signatures' dates | dates no longer hide the refusal |
| A locum's open connection was reset 24 s before the expiry | `TestALocumsExpiry`, in one run of four. A laptop on an old disk took the expiry 0.5 s before its lease brought the date | connections end only once the date is known to have passed. The gate is shut meanwhile, as before |
| The tool could not load a device that held an entry past its voters' quota, and so signed nothing there | a seed of the log simulator, during the review below | loading leaves such an entry out |
| A paused laptop resumed, and passed 48 messages that had waited in its socket, 44 of them sent after the thief's removal 35 s before. It barred the key 7 ms after it resumed | `TestManySitesBehindFewHubs`, in one run of the four in which that laptop resumed | [a long standstill is a sleep](waiting-packets.md#sleeps-and-standstills), after which a device syncs first |

The first came from the rule that control traffic goes only by the hubs. The missing rule is that an order must cross wherever a thief's packets can.
Links between gateways behind NAT would also do it, but they need searches, which is what [collapsed large meshes](search-storms.md). A check on a tunnel that already
stands needs no search and no new entry in a NAT, and costs nothing while the hubs answer. Only that was built. Relayed tunnels are left out.

Two failures were the stories' own. One took the refusal of a file of withdrawn signatures for an error. The other expected one round of `approve --all` to seat a successor,
where a race with a removal had moved that entry and it took two.
A third was the shell's: both paused daemons vanished with no word when the shell that had started the run in the background exited. A stopped `sleep` does the same,
so run the stories in the foreground. The record now has a dead daemon's wait status.

The runs were on a machine of 32 cores with a load of 150 to 270, before and after the new WireGuard data path. With 18 sites behind 3 hubs, two of them dead or paused,
no thief at a connected site was heard after the deciding command had returned, but for that paused laptop. At a site that regained one hub by TCP alone, it was last heard 0.4 s after.

## Format 4 and its features

Format 4 brought approvals, light devices, a new store, delegation, timed rules, the journal of visits, standbys and roaming phones. No independent check covered any of them.
A model that had written none of them added ten stories from the manual, and five rules. Their load is uneven: the first flow sends 100 messages a second, the second 50, and so on down to 10.

| new rule | compares |
|---|---|
| five approvals land a change, four do not | every admin's commands with the log. Either outcome passes only if a withdrawal may have raced the fifth approval |
| one entry means one membership | each device's `devices` and `policy show` |
| what was called saved outlasts a crash | a killed daemon's disk with its earlier events |
| rules hold from their start to their end | what was heard with the times in the policy file |
| a removal's record is true and whole | each message that a machine heard from the thief with the record's lines and gaps, both ways, and the counts of datagrams |

**Watching a light device ends its lightness,** since `status` and `watch` make it follow everything. That story therefore runs no command on its laptops, and reads their daemons' logs.
It fails unless at least four laptops log no waiting change. In two runs, 17 and 16 of 18 were light.

**The admins answer at random** in one story, since crossings come in too many shapes. One run has about 30 proposals, 300 approvals and 100 rejections.
Its rule is weak near faults, where it cannot know who had heard a withdrawal. A second, scripted story covers withdrawals that the deciding desk certainly knew.

**They can fail.** One build ignored a rule's end for open flows, ignored a waiting revocation, and counted each packet twice. The three stories that it was given each failed by the right rule.

### What they found

They found no wrong answer: no thief heard late, no fork, no lost change and no false line in a record.

| finding | outcome |
|---|---|
| `pending` said that a change was queued behind one that had been rejected, and that it no longer listed | fixed. A refitted older script found it |
| On starved cores, one takeover by a standby took 8 s. Traffic through the pair also stopped for 4 s with no fault, and the phone's for up to 9 s | open. See below |
| The scenario `backlog` failed, and did so at 58bc3ff too. Each signature on a reseat waits 3 s for the dead vouchers, so a partition that was meant for the pause between the rounds had a command of the first round refused | the scenario was wrong. Its later steps now come 22 s later |

The slow takeover came while three stories, the older scripts and another build shared four cores, and commands took 15 times as long as usual.
The surviving daemon went on answering its own flows, so the stall was probably in `qmesh failover` or keepalived. With cores to spare, 18 takeovers took 1.6 to 1.8 s.
That run came before the fix for [a stuck log](bugs/stuck-log-holds-up-a-takeover.md), but its logs were in memory. One guess is the kernel's lock on network settings, which every namespace shares and a takeover needs. That would also fit [the earlier 11.6 s](standby-gateway.md). The story now records waits for that lock. It has seen 0.8 s, but none during a takeover, so the guess is unproved.

The other failures were the checks' own. Six stories at once on four cores froze the recorder itself for 8 s, and three at once for 2 s, which failed every flow.
`auditors` and `mid-burst` failed there too, because their commands ran up to a minute late. The judge missed that `remove --owner` adds words to a reason, and counted a scripted removal's votes as its only approvals.

### Older bugs

Of 137 scripts that each reproduce a bug of an earlier release, 128 held. The other nine no longer fit the product, and each held once it was refitted.

| scripts | why they no longer fit |
|---|---|
| four on `reject --undo` | it no longer prints an id to approve |
| two on a damaged header | they parsed bbolt's layout |
| one on a text after a retirement | the retirement now waits behind the undecided removal, until the admins follow the printed advice |
| one on a part of a LAN | such a gateway now needs `qmesh local subnet` |
| one on a rebuilt gateway's phone | a phone's settings now have a `DNS` line, which `wg setconf` refuses |

## Tests that their authors changed

Each was compared with 56a1ef9, and judged against the promise that it serves.

### Too loose, and tightened

| check | what it excused | now |
|---|---|---|
| the log simulator's `collude` | every key that a quorum had ever signed against, though it had come to hand over only some signatures | only if it hands over a quorum |
| `racedALowerQuorum` | any signature from before a lower quorum | only if that quorum was complete by then |

Neither raised an alarm in the first 3,900 seeds, nor in 2,232 runs with removals, rejections and changes of admins.

### Weaker than the promise, and left so

| check | the gap |
|---|---|
| a large site's laptop, taken out of `TestAPartWithNoQuorumFindsAnyOneWayOut` | it is allowed minutes, and the promise is 30 s. The bound at 56a1ef9 also grew with the site. [Links](../docs/design/links.md#the-bound) states the limit |
| DNS to a resolver at a plain subnet address | it now leaves in the clear. A laptop that keeps its clinic's resolver while away shows its queries to that network, which can answer them. Only ports 53 and 853 of a configured resolver are open. [Why](guarding-only-the-mesh.md#a-resolver-at-a-fenced-address) |
| `TestRandomHistories`, seeds 2812 and 2982 | the test is right: a saved change is logged out of order, though nothing is lost. It is [the stated limit](five-approvals.md#which-removals-may-be-left-out) on removals that one admin backs |

### Strict enough

| check | why |
|---|---|
| blackouts taken off cut-off times | only the 2 s target of `loss-20` uses that. The verdict on 30 s takes nothing off. Only time in which the device's or the signer's uplink passed nothing is taken, and an overlap once |
| the idle bound for a liar with a second fault | the 2 s is for one fault, and a liar alone still gets it. Two faults get 15.5 s at 100 ms, and no bound exceeds 30 s |
| `mayAdopt` | it only excuses a stopped log, where the voters and the admins who can still vote are fewer than a quorum. No check on safety reads it, and it decided none of 660 runs with reseats and changes of admins |
| `checkVotes` | stricter: it judges an entry at its quorum, and no longer waits until it is saved |
| a remade signature; a new sole voucher | the first needs the admin's own tool to have dated it in office. The second is a quorum by itself |
| `TestAWithdrawalCountsWhileAChangeWaitsForItsParent`, `TestAWithdrawnVoteSavesNothing` | the withdrawal now comes before the fifth vote, since a fifth vote decides. That is the documented rule, and the second also requires `too-late` |
| `TestARetiredKeysVoteDecidesNothing`, `TestDropNeedsDenials`, `TestEveryPrintedIDCanBeApproved`, `admin_cancel`, the refitted weakened rules | they assert as much as before, or more |
| `TestLiarsAndAThiefTogether…` | its body is that of 56a1ef9. It now counts checks as routes, and they do carry orders |
| `TestEveryDeviceHasRoutesToMVouchers`, `TestALANStaysLinked…` | they now assume M hubs, and a LAN on which devices find each other. [Promises](../docs/reference/promises.md#what-connected-means) says so. Neither covered the loss of every hub, which is the first finding |
| the deleted tests of beats, of a relay's entrance, and of a device whose every neighbour drops orders | the first two mechanisms are gone. The third has more than M−1 liars, now that no relay carries a LAN's orders |
| fan-out, bytes for a removal, slow holders, gone peers, relays that pass only probes, idle digests, a site's links and its cost in leases | they bound cost or time, and none is near 30 s. The test of a site's links now fails six, where it failed four |
| `TestLeasesStayFull`, `TestLeasesGetPastTheDead`, `TestNoLeaseOutlasts…`, `TestADeviceLeavesTheUplink…` | they keep the 92%, the 5 s and the minute. A site must now be shown with a whole lease from its cut, which is no less than it has |
| `bare-quorum` | time that skipped for laptops alone made honest gateways' ages false. Now it skips for both, and the liars are unchanged |
| `TestASoleVouchersClockIsNotSetBack` | the 3 s lets access end early, just after a start. Late is still held to 5 ms |
| the guards' tests, and `TestOneAddressAtManyClinics` | they exempt what a machine sends to its own address, and the daemon's own sockets to one gateway's port. Pausing the daemon makes a flush complete before the repair. A wrong answer still fails |
| rule A4, which lets an older change go ahead of a carried one | a change that the voter knows to be saved still comes first. A false date can pass one that is saved out of sight, but it could already as a rival, which is [a stated limit](../docs/reference/limits.md#admins-who-race-or-lie) |
| `scanQR` | it still requires the exact text |

## The whole check of format 4

At bffc4231, on 32 cores, all 16 stories and all 43 scenarios passed at the first try. The standby's story then had two clinics, having lost one after it failed on starved cores. It has three again, and passed once with them.

## Format 6, and where its features meet

A model that had written none of it checked listed hubs, packed lists, light laptops that are alone, repair, passkeys, the directory's sync and codes, each beside faults and the others.
It added eight stories, which need `-fleet`, and eight scenarios. Each takes minutes, so CI plays none of them. The rules that judge them are the earlier ones.
The meshes had 11 to 38 daemons, and ran at idle priority on eight cores beside the whole of CI. So the times below show safety, and are no measure of speed.

| promise | story or scenario | result |
|---|---|---|
| A large removal cuts off what it names, and nothing else | `TestLargeRemovalsAmongKeysThatLookAlike`. Pairs of keys share 28 bits. The signers know one of a pair, and the readers both or the other. Then come old disks, loss and a dead gateway | held |
| the same, past liars | `unlike-rosters`: 302 keys, two lying hubs, devices 40 entries behind | held, in 0.5 s |
| A lying hub cannot delay an order against up to 500 keys | `fresh-lot`: the list names a member that was added 2 s before | **false.** It took 6.5 s at laptops whose one link withheld that entry. They cannot unpack the list, and a repair only names a list of over 128. The manual now says so |
| Cut off in 30 s, though hubs skip what a peer has just had | `split-hubs`, where no hub reaches another; `late-hubs`, with thin and paused hubs and laptops on TCP alone | held, in 1.2 s |
| the same, with a stolen hub or constant faults | `stolen-hub`; `lone-churn` at two seeds, with over 100 faults each | held, in 1.6 s |
| the same, while relayed traffic overfills the hubs | `scenarios/full-relays.yaml` and its variants | **[signatures do not meet](bugs/relayed-traffic-keeps-signatures-apart.md).** A complete order took up to 29.3 s. Relayed flows were silent for up to 30 s, and with `--uplink` a restarted hub had no lease for 10 s |
| Only vouchers past the lease, with M−1 liars | `lone-leases`, with hubs on old disks | held |
| Light devices obey suspensions, releases and a freeze | `lone-suspects`, behind two withholding hubs | held |
| A rule, an expiry, a suspension or a removal stops the next packet | `TestTrainsStopAtTheNextPacket`: trains of eight datagrams, on a LAN and with 5% loss | held. Nothing was heard twice, and the record's counts were right |
| A change that is saved only on a light laptop lands. Its reports, signatures, webhook and receipts work | `TestLoneLaptopsDoTheAdminsWork`, and the same at hubs of 66a9f5b0 | held. At those hubs no laptop became light |
| The sync removes only leavers' devices | `TestTheDirectorySparesWhatALightLaptopHasMissed`: a new owner waits or has landed, while the sync's laptop is light, dark or restored, or its hub is paused | held. It spared the device or refused the run |
| Codes, leavers and agents work in a half-upgraded mesh, and through the switch | `TestCodesAndLeaversInAHalfUpgradedMesh` | held. A laptop of 66a9f5b0 obeyed a removal of 13 that was signed in format 6 |
| A second key on a code is held back or reported. Codes end with their issuer | the same, and `TestCodesThatAreUsedTooLate`, with hubs on old disks | held |
| A passkey's answer counts once, and its withdrawal outlasts an old disk | `TestAPasskeyAndTheDirectoryOnLoneLaptops` | held |

The new scenarios ran at 566016bc, and so did 15 of the 16 earlier stories, which all passed at the first try. The one with 58 daemons was left to CI.
At e88b60fc the eight new stories passed again, and so did eight earlier scenarios that CI does not play: `a-long-split`, `bad-roads`, `closed-doors`, `dark-clinic`, `false-waits`, `receipts`, `suspects` and `tcp-heal`.
One story had to change first. The sync had come to refuse a log in format 5, so that story now requires the refusal, and has a helpdesk remove the first leaver.

### Whether they can fail

A build whose gate used a view up to 100 ms old failed the story of trains, by 16 datagrams after a rule had gone. Its removals were not caught, probably because a removal also ends the session.
A build that printed each failure to unpack showed that the first story never made a reader pick the wrong twin. The signers knew both keys, and so sent that one whole. The story now has such a step, and that build printed 30 wrong picks and 69 unknown or ambiguous keys.
A build that never asks for an unread list again **passed** the first version of that story, since the repair of a short list is not packed. A build that let a laptop with a webhook be light failed the story of lone laptops. The other stories and the scenarios have not been seen to fail on a spoilt build.

Five failures were the checks' own. A client started before its daemon's first start, when no guard stands yet. A machine that waited to be added was taken to hold an entry 0. A light laptop named a removed stranger by its key.
One story expected light laptops at old hubs, and one scenario ended while frozen. One pass was false, too: the wait for a report on a code matched the words "enrolled by code" in another post. It now waits for the report's own words.

### A test that its author replaced

`TestAClientAmongTenThousandRepeatsItselfOnceASecondAtMost` held each client of a crowded server to one probe a second, however often it was asked. The server now paces its questions instead.
The replacements were less strict. One bounded only the mean over all clients, whose two packets a second could hardly draw more. The other shows only that a question draws one probe.
`TestAServerThatIsBehindAsksEachClientOnceASecondAtMost` now bounds each client, at ten packets a second. The product passes, and fails if the server's longest pause is 0.8 s.
One case is no longer bounded: a server that reads no probes at all, or runs 66a9f5b0, asks ten times a second for 3 s, within its budget of questions.

### Not covered then

- Lying vouchers together with passkeys, codes, the sync or 66a9f5b0. The next check took that up.
- A hub that is short of processor time among thousands of callers, and so its limit of 50 dials a second. Only thin uplinks made hubs late.
- LDAP, a real browser, a restored agent's own files, and a stolen code that reaches only a lying hub.
- The handshake with the first probes and the relays of leases had no story of their own. Every start and renewal used them.
- The scripts of earlier releases' bugs.

## Liars in the stories, rations, and logs of 16,000

A model that had written none of it checked what changed after 4430c399: the reader of removals, late hubs, rations, the line for TCP, resting callers, the cache of members' keys, the sync's alert and `access`.
The meshes had 15 to 38 daemons on eight cores. Most ran at idle priority beside the whole of CI, so the times show safety, and are no measure of speed.

**A liar in every story.** New stories with liars would each have met one feature. So `-liar` adds a fourth hub to any story of `-fleet`, and two honest vouchers to keep the quorum.
That hub is the shipped program with the lab's lies patched in: it grants any lease, backs any ballot and passes on no news. A story fails if nobody asked it anything.

| promise | story or scenario | result |
|---|---|---|
| Passkeys, codes, the sync, large removals, trains and a mesh half on 66a9f5b0 keep their promises beside a liar | seven stories with `-liar` | held |
| A lone laptop can report and sign, and a liar delays news only by seconds | `TestLoneLaptopsDoTheAdminsWork` with `-liar`; `scenarios/lone-words.yaml` | **[false](bugs/one-link-to-a-liar-hides-what-waits.md#a-lone-laptop)** for what was made offline before a restart. Fixed since |
| Signatures meet at overfull hubs, past M−1 liars | `scenarios/rations-and-liars.yaml` | **[false](bugs/one-link-to-a-liar-hides-what-waits.md#a-gateway-among-congested-hubs)** once the honest hubs have restarted. Open. With no liar, a removal got past three restarted hubs |
| A removal disturbs no other tunnel | `scenarios/shared-ration.yaml` | **false, and new.** See below |
| Cut off in 30 s in a log of 16,000, past liars, starved hubs, floods, lost UDP and old disks | `large-and-late`, `large-flood`, and `split-hubs`, `stolen-hub` and `lone-leases` at that size | held, in 5.0 s at worst |
| the same through 116 faults | `large-churn` | held, in 18 s |
| A stopped sync raises an alert on time, and a rename removes nobody | `TestAStoppedSyncAndARename`, with `-liar`, old disks and a refused list between | held |
| `access` answers as it did | the same story compares it with who was heard. Sixteen answers about a history of 16,000 members were compared with those of 4430c399 | equal, but for the time of day |

### A ration that starved the honest

A thief flooded a thin relay, and was removed. The hub then told it of no ration, so it sent at its full rate and kept the downlink full. The hub halved every ration down to 4 kB a second.
A server with twelve relayed clients got 0 to 4% of its packets through, and was silent for 27 s, while the way back lost only a third. At 4430c399 the same flows got 69 to 100%, in one run.
The author's fix lifts a ration that leaves its hub full.

**The scenario is weak evidence for that fix.** It starves the server only if the thief floods the same hub. It failed in one run of three before the fix, and in one of four after it.
In that last run the server got 17 to 48% through, and one flow was silent for 11 s, just as the hub tried a ration. The known issues say so.
A variant with one hub did not separate the builds, since even 4430c399 failed it on the flood's own losses. There the longest silence was 2.3 s at 4430c399, 21 s before the fix and 8.7 s after it.
`TestARationThatFreesNothingIsLifted` is the better test. In two of those seven runs, the five approvals crossed, and the removal was in force but needed one more vote to be logged, as `pending` said.

### Whether they can fail

A build that kept its cache of members across entries, in large logs only, failed `large-and-late` by both judges. One that raised the alert 40 s late, and one that removed a renamed owner's device, each failed the new story.
The liar has been seen to matter only in the story that the product failed. `large-churn` and `large-flood` have not run on a spoilt build.

Three failures were the checks' own. The new story first gave up before the alert was due, and then expected a webhook to post an alert's end, which nothing promises. A scratch scenario removed the desk at which its admin signed.

### The shorter manual

Against 4430c399, every limit is still on its page or in the guide that it concerns. Two promises had lost words, and have them back: the guards' exceptions, and the bound after a heal.
The head start of UDP took the longest bound to 31.5 s in a mesh of over 15,000. That was by the formula, with no run. A device that searches for its site now gives no head start, which only unit tests have shown.

### After the last fixes

The first fix for the lone laptop covered signatures, and missed reports, which the story with `-liar` had happened to pass. With four laptops that report and four that sign, one report stayed hidden in each of two runs. A second fix followed.

At eeac1969, those eight were all heard within 3 s of the uplink's return. The eight earlier stories of `-fleet` passed, and so did three of them and the new one with `-liar`.
`large-and-late`, `large-flood`, `large-churn` and `lone-words` passed, and the slowest cut-off took 17 s. `shared-ration` failed, as above. `rations-and-liars` was not played again.

Shortly before, 23 of the 25 scripts of the previous release's bugs held. One of the others follows a recipe that the manual has replaced, and one does not give the tag that a remote `why` now needs. Neither was refitted.
Of some 340 scripts of older bugs, only 35 were run, and they held.

### Not covered

- A hub's allowance of checks, and its 2,048 places for TCP. Both need hundreds of live callers.
- Senders of 66a9f5b0 at a hub that rations, and a liar that runs that release or lies only about codes.
- LDAP, a real browser, and a restored agent's own files.

## The scripts of release 9ee9c0cb's bugs

Models that tested that release left 109 scripts, and there are 364 for older bugs. All ran on commit 52a29421, beside other work, at load averages of up to 1,000.
Of the 109, 104 held. Five of the older ones failed, or could not set up, and held once they had processors to themselves. These are the rest:

| script | outcome |
|---|---|
| going back after a rejected switch, the dismissed report at an upgrade, and the upload on a path that turns lossy | They still show their bugs, which the README lists |
| a thaw reorders a saved chain | No set-up: a recovered key no longer signs twice in that way. It holds when the spare key signs with the released tool |
| a replacement brings back a public subnet | No set-up: it expects `route remove` to release. It holds with `--release` |
| returning agents serve a revoked helpdesk | No set-up: it takes a request that `pending` lists for decided, and `pending` now lists open ones. It holds when it looks at the members instead |

One of the five was a leak: a mesh name reached the LAN's resolver seven seconds after the daemon had stopped, at a load near 1,000. It was not traced, and two more runs held.

An independent tester (a model) also looked into two failures of an earlier load. In one, three devices ended five entries behind, because the load had killed every hub and their site had a hard NAT.
In the other, a laptop that was cut off did not say so. That did not recur in two long runs and about 30 outages.
That load's checker excuses too much: any order from before `admin close --force`, the quorum of a seating or a closing, and approvals that failed or were withdrawn. It also never limits bandwidth, and three late removals hid behind that.
