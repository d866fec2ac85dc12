# Why did approved changes wait, and what may an agent do by itself?

## The problem

A model's study of 66a9f5b0 simulated months of 600 proposals. With five, six or seven of nine admins answering each day, 60%, 30% and 20% of approved changes did not land at their fifth approval.
An admin can never deny a change that it has voted for (A4), and every approval was also a vote. So a slow or withdrawn change with a few approvals held up all that was behind it.

## Options

The figures are the study's, as the share of changes that were late with 5 / 6 / 7 admins answering.

| option | late, % | verdict |
|---|---|---|
| no agents | 60 / 30 / 20 | |
| nine agents that vote as people do | 10 / 7 / 4 | early votes still use up the denials |
| **nine agents, and only the proposer votes for an undecided change** | 0.1 / 0 / 0 | chosen. It changes only the planner |
| nine agents, and nobody votes for an undecided change | 0 | proposals would need a new message, and a new rule of what is safe to sign |

As built, none of 1,205, 1,221 and 1,216 changes was late (`TestMonthsOnARota`, three months each). That test is harder than the study's in two ways: an admin cannot answer while its agent is down, as with a phone, and one proposal in twenty has a single dissenter.
With six answering, one month of it left 150 of 413 changes late with no agents, and 140 of 412 with five. So sparing helps only when nearly everyone does it. Nine agents that do not spare left 4 of 127 late in the quick month.

## How a command knows that its key has an agent

A sparing approval with no agent behind it would need a second command for every change. A flag can be forgotten, and a mark in the vote record outlives the agent.
So the agent holds a file lock, which the system drops when the process ends. An agent that dies after its owner has approved costs that change one vote, which any other admin can give.

## What the storms added

The prototype's agents never raced and never met a partition. In the simulator they now run on their own timers, go down, and sit at other devices than their owners.

- **Agents outbid each other for ever** with openers that nobody could save. See [the bug](bugs/agents-open-terms-that-nobody-can-save.md).
- **A wrong guess: that agents always land a decided change.** In 4 of 1,271 debates with an agent for everyone, too few admins could deny a change in the way.
  One that was traced had been proposed under earlier admins, at a cut-off site. People must then decide that change, and `pending` names them.
- The prototype dropped every undecided change from a proposer's opener. It is now carried if too few could deny it, and so is the addition of a device that the new change names.
- Passing slow changes at once exposed [an edit that could land ahead of its device](bugs/edit-lands-ahead-of-a-passed-addition.md).

Sweeps of 5,400 storms and 20,500 debates found no fork, loss or late change. Only the last 3,000 debates ran on the final planner.
In one sweep of 15,000, agents alone finished 7,660 of the 7,683 debates that had an agent for everyone.
In 17, too few could deny a change. In 3, a lower quorum would have completed a removal, which the rules leave to a person, and the check now excuses that.
In the other 3, the planner took an opener by a rejecter for a voter's `--never-saved`, and stopped asking for denials. It now rules out a rejecter who has denied the change, or voted for a rival.
One debate with few agents needed more than four commands each, and is a known issue.

## Closing a former quorum

The rules let a key sign a closing only with its owner's approval, and those rules were not to change. So each agent gives that approval itself, after its own roll call, and the log still needs k of them.

- Every agent drafts the same change, with no nonce or time. Agents that race therefore propose one entry.
- A restored voucher takes a new saved entry for the admins' word that the mesh is to go on. So an agent approves no closing unless a quorum of vouchers answers.
- The first version proposed nothing while any entry waited, or any change of admins was undecided. A rejected entry can wait for ever, and 20 of 400 debates never closed.
- **A wrong guess: that a closing which too few agents approve can just wait for people.** A model that tested it showed the cost: with one agent among five admins, the next change had its quorum and waited behind the closing.
  No agent can know how many others there are, and the times of votes would only be a guess. So it finds out by trying, and takes its closing back after 240 rounds. Approving a change that includes the closing also approves the agent's.
- **What is left:** a change that is proposed in those minutes, and does not include the closing, may need more votes.

## A rejecter's denial

A rejection is no denial, and the planner opened a term only once a later change was decided. By then the rejecter had often left. It now opens the term in the command that rejects, or that approves something behind the rejected change.

| rule, with no agents, in two months of 10 proposals a day | late, of 417 | commands that only voted |
|---|---|---|
| as before | 77 | 171 |
| **deny at once, unless the change has more backers than rejecters** | 77 | 170 |
| always deny at once | 80 | 163 |

So it frees the story that prompted it, and does nothing measurable for a month. At first the next proposal still queued behind the rejected change, because an opener with one vote ranked as a lure. An opener that drops only losing changes no longer does.
If that proposal is made before the rejecter's command, its proposer cannot deny it, and the wait is needed. Only agents help then.

## Agents and restored vouchers

One snapshot can rewind a voucher and the record of an agent beside it, and leave no sign on the record. Such an agent could have stayed silent, but its owner's next command would then have vouched from the same record.
So both answer that they cannot vouch. That also counts as attending, so the voucher goes on to its roll call if too few records are sound.
