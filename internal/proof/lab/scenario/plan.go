package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"time"

	"qmesh/internal/core/roster"
)

// A Plan is a scenario with every default filled in and every choice made. Its
// Sites are single ones, and its Steps are ordered by time, name their devices
// one by one and need no undoing. Stolen is left only on the steps that silence
// a device after its removal.
type Plan struct {
	Scenario
	Devices []Device
	Flows   []Flow
	// AdminNames holds the first Admins, and then those that steps appoint.
	AdminNames []string

	index   map[string]int
	desks   []string
	removed map[string]bool
	// logged counts the members that are only in the log, and that a step removes.
	logged int
	// labels holds those of the steps that propose a change.
	labels map[string]bool
	random *rand.Rand
	// reforms is true if a step may change the admins.
	reforms bool
}

// A Device is one daemon.
type Device struct {
	Name string
	// Index and Site are places in the plan's Devices and Sites.
	Index, Site int
	Networks    []string
	Voucher     bool

	Behind, Threads, Cores           int
	CPU                              float64
	Joining, Off, OwnDisk, NoBattery bool
}

// Shares reports whether two devices have a network in common.
func (d *Device) Shares(o *Device) bool {
	return slices.ContainsFunc(d.Networks, func(network string) bool { return slices.Contains(o.Networks, network) })
}

// IsHub reports whether a device is a voucher that anyone can reach.
func (p *Plan) IsHub(d *Device) bool { return d.Voucher && p.Sites[d.Site].Uplink.Open() }

// DeclaredKbit returns a device's --uplink, or 0 if it has none.
func (p *Plan) DeclaredKbit(d *Device) int {
	if u := p.Sites[d.Site].Uplink; p.DeclaredUplinks && p.IsHub(d) {
		return cmp.Or(u.KbitUp, u.Kbit)
	}
	return 0
}

// IsDesk reports whether admins sign at a device by default.
func (p *Plan) IsDesk(d *Device) bool { return slices.Contains(p.desks, d.Name) }

// Device returns the device of that name, or nil.
func (p *Plan) Device(name string) *Device {
	if i, ok := p.index[name]; ok {
		return &p.Devices[i]
	}
	return nil
}

// Admin returns the name of the i-th admin, counting from 0.
func Admin(i int) string { return fmt.Sprint("admin", i+1) }

// Desk returns the device at which an admin signs unless told otherwise, or ""
// if the scenario has no such admin. The desks are one device at each of the
// first three sites, a non-voucher where there is one.
func (p *Plan) Desk(admin string) string {
	if i := slices.Index(p.AdminNames, admin); i >= 0 {
		return p.desks[i%len(p.desks)]
	}
	return ""
}

// Plan checks the scenario and expands it. The result depends on nothing else.
func (s Scenario) Plan() (*Plan, error) {
	s.Admins = cmp.Or(s.Admins, 9)
	s.Quorum = cmp.Or(s.Quorum, s.Admins/2+1)
	s.Lease = cmp.Or(s.Lease, 2*time.Minute)
	switch {
	case s.Admins < 1 || s.Admins > MaxAdmins:
		return nil, fmt.Errorf("a scenario has 1 to %d admins", MaxAdmins)
	case s.Quorum <= s.Admins/2 || s.Quorum > s.Admins:
		return nil, fmt.Errorf("a quorum of %d is no majority of %d admins", s.Quorum, s.Admins)
	case s.History.Entries < 0 || s.History.Entries > MaxEntries || s.History.Authority < 0:
		return nil, fmt.Errorf("a history has up to %d entries", MaxEntries)
	case s.History.Authority > s.History.Entries:
		return nil, fmt.Errorf("a history of %d entries can't have %d authority entries", s.History.Entries, s.History.Authority)
	case s.Lease < roster.MinLease || s.Lease > roster.MaxLease:
		return nil, fmt.Errorf("a lease lasts from %v to %v", roster.MinLease, roster.MaxLease)
	}
	p := &Plan{Scenario: s, index: map[string]int{}, removed: map[string]bool{}, random: rand.New(rand.NewPCG(s.Seed, 0))}
	for _, stage := range []func() error{s.History.check, s.Limits.check, s.Swarm.check, p.appoint, p.layOut, p.setUp, p.schedule, p.connect} {
		if err := stage(); err != nil {
			return nil, err
		}
	}
	return p, nil
}

var siteName = regexp.MustCompile(`^[a-z][a-z0-9-]{0,39}$`)

// appoint names the admins.
func (p *Plan) appoint() error {
	for i := range p.Admins {
		p.AdminNames = append(p.AdminNames, Admin(i))
	}
	for i, step := range p.Steps {
		p.reforms = p.reforms || step.Do == Change
		for _, admin := range step.Appoints() {
			if !siteName.MatchString(admin) || slices.Contains(p.AdminNames, admin) {
				return fmt.Errorf("step %d: %.50q is no name for a new admin; try %s", i+1, admin, Admin(len(p.AdminNames)))
			}
			p.AdminNames = append(p.AdminNames, admin)
		}
	}
	return nil
}

