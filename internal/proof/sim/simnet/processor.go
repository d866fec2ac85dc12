package simnet

import (
	"cmp"
	"time"
)

// A Processor says how fast a host is. It does one thing at a time: a timer that is due, or else
// whatever arrived first. The zero value takes no time.
type Processor struct {
	// Packet is the cost of reading or writing one, and Handshake that of either end of a TLS handshake.
	Packet, Handshake time.Duration
	// Queue is how many arrivals may wait, 256 by default. The kernel drops any more, TCP's too.
	Queue int
}

// A job is a call into the program, or else a datagram for it.
type job struct {
	call   func(Program)
	packet Packet
}

// work is what a host has to do.
type work struct {
	jobs []job
	// free is when the processor will be. An event is set for then if booked is.
	free   time.Duration
	booked bool
	// rung is set while the program's alarm waits for the processor.
	rung bool
	// serving is the body of the packet in hand, if any.
	serving any
}

// Spend keeps the processor busy for d more. What the program sends meanwhile is not held back.
func (h *Host) Spend(d time.Duration) { h.spend(h.serving, d) }

func (h *Host) spend(body any, d time.Duration) {
	h.free = max(h.free, h.net.now) + d
	if h.net.OnWork != nil {
		h.net.OnWork(h, body, d)
	}
}

// Backlog returns how many arrivals wait for the processor.
func (h *Host) Backlog() int { return len(h.jobs) }

func (h *Host) full() bool { return len(h.jobs) >= cmp.Or(h.Processor.Queue, 256) }

func (h *Host) idle() bool { return h.Running() && h.free <= h.net.now }

// run calls f once the processor gets to it.
func (h *Host) run(f func(Program)) { h.serve(job{call: f}) }

func (h *Host) serve(j job) {
	switch {
	case h.program == nil:
	case h.idle() && !h.rung && len(h.jobs) == 0:
		h.do(j)
	default:
		h.jobs = append(h.jobs, j)
		h.book()
	}
}

func (h *Host) do(j job) {
	if j.call != nil {
		j.call(h.program)
	} else {
		h.read(j.packet)
	}
}

func (h *Host) read(p Packet) {
	h.serving = p.Body
	h.Spend(h.Processor.Packet)
	h.program.Receive(p)
	h.serving = nil
}

// catchUp does what waits, until the processor is busy.
func (h *Host) catchUp() {
	for h.idle() && (h.rung || len(h.jobs) > 0) {
		if h.rung {
			h.rung = false
			h.program.Wake()
			continue
		}
		j := h.jobs[0]
		h.jobs[0], h.jobs = job{}, h.jobs[1:]
		h.do(j)
	}
	if h.rung || len(h.jobs) > 0 {
		h.book()
	}
}

func (h *Host) book() {
	if h.Running() && !h.booked {
		e := h.net.events.blank()
		e.stage, e.host, h.booked = working, h, true
		h.net.events.add(max(h.free, h.net.now), e)
	}
}
