# Making the checks quick

**Problem.** At 58bc3ff `.ci/run` took 36 minutes on 32 cores, one step after another. It stopped at the first failure and printed no times.
Unit tests that go by the clock failed now and then.

## Where the time went

These figures are from four cores of a busy machine, so they give processor time.

| finding | how it showed |
|---|---|
| Every unit test and both simulators ran twice, the second time beside `e2e` | Go's cache of results is keyed by `-timeout`, and only the second command had one. The first was there to keep the simulators away from `e2e`, and did not. One pass costs over 1,300 s |
| Each test on TUN linked the program again | `go build` caches packages, and not programs |
| The scenarios and stories mostly wait, for about 17 minutes in all | `churn` used 70 s in its 90, `eclipse` 44 in 86, `hostile` 87 in 45, `rural` 300 in 105 and `hubs-stall` 378 in 125. The largest story used over 600 s, and a small one 92 |
| A sync can wait many seconds while compilers write | a package whose tests use 0.08 s took 30 s, with 3 GB of unwritten files on the machine |

## The order

First comes everything that only computes, all at once. Then the disk is synced, and the steps that go by the clock follow.
The small scenarios run beside the independent ones and then the stories. All three at once would need about 20 of the 32 cores on average, which leaves little for their starts.
`handover` ran alone for one commit, after it had failed on a loaded machine. A reviewer (a model) objected that the load had exposed [a real bug](bugs/approval-is-overtaken-by-a-change-of-admins.md), so it is back among the others.

| change | gains by itself, as estimated from those figures |
|---|---|
| the same `-timeout` everywhere | 1 to 2 minutes, and `e2e` no longer competes with the simulators |
| linting, vetting, simulating and weakening at once | about 3 minutes, in which each used to end on a few cores |
| scenarios and stories side by side | about 7 minutes |
| copying the program out of `go run`'s cache | one link for each test on TUN |
| a cache in memory for the 237 weakened builds, deleted afterwards | no time: it compiles the libraries once more. Those builds no longer stay on the disk |

## What lost

- **Simulators at idle priority beside the timed steps.** That would hide the whole first phase. But priority does not cover the disk, and the weakened builds write gigabytes.
- **More scenarios at once.** With three scenarios, two stories and a compiler on four cores, `rural` and `hubs-stall` failed, and the largest story had not ended after 10 minutes.
- **The two scenarios of 1,000 daemons beside anything else.** Not tried: they have limits on time, and starting them takes every core.

## Splitting `e2e`

Go runs packages side by side, and gives each as many tests at once as there are cores. Nine packages would have run nine times the load of one, so each takes a sixth of the cores.

## Looking for flaky tests

Seventeen packages that use real sockets, disks or timers were run while their processes were stopped at random, for up to 0.8 s at a time and half of the time in all.
The slower ones ran once, and the quickest 29 times. `transport` failed two tests, which measure a gap and count bytes by the real clock.
The lab's network can now carry packets in memory, so that package's tests on it run under `testing/synctest`, with the same limits. One that reads the system's clock for a lease stays in real time.
The run of `cli` showed nothing: its scripts were edited meanwhile, and one of its tests pauses a daemon, which this method wakes.

## A `race` step that failed and named no test

The step failed once, at its usual time, on a commit that passed elsewhere. Its output was lost, so the cause of that run is not known. These were found:

