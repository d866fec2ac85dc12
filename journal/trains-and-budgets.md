# Trains, one budget for echoes, and an early handshake

**Problem.** qmesh missed its ratios to tuned Nebula with one stream, with a crowd, with no GRO and for a new tunnel's first byte. A study with prototypes, on 66a9f5b0, profiled each case and tried nine changes. Three were taken.

## Each change's gain

These are paired rounds in a random order, on four cores of a machine with a load of about 110. Brackets give the quartiles of the ratio.

| change | case | gain | the study's |
|---|---|---|---|
| The gate judges a train of like packets once | one stream, one core at each end, 11 rounds | 3.9 to 4.3 Gbit/s: 1.09 [1.00–1.10], and 3.94 to 3.59 CPU s a GB | 1.09, and 1.25 on four cores |
| | the same with no GRO | none, as packets come singly | |
| A device's free tunnels share 500 echo probes a second | a gateway with 100 uneven peers, 7 rounds | 3.1 to 3.9 Gbit/s: 1.25 [1.07–1.37] | 1.2 with 200 |
| A new tunnel's handshake leaves with its first probes | the first byte at 600 ms, three runs each | 3.0 s to 2.4 | the same |

A **train** is packets that differ in nothing that the gate reads, which for TCP includes the acknowledged number. A test flips each bit of a packet, and checks that it then leaves the train or parses the same.

The prototype's **budget** steered its gap by feedback, and with 200 tunnels in step some sent 30% too many. Counting the busy tunnels of the last second needs no feedback.
A tunnel that has learnt a rate, or is being repaired, steers by its probes and is exempt. So only the first learning of a rate is slower, at a device with over ten busy tunnels. I did not measure that.

The **first byte** is now four round trips: the peer's record, the handshake, TCP's own and the byte. With the record at hand that leaves three, and 1.8 s was later measured. The handshake goes only to the peer's addresses, so a peer behind NAT gains nothing.

## What bounds the ratios

I did not run tuned Nebula again. The study's roofline makes the cipher, the gate and all other Go free, and keeps the same packets and batches.

| times Nebula | before | with these gains, by arithmetic | target | roofline | what is left |
|---|---|---|---|---|---|
| one stream, one core | 1.14 | 1.24 | 1.35 | 2.2, or 1.5 with Go's cipher | the kernel is 32% of the time, the cipher 22% and scheduling 16% |
| one stream, three cores | 0.97 | not measured | 1.15 | 1.9 | the receiver's ordered write fills 0.9 of a core |
| no GRO | 0.74 | 0.74 | 0.85 | 0.9 | the kernel is 41% and the guards' filter 34% |
| 200 uneven peers | 0.67 | 0.84 | 1.0 | 1.0 | the kernel is 55%. The prototype reached 1.03 only with VAES |
| relayed | 2.1 | not measured | 2.4 | | the prototype's 2.6 had VAES |

**Timed in turn with 66a9f5b0,** three runs each, the arithmetic above proved hopeful for one stream. The second column multiplies the study's ratio by the median.

| case | times 66a9f5b0 | so times Nebula | target | what explains the miss |
|---|---|---|---|---|
| one stream, one core | 1.03, 0.96, 1.02 | 1.16 | 1.35 | The kernel, the guards and Go's cipher are 58% of the time, which bounds it near 1.5. The prototype's 1.36 had eight patches, and three were taken |
| one stream, three cores | 1.03, 1.12, 0.97 | 1.0 | 1.15 | The ordered write bounds it at 1.9. Scheduling and other Go are 44% of the time, so this miss is ours and not the hardware's |
| four streams | 1.14, 1.12, 1.01 | 1.56 | 1.5 | |
| no GRO | 0.90, 0.97, 0.99 | 0.72 | 0.85 | The kernel and the guards are 75%, which bounds it at 0.9. The target needs nearly all of our own Go to be free, or fewer guards |
| requests and responses | 0.91, 1.02, 0.97 | 0.81 | 0.95 | **It has no roofline of its own.** Packets come singly, as with no GRO, so that bound of 0.9 probably holds here too |
| relayed | 1.05, 1.10, 1.02 | 2.25 | 2.4 | A relay uses no cipher, so the ends bound it, as for one stream |
| 200 uneven peers | 1.47, 1.14, 2.15 | 0.98 | 1.0 | The target is the roofline |

## Not taken

| change | the study's gain | why not |
|---|---|---|
| [AES-GCM with VAES](../experiments/data-path/README.md) | 1.31 on one core, and 0.84 on three | unaudited assembly under every patient's data |
| [A thread for each TUN queue](../experiments/data-path/README.md) | 1.3 with four streams | it changes the wire, and matters only above 10 Gbit/s |
| Fewer chains in the guards | 1.10 with no GRO | within the noise of that machine |
| Larger batches; fewer acknowledgements; cheaper cutting | 1.07, but 0.83 with no GRO; 1.05; 0.99 | the same |
