package transport

import "sync"

// Occupy keeps the node busy until release is first called.
func (m *Mux) Occupy() (release func()) {
	m.mu.Lock()
	return sync.OnceFunc(m.mu.Unlock)
}
