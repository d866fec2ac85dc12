// Package check judges the record of a run against the promises, and takes its
// figures. It imports nothing of the product. Who was connected, who approved
// what and which packets arrived all come from what the lab did and its clients saw.
//
// # Verdicts
//
// Each verdict is pass, untested, or FAIL with evidence. Each fails in this case:
//
//   - one-chain: two devices accept different entries at one position, or one goes back.
//   - never-lost: a saved change is neither in the final log nor waiting, or devices still disagree at the end.
//   - quorum: a change takes effect before enough admins have approved it.
//   - refusals: bad input gets no named reason, or changes anything.
//   - freeze: a connected device ignores double-signing for 30 s, or freezes without cause.
//   - members-only: a packet passes that the membership or the rules forbid.
//   - cut-off: a device has been connected to a holder of the order for 30 s, and has not barred the key.
//   - quarantine: a device is suspended without cause, or a suspended device's packet passes.
//   - lapse: a packet passes between two non-vouchers after either has been cut off for a whole lease.
//   - resume: a daemon restarts without something that it had reported as saved.
//   - tunnels: a flow stops with no fault to explain it.
//   - integrity: a transfer arrives with another hash.
//   - stable: a daemon ends by itself, or a step fails.
//   - limits: a figure passes one of the scenario's limits.
//
// The lab's own faults decide who was connected, never the product's reports. The checker does not model NATs or firewalls,
// so a scenario must leave a way through those.
//
// A fault excuses the tunnels that it concerns from 2 s before it until 20 s after it. At other times, two probes lost in a
// row over 1 s fail tunnels. Across a lossy uplink or a NAT, it takes 20 probes over 10 s. A transfer fails once it has made
// no progress for 20 s.
//
// # Limits
//
// The verdicts test the promises, which leave room. A scenario's limits set tighter bounds, with no allowance for recovery,
// on the whole run or on one fault.
//
//   - cut_off bounds how long any connected device takes to bar a key. busy_cut_off does the same for devices that carry
//     traffic. Time spent in a burst of loss of a second or more is not counted, and a new device is timed from when it holds
//     its own admission, unless the key reached it sooner.
//   - flows bounds how long a flow of probes is silent while both its ends are running, leased and connected.
//   - uplink_kb and peak_mib, on a sample step, bound a site's traffic and a daemon's memory.
//
// # What the checker takes on trust
//
// The checker works out the admins, members and rules from the admins' command lines. It takes only the order of the changes
// from the final log, and verifies no signature itself. So name devices by name in commands, and let each change of admins or
// rules be accepted before the next.
//
// Daemons report when they bar a key or accept an entry. The checker holds those reports against the packets that pass, the
// other devices' hashes and a sample of the databases.
//
// # Figures
//
// The cut-off runs from the arrival of the deciding signature to the last connected device's bar, or to the last stolen
// packet accepted if that is later. A removal is marked void if the thief's packets were not reaching the devices just before
// it. Void removals still count in the figure, because overload makes the slowest ones void.
//
// The report gives two lower bounds. Light is the least delay from the signer to the farthest site. The floor, which cutoff
// measures, is the time for as many bare processes to each receive one datagram and verify five signatures.
//
// The file time.txt divides the mean time of the quickest 90% of the devices among these causes. In a removal they are added
// up over the order's hops.
//
//   - Computing: from reading the datagram to the closed gate. In the start, the time that the process's threads ran.
//   - Waiting for a core: how long past its emulated arrival the datagram lay unread. In the start, the time that threads
//     were ready to run.
//   - Wire: the datagram's emulated delays and queues. It is not measured in the start.
//   - Other waiting: what is left, such as a sender's turn, a repeat after a loss, or the disk.
//
// A machine that is over 90% busy, or loses over 10% of its cores to its host, says little of the product. So each cut-off is
// given again without the devices of such machines.
package check
