package fence

import (
	"encoding/json"
	"net/netip"
	"path/filepath"
	"slices"

	"qmesh/internal/base/store"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/host/netplan"
)

// invitedFile holds the ranges that invitations have named. Only 'join' writes it, so a daemon may be running meanwhile.
const invitedFile = "ranges"

// NewLogsRange keeps clear of 100.64.0.0/10, which carriers and most other mesh VPNs use, and of the usual
// ranges of home routers and containers. Genesis names it, since roster.DefaultRange is fixed by the logs that name none.
var NewLogsRange = netip.MustParsePrefix("10.52.0.0/14")

// NewLogsRanges gives a log all of 10.48.0.0/12, with NewLogsRange as the newest range, which is used first. The rest is named
// from the start because a stock phone sends in the clear to a range that is added later. See journal/ten-years.md.
func NewLogsRanges() []roster.NetworkEdit {
	return []roster.NetworkEdit{{Range: netip.MustParsePrefix("10.48.0.0/14")}, {Range: netip.MustParsePrefix("10.56.0.0/13")}, {Range: NewLogsRange}}
}

// SaveInvited adds an invitation's ranges to those that a device guards until it holds the log.
func SaveInvited(dir string, ranges []netip.Prefix) error {
	held, err := loadInvited(dir)
	lacking := slices.DeleteFunc(slices.Clone(ranges), func(r netip.Prefix) bool { return slices.Contains(held, r) })
	if err != nil || len(lacking) == 0 {
		return err
	}
	data, _ := json.Marshal(append(held, lacking...)) // any prefix has a text
	name := filepath.Join(dir, invitedFile)
	defer store.ShareOwner(dir, name)
	return store.WriteFile(name, append(data, '\n'))
}

// loadInvited finds no ranges in a file that is missing or damaged.
func loadInvited(dir string) (ranges []netip.Prefix, _ error) {
	data, err := store.ReadFile(filepath.Join(dir, invitedFile))
	if err != nil {
		return nil, err
	}
	unusable := func(r netip.Prefix) bool { return !r.Addr().Is4() }
	if json.Unmarshal(data, &ranges) != nil || slices.ContainsFunc(ranges, unusable) {
		return nil, nil
	}
	return ranges, nil
}

// UntilAdmitted returns a member's fence as it is. Any other device guards its invitations' ranges.
// One that knows of none is Unsure, and guards those that a log has unless its founder chose another.
func UntilAdmitted(dir string, f netplan.Fence) netplan.Fence {
	if f.Address.IsValid() || dir == "" {
		return f
	}
	usual := []roster.Pool{{Range: NewLogsRange}, {Range: roster.DefaultRange}}
	ranges, _ := loadInvited(dir) // a file that cannot be read names none, and what was last known stands
	if len(ranges) > 0 {
		f.Pools = nil
	} else if f.Empty() {
		f.Pools = usual
	}
	f.Unsure, f.Lifted = slices.Equal(f.Pools, usual), false
	for _, r := range ranges {
		f.Pools = append(f.Pools, roster.Pool{Range: r})
	}
	return f
}
