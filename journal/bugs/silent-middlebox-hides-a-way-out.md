# A silent middlebox hid a site's only way out for hours

- **Found by** an independent reviewer (a model) of the limits.
- **How it showed.** A middlebox took every dial of a site of 70, and answered none. One laptop could reach one of 14 hubs by TCP. By arithmetic, a removal would take two hours to cross that way.
- **Cause.** Nobody [knocks](lone-way-out-by-tcp-is-found-late.md) at a hub that takes the borders' connections, since it may be stalled. That trust had no end.
- **Fix.** It ends after 2 minutes with no word from the hub. From about the third minute of such an outage, an order arrives within 30 s.
- **A gap.** An independent tester (a model) of the fix saw a removal cross in 14.6 s on daemons. But a middlebox that sent a late error page restarted the 2 minutes at each dial. It no longer does.
- **Cost.** A hub that stalls for over 2 minutes draws the knocks of every large site, as a dead one does, and must work through those that are waiting when it returns.
- **Still open.** In those first minutes, the middlebox and a stalled hub send the site the same packets. Knocking from the first silence was tried, and buried hubs that had stalled for 20 s.
- **Tests.** `TestASiteSeesThroughAMiddleboxThatStaysSilent`, and `TestKnownIssueASilentMiddleboxAtFirstHidesOneLaptopsWayByTCP` for the rest, in `internal/network/overlay`.
