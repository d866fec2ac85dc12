package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/network/directory"
	"qmesh/internal/people/adminkey"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// contacts is how many vouchers of other sites an invitation names.
const contacts = 4

// An organisation is the log as the run finds it.
type organisation struct {
	*chaintest.Org
	position uint64
	// pins holds what an invitation pinned, by how many entries ago.
	pins map[int]chain.Pin
}

// template names the database that a device starts with.
func (l *Lab) template(d *scenario.Device) string {
	return filepath.Join(l.options.State, "templates", fmt.Sprintf("behind-%d-voucher-%t", d.Behind, d.Voucher))
}

// seed writes the state of an organisation that has been running for a while.
func (l *Lab) seed(ctx context.Context) error {
	l.options.Progress("making a history of %d entries, and the state of %d devices", l.Plan.History.Entries, len(l.nodes))
	if err := l.makeHistory(l.ListedHubs(), true); err != nil {
		return err
	}
	for _, admin := range l.Plan.AdminNames {
		if err := adminkey.Write(l.KeyFile(admin), admin, chaintest.Key(l.Plan.Seed, admin)); err != nil {
			return err
		}
	}
	return each(l.nodes, func(n *node) error {
		if err := errors.Join(ctx.Err(), n.mount()); err != nil {
			return err
		}
		if n.Joining {
			return l.join(ctx, n)
		}
		return l.install(n)
	})
}

// install writes the state directory of a device that is in the log.
func (l *Lab) install(n *node) error {
	identity := store.Identity{
		Seed: chaintest.KeySeed(l.Plan.Seed, n.Name), TunnelSeed: [32]byte(chaintest.TunnelKey(l.Plan.Seed, n.Name).Bytes()),
		Name: n.Name, Endpoints: l.endpoints(n.Device), Invitation: l.invitation(n.Device),
	}
	if err := identity.Create(n.state()); err != nil {
		return err
	}
	return copyFile(n.database(), l.template(n.Device))
}

// makeHistory builds the log, and stops wherever some device's copy ends.
func (l *Lab) makeHistory(hubs []roster.Hub, writeTemplates bool) error {
	spec := chaintest.Spec{Seed: l.Plan.Seed, Admins: l.Plan.Admins, Lease: l.Plan.Lease, Format: l.options.Format}
	if l.Plan.Quorum != l.Plan.Admins/2+1 {
		spec.K = l.Plan.Quorum
	}
	stops := []int{0}
	for _, d := range l.Plan.Devices {
		if stops = append(stops, d.Behind); !d.Joining {
			spec.Devices = append(spec.Devices, chaintest.Device{Name: d.Name, Networks: d.Networks, Voucher: d.Voucher})
		}
	}
	if len(hubs) > 0 {
		spec.Extra = []roster.Change{{AddHubs: hubs}}
	}
	slices.Sort(stops)
	stops = slices.Compact(stops)
	var later []chaintest.Device
	spec.Devices, later = founders(spec.Devices, mostFounders)
	l.org = &organisation{Org: chaintest.New(spec), position: uint64(l.Plan.History.Entries), pins: map[int]chain.Pin{}}
	entries := l.Plan.History.Enrolments() + l.enrol(later)
	l.org.position = max(l.org.position, uint64(entries))
	l.enrolLogged()
	l.furnish()
	// The authority entries lie in the stretch that every device that is behind lacks.
	for left := int(l.org.position) - entries; len(stops) > 0; stops = stops[:len(stops)-1] {
		behind, authority := stops[len(stops)-1], 0
		if behind == 0 {
			authority = min(l.Plan.History.Authority, left)
		}
		l.org.Fill(left-behind, authority)
		left, l.org.pins[behind] = behind, l.org.Pin()
		if writeTemplates {
			if err := l.writeTemplates(behind); err != nil {
				return err
			}
		}
	}
	return nil
}

