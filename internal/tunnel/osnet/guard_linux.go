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
)

// Guard puts up both guards with no daemon, as at boot. It leaves a running daemon's alone.
func Guard(f Fence) error {
	if holder(standInRole) != "" {
		return nil
	}
	h := &host{filter: newFilter(standInRole)}
	_, problems := h.standIn(f)
	if err := h.close(); len(problems) == 0 {
		return err
	}
	return errors.New(strings.Join(problems, "; "))
}

// KeepGuard does what Guard does until ctx ends, whenever no daemon runs. So
// even then the guards are repaired, and a LAN that clashes keeps its resolver.
func KeepGuard(ctx context.Context, fence func() Fence, warn func(warnings []string)) error {
	changed := make(signal, 1)
	h, err := openHost(nil, changed.send)
	if err != nil {
		return err
	}
	names := newNames("", func([]string) {})
	go names.keep(ctx)
	repeat(ctx, changed, 0, func() time.Duration {
		plan, problems := h.standIn(fence())
		names.follow(plan, 0)
		warn(problems)
		return surveyOften
	})
	return h.close()
}

func (h *host) standIn(f Fence) (Plan, []string) {
	if !f.Address.IsValid() || daemonRuns() {
		_ = h.filter.close() // nothing is lost with it
		return Plan{}, nil
	}
	local, _ := survey("") // whatever it misses stays closed
	plan := NewPlan(f, local, Situation{})
	plan.Served = nil
	return plan, h.apply(plan)
}

func daemonRuns() bool {
	if holder(daemonRole) != "" {
		return true
	}
	// The kernel may be too old for tables to have owners.
	routes, _ := allRoutes() // without them, standing in is the safe choice
	return slices.ContainsFunc(routes, func(r netlink.Route) bool {
		return r.Protocol == ours && r.Table == insideTable && r.LinkIndex != 0 && r.Flags&unix.RTNH_F_LINKDOWN == 0
	})
}

// RemoveGuard takes down all that outlives the daemon.
func RemoveGuard() error {
	if daemonRuns() || holder(standInRole) != "" {
		return errors.New("'qmesh up' or 'qmesh guard --watch' is running, and would put the guards back: stop both first")
	}
	rules, _, err := listRules()
	c := new(nftables.Conn)
	c.DelTable(c.AddTable(table(lastingTable)))
	deleteLeftovers(c, daemonRole, standInRole)
	if link, missing := netlink.LinkByName(namesLink); missing == nil {
		err = errors.Join(err, netlink.LinkDel(link))
	}
	return errors.Join(err, deleteRules(rules), setRoutes(Plan{}, 0), c.Flush())
}
