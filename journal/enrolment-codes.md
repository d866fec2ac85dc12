# Enrolment by one-time codes

**The problem.** A trial at 9,800 members counted 7,000 request files for one roll-out, each collected from a machine and pasted into a spreadsheet.
Other products use an auth key, which a server trades for membership. We have no server, and a key that admits by itself would bypass the quorum.
A waiting device can already reach the hubs, so they can carry its request. But a hub may lie, any stranger can call it, and its first job is removals.

## What a code is

| option | a hub can | verdict |
|---|---|---|
| The device sends the code, or a short PIN | put its own key under it | no |
| The device sends a MAC of its request under the code | not swap the key, and not tell a good MAC from a bad one | junk under a known code would fill the code's places, and hide the real request |
| A short code with a PAKE | not guess offline | the admin and the device must be on at the same time |
| **The code seeds an Ed25519 key, which signs the request** | verify, and neither forge nor guess | chosen |

The secret has 104 bits, salted with the log's id, and 16 more catch a typing mistake. That is 24 characters. Among 30,000 codes a search takes 2^89 key generations.
The device signs the binding too. Otherwise the holder of one code could put another device's public request under it, and hold that device back.
The device stores the signed **slip** and forgets the code, so a stolen laptop has none.

## How a hub tells a real code from an invented one

| option | the code's length | a stranger costs | trouble |
|---|---|---|---|
| Take everything, with a share for each address | 24 | a verification and a place | a clinic is one address, and a stranger has many |
| The code carries its issuer's signature | about 130 | a verification | the budget for verifying can be used up, and a renewal changes every deployed code |
| The code carries a MAC under the group secret | 30 | a MAC | each removal changes that secret |
| The codes' hashes go into the log | 24 | a look-up | a second round of five approvals, a new format, and 160 kB for every device |
| **`invite` gives each hub the codes' hashes** | 24 | a look-up | it needs a running daemon, and a hub that was down needs a rerun |

The hash has 16 bytes. With 8, a lying hub could find another key with some code's hash in about 2^49 steps, and fill that code's two places at the honest hubs.
Every hub gets the hashes, and not only the invitation's four. That is 170 kB a hub for 10,000 rows, and then any invitation works with any code, such as an older one in a disk image.

## How a request outlives a hub

The first sketch had hubs reconcile with each other, by cursors or by digests of pages. It needed signed registrations, a rule for restored disks, and traffic in calm. None of that was built. Instead:

- The device sends its slip to every hub in its invitation, and repeats it until it is a member. A hub confirms only after a sync.
- It names the hubs that it has not reached, and one that it has reached passes the slip on. A site that passes only TCP 443 may reach just one hub.
- The admin's command asks every hub and takes the union, so one honest holder is enough. It then gives the hubs in use what they lack. Without that, a liar could show a thief's slip to the admin alone, and the honest hubs would later see the real device as the only one.

Asking four hubs for everything would fetch each slip four times. So each question carries a fingerprint of what the asker has, and each hub is asked from another place in the list.

The slips are in a file of their own, on a channel in the handshakes' lane. In `state.db` a removal's sync would have waited behind theirs. Rewriting one file for each arrival would have cost 10,000 times 2 MB on a gateway's card, so lines are appended.

## A second key

| when it comes | what happens |
|---|---|
| before the proposal | the row is held back and named |
| between the proposal and the quorum | each approving command asks the hubs again, and refuses |
| after the quorum | a hub files an ordinary report, which reaches `pending`, webhooks and phones |

A late key cannot suspend the member, or an old spreadsheet would stop a clinic. Both keys prove only the code, so a thief who came first looks just like a real machine that a thief follows. Any rule that shuts out the first shuts out the second, even one that holds only within the code's 30 days. A suspension also takes an admin's signature at every device. A hub keeps at most two such reports open, so that it can still report a theft.

**A wrong guess.** I thought that a new code would mend a row with two keys. The first script showed that the real device's key was still under the old code, so `approve` refused it and the hubs would have reported it.
Letting any unshared code clear a key would let a thief who is in issue itself one. So a hub lets a key leave a shared code behind only while that key is no member.
That was still too loose, as [a tester showed](bugs/proposed-key-shakes-off-its-rival.md), and so was the word of an admin's command. [The log now records the code](codes-in-the-log.md).

The same script found that a removed device's codes worked until the next sweep, up to 2 s later. A hub now sweeps before it answers.

**What the random roll-outs found.** Three of 400 seeds failed at first, for two reasons.
A hub passed on a waiting device's slip and not its rival's, so the slip seemed to be alone once that hub had died. It now passes on both.
And with doubling pauses a question had five tries, so at 10% loss an honest hub was sometimes given up. It now has at least twelve.

## What the other admins check

A prompt cannot show 1,000 keys, and nobody could compare them with anything. So each admin runs the same command on the inventory. It builds the waiting change again from the rows that it names, and signs only if the two are the same.
Proposing afresh would not do: more devices have asked by then, and the two changes would clash. The reason `enrolled by code` tells plain `approve` to ask the hubs, so that no other approval waits for a silent hub.

A phone's desk asks the hubs as `approve` does. One that reaches no hub only warns, because refusing would stop approvals by export and import. The hubs' report covers that.

## Lifetime and reruns

A code lasts 30 days from the last `invite`, by the vouchers' date. A rerun keeps every code in the file, because they are in a deployment tool by then. It renews used codes too while they last, so that a second key is still noticed, but [never one that has ended](bugs/renewal-gives-a-used-code-a-second-use.md).
The codes go into the inventory itself, since a second file would drift from the first. Only the changed rows are written again, in the file's own encoding.

The hubs enforce the lifetime, so one liar can stretch it for a code that has leaked. Requiring M hubs to know a code would stop that, and would also stop a roll-out in which one hub was upgraded first. I kept the union.

## What it costs

[Performance](figures.md#admins-commands) has the table. At 10,000 rows an admin's command takes 4 s on two cores that also run the hubs.
By arithmetic, about half of that is 20,000 signatures, verified once by the daemon and once by the tool, which does not trust it.

The slow step is the one that codes do not touch. After the fifth approval, each new device fetches and opens the entry that added them all. With 700 daemons in one process that took 37 s, and with 1,250 it took 79 s, with both cores full.
One run of 1,000 took 156 s, beside another test on the same cores. Real devices each bring a processor of their own.

1,250 waiting daemons cost each hub 3.5% of a core. Past 1,024 a hub drops its oldest stranger's link, and each dropped device dials again within 30 s.
By arithmetic 7,000 waiting daemons could cost a hub 230 handshakes a second. That was so before codes, and I have not measured it. The cure is for a waiting device to dial only once a check shows that the hub knows it.
