# A thief who was held back landed from the helpdesk's open request

- **Found by** a tester (a model), with real daemons.
- **How it showed.** The real machine used its code while the request for the thief's key waited. The helpdesk was told that the row was held back, and the thief got in.
- **Cause.** Only the helpdesk looked for a second key, and only before it asked.
- **Fix.** An agent asks the hubs again about a request that is over 3 s old, and refuses one with a rival. The helpdesk's command names the request to reject.
- **Cost.** Such a request waits while a removal is new. A removal that comes during a look waits up to 2 s for silent hubs.
- **Test.** `delegate_rejected.txtar`.
