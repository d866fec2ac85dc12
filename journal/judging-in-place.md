# Judging a run where its record lies

## The problem

Machine 0 fetched every machine's record, and checked the whole in memory. With 30,000 daemons and 10,000 flows it was killed for that, and the run was lost.
`health-system` would write about 19 million events: four for each device and removal, and two for each probe.

## The options

| option | why not |
|---|---|
| record less | Fewer removals or probes test less. `health-system-brief` did that. |
| smaller events, or a checker that streams | One machine would still read everything, and each rule would have to be written anew. Neither was tried. |
| each machine checks only its own record | It cannot. A flow has two ends, a fork has two devices, and a cut-off counts from a command on machine 0. |
| **each machine judges its own devices, with the few events of others that bear on them** | Chosen. The rules stay as they were, and only their loops narrow. |

## How

One exchange is not enough. Several rules ask who was first: the first honest device to bar a key, or the first holders on each side of a partition.
A machine can pick its own candidates only once it knows every fault. So machines first exchange the rare events, and then an excerpt for each other:

- every start and sample, and all that vouchers and desks announced;
- its own first of each kind;
- the traffic with that machine's devices, and what the far ends of that traffic announced.

Machine 0 adds up the findings. Limits are judged last, from the merged figures. A machine that gives nothing fails `stable`.
The cost is that a new rule must look only at what is exchanged. So every story in the checker's tests is now judged whole, and again on 2, 3, 5 and 12 machines, and the two must agree.

That passed at once, which proved less than it seemed. Taking each of 14 rules of the exchange out in turn left six unnoticed, because the stories' key events lay at vouchers and desks, which are always shared.
Seven more stories put those events at plain laptops, and now some test fails without any one of the 14.
On three real processes, the merged report was the same, to the byte, as that of `qmesh-lab check` on their three records.

## What it costs

`BenchmarkJudging`, in package `lab`, invents each machine's record from the scenario. The process also holds the plan and the log, as in a run. These are single runs on a busy machine.

| scenario | machines | events | machine 0 | the machine with the most events |
|---|---|---|---|---|
| `health-system-6000` | 24 | 1.1 million | 200 MiB, 1.1 s | 307 MiB, 1.9 s |
| `health-system-30000` | 144 | 5.7 million | 580 MiB, 5.5 s | 540 MiB, 5.4 s |
| `health-system` | 300 | 18.7 million | 2,242 MiB, 84 s | 1,934 MiB, 51 s |

The busiest machine's findings stand for those of all the others there, and nothing crosses a network. A late bar that is planted on it reaches the report at each size.
What still grows with the mesh is the starts and samples, which every machine gets. Each further `sample` of all devices adds 100,000 events.

Those records lacked two kinds of event that real daemons write, which [lost the first real run](timing-a-large-run.md#the-first-run-of-100000-was-lost).

## The lab's own share

- **Cores.** Daemons that share cores all wake at a removal. That stalled a server, and made an approval take 1.2 s in place of 0.15 s.
  The health system now gives its hubs, servers and desks their own. The devices are shared out by weight, so a machine that has given cores away gets fewer.
- **Readers.** Tunnels' packets crossed a short queue that a real Linux socket bypasses. With a stalled tunnel it dropped 645 of 1,000 packets. They now take the product's batches, and it drops none.
- **Two wrong verdicts** are in [bugs/lab-slow-upload](bugs/lab-slow-upload.md) and [bugs/lab-slow-join](bugs/lab-slow-join.md).
