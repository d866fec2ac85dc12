package guard

import (
	"context"
	"errors"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/device/tunnel/hostconf"
	"qmesh/internal/device/tunnel/linuxfw"
	"qmesh/internal/device/tunnel/netplan"
	"qmesh/internal/device/tunnel/osdns"
	"qmesh/internal/device/tunnel/router"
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
	repeat(ctx, changed, 0, func() time.Duration {
		if k.relieved() {
			k.standDown()
			return k.pause()
		}
		f, settings := load()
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
		k.enforce(netplan.Situation{Settings: k.situation.Settings})
	}
	return h.close()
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
