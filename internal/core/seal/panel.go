package seal

import (
	"slices"
	"time"

	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
)

// The panel is trusted with nothing: votes and locks are signed, and vouchers need not agree on
// who is in it. Its members poll for the votes that they lack, and their seals spread as gossip.

func (v *Voucher) panel() []wire.Key {
	const m = 3 // at least five, and at most twelve
	panel, _ := pace.Panel(v.cfg.Set.Keys, v.cfg.Host.Hubs(), m)
	return panel
}

func (v *Voucher) onPanel() bool { return slices.Contains(v.panel(), v.self) }

// collectors returns the others on the panel.
func (v *Voucher) collectors() []wire.Key {
	return slices.DeleteFunc(v.panel(), func(key wire.Key) bool { return key == v.self })
}

// leeway is how long a voucher leaves a round to the panel, before it polls for votes itself.
func (v *Voucher) leeway() time.Duration {
	if v.onPanel() {
		return 0
	}
	return patience
}

// pollOrder returns the others. Off the panel, each trickle of polls also takes in
// a member of it, who holds any lock or seal, and this voucher's last echo.
func (v *Voucher) pollOrder() (order []wire.Key) {
	panel := v.panel()
	if slices.Contains(panel, v.self) {
		return v.others
	}
	turn := int(v.self[len(v.self)-1])
	for some := range slices.Chunk(v.others, pace.Trickle-1) {
		order = append(append(order, panel[turn%len(panel)]), some...)
		turn++
	}
	return order
}

// share sends a new lock to this member's part of those who are not on the panel. One copy
// each is enough, because a seal needs the commits of little over half.
func (v *Voucher) share() {
	lock := v.open(v.state.Lock)
	if lock == nil || lock == v.shared {
		return
	}
	v.shared = lock
	panel := v.panel()
	mine := slices.Index(panel, v.self)
	var to []wire.Key
	for i, key := range v.cfg.Set.Keys {
		if i%len(panel) == mine && !slices.Contains(panel, key) {
			to = append(to, key)
		}
	}
	if len(to) > 0 {
		r := v.report()
		r.Lock = lock
		v.cfg.Host.Send(to, r)
	}
}
