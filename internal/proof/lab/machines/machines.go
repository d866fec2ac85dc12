// Package machines joins the parts of a run that spans several machines. Each
// reads the same scenario and plays its own part by the clock, so they need to
// agree only on when to begin. They send each other heartbeats, which also
// measure clock offsets and real partitions. Machine 0 fetches the devices' join
// requests before the run, and all exchange what the checker needs after it.
// Nothing that one machine sends is run by another.
package machines

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/proof/lab/proc"
	"qmesh/internal/proof/lab/record"
)

// The time between heartbeats, and the silence that counts as a cut.
const (
	beatEvery = 200 * time.Millisecond
	silence   = 2 * time.Second
)

// beatBuffer holds some seconds of the heartbeats of hundreds of machines.
const beatBuffer = 8 << 20

// A Phase is how far a machine has come.
type Phase uint8

// The phases, in order.
const (
	Seeded Phase = iota + 1 // its devices have their state
	Leased                  // its daemons are up
	Ended                   // its daemons need those of the others no longer
	Done                    // it needs nothing more from the others
)

// A Count says how many daemons have come how far.
type Count struct{ Started, Leased int }

// A beat is the one kind of datagram.
type beat struct {
	_ struct{} `cbor:",toarray"`
	// Run is the digest of the scenario and the list of machines, and of this format.
	Run   wire.Hash
	From  int
	Phase Phase
	Count Count
	// Sent is on the sender's clock, as is Zero, the start of the scenario's time once machine 0 has set it.
	Sent, Zero record.Time
	// Echo is the Sent of the beat that this one answers.
	Echo record.Time
}

// Config describes one machine's place.
type Config struct {
	Machines []netip.AddrPort
	Index    int
	Run      wire.Hash
	// Note records an event.
	Note func(record.Event)
}

// A Group is this machine's end of the run.
type Group struct {
	Config
	conn    *net.UDPConn
	server  *http.Server
	stop    context.CancelFunc
	running sync.WaitGroup

	mu    sync.Mutex
	peers []peer
	// zero is on machine 0's clock.
	zero record.Time
	// best is the quickest exchange with machine 0 so far, and recent the quickest since the last note.
	best, recent record.Offset
	foreign      error
	files        map[string][]byte
}

type peer struct {
	phase   Phase
	count   Count
	heard   record.Time
	audible bool
}

// Join starts exchanging heartbeats.
func Join(c Config) (*Group, error) {
	if c.Index < 0 || c.Index >= len(c.Machines) {
		return nil, fmt.Errorf("there is no machine %d among %d", c.Index, len(c.Machines))
	}
	own := c.Machines[c.Index]
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(own))
	if err != nil {
		return nil, err
	}
	_ = proc.Widen(conn, beatBuffer) // the usual one is enough for a few machines
	listener, err := net.Listen("tcp4", own.String())
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	ctx, stop := context.WithCancel(context.Background())
	g := &Group{Config: c, conn: conn, stop: stop, peers: make([]peer, len(c.Machines)), files: map[string][]byte{}}
	g.server = &http.Server{Handler: http.HandlerFunc(g.serve), ReadHeaderTimeout: 10 * time.Second}
	g.running.Go(func() { _ = g.server.Serve(listener) }) // it ends only with Close
	g.running.Go(g.listen)
	g.running.Go(func() { g.pulse(ctx) })
	return g, nil
}

// Close stops.
func (g *Group) Close() error {
	g.stop()
	defer g.running.Wait()
	return errors.Join(g.conn.Close(), g.server.Close())
}

func (g *Group) send(to int, echo record.Time) {
	b := beat{Run: g.Run, From: g.Index, Phase: g.peers[g.Index].phase, Count: g.peers[g.Index].count, Sent: record.Now(), Zero: g.zero, Echo: echo}
	_, _ = g.conn.WriteToUDPAddrPort(wire.Encode(b), g.Machines[to]) // a loss is what heartbeats are for
}