// ListedHubs returns the hubs that the first entry lists, as `qmesh hub add --all` would.
func (l *Lab) ListedHubs() (listed []roster.Hub) {
	const usualWeight, widestWeight, firstFormat = 20, 200, 6
	if l.Plan.UnlistedHubs || cmp.Or(l.options.Format, roster.LatestFormat) < firstFormat {
		return nil
	}
	for _, h := range lists.Filter(l.hubs(), func(h hub) bool { return !h.Joining }) {
		weight := min(max(cmp.Or(l.Plan.DeclaredKbit(h.Device), 1000*usualWeight)/1000, 1), widestWeight)
		listed = append(listed, roster.Hub{Key: h.key, Endpoints: l.endpoints(h.Device), Weight: uint32(weight)})
	}
	return listed
}

// enrolLogged adds the members that have no daemon.
func (l *Lab) enrolLogged() {
	logged := make([]chaintest.Device, l.Plan.History.Members)
	for i := range logged {
		name, site := l.Plan.LoggedMember(i)
		logged[i] = chaintest.Device{Name: name, Networks: site.Networks}
	}
	l.enrol(logged)
}

// enrol returns how many entries it took.
func (l *Lab) enrol(devices []chaintest.Device) (entries int) {
	for some := range slices.Chunk(devices, scenario.MembersPerEntry) {
		l.org.Append(l.org.Add(some...))
		entries++
	}
	return entries
}

// mostFounders is about as many devices as the first entry has room for, beside the vouchers.
const mostFounders = 25_000

// founders splits off the devices that the first entry adds: every voucher, and the others among the first few.
func founders(devices []chaintest.Device, few int) (first, later []chaintest.Device) {
	for i, d := range devices {
		if d.Voucher || i < few {
			first = append(first, d)
		} else {
			later = append(later, d)
		}
	}
	return first, later
}

// furnish adds the history's rules, subnets and removals.
func (l *Lab) furnish() {
	var sites []chaintest.Site
	h, seen := l.Plan.History, map[string]bool{}
	for _, s := range l.Plan.Sites {
		site := chaintest.Site{Network: s.Networks[0]}
		if gateway := l.Plan.Device(s.Name + "-gateway"); h.Subnets && gateway != nil && !gateway.Joining {
			site.Gateway = gateway.Name
		}
		if !seen[site.Network] {
			seen[site.Network], sites = true, append(sites, site)
		}
	}
	if h.Rules > 0 || h.Subnets {
		l.org.Append(l.org.Furnish(sites, h.Rules))
	}
	for left := h.Removed; left > 0; left -= scenario.MembersPerEntry {
		l.org.Churn(sites, min(left, scenario.MembersPerEntry))
	}
}

func (l *Lab) writeTemplates(behind int) error {
	for _, n := range l.where(func(n *node) bool { return n.Behind == behind && !n.Joining }) {
		name := l.template(n.Device)
		if _, err := os.Stat(name); err == nil {
			continue
		}
		if err := os.MkdirAll(filepath.Dir(name), 0o700); err != nil {
			return err
		}
		held := l.org.Checkpoint
		if n.Voucher {
			held = l.org.History
		}
		db, err := store.Open(name, 0, func(uint64, error) {})
		if err != nil {
			return err
		}
		db.Write(l.org.Disk(l.DeviceKey(n.Name).Public(), held()), 1)
		if err := db.Close(); err != nil {
			return err
		}
	}
	return nil
}

// endpoints returns what a device advertises: a gateway that anyone can reach, its address.
func (l *Lab) endpoints(d *scenario.Device) []string {
	if !d.Voucher {
		return nil
	}
	return l.gatewayEndpoints(d)
}

func (l *Lab) gatewayEndpoints(d *scenario.Device) []string {
	site := l.Plan.Sites[d.Site]
	if !site.Uplink.Open() {
		return nil
	}
	var endpoints []string
	for _, addr := range l.network.Endpoints(d.Index) {
		if endpoints = append(endpoints, addr.String()); site.TCPEndpoint != 0 {
			endpoints = append(endpoints, "tcp://"+netip.AddrPortFrom(addr.Addr(), site.TCPEndpoint).String())
		}
	}
	return endpoints
}

