package staff

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"qmesh/internal/base/lists"
)

// Limits bound what one run may remove, in percent.
type Limits struct {
	// Share is of the staff, and of their devices.
	Share float64
	// NetworkShare is of the staff's devices in any one network, since a whole clinic may be less than Share.
	NetworkShare float64
}

// DefaultLimits allow several times the leavers of an ordinary month's end.
var DefaultLimits = Limits{Share: 2, NetworkShare: 20}

// However small an organisation is, a run may find so many leavers and remove so many devices, and in any network those of one person.
const fewPeople, fewDevices, onePersonsDevices = 5, 10, 4

// A loss is what a list would take away.
type loss struct {
	limits   Limits
	register *register
	// followed counts the devices whose owners the directory knows, by network, and all counts them once.
	followed map[string]int
	all      int
	going    []Finding
}

// count leaves out of the loss a device that an earlier run has counted.
func (l *loss) count(f Finding, counted bool) {
	if f.Employment == Unknown {
		return
	}
	l.all++
	for _, network := range f.Networks {
		l.followed[network]++
	}
	if !counted && (f.Employment == Left || f.Employment.mayHaveLeft()) {
		l.going = append(l.going, f)
	}
}

func over(part, whole int, percent float64) bool { return float64(part)*100 > percent*float64(whole) }

func (l *loss) objections(m Memory, list List) []string {
	all := []string{}
	departed := l.register.departed()
	if doubt := l.doubt(m, list, departed); doubt != "" {
		all = append(all, doubt)
	}
	staff := len(lists.Filter(l.register.before, func(s state) bool { return s == active }))
	if len(departed) > fewPeople && over(len(departed), staff, l.limits.Share) {
		all = append(all, fmt.Sprintf("%d of the %d staff have gone since the last run, which is over %v%%", len(departed), staff, l.limits.Share))
	}
	if len(l.going) > fewDevices && over(len(l.going), l.all, l.limits.Share) {
		all = append(all, fmt.Sprintf("it would remove %d of the staff's %d devices, which is over %v%%", len(l.going), l.all, l.limits.Share))
	}
	if hit := l.emptiedNetworks(); len(hit) > 0 {
		all = append(all, fmt.Sprintf("it would remove over %v%% of the staff's devices in %s", l.limits.NetworkShare, lists.Few(hit, 3)))
	}
	return all
}

// doubt says why a list cannot be compared with the one before.
func (l *loss) doubt(m Memory, list List, departed []*person) string {
	was, is, missing := m.File, list.File, slices.ContainsFunc(departed, isAbsent)
	switch {
	case missing && m.Search != list.Search:
		return "people are missing from a list that has another source than the one before, or another --base, --bind or --filter"
	case was == nil || is == nil:
	case was.Marks && !is.Marks:
		return `the file no longer has a column that marks leavers, such as "status" or "active"`
	case is.Digest != was.Digest && !is.Saved.IsZero() && is.Saved.Before(was.Saved):
		return "the file is older than the one before, which was saved at " + was.Saved.Local().Format(time.DateTime)
	case missing && l.doubtFile(*was, *is) != "":
		return l.doubtFile(*was, *is)
	case is.Digest != was.Digest && slices.ContainsFunc(l.going, seemsGone) && slices.Contains(m.Earlier, is.Digest):
		return "the file may be an old copy, since it is the same as one from before the last"
	}
	return ""
}

func seemsGone(f Finding) bool { return f.Employment == Left || f.Employment == LeftOrBehind }

// maxEarlier is over a year of daily exports.
const maxEarlier = 500

// filesAfter returns what a memory holds of files once it has had one more list.
func (m *Memory) filesAfter(is *Shape) (last *Shape, earlier []string) {
	if is == nil || m.File == nil {
		return is, m.Earlier
	}
	last, earlier = new(*is), m.Earlier
	if is.Digest != m.File.Digest {
		earlier = append(lists.Without(earlier, []string{m.File.Digest}), m.File.Digest)
	}
	if copied := is.Digest == m.File.Digest && is.Saved.Before(m.File.Saved); copied || is.Saved.IsZero() {
		last.Saved = m.File.Saved
	}
	return last, earlier[max(0, len(earlier)-maxEarlier):]
}

// doubtFile says why the people whom a file lacks may not have left. CSV marks no end, so only the last file can show that this one stops early.
func (l *loss) doubtFile(was, is Shape) string {
	switch last, known := l.register.byID[was.Last]; {
	case known && l.register.people[last].State == absent:
		return fmt.Sprintf("the file may be cut short, since it lacks the last row of the one before (%.40q)", strings.TrimPrefix(was.Last, byName))
	case was.Ended && !is.Ended:
		return "the file may be cut short, since its last line has no end"
	case is.Nameless > was.Nameless:
		return fmt.Sprintf("the file's rows with no owner have gone from %d to %d", was.Nameless, is.Nameless)
	case l.register.lastKept != was.Last:
		return "the file may be cut short, and its rows are in another order than before, which would hide that; sort each export in the same way"
	}
	return ""
}

func (l *loss) emptiedNetworks() (hit []string) {
	owners := map[string][]string{}
	for _, d := range l.going {
		for _, network := range d.Networks {
			owners[network] = append(owners[network], nameKey(d.Owner))
		}
	}
	for _, network := range slices.Sorted(maps.Keys(owners)) {
		n := len(owners[network])
		ordinary := n <= onePersonsDevices && len(lists.Set(owners[network])) == 1
		if !ordinary && over(n, l.followed[network], l.limits.NetworkShare) {
			hit = append(hit, fmt.Sprintf("%s (%d of %d)", network, n, l.followed[network]))
		}
	}
	return hit
}
