package guard

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/device/host/hostconf"
	"qmesh/internal/device/host/linuxfw"
	"qmesh/internal/device/host/netplan"
	"qmesh/internal/device/host/osdns"
	"qmesh/internal/device/host/router"
	"qmesh/internal/network/netmon"
)

// Raise puts up both guards with no daemon, as at boot. It leaves a running daemon's alone.
func Raise(f netplan.Fence, settings hostconf.Settings) error {
	if f.Empty() || linuxfw.Held(linuxfw.Watch) || daemonRuns() {
		return nil
	}
	k := keeper{host: &host{filter: linuxfw.ForWatch()}, names: osdns.ForWatch(daemonRuns)}
	return k.raise(f, settings)
}

// Watch does what Raise does until ctx ends, whenever no daemon runs. So even then
// the guards are repaired, and a proved LAN stays local.
func Watch(ctx context.Context, load func() (netplan.Fence, hostconf.Settings), warn func(warnings []string)) error {
	changed := make(chan struct{}, 1)
	h, err := openHost(nil, new(netmon.Monitor), func() { wait.Signal(changed) })
	if err != nil {
		return err
	}
	k := keeper{host: h, names: osdns.ForWatch(daemonRuns)}
	go k.names.Keep(ctx)
	var learned netplan.Learned
	var beside onlooker
	var lifted bool
	repeat(ctx, changed, 0, func() time.Duration {
		f, settings := load()
		if k.relieved() {
			k.standDown()
			warn(beside.look(h, f))
			return k.pause()
		}
		if f.Lifted {
			k.standDown()
			lifted, learned = lifted || lift(h.leftover(), f) == nil, netplan.Learned{}
			return k.pause()
		}
		beside, lifted = onlooker{}, false
		if k.fence.Empty() { // it takes over
			learned = f.Learned
			k.takeOver(f)
		}
		k.follow(f)
		k.look()
		learned = k.keep(learned)
		k.enforce(netplan.Situation{Learned: learned, Familiar: familiar(learned, k.local), Settings: settings})
		warn(k.problems)
		return k.pause()
	})
	if len(learned.Proofs)+len(k.plan.Live) > 0 && !k.relieved() { // nobody will watch their links
		learned.Proofs = nil
		k.enforce(netplan.Situation{Learned: learned, Settings: k.situation.Settings})
	}
	return h.close()
}

// lift takes down the guards of a device that has gone over to userspace. It leaves another member's.
func lift(s netplan.Leftover, f netplan.Fence) error {
	if s.Position > 0 && s.Badge != netplan.Badge(f.Since) {
		return nil
	}
	return Remove()
}

// An onlooker follows the proofs of a daemon, which cannot end them while it is paused or stuck.
type onlooker struct{ vetoed []netplan.Proof }

// look closes the LAN of each proof that has ended, unless it has done so already.
func (o *onlooker) look(h *host, f netplan.Fence) (problems []string) {
	if len(f.Subnets) == 0 {
		return nil
	}
	local, err := h.scan(f.Extent())
	if err != nil {
		return []string{fmt.Sprintf("cannot list the local networks: %v", err)}
	}
	if o.vetoed != nil && linuxfw.Flushed() {
		o.vetoed = nil
	}
	var vetoed []netplan.Proof
	for _, p := range f.Proofs {
		if _, stands := followProof(p, local); stands {
			continue
		}
		if !slices.Contains(o.vetoed, p) {
			if err := errors.Join(linuxfw.Veto(p.Network()), dropQueued(p.Network())); err != nil {
				problems = append(problems, fmt.Sprintf("cannot close %s, which is no longer proved: %v", p.Hosts, err))
				continue
			}
		}
		vetoed = append(vetoed, p)
	}
	o.vetoed = vetoed
	return problems
}

// relieved reports whether another process keeps the guards. Two would undo each other's work for ever.
func (k *keeper) relieved() bool { return daemonRuns() || k.host.filter.Outranked() }

// standDown leaves the guards to another process, and listens only for signs of its end.
func (k *keeper) standDown() {
	if k.host.stirred() {
		k.stirred = time.Now()
	}
	k.host.interest.Store(nil)
	k.fence = netplan.Fence{}
	k.names.Follow(netplan.Plan{}, 0)
	_ = k.host.filter.Release() // nothing is lost with it
}

// daemonRuns also looks at the routes, since the kernel may be too old for tables to have owners.
func daemonRuns() bool { return linuxfw.Held(linuxfw.Daemon) || router.HasTunnel() }

// Remove takes down all that outlives the daemon.
func Remove() error {
	if daemonRuns() || linuxfw.Held(linuxfw.Watch) {
		return errors.New("'qmesh up' or 'qmesh guard --watch' is running, and would put the guards back: stop both first")
	}
	return errors.Join(osdns.RemoveDeadLink(), router.Remove(), linuxfw.Remove())
}
