// Package api is what a local program can ask of a device, and the socket that
// carries it. Only the owner of the state directory can reach that socket. Other users have a Reception.
package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/netip"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
)

// MaxImport bounds one imported file.
const MaxImport = 1 << 30

// ErrNotRunning means that no daemon serves a state directory.
var ErrNotRunning = errors.New("the daemon is not running; start it with 'qmesh up'")

// ErrNoSocket means that a daemon runs, and that no command can reach it.
var ErrNoSocket = errors.New("the daemon runs, but has no socket for commands; make room if its disk is full, replace one that is read-only, and otherwise restart it")

// ErrSilent means that a daemon exists but does not run. It may act on the call when it resumes.
var ErrSilent = errors.New("the daemon does not answer, as if paused, and may yet do what was asked; resume or restart it, and run this again")

// ErrUnsaved means that the device holds what was imported, and its disk does not.
const ErrUnsaved wire.Refusal = "unsaved"

// A Service is one device. An error that wraps a wire.Refusal still does after
// crossing the socket. Calls that need the network fail with ErrNotRunning when
// the state directory was opened without a daemon.
//
// A device argument is a name, an overlay address, or a key or its first 12 digits.
type Service interface {
	Attending
	Incidents
	Delegating
	Enrolling

	Status(ctx context.Context) (Status, error)
	// Devices lists the current members by name.
	Devices(ctx context.Context) ([]Device, error)
	// Seen asks the gateways when they last saw each member, which takes a few seconds if any is silent.
	Seen(ctx context.Context) (Seen, error)
	// Log lists the accepted entries that this device holds, oldest first.
	Log(ctx context.Context, q LogQuery) ([]Entry, error)
	// Invite returns a one-line invitation.
	Invite(ctx context.Context) (string, error)
	// Export returns signed objects as the contents of a file.
	Export(ctx context.Context, what What) ([]byte, error)
	// Stream is Export for a file that is too large to hold. The file is good until take returns.
	Stream(ctx context.Context, what What, take func(file io.Reader, size int) error) error
	// Import verifies signed objects, and returns once those it took are on disk.
	Import(ctx context.Context, data []byte) (Outcome, error)
	// ImportFrom is Import for a file that is too large to hold.
	ImportFrom(ctx context.Context, file io.Reader) (Outcome, error)

	// Watch calls each for every event until ctx ends, each fails, or the caller
	// falls too far behind. The first event is Watching.
	Watch(ctx context.Context, each func(view.Event) error) error
	// Ping sends one echo request through the tunnel.
	Ping(ctx context.Context, device string) (Pong, error)
	// Why explains whether one device can reach another.
	Why(ctx context.Context, q WhyQuery) (Explanation, error)
	// Receipts returns what is known now of a removal's progress, and keeps
	// gathering for a while. Call it again for more.
	Receipts(ctx context.Context, device string) (Receipts, error)
	// Answering returns the devices among keys that answer within a few seconds.
	Answering(ctx context.Context, keys []wire.Key) ([]wire.Key, error)
	// Readers returns the members among keys that say within a few seconds that they read a format of the log.
	Readers(ctx context.Context, format uint64, keys []wire.Key) ([]wire.Key, error)
	// Level fetches what some devices hold, and returns those that show within a few seconds that they hold nothing more.
	Level(ctx context.Context, keys []wire.Key) ([]wire.Key, error)
	// Aware is Level, for devices that also show that they hold every withdrawal that this one does.
	Aware(ctx context.Context, keys []wire.Key) ([]wire.Key, error)
	// Lagging returns, without waiting, the devices among keys that Level has waited for in vain in the last few seconds.
	Lagging(ctx context.Context, keys []wire.Key) ([]wire.Key, error)
	// Endpoints returns the addresses at which a device says it can be reached.
	Endpoints(ctx context.Context, device string) (Endpoints, error)
	// Failover returns what a gateway or its standby wants of keepalived. The caller must obey, and ask again several times a second.
	// deaf says that nothing comes from the LAN.
	Failover(ctx context.Context, deaf bool) (Failover, error)
	// AddPeer syncs with whichever device of this log is at HOST:PORT.
	AddPeer(ctx context.Context, addr string) (wire.Key, error)
	// SignIn returns the host that it opened.
	SignIn(ctx context.Context, s SignIn) (netip.Addr, error)
	// Introduce has a device that awaits admission show an admin's encoded replica.Pass, and
	// waits a while for a neighbour to honour it. Given none, it reports on the last.
	Introduce(ctx context.Context, pass []byte) (Welcome, error)

	Close() error
}

// A Welcome says whether a device can serve as an admin's desk.
type Welcome struct {
	Log wire.Hash `json:"log"`
	Key wire.Key  `json:"key"`
	// Waiting means that the device awaits admission, and Syncs that a member shares the log with it all the same.
	Waiting bool `json:"waiting"`
	Syncs   bool `json:"syncs"`
}

// Collect makes a Service's Export out of its Stream.
func Collect(ctx context.Context, s Service, what What) (data []byte, err error) {
	err = s.Stream(ctx, what, func(file io.Reader, size int) error {
		whole := bytes.NewBuffer(make([]byte, 0, min(size, MaxImport)+bytes.MinRead))
		_, err := whole.ReadFrom(file)
		data = whole.Bytes()
		return err
	})
	return data, err
}

// Watching opens every stream of events, so that a script knows that it will miss none.
const Watching view.Kind = "watching"

// What chooses the contents of an export.
type What string

const (
	// Everything is what another device needs: a checkpoint, all that waits
	// above it, and lease requests or grants.
	Everything What = "everything"
	// Signing is what an admin's tool needs, and nothing else.
	Signing What = "signing"
	// Accepted is the sealed part of Everything, which an admin keeps beside the key.
	Accepted What = "accepted"
	// History is the whole log from genesis, which vouchers keep.
	History What = "history"
	// Beginning is History as far as its first gap, for chain.OpenBeginning. No other device takes it.
	Beginning What = "beginning"
	// Resumed is History after its last gap, for chain.OpenResumed: a pair of bundles, of which the first has the base.
	Resumed What = "resumed"
	// Notes is what the device has noted beside the log, for account.Import. No other device takes it.
	Notes What = "notes"
)

// A LogQuery selects up to Limit entries from position From, or with Last the newest Limit. 0 is no limit.
type LogQuery struct {
	From  uint64 `json:"from"`
	Limit int    `json:"limit"`
	Last  bool   `json:"last"`
	// Actions asks for those of each change.
	Actions bool `json:"actions,omitempty"`
	// Older also asks for the entries that the device holds before a gap. Limit then counts positions from the first that it holds.
	Older bool `json:"older,omitempty"`
}

type readersQuery struct {
	Format uint64     `json:"format"`
	Keys   []wire.Key `json:"keys"`
}

// A WhyQuery names a flow. Proto and Port may be empty.
type WhyQuery struct {
	From  string `json:"from"`
	To    string `json:"to"`
	Proto string `json:"proto"`
	Port  uint16 `json:"port"`
}
