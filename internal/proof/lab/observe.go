package lab

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"qmesh/internal/proof/lab/device"
	"qmesh/internal/proof/lab/proc"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// StateDir returns a device's state directory.
func (l *Lab) StateDir(name string) (string, error) {
	n, err := l.node(name)
	if err != nil {
		return "", err
	}
	return n.state(), nil
}

// Endpoint returns a device's address in the emulated network.
func (l *Lab) Endpoint(name string) netip.AddrPort {
	return l.network.Endpoint(l.Plan.Device(name).Index)
}

// Events returns what one device has announced, sent and heard so far.
func (l *Lab) Events(name string) ([]record.Event, error) {
	n, err := l.node(name)
	if err != nil {
		return nil, err
	}
	n.flush(false)
	return record.ReadJournal(n.journal())
}

// Log returns what a device's daemon has logged so far.
func (l *Lab) Log(name string) (string, error) {
	n, err := l.node(name)
	if err != nil {
		return "", err
	}
	n.flush(false)
	text, err := os.ReadFile(n.log())
	return string(text), err
}

func (n *node) sample(q device.Query) (record.Sample, error) {
	var s record.Sample
	if err := n.call("Sample", q, &s); err != nil {
		return record.Sample{}, err
	}
	return s, nil
}

// sample records the state and counters of those nodes that run.
func (l *Lab) sample(nodes []*node, label string, q device.Query) error {
	return each(nodes, func(n *node) error {
		p := n.live.Load()
		if p == nil {
			return nil
		}
		pss, peak := proc.Memory(p.cmd.Process.Pid)
		s, err := n.sample(q)
		if err != nil {
			if n.live.Load() != p {
				return nil // a fault came between
			}
			return err
		}
		if label == record.Final {
			// It is left out for a device that is no member, or whose head has just moved on.
			if outlook, position, err := n.outlook(context.Background()); err == nil && position == s.Position {
				s.Outlook = outlook
			}
		}
		own, uplink := l.network.Traffic(n.Index), l.network.UplinkTraffic(n.Site)
		s.Label, s.PSS, s.Peak, s.Bytes, s.UplinkBytes = label, pss, peak, own.In+own.Out, uplink.In+uplink.Out
		l.note(record.Event{Kind: record.Sampled, Device: n.Name, Sample: &s})
		return nil
	})
}

// await waits until each node has been seen in the wanted state.
func (l *Lab) await(ctx context.Context, what string, patience time.Duration, nodes []*node, wanted func(*node, record.Sample) bool) error {
	var mu sync.Mutex
	var last string
	err := Poll(ctx, patience, func() bool {
		var waiting []*node
		_ = each(nodes, func(n *node) error {
			if s, err := n.sample(device.Query{}); err != nil || !wanted(n, s) {
				mu.Lock()
				defer mu.Unlock()
				waiting, last = append(waiting, n), fmt.Sprintf("%s is at position %d (%v; see %s)", n.Name, s.Position, err, n.log())
			}
			return nil
		})
		nodes = waiting
		return len(nodes) == 0
	})
	if err != nil {
		return fmt.Errorf("%d devices lack %s: %w; %s", len(nodes), what, err, last)
	}
	return nil
}

// Settle waits until those of the named devices that are running, honest members
// have all accepted the highest entry that any of them has saved.
func (l *Lab) Settle(ctx context.Context, patience time.Duration, names []string) error {
	nodes := slices.DeleteFunc(l.local(names), func(n *node) bool {
		n.mu.Lock()
		defer n.mu.Unlock()
		return n.live.Load() == nil || n.settings.Conduct != device.Conduct{}
	})
	var mu sync.Mutex
	var behind, ahead string
	err := Poll(ctx, patience, func() bool {
		lowest, highest := ^uint64(0), uint64(0)
		_ = each(nodes, func(n *node) error {
			s, err := n.sample(device.Query{})
			if err != nil || l.outside(n, s) {
				return nil
			}
			mu.Lock()
			defer mu.Unlock()
			if s.Position < lowest {
				lowest, behind = s.Position, fmt.Sprintf("%s has accepted position %d", n.Name, s.Position)
			}
			if top := max(s.Position, s.Saved); top > highest {
				highest, ahead = top, fmt.Sprintf("%s has saved position %d", n.Name, top)
			}
			return nil
		})
		return lowest >= highest
	})
	if err != nil {
		return fmt.Errorf("%s, and %s: %w", behind, ahead, err)
	}
	return nil
}

