package fleet

import "testing"

// These are expected to fail: each passes while its bug shows.

// The answer to a knock could be a replay, so it does not count for a gateway that has given a pulse.
func TestKnownIssueAGatewayThatGoesBackAReleaseShowsAsDark(t *testing.T) {
	t.Parallel()
	w := settled(t, 10)
	d := w.gateways[9]
	d.old = true
	w.run(2 * promise)
	w.want(w.gateways, d, Dark, "site-dark site9")
}

// One collector's word could be a liar's.
func TestKnownIssueASiteThatReachesOneCollectorShowsAsDark(t *testing.T) {
	t.Parallel()
	w := settled(t, 10)
	d, hub := w.gateways[9], w.gateways[0]
	w.drops = func(from, to *device, _ []byte) bool { return from == d && to != hub || to == d && from != hub }
	w.run(2 * promise)
	w.want(w.gateways[1:9], d, Dark, "site-dark site9")
}
