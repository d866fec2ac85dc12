// Package device is one daemon of the lab: a process that runs the product's
// daemon with the lab's clock and network, sends and records traffic through
// its tunnel, and misbehaves when told to. The runner that started it calls it
// over its standard input and output.
package device

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/replica/liar"
	"qmesh/internal/core/signer"
	"qmesh/internal/core/view"
	"qmesh/internal/device/api"
	"qmesh/internal/device/daemon"
	"qmesh/internal/device/tunnel"
	"qmesh/internal/device/tunnel/shaper"
	"qmesh/internal/proof/lab/proc"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
	"qmesh/internal/proof/lab/wan"
)

// Config is what a device needs in order to start.
type Config struct {
	Name string
	// State is the state directory, and Journal the file for the device's record.
	State, Journal string
	// Network is the directory of the emulated network, in which this is host number Host.
	Network string
	Host    int
	// Uplink is the daemon's --uplink, if any.
	Uplink shaper.Rate
	// Spawned is when the runner started the process.
	Spawned time.Time
	// Hold is the longest that an event waits to be written.
	Hold time.Duration
	// Doomed holds keys to look for in what was on disk. The announcement that
	// one was barred may have been lost with the machine's power.
	Doomed map[string]wire.Key
	Settings
}

// Settings are what the runner changes while a device runs.
type Settings struct {
	Clock   ClockState
	Flows   map[string]scenario.Flow
	Conduct Conduct
	// Traced records the votes and grants that a voucher sends.
	Traced bool
}

// A Query asks for a sample.
type Query struct {
	// Members asks for the digest of the membership, and for which of Among are in it.
	Members bool
	Among   []string
}

// A Request asks for one transfer.
type Request struct {
	To       string
	Patience time.Duration
}

// None stands for the argument or result of a call that has none.
type None struct{}

// A Device is the service that the runner calls. Start comes first.
type Device struct {
	clock    deviceClock
	recorder *recorder
	rogue    rogue
	watch    stopwatch
	daemon   *daemon.Daemon
	traffic  *traffic
	spawned  time.Time
	leased   atomic.Bool
}

// A Pipe joins the two directions of the runner's connection to a device.
type Pipe struct {
	io.Reader
	io.WriteCloser
}

// Serve runs a device until its standard input ends, and then shuts it down.
func Serve() error {
	calls, err := input()
	if err != nil {
		return err
	}
	defer calls.Close()
	d := new(Device)
	err = d.answer(calls, os.Stdout)
	if d.recorder != nil {
		defer d.recorder.flush()
	}
	if d.traffic == nil {
		return err
	}
	d.traffic.setFlows(nil)
	return errors.Join(err, d.daemon.Close())
}

// Start starts the daemon.
func (d *Device) Start(c Config, _ *None) error {
	journal, journalErr := record.OpenJournal(c.Journal)
	network, networkErr := wan.Attach(c.Network, c.Host)
	identity, identityErr := store.LoadIdentity(c.State)
	if err := errors.Join(journalErr, networkErr, identityErr); err != nil {
		return err
	}
	d.recorder = &recorder{device: c.Name, journal: journal, hold: c.Hold}
	d.spawned = c.Spawned
	d.clock.set(c.Clock)
	d.rogue.liar = liar.New(wire.Scope{Log: identity.Invitation.Log}, identity.Key())
	d.rogue.self, d.rogue.tricks.recorder = identity.Key().Public(), d.recorder
	d.rogue.conduct.Store(&c.Conduct)
	d.rogue.traced.Store(c.Traced)

	// The first view shows what was on disk, before any peer could add to it.
	began, tamper := record.Now(), d.rogue.tamper()
	var first sync.Once
	var resumed record.Sample
	show := tamper.View
	tamper.View = func(v *view.View) *view.View {
		first.Do(func() {
			resumed = record.Sample{Position: v.Position, Head: v.Head.String(), Frozen: v.Frozen}
			for name, key := range c.Doomed {
				if v.IsBarred(key) {
					d.recorder.add(record.Event{At: began, Kind: record.Barred, Peer: name, Text: "found on disk"})
				}
			}
		})
		return show(v)
	}
	var err error
	d.daemon, err = daemon.Start(daemon.Config{
		Dir:     c.State,
		Listen:  wan.Listen,
		Tunnel:  tunnel.Config{Userspace: true, Uplink: shaper.Uplink{Rate: c.Uplink}},
		Logger:  slog.New(slog.NewTextHandler(d.recorder, nil)),
		Clock:   &d.clock,
		Network: timedNetwork{network, &d.watch},
		OnEvent: d.announce,
		Tamper:  tamper,
	})
	if err != nil {
		return err
	}
	d.rogue.daemon.Store(d.daemon)
	status, err := d.daemon.Status(context.Background())
	if err != nil {
		return err
	}
	resumed.Saved = status.Saved
	d.recorder.add(record.Event{At: began, Kind: record.Started, Sample: &resumed})
	d.recorder.add(record.Event{At: record.Now(), Kind: record.Ready, Spent: d.spent()})
	go d.exitOnFault()
	if d.traffic, err = serveTraffic(d.daemon.Tunnel(), d.address, d.recorder); err != nil {
		return err
	}
	return d.Set(c.Settings, nil)
}