// outside reports whether a device has no claim to the log: it has yet to be
// added, or admins have asked to remove it, which it may never hear of.
func (l *Lab) outside(n *node, s record.Sample) bool {
	if _, doomed := l.doomed()[n.Name]; doomed && l.options.Index != 0 { // the admins are elsewhere
		return true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return s.Removed || n.Joining && s.Position == 0 || slices.Contains(l.removing, n.Name)
}

// emptyRecord has only the header.
func (l *Lab) emptyRecord() *record.Record {
	r := &record.Record{Header: record.Header{
		Version: record.Version, Scenario: l.Plan.Name, Seed: l.Plan.Seed, Lease: l.Plan.Lease,
		Admins: l.Plan.AdminNames[:l.Plan.Admins], Quorum: l.Plan.Quorum, StatedQuorum: l.org.Head.Roster.Authority().WantK,
		Format:   l.org.Head.Roster.Format(),
		Position: l.org.position, Machines: max(len(l.options.Machines), 1), Limits: record.Limits(l.Plan.Limits),
		Partial: len(l.options.Machines) > 1, Machine: l.options.Index,
	}}
	for _, d := range l.Plan.Devices {
		site, key := l.Plan.Sites[d.Site], l.publicKey(d.Name)
		r.Devices = append(r.Devices, record.Device{
			Name: d.Name, Key: hex.EncodeToString(key[:8]), Site: site.Name, Networks: d.Networks, Role: roleOf(l.Plan, &d), Machine: l.machine[d.Index],
			Voucher: d.Voucher, Joining: d.Joining, Behind: d.Behind, Lossy: site.Uplink.Lossy(),
			Delay: site.Uplink.Delay, Open: site.Uplink.Open() && !site.NoGateway,
		})
	}
	return r
}

// Record returns what this machine has recorded so far.
func (l *Lab) Record() (*record.Record, error) {
	_ = each(l.nodes, func(n *node) error { // none fails
		n.flush(false)
		return nil
	})
	return l.written()
}

// written is Record without what the daemons still hold in memory, so it waits for none.
func (l *Lab) written() (*record.Record, error) {
	r := l.emptyRecord()
	var mu sync.Mutex
	err := each(l.nodes, func(n *node) error {
		events, err := record.ReadJournal(n.journal())
		mu.Lock()
		defer mu.Unlock()
		r.Events = append(r.Events, events...)
		return err
	})
	own, ownErr := record.ReadJournal(l.path(journalFile))
	r.Events = slices.Concat(r.Events, own, l.blackouts())
	r.Sort()
	return r, errors.Join(err, ownErr)
}

// blackouts returns the bursts of loss at this machine's sites that no step gives another uplink.
func (l *Lab) blackouts() (events []record.Event) {
	for i, site := range l.Plan.Sites {
		alters := func(s scenario.Step) bool {
			return s.Do == scenario.SetUplink && slices.Contains(l.Plan.SitesOf(s.On), i)
		}
		if site.Uplink.Burst == 0 || l.hosting[i][0] != l.options.Index || slices.ContainsFunc(l.Plan.Steps, alters) {
			continue
		}
		kind := record.Blackout
		if site.Uplink.Burst < time.Second {
			kind = record.Burst
		}
		for _, at := range l.network.Bursts(i) {
			events = append(events, record.Event{At: record.Time(at.UnixNano()), Kind: kind, Text: site.Name, Span: &record.Span{Lasted: site.Uplink.Burst}})
		}
	}
	return events
}
