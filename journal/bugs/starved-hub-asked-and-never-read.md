# A starved hub went on asking, and stopped reading

- **Found by** the developers (models), in `scenarios/reach/walled-among-late-hubs.yaml` with the hubs on 6% of a core.
- **How it showed.** A few of 300 laptops lacked an order for 34 to over 45 s, although every hub held it. For 40 s a hub sent 50 checks a second and read one, so it never learnt who lacked what.
- **Cause.** The overlay's timer fired again while its last checks were still waiting for the port. Each such tick took a place in the line that the one reader of checks stands in. Unread answers then caused more checks, and so more ticks.
- **Wrong guess.** That the orders went into a TCP connection which the laptop had closed. A log of every check showed that no answer left the hub at all.
- **Fix.** A tick waits until the last one's checks have left. In one run under the same limit, the hub read 20 to 60 checks a second, and every laptop had every order. 99% had it within 11 s.
- **Cost.** None was seen. Entries still take up to a minute from such hubs.
- **Test.** `TestTicksDoNotPileUpBehindASlowPort` in `internal/network/links`.