func (d *Device) spent() *record.Spent {
	running, runnable := proc.Scheduled(os.Getpid())
	return &record.Spent{Age: time.Since(d.spawned), Running: running, Runnable: runnable}
}

// exitOnFault ends the process as `qmesh up` would.
func (d *Device) exitOnFault() {
	<-d.daemon.Done()
	if err := d.daemon.Err(); err != nil {
		d.recorder.flush()
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func (d *Device) announce(e view.Event) {
	if scenario.IsLogged(e.Device) { // no verdict reads these, and a removal may have thousands
		return
	}
	event := record.Event{
		At:       record.Time(e.Time.Add(-d.clock.get().Wall).UnixNano()),
		Kind:     record.Kind(e.Kind),
		Peer:     e.Device,
		Position: e.Position,
		Text:     e.Detail,
	}
	if e.Kind == view.Barred {
		d.watch.closed.Store(new(e.Time))
		event.Arrival = d.watch.arrival(d.rogue.self, e.From, event.At)
	}
	if e.Kind == view.Leased && !d.leased.Swap(true) {
		event.Spent = d.spent()
	}
	if e.Hash != (wire.Hash{}) {
		event.Hash = e.Hash.String()
	}
	d.recorder.add(event)
}

func (d *Device) address(name string) (netip.Addr, bool) {
	if member, ok := d.daemon.View().Roster.ByName(name); ok {
		return member.Addr, true
	}
	return netip.Addr{}, false
}

// Set changes the device's clocks, traffic and conduct.
func (d *Device) Set(s Settings, _ *None) error {
	d.clock.set(s.Clock)
	d.rogue.set(s.Conduct)
	d.rogue.traced.Store(s.Traced)
	d.traffic.setFlows(s.Flows)
	return nil
}

// Flush writes out the device's record. If last, it keeps doing so after each event.
func (d *Device) Flush(last bool, _ *None) error {
	if last {
		d.recorder.hurry()
	}
	d.recorder.flush()
	return nil
}

// Hears fails unless the last probe that the device accepted came from a sender.
func (d *Device) Hears(sender string, _ *None) error {
	if last := d.traffic.lastSender.Load(); last == nil || *last != sender {
		return errors.New("not yet")
	}
	return nil
}

// FellAsleep is the moment from which a suspended device's clock could be read only after the sleep.
const FellAsleep record.Kind = "fell-asleep"

// Suspend stops the process, and returns once it has been continued.
func (d *Device) Suspend(skip time.Duration, after *ClockState) (err error) {
	asleep := record.Event{Kind: FellAsleep}
	asleep.At, *after, err = d.clock.suspend(skip)
	d.recorder.add(asleep)
	return err
}

// Transfer makes one small exchange with another device.
func (d *Device) Transfer(r Request, result *record.Transfer) error {
	*result = d.traffic.transfer(context.Background(), r.To, record.Transfer{Bytes: 512, Trial: true}, r.Patience)
	return nil
}

// Sample reports the daemon's state, as its local API gives it.
func (d *Device) Sample(q Query, sample *record.Sample) error {
	status, err := d.daemon.Status(context.Background())
	if err != nil {
		return err
	}
	*sample = record.Sample{
		Position:     status.Position,
		Durable:      status.Durable,
		Saved:        status.Saved,
		Head:         status.Head.String(),
		Frozen:       status.Frozen,
		Convicted:    status.Convicted,
		Lapsed:       status.Lease != api.LeaseValid,
		Removed:      status.Removed,
		Handshakes:   status.Counters.Handshakes,
		ControlBytes: status.Counters.ControlBytesIn,
		Verified:     status.Counters.EntriesVerified,
		Orders:       d.rogue.orders.Load(),
	}
	if !q.Members {
		return nil
	}
	err = ReadMembers(context.Background(), d.daemon, q.Among, sample)
	if err == nil && (status.Waiting > 0 || status.Saved > status.Position) {
		sample.Waiting, err = d.waiting()
	}
	return err
}

// Ledger returns what an admin's tool would learn from a device.
func Ledger(ctx context.Context, service api.Service) (*chain.Ledger, error) {
	data, err := service.Export(ctx, api.Signing)
	if err != nil {
		return nil, err
	}
	bundle, err := chain.DecodeBundle(data)
	if err != nil {
		return nil, err
	}
	return chain.Load(bundle, nil)
}

func (d *Device) waiting() (map[string][]string, error) {
	ledger, err := Ledger(context.Background(), d.daemon)
	if err != nil {
		return nil, err
	}
	waiting := map[string][]string{}
	for _, node := range ledger.Nodes() {
		var ids []string
		for i := range node.Changes {
			ids = append(ids, signer.ID(&node.Changes[i]).Short())
		}
		waiting[node.Hash.String()] = ids
	}
	return waiting, nil
}
