//go:build linux

package netnstest

// PID names h's namespaces, as "ip link set netns" takes them.
func (h *Host) PID() string { return h.pid }

// Background starts a qmesh command that keeps running.
func (d *Device) Background(args ...string) *Process {
	d.tb.Helper()
	return d.Start(d.qmesh(args)...)
}
