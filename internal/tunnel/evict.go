package tunnel

import (
	"maps"
	"net/netip"

	"qmesh/internal/policy"
	"qmesh/internal/tunnel/osnet"
	"qmesh/internal/wait"
)

// evict ends the connections of each device that is removed or suspended. The gate has stopped their
// packets already, but they would hold a service's slots, and feed it what they had buffered.
func (t *Tunnel) evict() {
	for last := t.cfg.View(); ; {
		select {
		case <-t.ctx.Done():
			return
		case <-t.shrunk:
		}
		v := t.cfg.View()
		if v.Roster == last.Roster && maps.Equal(v.Barred, last.Barred) && maps.Equal(v.Suspended, last.Suspended) {
			continue
		}
		last = v
		if t.user != nil {
			t.endRemoved()
		}
		// A packet that passed the gate just before it closed may complete one more connection.
		if wait.For(t.ctx, tidyAfter) == nil {
			t.endRemoved()
		}
	}
}

func (t *Tunnel) endRemoved() {
	pass := t.pass()
	if t.user != nil {
		t.user.Evict(func(remote netip.Addr) bool { return pass.Holder(remote) != "" })
	} else if !t.cfg.Userspace {
		// Programs outside the mesh, such as containers, may use this device's address too.
		err := osnet.Evict(t.self(), func(remote netip.Addr) bool {
			refusal := pass.Holder(remote)
			return refusal != "" && refusal != policy.ErrNotMember
		})
		if err != nil {
			t.cfg.Logger.Warn("a removed device's connections carry nothing, but stay open until they time out", "cause", err)
		}
	}
}
