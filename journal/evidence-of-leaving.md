# What is evidence that someone has left

## The problem

Testers (all models) made the directory sync remove a working person's laptop in five ways, and keep a leaver in silence in eight. Nearly all had one form: the sync could not tell, and went on as if it could.
It had three partial memories of a leaver: the devices that were going, those whose name had passed on, and each account's state at the last run. Cases fell between them.

## One record for each device

Each owned device now has one record: its owner, when a run first saw it, the accounts that the owner's name has meant, and what was found when one of them went. A new owner ends the record.
A departure is weighed once, in the run that finds it. **A doubt then lasts** until the account returns or a person answers. Weighing it again at each run would let the next hire turn a restored directory into evidence. Only marks that disagree are read again.

| way to treat a device that no run has seen with its owner at work | why not, or why |
|---|---|
| Remove it | That is the restored sync, and the lost memory |
| Always ask | With a weekly file, whoever got a device in their last week would stay in |
| A date on each member, in the log | It needs a new format |
| **Ask, unless the owner was at work at the last run and the source is newer than the device** | Kept. The newest 64 entries date the device, and are read only when that matters |

## A replica that lags

| way | why not, or why |
|---|---|
| A grace period for every absence | Every plain leaver would keep access for that long |
| Read again later | The same name may lead to the same replica |
| The replica's newest change | Any sign-in there moves it, and a replica that takes writes has new accounts of its own |
| Each product's replication vector | It differs in every directory, and only OpenLDAP can be tested here |
| **For a week, only a replica that has shown the account can show it gone. And the list must have an account that is at least as new** | Kept. The first half needs distinct addresses or certificates. The second covers a balancer, and a restore |

A file has only its date, which `cp` renews. So the memory also holds the digests of 500 earlier files.

## An old export that no run has seen

Digests miss an export that was never synced, or that was saved again with other bytes. But such a file undoes the latest things that the sync has learnt. So a file is evidence against a person only if it bears out some arrival or departure that is no older than that person's own arrival.

The random firm was given one of its last twelve lists, with a new date and digest. These are the trials that removed a working person's device:

| list | a run after each event, of 2,400 | after every fourth, of 600 |
|---|---|---|
| with ids, before | 1,855 | 460 |
| with ids, counting only first arrivals | 494 | 203 |
| with ids, counting returns too | 0 | 135 |
| bare names, before and after | 308, 0 | 55, 23 |

Of 600 devices that true lists removed with nobody present, 10 now wait for a person. Those are of the last person to come, if nothing else has changed since.

## What the random test found

`TestYearsOfHiresLeaversAndFaults` plays 60 events for each seed, on bare names, a file with ids and three replicas. The first design passed every tester's script, and still removed a working person's device in 3 of 150 seeds:

- A returning employee was listed under two names in one run, so the new name had not come *after* the old.
- A restored list tied a new device to an earlier holder of the name, and the true holder was then renamed.
- A lagging replica brought a deleted account back, a namesake's laptop was tied to it, and the replica then caught up with the deletion.

With those mended, 1,000 seeds removed nobody wrongly. The test keeps 60.

## The cost

`BenchmarkDirectorySync` on three cores of a busy machine, with two runs for each figure. Each is the release of format 6, and then this design.

| staff and devices | source | no leaver | 150 |
|---|---|---|---|
| 10,000 | CSV | 0.12, 0.50 s | 0.96, 2.0 s |
| 10,000 | LDAP | 0.48, 1.3 s | 1.5, 3.0 s |
| 100,000 | CSV | 0.96, 4.0 s | 3.8, 6.1 s |
| 100,000 | LDAP | 5.7, 8.7 s | 14, 20 s |

At 100,000 the memory is 23 MB, which takes 0.9 s to read and write, and the plan takes 0.4 s. Checking every device against the delegation took 1.1 s, since each check made a change, compared it by reflection, decoded the member three times and indexed the delegation's networks.

Now the check takes the member from the scan that lists it, the memory is read meanwhile, and its two halves are decoded and encoded side by side. On one busy machine, the CSV of 100,000 with no leaver went from 3.2 s to 1.6 s, and with 150 it takes 4.4 s. What is left above the release is the memory of each device, which the evidence needs.

## What cannot be told

- A list with no ids that drops a name in one run, and gains the new one only in a later run. `ann, zoe` and then `zoe` is all that the second run has, whether Ann has left or is about to return as Anne. Only a grace period parts them, and every leaver would keep access for that long.
- An old file with a new date, from before the first run or from between two runs. After `zoe` and then `sam, tom, zoe`, the list `tom, zoe` is the same whether Sam has left or it was exported between Tom's first day and Sam's.
- A replica that is over a week behind and has later accounts of its own, or such a replica of any age behind one address and certificate.