// layOut makes the sites and their devices.
func (p *Plan) layOut() error {
	groups := p.Sites
	p.Sites = nil
	for _, group := range groups {
		count := max(group.Count, 1)
		switch {
		case !siteName.MatchString(group.Name):
			return fmt.Errorf("site %.50q: a name is up to 40 lower-case letters, digits and hyphens", group.Name)
		case group.Devices < 1 || group.Count < 0 || !(group.Spread >= 0 && group.Spread <= 1):
			return fmt.Errorf("site %s needs at least 1 device, and a spread from 0 to 1", group.Name)
		case group.TCPEndpoint != 0 && (group.NoGateway || !group.Uplink.Open()):
			return fmt.Errorf("site %s: 'tcp_endpoint' needs a gateway that others can reach", group.Name)
		case group.Uplink.Forward && group.NoGateway:
			return fmt.Errorf("site %s: 'forward' needs a gateway", group.Name)
		case group.Devices > (MaxDevices-len(p.Devices))/count:
			return fmt.Errorf("a scenario has at most %d devices", MaxDevices)
		}
		if err := group.Uplink.check(); err != nil {
			return fmt.Errorf("site %s: %w", group.Name, err)
		}
		for i, size := range p.sizes(count, group.Devices, group.Spread) {
			site := group
			site.Count, site.Spread, site.Devices = 0, 0, size
			if group.Count > 0 {
				site.Name += fmt.Sprint(i + 1)
			}
			if err := p.addSite(site); err != nil {
				return err
			}
		}
	}
	if !slices.ContainsFunc(p.Devices, func(d Device) bool { return d.Voucher }) {
		return errors.New("a scenario needs a site with a gateway")
	}
	return nil
}

// sizes draws in pairs, so that what one site gains the next loses.
func (p *Plan) sizes(count, mean int, spread float64) []int {
	sizes := slices.Repeat([]int{mean}, count)
	reach := min(int(float64(mean)*spread), mean-1)
	for i := 0; i+1 < count; i += 2 {
		shift := p.random.IntN(2*reach+1) - reach
		sizes[i] += shift
		sizes[i+1] -= shift
	}
	return sizes
}

func (p *Plan) addSite(site Site) error {
	if len(site.Networks) == 0 {
		site.Networks = []string{site.Name}
	}
	for i := range site.Devices {
		d := Device{Index: len(p.Devices), Site: len(p.Sites), Networks: site.Networks}
		switch {
		case site.NoGateway:
			d.Name = fmt.Sprint(site.Name, "-", i+1)
		case i == 0:
			d.Name, d.Voucher = site.Name+"-gateway", true
		default:
			d.Name = fmt.Sprint(site.Name, "-", i)
		}
		if p.Device(d.Name) != nil {
			return fmt.Errorf("two devices would be called %s", d.Name)
		}
		if d.Site < 3 && (site.Devices == 1 || d.Name == site.Name+"-1") {
			p.desks = append(p.desks, d.Name)
		}
		p.index[d.Name] = d.Index
		p.Devices = append(p.Devices, d)
	}
	p.Sites = append(p.Sites, site)
	return nil
}

// setUp applies the scenario's settings for single devices.
func (p *Plan) setUp() error {
	for i, setup := range p.Scenario.Devices {
		names, err := p.choose(Step{On: setup.On, Pick: setup.Pick}, func(string) bool { return false })
		if err != nil {
			return fmt.Errorf("devices, item %d: %w", i+1, err)
		}
		if setup.Behind < 0 || setup.Behind > p.History.Entries-p.History.Enrolments() {
			return fmt.Errorf("devices, item %d: a history of %d entries leaves nobody %d behind", i+1, p.History.Entries, setup.Behind)
		}
		if setup.CPU != 0 && !(setup.CPU >= 0.01 && setup.CPU <= 255) {
			return fmt.Errorf("devices, item %d: 'cpu' is a number of cores from 0.01 to 255, such as 0.04", i+1)
		}
		for _, name := range names {
			d := p.Device(name)
			d.CPU, d.Cores = cmp.Or(setup.CPU, d.CPU), max(d.Cores, int(setup.Cores))
			d.Networks = slices.Concat(d.Networks, setup.Networks)
			d.Behind = max(d.Behind, setup.Behind)
			d.Threads = max(d.Threads, int(setup.Threads))
			d.Joining = d.Joining || setup.Joining
			d.Voucher = d.Voucher && !d.Joining
			d.Off = d.Off || setup.Off
			d.OwnDisk = d.OwnDisk || setup.OwnDisk
			d.NoBattery = d.NoBattery || setup.NoBattery
		}
	}
	return nil
}
