# Proposing without voting

A vote for an undecided change may save it out of sight, so its voter cannot pass the change later. [Approvals](approvals.md) let every admin with an agent avoid that vote, but for the proposer. We had thought that sparing the proposer too would take a new message, and so a new format. That was wrong.

A **notice** is a vote that names an endless withdrawal by every other admin. By W1 no quorum can hold it. Yet released daemons keep its entry, pass it on and collect approvals for it. The real vote names fewer withdrawals, so it takes the notice's place at every device.

Every saved entry has k real voters, and one of them is in each opener's quorum. So an admin who gave only a notice may omit the change. It still lists the entry and never denies it, so the rules of evidence are unchanged. A recovered record is bound by its notices as by votes, since it may have lost the vote that followed.

## The options

A model measured these on prototypes. The commands are those of five of nine admins on the real programs, with a laptop off. "Seconded" is a typo that one more admin had approved, and "slow" is an absent admin's undecided proposal. In the simulated storms, admins passed `--never-saved` whenever the tool showed a doubt.

| rule | agents | plain | typo | seconded | slow | storms with that word, of 600 | reordered |
|---|---|---|---|---|---|---|---|
| the proposer votes | no | 5 | stalls | stalls | 10 | 235 | 7 |
| the proposer votes | yes | 5 | stalls | stalls | 5 | 215 | 3 |
| **a notice, for keys with agents** | yes | 5 | 5 | 5 | 5 | 15 | 0 |
| a notice, for every proposer | no | 6 | 6 | stalls | 9 | 61 | 2 |
| nobody votes before the quorum | no | 9 | 9 | 9 | 9 | 12 | 0 |

We chose the third, which costs nobody a command. The fourth charges everyone one, and the first approver brings the stall back. The fifth ends the stall for all, but four admins must return for every change.

Letting a removal pass a doubt was also tried, and is unsound. Once its entry is accepted the voter forgets the doubt, and later edits overtake a saved change.

## Rejecting what is decided

An admin who had seen a change decided could still reject it at a desk that had not. That made a doubt out of nothing: without this rule, the last option needed the word in 70 of 600 storms. The rule goes by the approvals in the record alone. Our first try also counted the device's, and so stopped an admin from withdrawing before the two added up to a quorum.
