# Notifying within a budget

## The problem

A webhook had a rate for each of two queues, and one post for each matter and each repeat. It had met only a stand-in server. ntfy.sh takes 60 requests at once
from one address, then one every 5 s, and 250 messages a day. Against those limits:

| case | a post for each matter | one budget |
|---|---|---|
| nine topics on one gateway, two open reports | repeats spent the day's messages, and the next theft was refused for every admin | every admin hears of the theft at once |
| a theft behind 100 open reports | posted last, after 191 s | within the 8 s that one request takes to return |
| a server that answers 429, with 100 removals waiting | 61 posts a minute | one a minute from each of two lanes |
| 120 dismissals in one command | 26 dropped | all told |

The cause is the same in each row: cost and delay grew with the length of the queue. Now a post covers every matter of its rank, and neither does.

## Choices

- **The budget belongs to the server, and is split among its hooks.** My first thought was 200 a day for each hook. But ntfy counts by address, so nine topics would
  have had 1,800. One bucket for all nine would fit, but its last token would tell one admin of a theft and not the other eight.
- **Ranks reserve, and do not only sort.** Sorting helps when things wait together. The repeats that spent the day were alone in the queue when they went.
- **A failure costs no message.** Otherwise ten hours of retries would leave nothing for the moment at which the server returns.
- **New events get a post each while there is plenty.** Always merging is less code, but a removal and its suspension come together, and a program that looks for one kind would miss it.
- **The budget is not stored.** A daemon that restarts posts what waits as one message or a few, so only a crash loop could spend the day.

## A wrong guess

I reserved a quarter of the requests for each rank, as with the messages. On real daemons and a real ntfy, a flood of 120 reports emptied that bucket, and
the dismissals then waited for it to refill to a quarter: the test took 47 s. Requests return within seconds, and one post carries every theft, so one request for each rank is reserve enough.

## What is left

More thefts in a day than a hook's share can't all be posted at once, whatever the rule. With nine topics on one daemon the share is 11 at once and then one every 2 hours, so the manual
has each desk notify its own admin, and `status` warns when something new waits for the budget.
