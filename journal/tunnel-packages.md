# The tunnel's packages

**Problem.** `Tunnel` had 130 methods and 50 fields in 33 files, and any method could touch any field. A port to Windows has to replace how sockets are aborted and which stack is read.
One thread for each queue has to know exactly what a packet touches. Neither could be read from the code.

**Choice.** Each job has a package, and `tunnel.Open` wires them together.

| package | job | what it needs of the others |
|---|---|---|
| `tunnel` | batches, and the gate's verdict on each packet | a `Stack`, which `Config` can supply |
| `session` | peers, handshakes, timers, staged packets | callbacks that never block. A packet meets only `transport.go`, `Peer`, `Current` and `Stage` |
| `teardown` | resets, and aborting sockets | three methods of the sessions, and two of a `Kernel` |
| `diag` | `why` and `ping` | a way to inject a packet, and a list of obstacles |
| `fence` | the saved addresses | the phones' endpoints |
| `userspace`, `resolver`, `flowlog` | ports and SOCKS5; DNS; the `connections` file | |

**Options.** Only the last was built.

| option | why, or why not |
|---|---|
| several types in one package | nothing stops the fields from being shared again |
| an interface between packets and sessions | a call that cannot be inlined for each packet, and there is only one implementation |
| **concrete types on the packet path, and interfaces where a platform differs** | the compiler keeps the parts apart |

**Speed.** `BenchmarkPackets` carries 32 packets of 1,020 bytes through both gates and the cipher. These are five alternating runs on one core of a busy AMD EPYC, in µs for each burst.
The medians differ by 1%, which is less than the spread. On the idle machine the old program took 47.

| | median | range | allocations |
|---|---|---|---|
| before | 84.7 | 83.9 to 88.5 | 1, the benchmark's own |
| after | 85.5 | 83.8 to 87.1 | the same |

**Costs.** A peer has one more pointer. A new view wakes four goroutines, where it woke three.

**Tests.** The sessions' tests check what arrives through two real tunnels, so they kept that harness, as `tunneltest`. A smaller harness with no gate would have tested less.

**What went wrong.** Tests used to open a tunnel by a private path that left out the fence's keeper. Through `Open`, a gateway's keeper listened on a real socket, and simulated time then stood still for good.
A tunnel with a supplied stack and no directory now has no keeper.
