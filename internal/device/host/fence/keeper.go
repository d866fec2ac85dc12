package fence

import (
	"context"
	"fmt"
	"net/netip"
	"reflect"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/device/host/guard"
	"qmesh/internal/device/host/netplan"
	"qmesh/internal/device/host/onlink"
	"qmesh/internal/device/host/osnet"
)

// retryAfter is the pause after a failure to save the file or to listen for questions, and between a userspace gateway's looks at its links.
const retryAfter = 5 * time.Second

// A Keeper does what a view asks of this machine and may have to wait for:
// it saves the fence, and on a gateway it listens for questions about its subnets.
type Keeper struct {
	// Dir is where the fence is saved, unless it is empty. Saved is what Read found there.
	Dir    string
	Saved  State
	View   func() *view.View
	Layout func() *policy.Layout
	// Host is nil in userspace, and Ways is nil on TUN.
	Host *osnet.Interface
	Ways *guard.Ways
	// Phones returns the endpoints to save, or nil.
	Phones func(*roster.Roster) map[wire.Key]Endpoint
	Stamps func() int64
	// IsHome reports whether a link is the one that some served hosts are on.
	IsHome func(link int, hosts netip.Prefix) bool
	// Prove sends a member the answer to its question.
	Prove func(to wire.Key, answer onlink.Answer)
	Warn  func(source string, warnings []string)
}

// Run works at once, and again at each signal, until ctx ends.
func (k *Keeper) Run(ctx context.Context, changed <-chan struct{}) {
	var witness *job
	var retry <-chan time.Time
	for {
		if k.Host != nil {
			k.Host.Refresh() // an order ends its gateway's proofs
		}
		l := k.Layout()
		self, ok := l.Roster.Member(l.Self)
		serves := ok && len(l.Roster.Hosted(self)) > 0
		if !serves {
			witness.stop()
			witness = nil
		} else if witness == nil {
			witness = startJob(ctx, k.witness)
		}
		if k.Ways != nil && ok {
			if k.Warn("ways", k.Ways.Follow()); serves {
				retry = time.After(retryAfter)
			}
		}
		var warnings []string
		if err := k.save(l); err != nil {
			warnings, retry = []string{fmt.Sprintf("cannot save the addresses to guard after a restart: %v", err)}, time.After(retryAfter)
		}
		k.Warn("fence", warnings)
		select {
		case <-ctx.Done():
			witness.stop()
			return
		case <-changed:
		case <-retry:
		}
	}
}

func (k *Keeper) save(l *policy.Layout) error {
	next := State{Version: fenceVersion, Phones: k.Phones(l.Roster), Stamps: k.Stamps()}
	if len(l.Memory.Subnets)+len(l.Memory.Used)+len(l.Memory.Suffixes) > 0 {
		next.Memory = l.Memory
	}
	if k.Host != nil {
		next.Fence = UntilAdmitted(k.Dir, k.Saved.Fence).Follow(l)
		next.Fence.Learned = k.Host.Learned()
		if !reflect.DeepEqual(next.Fence.CrossingsBeside, k.Saved.Fence.CrossingsBeside) && !l.Before(next.Fence.Since) {
			next.Fence.Since = l.Since() // or a full disk would keep a withdrawn rule, since Read prefers only a later spare
		}
	} else if k.Ways != nil {
		next.Fence = netplan.Fence{Lifted: true, Since: policy.Since{Device: l.Self}}
	}
	if k.Dir == "" || reflect.DeepEqual(next, k.Saved) {
		return nil
	}
	err := next.save(k.Dir)
	if err == nil {
		k.Saved = next
	}
	return err
}

func (k *Keeper) witness(ctx context.Context) {
	defer k.Warn("witness", nil)
	for ctx.Err() == nil {
		k.Warn("witness", nil)
		if err := onlink.Witness(ctx, k.View, k.IsHome, k.Prove); err != nil {
			k.Warn("witness", []string{fmt.Sprintf("members in this device's subnets will reach them only through the tunnel, since it cannot listen on UDP port %d: %v", onlink.Port, err)})
		}
		_ = wait.For(ctx, retryAfter) // the loop sees its end
	}
}

// A job is a goroutine that can be stopped. A nil one has been.
type job struct {
	cancel context.CancelFunc
	done   chan struct{}
}

func startJob(ctx context.Context, work func(context.Context)) *job {
	ctx, cancel := context.WithCancel(ctx)
	j := &job{cancel, make(chan struct{})}
	go func() {
		defer close(j.done)
		work(ctx)
	}()
	return j
}

func (j *job) stop() {
	if j != nil {
		j.cancel()
		<-j.done
	}
}
