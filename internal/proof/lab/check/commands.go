package check

import (
	"encoding/csv"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"qmesh/internal/proof/lab/record"
)

// A proposal is what an admin's command line asks for, read as the manual describes it.
type proposal struct {
	*record.Command
	// words are the arguments that are not flags, the verb first.
	words []string
	// ids are those that the command printed, or showed before it was interrupted.
	ids []string

	replace, networks, join, leave, tag, untag, pardon []string
	csv                                                string
	most                                               int
	voucher, undo, all                                 bool
}

var (
	printedID = regexp.MustCompile(`(?m)^([0-9a-f]{6,64})$`)
	shownID   = regexp.MustCompile(`(?m)^Approve ([0-9a-f]{6,64}):`)
)

func readCommand(c *record.Command) *proposal {
	p := &proposal{Command: c}
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.ParseErrorsAllowlist.UnknownFlags, flags.Usage = true, func() {}
	for name, list := range map[string]*[]string{
		"replace": &p.replace, "network": &p.networks, "join": &p.join, "leave": &p.leave, "tag": &p.tag, "untag": &p.untag, "pardon": &p.pardon,
	} {
		flags.StringSliceVar(list, name, nil, "")
	}
	for name, on := range map[string]*bool{"voucher": &p.voucher, "undo": &p.undo, "all": &p.all, "yes": new(bool), "stolen": new(bool), "vouchers-destroyed": new(bool)} {
		flags.BoolVar(on, name, false, "")
	}
	flags.IntVar(&p.most, "most", 3, "")
	flags.StringVar(&p.csv, "csv", "", "")
	flags.String("from", "", "")
	_ = flags.Parse(c.Args) // qmesh has refused such a command too
	p.words = flags.Args()
	if p.word(0) != "approve" && p.word(0) != "agent" {
		for _, match := range slices.Concat(printedID.FindAllStringSubmatch(c.Stdout, -1), shownID.FindAllStringSubmatch(c.Stderr, -1)) {
			p.ids = with(p.ids, match[1])
		}
	}
	return p
}

func (p *proposal) word(i int) string {
	if i < len(p.words) {
		return p.words[i]
	}
	return ""
}

// from returns the words from the i-th on.
func (p *proposal) from(i int) []string { return p.words[min(i, len(p.words)):] }

// seats returns the vouchers after a reseat: those that it names, and those that an earlier
// reseat in its entry seated, unless it told its proposer that it would retire them.
func (p *proposal) seats(r, parent *regime) []string {
	return with(p.Devices, slices.DeleteFunc(without(r.vouchers, parent.vouchers...), func(name string) bool {
		return strings.Contains(p.Stderr, "retire "+name+" as a voucher")
	})...)
}

// with and without treat a list as a set, and leave the given one as it is.
func with(set []string, more ...string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(set, more))))
}

func without(set []string, gone ...string) []string {
	return slices.DeleteFunc(slices.Clone(set), func(item string) bool { return slices.Contains(gone, item) })
}

// enact changes r as the proposal says. Parent is the regime before its entry.
func (w *world) enact(c *change, p *proposal, rivals landings, r, parent *regime) {
	switch verb := p.word(0); {
	case c.removal:
		r.setVouchers(without(r.vouchers, c.device.Name))
	case c.device != nil:
		r.setProfile(c.device, p.profileOf(c.device))
		w.succeed(r, p, c.device)
		if p.voucher {
			r.setVouchers(with(r.vouchers, c.device.Name))
		}
		if verb == "reseat" {
			r.reseat(p.seats(r, parent))
		}
	case verb == "reseat":
		r.reseat(p.seats(r, parent))
	case verb == "edit":
		for _, d := range w.named(p.from(1)) {
			r.setProfile(d, rivals.edit(p, d.Name, r.profile(d)))
		}
	case verb == "rules":
		r.setRules(p)
	case verb == "set" && p.word(1) == "quarantine":
		n, _ := strconv.Atoi(p.word(2)) // "off" is 0
		r.quarantine = policy{n, p.most, p.tag}
	case verb == "set":
		r.set(p.word(1), p.word(2), parent)
	case verb == "thaw":
		retired := without(r.admins, w.retiredBy(p)...)
		if r.statedK > len(retired) {
			r.statedK = 0
		}
		r.setAdmins(retired, parent)
	case verb == "admin" && len(p.replace) > 0 && w.Format > 1:
		r.replace(p.replace, p.from(2), parent)
	case verb == "admin":
		r.incoming = without(r.incoming, p.from(2)...)
		r.setAdmins(p.amend(r.admins), parent)
	case verb == "voucher":
		r.setVouchers(p.amend(r.vouchers))
	}
}

// amend applies "add NAME... --replace NAME" or "remove NAME...".
func (p *proposal) amend(set []string) []string {
	if p.word(1) == "add" {
		return with(without(set, p.replace...), p.from(2)...)
	}
	return without(set, p.from(2)...)
}

// retiredBy returns the admins that a thaw names or, if none, those whom the daemons
// blamed and it doesn't pardon. Whether they were right to is the freeze verdict.
func (w *world) retiredBy(p *proposal) []string {
	retired := p.from(1)
	if len(retired) == 0 {
		var since record.Time
		for _, e := range w.events[record.Thawed] {
			if e.At < p.Began {
				since = e.At
			}
		}
		for _, e := range w.events[record.Frozen] {
			if since < e.At && e.At < p.Began.Add(w.Skew) {
				retired = with(retired, blamed(e))
			}
		}
	}
	return without(retired, p.pardon...)
}

var names = regexp.MustCompile(`[a-z0-9-]+`)

// profileOf returns what an add gives d: by its row of the inventory, or by the flags.
func (p *proposal) profileOf(d *device) profile {
	given := profile{p.networks, p.tag}
	for _, separator := range ",;\t" {
		reader := csv.NewReader(strings.NewReader(strings.ToLower(p.Files[p.csv])))
		reader.Comma, reader.FieldsPerRecord, reader.LazyQuotes = separator, -1, true
		rows, _ := reader.ReadAll() // it may have another separator
		header := slices.IndexFunc(rows, func(row []string) bool { return slices.Contains(row, "request") })
		own := slices.IndexFunc(rows, func(row []string) bool { return slices.Contains(row, d.Name) })
		for i := 0; min(header, own) >= 0 && i < min(len(rows[header]), len(rows[own])); i++ {
			switch cell := names.FindAllString(rows[own][i], -1); {
			case len(cell) == 0:
			case strings.Contains(rows[header][i], "network"):
				given.networks = cell
			case strings.Contains(rows[header][i], "tag"):
				given.tags = cell
			}
		}
	}
	return given
}

func (r *regime) set(what, value string, parent *regime) {
	n, _ := strconv.Atoi(value) // "default" is 0
	switch what {
	case "quorum":
		if n == 0 || n > len(r.admins)/2 && n <= len(r.admins) {
			r.statedK = n
			r.setAdmins(r.admins, parent)
		}
	case "m":
		if n <= len(r.vouchers) {
			r.statedM = n
		}
	case "lease":
		r.lease, _ = time.ParseDuration(value) // or it would not have been proposed
	}
}
