# A helpdesk's rerun hid the rival of a key in its open request

- **Found by** a tester (a model), with real daemons.
- **How it showed.** A kiosk had another row's code. The helpdesk mended the codes while its request was open, and the agents then admitted the kiosk under the other row, with no report.
- **Cause.** The rerun told the hubs to forget the rival, having looked at the queue and not at open requests.
- **Fix.** [The log records the code](../codes-in-the-log.md), so the kiosk is reported. Agents do not ask the hubs, since a silent hub would delay removals.
- **Cost.** See that page.
- **Test.** `TestAMemberIsJudgedByTheCodeThatAddedIt`.
