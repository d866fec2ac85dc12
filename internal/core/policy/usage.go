package policy

// A Usage says whose flow a packet belongs to, for the journal of visits.
type Usage struct {
	// Src and Dst are the packet's addresses. A machine behind this device has its plain one.
	Src, Dst [4]byte
	// Service is what the flow's opener asked for.
	Service Service
	// Reply is true if Dst opened the flow. Answered is true once the other end has sent anything but a reset.
	Reply, Answered bool
}

func (h *header) usage() Usage {
	u := Usage{Src: h.src, Dst: h.dst, Service: h.service(), Reply: h.reply, Answered: h.served}
	if h.about != (Service{}) {
		u.Service = h.about
	} else if h.reply {
		u.Service = h.reverse().service()
	}
	return u
}

// Usage describes the packet that Check was last given, unless that was malformed.
func (p *Pass) Usage() *Usage { return &p.judged }

// Layout returns where addresses lie for this batch.
func (p *Pass) Layout() *Layout { return p.layout }
