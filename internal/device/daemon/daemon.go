package daemon

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/prompt"
	"qmesh/internal/base/side"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/lease"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/view"
	"qmesh/internal/device/api"
	"qmesh/internal/device/canvass"
	"qmesh/internal/device/enrol"
	"qmesh/internal/device/tunnel"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/links"
	"qmesh/internal/network/transport"
)

// A Daemon is one device. Start returns one that is on the network. Connect may
// return one that has only opened the state directory.
type Daemon struct {
	cfg       Config
	id        store.Identity
	db        *store.DB
	bars      *store.Bars
	unsaved   unsavedBars
	fastPath  *replica.FastPath
	view      atomic.Pointer[view.View]
	events    hub
	counters  counters
	started   clock.Time
	attention attention
	side      side.Services
	// longOrders has the fast path judge those, beside the port's reader.
	longOrders errgroup.Group
	// unlogged holds the events that wait to be written to the log.
	unlogged chan []view.Event

	// These are nil off the network. They are set under mu before any goroutine
	// that reads them without it begins.
	mux          *transport.Mux
	mesh         *links.Mesh
	tunnel       *tunnel.Tunnel
	fleet        *fleetWatch
	canvass      *canvass.Node
	enrolment    *enrol.Node
	lookout      *lookout
	statements   *statementFiles
	reportChecks *reportChecks

	closers []io.Closer // in the order of opening
	once    sync.Once
	done    chan struct{}
	err     error // of closing

	// These wait for the replica. It takes all the bars before each other event.
	unobeyed barQueue
	inbox    *inbox
	// around is the links' last word on the surroundings. surveyWaits is set while the inbox holds an event for it.
	around      atomic.Pointer[lease.Surroundings]
	surveyWaits atomic.Bool

	// steps counts the events that the replica has finished.
	steps atomic.Uint64
	// turnstile is held by the one caller that may have or wait for mu on any other business than a removal's.
	turnstile sync.Mutex
	// mu is never held while waiting for the disk or the network.
	mu            sync.Mutex
	replica       *replica.Replica
	replicaConfig replica.Config
	timer         *time.Timer
	disk          diskState
	owed          owed
	reviewed      *view.View // the last that the links were chosen by
}

var _ api.Service = (*Daemon)(nil)

// diskPatience is how long to wait for a command or a dying daemon to release the database.
const diskPatience = 3 * time.Second

// Start runs a device until Close.
func Start(cfg Config) (*Daemon, error) {
	if err := directory.CheckAddrs(cfg.Endpoints); err != nil {
		return nil, err
	}
	if slowToRestart(cfg.Dir) {
		defer time.AfterFunc(catchUp, prompt.Hurry()) // so the hurry begins now, and the timer once the device is online
	}
	d, err := openAlone(cfg)
	if err != nil {
		return nil, err
	}
	if cfg.Tunnel.Userspace && os.Getenv("GOGC") == "" {
		paceCollector() // not sooner: loading makes little garbage, and would be marked over and over
	}
	if err := d.goOnline(); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	tunnels := func() int { return d.tunnel.Stats().Peers }
	members := func() int { return d.View().Roster.Len() }
	countTunnels.Store(&tunnels)
	countMembers.Store(&members)
	go func() {
		defer countTunnels.CompareAndSwap(&tunnels, nil)
		defer countMembers.CompareAndSwap(&members, nil)
		<-d.tunnel.Done() // as when somebody deletes the interface
		_ = d.Close()     // Err reports the cause
	}()
	return d, nil
}

// catchUp is how long a device stays ahead of other programs once it is online, to fetch the removals that it missed.
const catchUp = 2 * time.Second

// slowToRestart reports whether a device has run before, and has so much to load that it would be deaf for seconds on a busy machine.
func slowToRestart(dir string) bool {
	const muchToLoad = 8 << 20
	database, err := os.Stat(filepath.Join(dir, store.DatabaseFile))
	_, neverRan := os.Stat(filepath.Join(dir, store.BarsFile))
	return err == nil && neverRan == nil && database.Size() >= muchToLoad
}

// openAlone waits for as long as a command has the directory open, which may be
// until an admin answers its question. It gives up only for another daemon.
func openAlone(cfg Config) (*Daemon, error) {
	for {
		if client, err := api.Dial(cfg.Dir); err == nil {
			return nil, errors.Join(fmt.Errorf("a daemon is already running on %s", cfg.Dir), client.Close())
		} else if errors.Is(err, api.ErrNoSocket) {
			return nil, fmt.Errorf("a daemon is already running on %s, with no socket for commands", cfg.Dir)
		}
		d, err := open(cfg, diskPatience)
		if !errors.Is(err, store.ErrBusy) {
			return d, err
		}
		select {
		case <-cfg.Abandon:
			return nil, err
		default:
		}
		if wait.Signal(cfg.Waiting); cfg.Logger != nil {
			cfg.Logger.Warn("waiting for a qmesh command to release the database")
		}
	}
}