// invitation names the device's own gateway and a few others, if they can be reached.
func (l *Lab) invitation(d *scenario.Device) store.Invitation {
	pin := l.org.pins[d.Behind]
	in := store.Invitation{Log: l.org.Scope.Log, Position: pin.Position, AuthorityPosition: pin.Authority.Position, Authority: pin.Authority.Hash}
	var own, others []directory.Hint
	for _, gateway := range l.hubs() {
		switch hint := (directory.Hint{Key: gateway.key, Addrs: l.endpoints(gateway.Device)}); {
		case gateway.Device == d:
		case gateway.Site == d.Site:
			own = append(own, hint)
		default:
			others = append(others, hint)
		}
	}
	rand.New(rand.NewPCG(l.Plan.Seed, uint64(d.Site))).Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	for _, h := range append(own, directory.LeadWithEveryWay(others, nil)[:min(contacts, len(others))]...) {
		in.Vouchers = append(in.Vouchers, store.Contact{Key: h.Key, Addrs: h.Addrs})
	}
	return in
}

type hub struct {
	*scenario.Device
	key wire.Key
}

func (l *Lab) findHubs() (hubs []hub) {
	for i := range l.Plan.Devices {
		if d := &l.Plan.Devices[i]; l.Plan.IsHub(d) {
			hubs = append(hubs, hub{d, l.DeviceKey(d.Name).Public()})
		}
	}
	return hubs
}

// join runs `qmesh join`, which can be repeated, and keeps the request that it prints.
func (l *Lab) join(ctx context.Context, n *node) error {
	args := []string{"join", l.invitation(n.Device).String(), "--name", n.Name}
	if n.Name == l.Plan.Sites[n.Site].Name+"-gateway" {
		for _, endpoint := range l.gatewayEndpoints(n.Device) {
			args = append(args, "--endpoint", endpoint)
		}
	}
	r := l.Run(ctx, Command{Device: n.Name, Args: args})
	l.mu.Lock()
	defer l.mu.Unlock()
	l.requests[n.Name] = strings.TrimSpace(r.Stdout)
	return r.Err()
}

// DeviceKey returns the key of a device that was in the log from the start, or of one that has joined on this machine.
func (l *Lab) DeviceKey(name string) wire.PrivateKey {
	if n := l.byName[name]; n != nil && n.Joining {
		if identity, err := store.LoadIdentity(n.state()); err == nil {
			return identity.Key()
		}
	}
	return chaintest.Key(l.Plan.Seed, name)
}

// publicKey spares the founders' keys from being worked out again.
func (l *Lab) publicKey(name string) wire.Key {
	if m, ok := l.org.Head.Roster.ByName(name); ok {
		return m.Key
	}
	return l.DeviceKey(name).Public()
}

// LendKey notes that the caller may use an admin's key behind the record's back, and returns it.
func (l *Lab) LendKey(admin string) wire.PrivateKey {
	l.lent.Store(true)
	l.note(record.Event{Kind: record.KeyLent, Text: admin})
	return chaintest.Key(l.Plan.Seed, admin)
}

// LendVotes notes that the caller may tamper with an admin's vote record.
func (l *Lab) LendVotes(admin string) { l.note(record.Event{Kind: record.VotesLent, Text: admin}) }

// findDoomed returns the keys of the devices that the scenario's steps remove.
func (l *Lab) findDoomed() map[string]wire.Key {
	doomed := map[string]wire.Key{}
	for _, step := range l.Plan.Steps {
		for _, name := range step.On {
			if step.Do == scenario.Remove {
				doomed[name] = l.DeviceKey(name).Public()
			}
		}
	}
	return doomed
}
