package roster_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

// coop is in format 2. Network a has rules, and b is open.
func coop(t testing.TB) *roster.Roster {
	phone := roster.Member{Tunnel: wire.TunnelKey{1}, Name: "phone", Networks: []string{"a"}, Via: key("gw0")}
	phone.Key = roster.PhoneKey(phone.Tunnel)
	c := roster.Change{Format: 2, AddAdmins: admins(0, 9)}
	for i := range 8 {
		c.Add = append(c.Add, member(fmt.Sprint("gw", i), "a", "b"))
		c.AddVouchers = append(c.AddVouchers, key(fmt.Sprint("gw", i)))
	}
	c.Add = append(c.Add, member("laptop", "a", "b"), member("archive", "a"), phone)
	r := apply(t, roster.Empty(), c)
	return apply(t, r, setRules(t, r, "a", true, "any -> device:archive tcp/22", "any -> device:archive tcp/104"))
}

func parseRules(t testing.TB, r *roster.Roster, texts ...string) (rules []roster.Rule) {
	for _, text := range texts {
		rule, err := policy.ParseRule(r, text)
		if err != nil {
			t.Fatal(err)
		}
		rules = append(rules, rule)
	}
	return rules
}

func setRules(t testing.TB, r *roster.Roster, network string, only bool, texts ...string) roster.Change {
	n, _ := r.Network(network)
	return roster.Change{Seen: r.Revision(), Networks: []roster.NetworkEdit{n.Edit(parseRules(t, r, texts...), only)}}
}

func shown(r *roster.Roster, network string) string {
	n, _ := r.Network(network)
	if n.Open() {
		return "open"
	}
	var texts []string
	for _, rule := range n.Rules {
		texts = append(texts, strings.TrimPrefix(policy.FormatRule(r, rule), "any -> "))
	}
	slices.Sort(texts)
	return strings.Join(texts, "; ")
}

func TestConcurrentRules(t *testing.T) {
	const ssh, dicom = "any -> device:archive tcp/22", "any -> device:archive tcp/104"
	r := coop(t)
	edit := func(texts ...string) roster.Change { return setRules(t, r, "a", false, texts...) }
	first := func(only bool, texts ...string) roster.Change { return setRules(t, r, "b", only, texts...) }
	for name, c := range map[string]struct {
		one, other roster.Change
		want       string
		conflict   bool
	}{
		"revoke and add":        {edit(dicom), edit(ssh, dicom, "any -> any icmp"), "any icmp; device:archive tcp/104", false},
		"revoke and add wider":  {edit(dicom), edit(ssh, dicom, "any -> any tcp"), "device:archive tcp/104", true},
		"each revokes one":      {edit(dicom), edit(ssh), "", false},
		"revoke and clear":      {edit(dicom), edit(), "device:archive tcp/104", true},
		"wide set, narrow set":  {edit("any -> any tcp/1-60000"), edit("any -> any tcp/443"), "any tcp/443", true},
		"two first rules":       {first(false, "any -> any icmp"), first(false, "any -> any udp"), "any icmp; any udp", false},
		"two sets of open ones": {first(true, "any -> any tcp/1-60000"), first(true, "any -> any tcp/443"), "any tcp/443", true},
	} {
		for _, order := range [][]roster.Change{{c.one, c.other}, {c.other, c.one}} {
			after, _ := r.Apply(order...)
			if got := shown(after, c.one.Networks[0].Name); got != c.want {
				t.Errorf("%s: %q, want %q", name, got, c.want)
			}
			if found := r.Conflicts(order, 1); len(found) > 0 != c.conflict {
				t.Errorf("%s: conflicts %v", name, found)
			}
		}
	}
}

// A proposer makes any kind of change, from few enough subjects that changes often meet.
type proposer struct {
	*rand.Rand
	pool     []roster.Rule
	added    int
	replaced map[string]bool
}

func oneOf[T any](p *proposer, items ...T) T { return items[p.IntN(len(items))] }

var someRules = []string{
	"any -> device:archive tcp/22", "any -> device:archive tcp/104", "any -> any icmp", "any -> any tcp/1-200", "any -> any any",
	"tag:x -> any udp/53", "tag:y -> tag:x tcp/22,443", "network:c -> any tcp/104", "any -> 10.0.0.0/16 any",
}