| cause | before | after |
|---|---|---|
| Go 1.26's race detector dies with `ThreadSanitizer: CHECK failed`, and names no test ([Go's issue](https://go.dev/issue/78156)) | 2 of 105 runs of a quicker copy of the webhook test with nine admins | no test sets such a timer |
| `TestWaysInAndOut` ignored a write's error. The kernel reports a reset to one call only, so the read sometimes saw a clean end | 1 of 1,000 | 0 of 1,000 |
| The same test took ports from the kernel and gave them back, and another socket got one first | 2 of 1,000 | 0 of 1,000 |

Under `testing/synctest`, a timer that is already due fires on the thread that sets it, with a race context that the whole bubble shares. Two at once corrupt that context.
Eight goroutines that call `time.After(0)` in a loop crashed in 10 runs of 10. To find such timers, the tests were built with an `-overlay` of `runtime/time.go` that prints the caller
where `modify` and `maybeRunChan` fire a bubble's timer. One run had 2,583 in the webhook tests' server, 366 in `links.Mesh.Start`, 10 in a gateway's call to a phone, 6 in the fence's keeper and one in a read's deadline.
Each now sets no timer, or waits for `wait.Soon`.

Two other cures lost. A patch of two lines to the runtime stopped the crash (0 of 10), but would help only those who run the tests through our script. One processor for the step would hide real races.

Whole packages in a loop found nothing but a limit of 30 s in `TestCostlyMessagesHoldUpNeitherOrdersNorTheLog`, once, with 10 packages on six busy cores and pauses. That wait takes 6 s on three cores' share.
Running each test by itself, with equal time for each, found more: a slow test no longer limits how often its neighbours run.

Twelve property tests drew new inputs in each run. Ten of them were given 1,000 to 100,000 inputs, with no failure. `.ci/run` now fixes their seed, and a plain `go test` still draws new inputs.

The other steps were searched too:

| search | result |
|---|---|
| About 600 tests with goroutines, sockets or timers, each alone, on 2 to 32 threads, and mostly with pauses in half of the runs | only the faults above. Quick tests ran hundreds of times, and the slowest under 10 |
| Each of 262 weakened checks, built once and run 2 to 100 times | all 17,214 runs caught their patch. The weakened rules were not repeated |
| The short tests of 14 packages that only compute, run twice with `-covermode` counts compared | three tests of `overlay` took whichever link a map gave first, and now sort them. `fleet` numbers rows that fall silent together in a map's order, which failed nothing and stays. Two runs can miss the order of a small map |

Two leads were false. The simulator of reach seemed not to repeat, until its counters were made atomic. Three paused tests died silently in the same instant, as the shell that had started them ended, probably of its hang-up.

## The load on the timed steps

The step `tests` used about 20 of the 32 cores, which looked like room to spare. That average misled. For its first three minutes 130 to 430 threads were runnable, and then about 30.
At a load like that, on fewer cores, two tests that need much processor time each ran out of patience once: the scripted week, and the return of a saved entry's only holder. Both are unchanged.

| change | effect |
|---|---|
| each package runs three tests at once, and not five | `e2e` takes 390 s, and not 300. That is one run against two |
| `gateway-faults`, `nat-rebinds` and `udp-blocked` no longer overlap | each uses about three cores on average and has a limit of 2 s. Side by side with others they filled the machine at times. By the scenarios' lengths, the step takes no longer |

Repeating the tests under load also found three bugs: [a report that was not announced](bugs/light-device-announces-no-report.md), [a slow order on TCP](bugs/order-waits-behind-bbrs-losses.md) and [a wrong DNS error](bugs/unknown-name-fails-after-a-late-carrier.md).
In three whole runs, only seven waits ever used over half their patience. Each waits for one of the product's timers. The closest is a dark site's, at 100 to 104 s of 120.

## The pages' tests

`e2e/desks` took 360 to 480 s. Each of over 40 tests linked the browser's signer and compressed it with `gzip -9`, which takes 5 s of processor time. It is now built once, and a short test on two busy cores fell from 16 s to 7.

The rest of the spread is probably the scripted week, which takes two minutes and sometimes gets its turn last. Naming files does not fix that: the last of 74 empty parallel tests started anywhere from second to 73rd.
Starting it at once, outside the limit of three, worked. It was taken out again, since it adds a test to the busiest minutes.

## The result

The first whole run took 27 minutes on 32 cores: 7.6 for the steps that only compute, 2 for `unit` and `race`, 6 for `e2e`, 9.6 for the scenarios and stories, and 2 for those with 1,000 daemons. The estimate had been 20 to 23.

## Hiding the simulators

With more tests the run took 35 minutes on one machine and 42 on another, of which 10 to 12 only computed. The timed steps that followed used 5 to 12 of the 32 cores.
Idle priority had lost because of the disk. The weakened builds have since moved to memory, so it was tried again.

| change | effect, in one run each |
|---|---|
| `pure` and `weakened-rules` at idle priority on half the cores, beside the timed steps | they take 8,600 s of processor time out of the first phase. No scenario, story or independent check failed beside them |
| the two in turn, starting with the scenarios | they ended 235 s after the timed steps. So they now run side by side, from the first timed step |
| the swarm in the first phase | it takes 389 s there for 90 to 140 alone, and ends before the compiler |
| the compiler at low priority, as before | it ended last, 93 s after the others. It now has its share |
| six independent scenarios at once, and not five | 405 s for 480 |
| `e2e/gateways` and `e2e/guards` beside the stories | no time. They leave the busiest minutes of `tests`, where daemons stood still for over a second |

## Three tests that failed one run

| test | cause | cure |
|---|---|---|
| a voter passes a rejected change | [a bug of the roll call](bugs/roll-call-waits-for-a-light-device.md) | in the product. 3 of 24 loaded runs failed before, and none after |
| rival candidates both land | the lab ignored `Stolen` in a step that a test did by itself. So only a chance probe put `members-only` to the test | the device now sends as a thief |
| one leads where VRRP is dropped | a standby that stands still for a second doubts its place, and with no LAN it rightly takes no address. A pause of 1.2 s gave the same failure and the same log | the test shows the box its LAN again, if the box says that it doubts |

A new field of the simulator's scenarios then made one weakened rule's filter match no seed. `TestSeeds` now fails when it has run nothing.

With the simulators beside it, `race` then failed four of the console's tests, whose pages waited 20 s for their server. All of those tests started at once, each with a browser, in the step's busiest moment.
One had failed so before, on an overloaded machine. They now run after the other packages, five at a time, with their limits as they were.

That run took 34 min 29 s from an empty cache. It also failed a test of two browsers, whose taps are about a second apart. Within one second they sign the same record, and the desk rightly takes the later copy for a repeat.
With the first tap at the start of a second, 1 of 4 runs failed so. The second browser now waits for another second, and 12 of 12 passed.

## A command for a newcomer

The README's `go test -timeout 1h ./...` had finished 11 of 129 packages after 30 minutes on four cores, and one of its tests downloads a tool. The aim was five minutes, which is 1,200 s of processor time, with only Go.

These figures are from four cores of a machine with a load of 50 to 100, as an unprivileged user with only `go` on the path, no git history and an empty build cache. The modules were already downloaded. Each is one run.

| command | processor time | by the clock |
|---|---|---|
| `go build` of the two programs | 377 s | 1 min 49 s |
| then `go test -short -run '^$' ./...`, which compiles, vets and links 132 test programs, and runs no test | 597 s more | 2 min 38 s more |
| `go test -short ./cmd/qmesh ./internal/core/...`, with 9 more tests marked as long | 893 s | 4 min 15 s |
| the same with 19 marked, **chosen** | 765 s | 3 min 45 s |

`go test -short ./...` was the first choice, and lost: four fifths of the time are gone before any test runs. Marking tests cannot help with that. So the command names its packages.
`internal/core` has the log and the gate. `cmd/qmesh` had no test, and now runs the demo's twelve daemons from its own test program, which saves a second link and needs no shell.

`.ci/run` runs that command in the place of the step `known`. The marked tests still run in `pure`, which has no `-short`.
The last two Python scripts of `e2e/known` became Go tests of 14 s each. One of them had needed up to three tries, since an order only usually outruns its entry. The Go test hands the orders over as text, so it shows the bug every time.

## Four tests that each failed once

Their output had been lost, so each was run beside busy loops or with its processes stopped.

| test | what was tried | result |
|---|---|---|
| a scanner's losses | 16 runs beside up to eight busy loops a core all passed, and so did 21 with the receiver stopped for up to 3 s. With the emulated line stopped for up to 0.5 s at a time, 1 of 4 failed: "it has seen 183 of 365" | The test was wrong. After a timeout TCP sends about 90 segments again, lost or not, and it takes 14 s of repaired losses to make up for that. The test now starts its counts again at a timeout, with the same limits. It then passed 36 of 36 runs with a stopped line, half of them with the longer stops, and failed 3 of 3 with repair taken out. Neither form notices if the receiver holds nothing back behind a gap |
| the two with very long orders | a profile beside busy loops | [A likely cause](bugs/status-holds-a-daemon-up-over-long-orders.md) in the product is fixed. They still need 70 and 150 s of processor time |
| a paused daemon | 160 runs, 40 at once, beside six busy loops a core | None failed, and the cause is unknown. Its set-up went on in silence if the daemon had not started in 30 s. It now says so, with the daemon's output |
