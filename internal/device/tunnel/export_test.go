package tunnel

import (
	"qmesh/internal/base/batch"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/tunnel/session"
)

func (t *Tunnel) Inbound() *batch.Order     { return &t.inbound }
func (t *Tunnel) Outbound() *batch.Order    { return &t.outbound }
func (t *Tunnel) Looped(packet []byte) bool { return t.looped(packet) }

// Admit takes one batch as if it had come on a member's session.
func (t *Tunnel) Admit(from *roster.Member, bufs ...[]byte) {
	t.admit(t.sessions.Peer(from).Current(t.sessions.Uptime()), bufs, 0)
}

// Relay sends a packet on as if a phone had sent it.
func (t *Tunnel) Relay(packet []byte) {
	pass := t.filter.Pass()
	t.resubmit(session.NewStaged(&pass, packet))
}
