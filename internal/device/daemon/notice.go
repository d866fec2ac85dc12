package daemon

import (
	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/replica"
)

// notice returns what tells a removed gateway of its removal, or nil.
func (d *Daemon) notice(gateway wire.Key) []byte {
	find := func(r *replica.Replica, _ clock.Time) ([]byte, error) { return r.Notice(gateway) }
	body, _ := ask(d, find) // another member will answer
	if body == nil {
		d.everGateway(gateway)
		body, _ = ask(d, find)
	}
	if body == nil {
		return nil
	}
	return d.outgoing(gateway, body)
}

func (d *Daemon) serveNotices() {
	d.mux.HandleRemoved(d.notice)
	d.mux.HandleForgotten(d.everGateway)
	d.mux.HandleLongNotice(func(from wire.Key, order []byte) { neighbours{d}.ReceiveOrder(from, order) })
}

func (d *Daemon) everGateway(key wire.Key) (was bool) {
	for sure, running := false, true; running && !sure; {
		running = d.step(func(r *replica.Replica, _ clock.Time) { was, sure = r.EverGateway(key) })
	}
	return was
}