// Connect returns the daemon that runs on dir, or else opens dir itself. Close the result.
func Connect(dir string) (api.Service, error) {
	for deadline := time.Now().Add(10 * diskPatience); ; {
		client, err := api.Dial(dir)
		if err == nil {
			return client, nil
		} else if !errors.Is(err, api.ErrNotRunning) {
			return nil, err
		}
		d, err := open(Config{Dir: dir, command: true}, 100*time.Millisecond)
		if err == nil {
			return d, nil
		}
		// A busy database belongs to another command, or to a daemon that has no socket yet.
		if !errors.Is(err, store.ErrBusy) || time.Now().After(deadline) {
			return nil, err
		}
	}
}

func newDaemon(cfg Config, id store.Identity) *Daemon {
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	cfg.Clock = clock.Watch(cmp.Or[clock.Clock](cfg.Clock, clock.System{}))
	d := &Daemon{cfg: cfg, id: id, done: make(chan struct{}), unlogged: make(chan []view.Event, logBacklog)}
	d.inbox, d.side.Logger = newInbox(), cfg.Logger
	d.longOrders.SetLimit(mostLongOrders)
	d.started, d.attention = cfg.Clock.Now(), newAttention(cfg)
	d.disk.changed = make(chan struct{})
	d.counters.totals.Refusals = map[string]uint64{}
	return d
}

// open loads a state directory.
func open(cfg Config, patience time.Duration) (*Daemon, error) {
	id, err := store.LoadIdentity(cfg.Dir)
	if err != nil {
		return nil, err
	}
	d := newDaemon(cfg, id)
	if err = d.openDisk(patience); err == nil {
		if err = d.attention.resume(d.db, cfg.command); err == nil {
			err = d.openReplica()
		}
		if err != nil {
			err = errors.Join(fmt.Errorf("%s: %w", filepath.Join(cfg.Dir, store.DatabaseFile), err), d.Close())
		}
	}
	if errors.Is(err, wire.ErrDamaged) {
		return nil, fmt.Errorf("%w; %s", err, damageAdvice)
	}
	return d, err
}

func (d *Daemon) openReplica() (err error) {
	key, invitation := d.id.Key(), d.id.Invitation
	var barred []wire.Key
	d.bars, barred, err = store.OpenBars(filepath.Join(d.cfg.Dir, store.BarsFile), invitation.Log)
	if err != nil {
		d.cfg.Logger.Warn("some removals may be forgotten, so this device counts as restored", "cause", err)
		d.db.Write(replica.MarkRestored(), 0)
		d.db.Disown()
	}
	d.closers = append(d.closers, d.bars)
	scope := chain.RememberOrders(wire.Scope{Log: invitation.Log})
	d.fastPath = replica.NewFastPath(scope, d.publish)
	d.fastPath.Note, d.bars.Written = d.noteBars, d.barsWritten
	d.mu.Lock()
	defer d.mu.Unlock()
	now := d.cfg.Clock.Now()
	d.replicaConfig = replica.Config{
		Scope:    scope,
		Self:     key,
		Exchange: key.Exchange(),
		Disk:     d.db,
		Barred:   barred,
		KeepMark: d.cfg.command,
		Attended: d.cfg.Attended || len(d.cfg.Hooks) > 0,
		Spent:    clock.ThreadTime,
		Witness:  d.witness,
		Arriving: d.arriving,
		Rand:     rand.Reader,
		Machine:  d.cfg.Clock.Machine(),
		Reread:   d.cfg.Clock.Machine,
		Pin:      chain.Pin{Position: invitation.Position, Authority: chain.Ref{Position: invitation.AuthorityPosition, Hash: invitation.Authority}},
	}
	d.replica, err = replica.Open(d.replicaConfig, now)
	if err == nil {
		if lacked := d.replica.Unproven(); len(lacked) > 0 { // and so do the database's copies
			d.unsaved.resume(barred, lacked)
			d.db.Restamp()
		}
		d.replica.Survey(now, lease.Surroundings{}) // so that it asks nobody before it has links
		d.apply(now)
	}
	return err
}

// arriving is replica.Config.Arriving. The replica calls it under mu.
func (d *Daemon) arriving(peer wire.Key) (bytes uint64, midway bool) {
	if d.mesh == nil {
		return 0, false
	}
	return d.mesh.Arriving(peer)
}

// Side starts what this process serves beside the device. Status warns of each service until it has started.
func (d *Daemon) Side() *side.Services { return &d.side }

// Close stops the device, and reports whether everything reached the disk.
func (d *Daemon) Close() error { return d.stop(nil) }

func (d *Daemon) stop(cause error) error {
	d.once.Do(func() {
		d.err = cause
		if d.mesh != nil {
			d.step(func(*replica.Replica, clock.Time) {}) // so that the fast path's last orders are saved
		}
		d.mu.Lock()
		close(d.done)
		d.mu.Unlock()
		for _, c := range slices.Backward(d.closers) {
			d.err = errors.Join(d.err, c.Close())
		}
	})
	return d.err
}

// Done is closed when the device begins to stop.
func (d *Daemon) Done() <-chan struct{} { return d.done }

// Err returns what Close did, once Done is closed.
func (d *Daemon) Err() error {
	select {
	case <-d.done:
		return d.Close()
	default:
		return nil
	}
}

// View returns the view in force.
func (d *Daemon) View() *view.View { return d.view.Load() }

// Tunnel gives programs in this process a way into the mesh.
func (d *Daemon) Tunnel() *tunnel.Tunnel { return d.tunnel }

// Mux returns the device's port.
func (d *Daemon) Mux() *transport.Mux { return d.mux }
