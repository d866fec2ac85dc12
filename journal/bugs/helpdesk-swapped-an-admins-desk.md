# A helpdesk could unseat an admin by swapping her desk

- **Found by** a tester (a model), with real daemons.
- **How it showed.** The desk had a delegated tag. After `add --replace` the admin's phone was refused for good.
- **Cause.** The scope left out gateways, and not desks.
- **Fix.** Agents and the delegate's tool refuse a request on the desk of a serving or incoming admin. The log's own check is unchanged, so that both releases apply entries alike.
- **Cost.** A stolen desk needs the admins.
- **Test.** `TestAnAdminsDeskIsBeyondADelegate`.
