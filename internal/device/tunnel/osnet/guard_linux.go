package osnet

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/google/nftables"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"qmesh/internal/device/tunnel/hostconf"
)

// Guard puts up both guards with no daemon, as at boot. It leaves a running daemon's alone.
func Guard(f Fence, settings hostconf.Settings) error {
	if f.Empty() || holder(standInRole) != "" || daemonRuns() {
		return nil
	}
	k := keeper{host: &host{filter: newFilter(standInRole)}, names: newNames("", nil)}
	k.takeOver(f)
	k.look()
	f.Proofs = nil
	k.enforce(Situation{Learned: k.keep(f.Learned), Settings: settings})
	if err := k.host.close(); len(k.problems) == 0 {
		return err
	}
	return errors.New(strings.Join(k.problems, "; "))
}

// KeepGuard does what Guard does until ctx ends, whenever no daemon runs. So even then
// the guards are repaired, and a proved LAN stays local.
func KeepGuard(ctx context.Context, load func() (Fence, hostconf.Settings), warn func(warnings []string)) error {
	changed := make(signal, 1)
	h, err := openHost(nil, changed.send)
	if err != nil {
		return err
	}
	k := keeper{host: h, names: newNames("", func([]string) {})}
	go k.names.keep(ctx)
	var learned Learned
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
		k.enforce(Situation{Learned: learned, Settings: settings})
		warn(k.problems)
		return k.pause()
	})
	if learned.Proofs != nil && !k.relieved() { // nobody will watch their links
		k.enforce(Situation{Settings: k.situation.Settings})
	}
	return h.close()
}

// relieved reports whether another process keeps the guards. Two would undo each other's work for ever,
// so of two watches that have begun at once, the one whose table sorts first goes on.
func (k *keeper) relieved() bool {
	own := k.host.filter
	ahead := func(t *nftables.Table) bool { return t.Name != own.live && (own.conn == nil || t.Name < own.live) }
	held, _ := liveTables(standInRole)
	return daemonRuns() || slices.ContainsFunc(held, ahead)
}

// standDown leaves the guards to another process, and listens only for signs of its end.
func (k *keeper) standDown() {
	if k.host.stirred() {
		k.stirred = time.Now()
	}
	k.host.interest.Store(nil)
	k.fence = Fence{}
	k.names.follow(Plan{}, 0)
	_ = k.host.filter.close() // nothing is lost with it
}

func daemonRuns() bool {
	if holder(daemonRole) != "" {
		return true
	}
	// The kernel may be too old for tables to have owners. Only a running daemon's interface can hold this route.
	routes, _ := netlink.RouteListFiltered(netlink.FAMILY_V4, &netlink.Route{Table: insideTable}, netlink.RT_FILTER_TABLE) // in doubt, stand in
	return slices.ContainsFunc(routes, func(r netlink.Route) bool { return r.Protocol == ours && r.Flags&unix.RTNH_F_LINKDOWN == 0 })
}

// RemoveGuard takes down all that outlives the daemon.
func RemoveGuard() error {
	if daemonRuns() || holder(standInRole) != "" {
		return errors.New("'qmesh up' or 'qmesh guard --watch' is running, and would put the guards back: stop both first")
	}
	rules, _, err := listRules()
	c := new(nftables.Conn)
	for _, t := range tables(lastingTable) {
		c.DelTable(c.AddTable(t))
	}
	deleteLeftovers(c, daemonRole, standInRole)
	return errors.Join(err, removeNamesLink(), deleteRules(rules), setRoutes(Plan{}, 0), c.Flush())
}