func (g *Group) pulse(ctx context.Context) {
	defer proc.Hurry()()
	ticker := time.NewTicker(beatEvery)
	defer ticker.Stop()
	for n := 0; ; n++ {
		g.mu.Lock()
		for i := range g.peers {
			if p := &g.peers[i]; p.audible && record.Now().Sub(p.heard) > silence {
				p.audible = false
				g.noteCut(record.Cut, i, p.heard)
			}
			if i != g.Index {
				g.send(i, 0)
			}
		}
		if n%5 == 0 {
			g.Note(record.Event{Kind: record.Alive, Offset: new(g.recent)})
			g.recent = record.Offset{}
		}
		g.mu.Unlock()
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

func (g *Group) noteCut(effect record.Effect, from int, at record.Time) {
	g.Note(record.Event{At: at, Kind: record.Faulted, Fault: &record.Fault{Effect: effect, Verb: "real-" + string(effect), Machines: []int{from, g.Index}}})
}

func (g *Group) listen() {
	defer proc.Hurry()()
	for datagram := make([]byte, 256); ; {
		n, source, err := g.conn.ReadFromUDPAddrPort(datagram)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		now := record.Now()
		if b, err := wire.Decode[beat](datagram[:n]); err == nil && b.From != g.Index && b.From >= 0 && b.From == slices.Index(g.Machines, source) {
			g.hear(b, now)
		}
	}
}

func (g *Group) hear(b beat, now record.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if b.Run != g.Run {
		g.foreign = fmt.Errorf("machine %d has another scenario, seed or list of machines", b.From)
		return
	}
	p := &g.peers[b.From]
	if !p.audible {
		g.noteCut(record.Healed, b.From, now)
	}
	*p = peer{phase: max(p.phase, b.Phase), count: b.Count, heard: now, audible: true}
	switch {
	case g.Index == 0 && b.Echo == 0:
		g.send(b.From, b.Sent)
	case b.From == 0 && b.Echo != 0 && b.Echo < now:
		half := now.Sub(b.Echo) / 2
		offset := record.Offset{By: b.Sent.Sub(b.Echo.Add(half)), Error: max(half, 1)}
		g.best, g.recent = g.best.Better(offset), g.recent.Better(offset)
		g.zero = max(g.zero, b.Zero)
	}
}

// Enter tells the others how far this machine has come.
func (g *Group) Enter(phase Phase) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.peers[g.Index].phase = phase
}

// Count tells the others this machine's count, and returns the sum of all.
func (g *Group) Count(own Count) (sum Count) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.peers[g.Index].count = own
	for _, p := range g.peers {
		sum = Count{sum.Started + p.count.Started, sum.Leased + p.count.Leased}
	}
	return sum
}

// Await waits until the given machines, or else all, have reached a phase.
func (g *Group) Await(ctx context.Context, phase Phase, patience time.Duration, machines ...int) error {
	return g.await(ctx, patience, func() error {
		var late []int
		for i, p := range g.peers {
			if p.phase < phase && (len(machines) == 0 || slices.Contains(machines, i)) {
				late = append(late, i)
			}
		}
		if len(late) > 0 {
			return fmt.Errorf("machines %v have not come as far as this one; see their output", late)
		}
		return nil
	})
}

// await waits until missing, which it calls under the lock, has nothing to report.
func (g *Group) await(ctx context.Context, patience time.Duration, missing func() error) error {
	for deadline := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		g.mu.Lock()
		err, foreign := missing(), g.foreign
		g.mu.Unlock()
		switch {
		case foreign != nil || ctx.Err() != nil:
			return errors.Join(foreign, ctx.Err())
		case err == nil || time.Now().After(deadline):
			return err
		}
	}
}

// Zero returns, on this machine's clock, the moment at which the scenario's
// time starts. Machine 0 sets it, a little ahead.
func (g *Group) Zero(ctx context.Context, patience time.Duration) (zero time.Time, err error) {
	err = g.await(ctx, patience, func() error {
		if g.Index == 0 && g.zero == 0 {
			g.zero = record.Now().Add(10 * beatEvery)
		}
		if g.zero == 0 {
			return errors.New("machine 0 has not begun the run; see its output")
		}
		zero = time.Unix(0, int64(g.zero.Add(-g.best.By)))
		return nil
	})
	return zero, err
}
