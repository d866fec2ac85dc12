# A stalled theft was hidden behind three reports

- **Found by** a tester (a model), with real daemons.
- **How it showed.** With the agents away, a leaver's three devices became three reports. A later theft reached neither `pending` nor a webhook.
- **Cause.** Stalled removals took turns in three places, and nothing else showed a request.
- **Fix.** A request's first report may take a fourth place. No order can make five places enough, so `pending` and the webhooks also show any overdue request that has no report.
- **Cost.** People may be left one report at that device, in place of two. A phone's page shows only reports, and a request is shown by itself for its 15 minutes only.
- **Test.** `TestARemovalIsShownUntilItIsReportedOrInForce` and `delegate_dismissed.txtar`.
