package api

// An Explanation lists the checks that decide a flow, in order.
type Explanation struct {
	// Allowed is true if no step has failed. Reach says whether the flow is known to work.
	Allowed bool   `json:"allowed"`
	Reach   Reach  `json:"reach"`
	Steps   []Step `json:"steps"`
}

// A Reach is the verdict on a flow.
type Reach string

const (
	// ReachSeen: this device has just tried it, and it works.
	ReachSeen Reach = "seen"
	// ReachClosed: the other machine answers, and refuses the port.
	ReachClosed Reach = "closed"
	// ReachBlocked: a step names what is in the way.
	ReachBlocked Reach = "blocked"
	// ReachUnknown: nothing is known to be in the way, and it has not been seen to work.
	ReachUnknown Reach = "unknown"
)

// A Step is one check: membership, rule, lease, path, host or trial.
type Step struct {
	Topic string `json:"topic"`
	OK    bool   `json:"ok"`
	// Unknown marks a check that could not be made. It has not failed.
	Unknown bool   `json:"unknown,omitempty"`
	Text    string `json:"text"`
}
