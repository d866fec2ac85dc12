# A site with a live standby was called dark

- **Found by** an independent tester (a model) of the approval page and the console.
- **How it showed.** A gateway died while the laptops were off. Its standby, which was no voucher, carried on, yet the clinic was "dark" and an alert went out. A removal called it unheard, though the standby had signed. A dead standby left its clinic "ok".
- **Cause.** A device that is no voucher spoke for its site only with others on its LAN, lest it be a laptop that is away.
- **Fix.** A standby stays at its site, so it always speaks, and its receipt shows that the site has heard. Its silence makes the site `degraded`.
- **Cost.** Such a standby sends a pulse to each collector every 20 s.
- **Test.** `TestAStandbyThatIsNoVoucherSpeaksForItsSite` in `internal/core/fleet`, and `TestASiteWhoseStandbyHasSignedIsHeard` in `internal/core/receipt`.
