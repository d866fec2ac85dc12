# Upgrading a pair by the manual reset phones' connections

- **Found by** an independent tester (a model) of long runs.
- **How it showed.** A pair of the fifth release had a drill, and its gateway was upgraded. A phone's connection to a service on that gateway was reset.
- **Cause.** The manual began with the drill, which gives the lead to a machine that still has [the fifth release's bug](a-takeover-reset-connections-to-the-pair-itself.md). The same steps reset the connection with no new program at all.
- **Fix.** The manual upgrades the machine that stands aside first, so that only the new release ever takes the lead.
- **Cost.** None.
- **Test.** None in the repository, since no code changed. The tester's script holds in the new order.