func (p *proposer) rules(r *roster.Roster) roster.NetworkEdit {
	n, _ := r.Network(oneOf(p, "a", "b"))
	rules, only := slices.Clone(n.Rules), false
	fresh := slices.DeleteFunc(slices.Clone(p.pool), func(roster.Rule) bool { return p.IntN(4) > 0 })
	switch p.IntN(7) {
	case 0:
		rules = nil
	case 1, 2:
		rules, only = fresh, true
	case 3, 4:
		rules = slices.DeleteFunc(rules, func(roster.Rule) bool { return p.IntN(2) == 0 })
	default:
		rules = append(rules, slices.DeleteFunc(fresh, func(rule roster.Rule) bool { return slices.ContainsFunc(rules, rule.Equal) })...)
	}
	return n.Edit(rules, only)
}

func (p *proposer) change(r *roster.Roster) roster.Change {
	c := roster.Change{Seen: r.Revision()}
	phone := roster.PhoneKey(wire.TunnelKey{1})
	e := roster.MemberEdit{Key: oneOf(p, key("laptop"), key("gw0"), phone)}
	switch kind := p.IntN(21); kind {
	case 0, 1, 2, 3, 4:
		c.Networks = []roster.NetworkEdit{p.rules(r)}
	case 5, 6:
		*oneOf(p, &e.Tag, &e.Untag) = []string{oneOf(p, "x", "y")}
	case 7, 8, 9:
		*oneOf(p, &e.Join, &e.Leave) = []string{oneOf(p, "a", "b", "c")}
		*oneOf(p, &e.Join, &e.Leave, &e.Tag) = []string{oneOf(p, "a", "b", "c")}
	case 10:
		e.Key, *oneOf(p, &e.AddRoutes, &e.DropRoutes) = key("gw1"), []netip.Prefix{netip.MustParsePrefix("10.0.0.0/24")}
	case 11:
		e.Key, e.Via = phone, key(oneOf(p, "gw0", "gw1", "gw2"))
	case 12:
		return roster.Change{Remove: []wire.Key{oneOf(p, key("laptop"), key("gw0"), key("gw2"))}}
	case 13:
		p.added++
		c.Add = []roster.Member{{Tunnel: wire.TunnelKey{2, byte(p.added)}, Name: fmt.Sprint("new", p.added), Networks: []string{"b"}, Via: key("gw0")}}
		c.Add[0].Key = roster.PhoneKey(c.Add[0].Tunnel)
	case 14:
		*oneOf(p, &c.AddVouchers, &c.DropVouchers) = []wire.Key{key(oneOf(p, "gw2", "laptop"))}
	case 15:
		if i := 8 + p.IntN(2); p.IntN(2) == 0 {
			c.AddAdmins = admins(i, i+1)
		} else {
			c.DropAdmins = adminKeys(i, i+1)
		}
	case 16:
		c.Quorum = new(oneOf(p, 0, 6, 7))
	case 17:
		c.M = new(p.IntN(5))
	case 18:
		c.Lease = time.Duration(1+p.IntN(3)) * time.Hour
	case 19:
		old := oneOf(p, "laptop", "gw0", "archive")
		if _, member := r.Member(key(old)); !member || p.replaced[old] { // of two replacements, the first lands
			return p.change(r)
		}
		p.replaced[old] = true
		c.Remove, c.Replaces, c.Add = []wire.Key{key(old)}, key(old), []roster.Member{member(old + "-2")}
	default:
		c.Suffix = oneOf(p, "one.test", "two.test")
	}
	if e.Via != (wire.Key{}) || len(slices.Concat(e.Tag, e.Untag, e.Join, e.Leave))+len(e.AddRoutes)+len(e.DropRoutes) > 0 {
		c.Edit = []roster.MemberEdit{e}
	}
	return c
}

// sound returns a change that the tool would not refuse for a problem.
func (p *proposer) sound(r *roster.Roster) roster.Change {
	for {
		c := p.change(r)
		if _, problems := r.Apply(c); problems == nil {
			return c
		}
	}
}

var races = flag.Uint64("races", 1000, "how many seeded races of changes to try")

