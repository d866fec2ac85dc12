package tunnel

// Packets counts the packets that have passed the gate, either way. Unlike Stats it costs nothing.
func (t *Tunnel) Packets() uint64 { return t.counts.rx.packets.Load() + t.counts.tx.packets.Load() }
