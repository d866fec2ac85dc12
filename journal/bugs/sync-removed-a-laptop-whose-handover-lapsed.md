# The sync removed a laptop whose handover had lapsed

- **Found by** a tester (a model), with real daemons.
- **How it showed.** The helpdesk gave a leaver's laptop to a colleague. The request lapsed, and the next run removed the laptop.
- **Cause.** The sync held off only while the request was open.
- **Fix.** A device for which a run has seen such a request in the last 30 days waits for a person once its owner has left.
- **Cost.** A request that opens and lapses between two runs is not seen. The helpdesk's command has then failed, and said so.
- **Test.** `TestADeviceWhoseHandoverLapsedWaitsForAPerson`.