// eachRace yields accepted rosters, each with changes that were made at it or up to three entries before.
func eachRace(t *testing.T, check func(r *roster.Roster, waiting []roster.Change) error) {
	t.Parallel()
	start := coop(t)
	pool := parseRules(t, start, someRules...)
	for seed := range *races {
		p := &proposer{Rand: rand.New(rand.NewPCG(seed, 0)), pool: pool, replaced: map[string]bool{}}
		r := start
		var waiting []roster.Change
		for range p.IntN(4) {
			if p.IntN(3) == 0 {
				waiting = append(waiting, p.sound(r))
			}
			r, _ = r.Apply(p.sound(r))
		}
		for len(waiting) < 3 {
			waiting = append(waiting, p.sound(r))
		}
		if err := check(r, waiting); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func inTurn(r *roster.Roster, changes ...roster.Change) *roster.Roster {
	for _, c := range changes {
		r, _ = r.Apply(c)
	}
	return r
}

func TestConcurrentChangesGiveTheSameAccessInEveryOrder(t *testing.T) {
	eachRace(t, func(r *roster.Roster, w []roster.Change) error {
		want := inTurn(r, w...)
		for _, o := range [][3]int{{0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
			if got := inTurn(r, w[o[0]], w[o[1]], w[o[2]]); !roster.SameAccess(got, want) {
				return fmt.Errorf("order %v differs: %+v", o, w)
			}
		}
		rebuilt, err := assemble(want, r)
		if err != nil || rebuilt.Root() != want.Root() {
			return errors.Join(err, errors.New("the result does not survive a checkpoint"))
		}
		return nil
	})
}

// facts lists each piece of access that a roster gives, without reference to how changes merge.
func facts(r *roster.Roster) map[string]bool {
	all := map[string]bool{}
	archive := key("archive")
	for m := range r.Members() {
		name := strings.TrimSuffix(m.Name, "-2") // a replacement is held to what was said of the old device
		if name == "archive" {
			archive = m.Key
		}
		for _, what := range slices.Concat([]string{"member"}, m.Networks, strings.Fields(strings.Trim(fmt.Sprint(m.Routes), "[]"))) {
			all[name+" in "+what] = what != roster.Nowhere
		}
		for _, tag := range m.Tags {
			all[name+" tagged "+tag] = true
		}
	}
	for _, v := range r.Authority().Vouchers {
		all["voucher "+v.Short()] = true
	}
	for _, a := range r.Authority().Admins {
		all["admin "+a.Name] = true
	}
	for _, name := range []string{"a", "b"} {
		// The two ends are the same in every roster, so that only the rules decide.
		from := roster.Member{Networks: []string{name}, Addr: netip.MustParseAddr("100.96.9.1")}
		to := roster.Member{Key: archive, Networks: []string{name}, Addr: netip.MustParseAddr("100.96.9.2")}
		for _, s := range []policy.Service{{Proto: policy.ICMP}, {Proto: policy.TCP, Port: 22}, {Proto: policy.TCP, Port: 104}, {Proto: policy.TCP, Port: 80}} {
			_, all[fmt.Sprint("flow ", name, " ", s)] = policy.Allows(&view.View{Roster: r}, clock.Time{}, policy.Own(&from), policy.Own(&to), s)
		}
	}
	return all
}

// succeeds reports whether one change replaces the device that another removes, which is no undoing.
func succeeds(c, removal roster.Change) bool { return slices.Contains(removal.Remove, c.Replaces) }

// lent returns the routes that a gateway's replacement alone leaves to its standby, if another change retires that standby.
func lent(r *roster.Roster, c, other roster.Change) (routes []string) {
	standby, paired := r.Standby(c.Replaces)
	if !paired || !slices.ContainsFunc(other.Edit, func(e roster.MemberEdit) bool { return e.Key == standby.Key && e.DropRoutes != nil }) {
		return nil
	}
	gateway := r.Principal(standby)
	for _, route := range gateway.Routes {
		routes = append(routes, fmt.Sprint(gateway.Name, " in ", route))
	}
	return routes
}

// judge compares the result of two changes with what each does alone. It returns
// something that one took away and is granted, and something that one granted and is lost.
func judge(r, result *roster.Roster, pair []roster.Change) (undone, lost string) {
	before, both := facts(r), facts(result)
	for i, c := range pair {
		alone := facts(inTurn(r, c))
		for _, fact := range lent(r, c, pair[1-i]) {
			if alone[fact] = true; !both[fact] {
				undone = "the handing on of " + fact
			}
		}
		// A first rule closes an open network without taking its traffic from another first rule.
		first := len(c.Networks) > 0 && !c.Networks[0].Only && shown(r, c.Networks[0].Name) == "open"
		for fact, had := range before {
			if had && !alone[fact] && both[fact] && !first && !succeeds(pair[1-i], c) {
				undone = fact
			}
		}
		for fact, has := range alone {
			if has && !before[fact] && !both[fact] && len(pair[1-i].Remove) == 0 {
				lost = fact
			}
		}
	}
	return undone, lost
}

func TestConcurrentChangesKeepTheirEffectOrAreSaidToConflict(t *testing.T) {
	eachRace(t, func(r *roster.Roster, w []roster.Change) error {
		switch undone, lost := judge(r, inTurn(r, w[1], w[2]), w[1:]); {
		case undone != "":
			return fmt.Errorf("%q was taken away, and is granted: %+v", undone, w[1:])
		case lost != "" && len(r.Conflicts(w[1:], 1)) == 0:
			return fmt.Errorf("%q was granted, and is lost with no conflict: %+v", lost, w[1:])
		}
		return nil
	})
}

// asWritten returns c as format 1 would hold it.
func asWritten(r *roster.Roster, c roster.Change) roster.Change {
	if c.Networks != nil {
		n, _ := inTurn(r, c).Network(c.Networks[0].Name)
		c.Networks = []roster.NetworkEdit{{Name: n.Name, Rules: &n.Rules}}
	}
	c.Seen = 0
	return c
}

// TestOtherWaysToMerge shows that the checks above can fail, and with -v how often.
func TestOtherWaysToMerge(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	ways := map[string]func(r *roster.Roster, a, b roster.Change) *roster.Roster{
		"revisions": func(r *roster.Roster, a, b roster.Change) *roster.Roster { return inTurn(r, a, b) },
		"the later wins": func(r *roster.Roster, a, b roster.Change) *roster.Roster {
			return inTurn(r, asWritten(r, a), asWritten(r, b))
		},
		"the first wins": func(r *roster.Roster, a, b roster.Change) *roster.Roster {
			if a.Networks != nil && b.Networks != nil && a.Networks[0].Name == b.Networks[0].Name {
				return inTurn(r, a)
			}
			return inTurn(r, asWritten(r, a), asWritten(r, b))
		},
		"differences": func(r *roster.Roster, a, b roster.Change) *roster.Roster {
			a.Seen, b.Seen = 0, 0
			return inTurn(r, a, b)
		},
	}
	counts := map[string]int{}
	eachRace(t, func(r *roster.Roster, w []roster.Change) error {
		for way, merge := range ways {
			result := merge(r, w[1], w[2])
			undone, lost := judge(r, result, w[1:])
			for fault, is := range map[string]bool{"undone": undone != "", "lost": lost != "", "order": !roster.SameAccess(result, merge(r, w[2], w[1]))} {
				if is {
					counts[way+": "+fault]++
				}
			}
		}
		return nil
	})
	t.Log(counts)
	for way := range ways {
		if faulty := counts[way+": undone"] > 0 && counts[way+": order"] > 0; faulty == (way == "revisions") {
			t.Errorf("%s: faulty is %v", way, faulty)
		}
	}
}

func TestAGrantThatFollowsAnAcceptedWithdrawalCounts(t *testing.T) {
	tag := func(r *roster.Roster) roster.Change {
		return roster.Change{Seen: r.Revision(), Edit: []roster.MemberEdit{{Key: key("laptop"), Tag: []string{"x"}}}}
	}
	r := coop(t)
	stale := tag(r)
	r = apply(t, r, roster.Change{Seen: r.Revision(), Edit: []roster.MemberEdit{{Key: key("laptop"), Untag: []string{"x"}}}})
	if !facts(apply(t, r, tag(r)))["laptop tagged x"] {
		t.Error("a fresh grant had no effect")
	}
	for range roster.MaxPrecedents + 1 {
		if after, problems := r.Apply(stale); facts(after)["laptop tagged x"] || !errors.Is(errors.Join(problems...), roster.ErrOverruled) {
			t.Fatalf("a stale grant: %v", problems)
		}
		r = apply(t, r, roster.Change{Seen: r.Revision(), Lease: time.Hour})
	}
}

func TestAChangeMayReverseTheSavedOnesThatItNames(t *testing.T) {
	r := coop(t)
	saved := roster.Change{Seen: r.Revision(), Lease: time.Hour, Edit: []roster.MemberEdit{{Key: key("laptop"), Untag: []string{"x", "y"}}}}
	rival := roster.Change{Seen: r.Revision(), Lease: 2 * time.Hour, Edit: []roster.MemberEdit{{Key: key("laptop"), Untag: []string{"y"}}}}
	next := roster.Change{Seen: r.Revision(), Follows: []wire.Hash{saved.ID()}, Lease: 3 * time.Hour, Edit: []roster.MemberEdit{{Key: key("laptop"), Tag: []string{"x", "y"}}}}
	for _, order := range [][]roster.Change{{rival, saved, next}, {saved, rival, next}, {saved, next, rival}} {
		after := inTurn(r, order...)
		if m, _ := after.Member(key("laptop")); !slices.Equal(m.Tags, []string{"x"}) || after.Authority().Lease != rival.Lease {
			t.Errorf("tags %v, and a lease of %v", m.Tags, after.Authority().Lease)
		}
	}
}

func TestARemovedWireGuardKeyNeverReturns(t *testing.T) {
	laptop := member("laptop", "a")
	r := apply(t, coop(t), roster.Change{Remove: []wire.Key{laptop.Key, roster.PhoneKey(wire.TunnelKey{1})}})
	asPhone := roster.Member{Key: roster.PhoneKey(laptop.Tunnel), Tunnel: laptop.Tunnel, Name: "tablet", Networks: []string{"a"}, Via: key("gw0")}
	asDaemon, phoneAsDaemon := member("twin", "a"), member("triplet", "a")
	asDaemon.Tunnel, phoneAsDaemon.Tunnel = laptop.Tunnel, wire.TunnelKey{1}
	for _, m := range []roster.Member{asPhone, asDaemon, phoneAsDaemon} {
		if after, problems := r.Apply(roster.Change{Add: []roster.Member{m}}); !errors.Is(errors.Join(problems...), roster.ErrRemoved) || after.Len() != r.Len() {
			t.Errorf("%s: %v", m.Name, problems)
		}
	}
}

func TestAReplacementInheritsOnlyWhatIsLeft(t *testing.T) {
	route := []netip.Prefix{netip.MustParsePrefix("10.0.0.0/24")}
	r := apply(t, coop(t), roster.Change{Edit: []roster.MemberEdit{{Key: key("gw0"), Tag: []string{"x", "y"}, AddRoutes: route}}})
	r = apply(t, r, setRules(t, r, "a", true, "device:gw0 -> any udp", "any -> device:gw0 tcp"))
	remove := roster.Change{Remove: []wire.Key{key("gw0")}}
	untag := roster.Change{Seen: r.Revision(), Edit: []roster.MemberEdit{{Key: key("gw0"), Untag: []string{"y"}}}}
	revoke := setRules(t, r, "a", false, "any -> device:gw0 tcp")
	replace := roster.Change{Replaces: key("gw0"), Add: []roster.Member{member("heir")}}
	for _, order := range [][]roster.Change{{untag, revoke, remove, replace}, {remove, untag, revoke, replace}, {remove, replace, untag, revoke}} {
		after := inTurn(r, order...)
		m, ok := after.Member(key("heir"))
		if !ok || fmt.Sprint(m.Networks, m.Tags, m.Routes) != "[a b] [x] [10.0.0.0/24]" || len(after.Phones(m.Key)) != 1 || shown(after, "a") != "device:heir tcp" {
			t.Errorf("%+v, with rules %s", m, shown(after, "a"))
		}
		replace.Add = []roster.Member{member("pretender")}
		if again, problems := after.Apply(replace); again.Len() != after.Len() || !errors.Is(errors.Join(problems...), roster.ErrTaken) {
			t.Errorf("a second replacement: %v", problems)
		}
		replace.Add = []roster.Member{member("heir")}
	}
}

func TestACancelledChangeHasNoEffect(t *testing.T) {
	r, c := coop(t), roster.Change{Add: []roster.Member{member("new", "c")}}
	if after, _ := r.Apply(c, roster.Change{Cancels: c.ID()}); after.Root() != r.Root() {
		t.Error("it had one")
	}
	c = roster.Change{Remove: []wire.Key{key("laptop")}}
	if after, _ := r.Apply(c, roster.Change{Cancels: c.ID()}); after.Len() == r.Len() {
		t.Error("a removal was cancelled")
	}
}
