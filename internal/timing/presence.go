package timing

import "time"

// A State says whether a peer is there.
//
//	Unknown --probed--> Suspect --silent for DownAfter--> Down
//	   |                 ^   |                             |
//	 heard          probed   answered                   answered
//	   |                 |   v                             |
//	   +---------------> U p <-----------------------------+
type State uint8

// The states. An idle peer stays in its last one, since nothing is sent to it.
const (
	Unknown State = iota
	Up
	Suspect
	Down
)

func (s State) String() string { return [...]string{"unknown", "up", "suspect", "down"}[s] }

// Presence is the estimate for one peer.
type Presence struct {
	State State
	// Heard is when a packet last came from the peer, and Since when it became Suspect.
	Heard, Since time.Duration
	// RTT is the round trip of the last answered challenge, or 0.
	RTT time.Duration
}

// Timeout is how long the peer may take to answer.
func (p Presence) Timeout() time.Duration {
	return min(max(10*Grain+2*p.RTT, MinTimeout), MaxTimeout)
}

// Hear notes a packet. That clears no suspicion, since only the other direction may be cut.
func (p *Presence) Hear(now time.Duration) {
	p.Heard = now
	if p.State == Unknown {
		p.State = Up
	}
}

// Probe notes that a challenge is being sent, for want of an answer.
func (p *Presence) Probe(now time.Duration) {
	if p.State == Unknown || p.State == Up {
		p.State, p.Since = Suspect, now
	}
}

// Expire reports whether a suspect has just been silent for long enough to be down.
func (p *Presence) Expire(now time.Duration) bool {
	if p.State != Suspect || now-max(p.Since, p.Heard) < DownAfter {
		return false
	}
	p.State = Down
	return true
}

// Answer notes proof that the peer can be reached in both directions.
func (p *Presence) Answer(now time.Duration) { p.State, p.Heard = Up, now }

// Gone reports whether the peer has been down for so long that little should be spent on it.
func (p Presence) Gone(now time.Duration) bool {
	return p.State == Down && now-max(p.Since, p.Heard) > GoneAfter
}
