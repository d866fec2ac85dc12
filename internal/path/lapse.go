package path

import "qmesh/internal/view"

// leaseFor returns the view whose lease a WireGuard packet may depend on, or nil.
// Such a packet is not sent again once that lease has ended or the device has slept.
func (m *Mux) leaseFor(packet []byte) *view.View {
	if inner, _ := innermost(packet); isTunnel(inner) && m.view.Leased(m.config.Clock.Now()) {
		return m.view
	}
	return nil
}
