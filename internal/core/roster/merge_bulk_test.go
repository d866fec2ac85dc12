package roster_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

func editing(r *roster.Roster, name string, e roster.MemberEdit) roster.Change {
	e.Key = key(name)
	return roster.Change{Seen: r.Revision(), Edit: []roster.MemberEdit{e}}
}

func retiring(r *roster.Roster, standby, gateway string) roster.Change {
	return editing(r, standby, roster.MemberEdit{DropRoutes: pairSubnet, Standby: &roster.Pairing{Gateway: key(gateway)}})
}

func swapping(old, heir string) roster.Change {
	c := replacing(old, heir)
	c.Remove = []wire.Key{key(old)}
	return c
}

// bulkEdit takes more from one bystander than the roster has room to remember, with the tags that other changes use.
func bulkEdit(r *roster.Roster) roster.Change {
	return editing(r, "bystander", roster.MemberEdit{Untag: slices.Repeat([]string{"x", "y"}, 8300), Expires: 1 << 33})
}

func crowd(prefix string, n int) (add, remove roster.Change) {
	for i := range n {
		add.Add = append(add.Add, member(fmt.Sprint(prefix, i), "crowd"))
		remove.Remove = append(remove.Remove, add.Add[i].Key)
	}
	return add, remove
}

// pairedCoop is coop in a later format, with a gateway and its standby.
func pairedCoop(t testing.TB, format uint64) *roster.Roster {
	r := apply(t, coop(t), roster.Change{
		Format: format, Add: []roster.Member{member("first", "d"), member("spare", "d"), member("bystander", "d")},
		Edit: []roster.MemberEdit{{Key: key("first"), AddRoutes: pairSubnet}, {Key: key("laptop"), Tag: []string{"x"}, Expires: 2 << 32}},
	})
	return apply(t, r, standBy("spare", "first", "192.168.1.2"))
}

// anyKind adds the kinds of change that formats 3 and 4 brought.
func (p *proposer) anyKind(r *roster.Roster) roster.Change {
	switch p.IntN(12) {
	case 0:
		return editing(r, "laptop", roster.MemberEdit{Expires: oneOf(p, 1<<32, 3<<32, roster.Never)})
	case 1:
		return editing(r, "laptop", roster.MemberEdit{Owner: new(oneOf(p, "0412", "0413"))})
	case 2:
		return retiring(r, "spare", "first")
	case 3:
		if old := oneOf(p, "first", "spare"); !p.replaced["pair"] {
			p.replaced["pair"] = true
			return oneOf(p, removing(old), swapping(old, old+"-2"))
		}
	case 4:
		c := oneOf(p, chaintest.Delegate(9, time.Unix(1<<32, 0)), roster.Change{Revoke: []wire.Key{chaintest.Helpdesk.Public()}})
		c.Seen = r.Revision()
		return c
	}
	return p.sound(r)
}

func eachPair(t *testing.T, format uint64, check func(seed uint64, r *roster.Roster, a, b roster.Change)) {
	t.Parallel()
	r := pairedCoop(t, format)
	pool := parseRules(t, r, append([]string{"network:*,tag:x -> any tcp/22"}, someRules...)...)
	if format >= 6 {
		pool = append(pool, parseRules(t, r, "network:[ab] -> any tcp/22", "network:?,except:a -> any tcp/1-200", "network:*,except:b -> any tcp/104")...)
	}
	for seed := range max(*races/2, 500) {
		p := &proposer{Rand: rand.New(rand.NewPCG(seed, 1)), pool: pool, replaced: map[string]bool{}}
		r := inTurn(r, roster.Change{Networks: []roster.NetworkEdit{p.rules(r)}})
		check(seed, r, p.anyKind(r), p.anyKind(r))
	}
}

func sameOutcome(a, b *roster.Roster) bool {
	rest := func(r *roster.Roster) string {
		place, _ := r.Place(key("laptop"))
		closed := slices.ContainsFunc(r.Vacancies(), func(v roster.Vacancy) bool { return !v.Released && v.Subnet == pairSubnet[0] })
		return fmt.Sprint(place.Owner, r.Delegations(), closed)
	}
	return roster.SameAccess(a, b) && rest(a) == rest(b)
}

func TestNeitherOrderNorABulkEditAltersWhatTwoChangesDo(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	eachPair(t, roster.LatestFormat, func(seed uint64, r *roster.Roster, a, b roster.Change) {
		bulk, both := bulkEdit(r), inTurn(r, a, b)
		undone, _ := judge(r, both, []roster.Change{a, b})
		switch late := inTurn(r, bulk, a, b); {
		case undone != "":
			t.Fatalf("seed %d: %q was taken away, and is granted: %+v %+v", seed, undone, a, b)
		case !sameOutcome(both, inTurn(r, b, a)):
			t.Fatalf("seed %d: the order matters: %+v %+v", seed, a, b)
		case !sameOutcome(late, inTurn(both, bulk)):
			t.Fatalf("seed %d: the bulk edit matters: %+v %+v", seed, a, b)
		}
	})
}

// Entries commit to their rosters and notes, so the digest is the fifth release's.
func TestFormat4MergesAsItWasReleased(t *testing.T) {
	var digest wire.Hash
	eachPair(t, 4, func(seed uint64, r *roster.Roster, a, b roster.Change) {
		changes := []roster.Change{a, b}
		if seed%4 == 0 {
			changes = slices.Insert(changes, int(seed/4%2), bulkEdit(r))
		}
		if after, problems := r.Apply(changes...); seed < 500 {
			digest = wire.Digest("test/1", [][]byte{digest[:], wire.Encode(after.Root()), wire.Encode(roster.Notes(problems))})
		}
	})
	if digest.Short() != "41e25938c870" {
		t.Errorf("the digest is %s", digest.Short())
	}
}

// A hardCase is a change that format 4 misapplies after some others.
type hardCase struct {
	r      *roster.Roster
	change roster.Change
	holds  func(after *roster.Roster) bool
}

func hardCases(t *testing.T, format uint64) map[string]hardCase {
	r := pairedCoop(t, format)
	has := func(fact string, want bool) func(*roster.Roster) bool {
		return func(r *roster.Roster) bool { return facts(r)[fact] == want }
	}
	rules := func(network, want string) func(*roster.Roster) bool {
		return func(r *roster.Roster) bool { return shown(r, network) == want }
	}
	ends := func(name string, want roster.Expiry) func(*roster.Roster) bool {
		return func(r *roster.Roster) bool { m, _ := r.ByName(name); return m.Expires == want }
	}
	bulky, busy := inTurn(r, bulkEdit(r)), r
	for i := range roster.MaxPrecedents + 1 {
		busy = inTurn(busy, editing(busy, "bystander", roster.MemberEdit{Owner: new(fmt.Sprint(i))}))
	}
	renewal := chaintest.Delegate(9, time.Unix(1<<32, 0))
	renewal.Seen = r.Revision()
	arrive, leave := crowd("old", roster.MaxPlaces)
	wide := apply(t, r, setRules(t, r, "a", true, "any -> any any", "network:*,tag:x -> any tcp/22"))
	nowhere := inTurn(r, editing(r, "archive", roster.MemberEdit{Leave: []string{"a"}}))
	rehome := swapping("archive", "new")
	rehome.Seen, rehome.Add[0].Networks = nowhere.Revision(), []string{"b"}
	few := apply(t, r, roster.Change{DropVouchers: []wire.Key{key("gw3"), key("gw4"), key("gw5"), key("gw6"), key("gw7")}})
	second := []netip.Prefix{netip.MustParsePrefix("192.168.2.0/24")}
	twoLANs := apply(t, r, editing(r, "first", roster.MemberEdit{AddRoutes: second}))
	repair := standBy("spare", "first", "192.168.2.2")
	repair.Seen, repair.Edit[0].AddRoutes = twoLANs.Revision(), second
	forBob := swapping("laptop", "new")
	forBob.Add[0].Owner = "bob"
	return map[string]hardCase{
		"an expiry behind a bulk edit":             {bulky, editing(r, "laptop", roster.MemberEdit{Expires: 1 << 32}), ends("laptop", 1<<32)},
		"an expiry behind a bulk edit of expiries": {bulky, editing(r, "bystander", roster.MemberEdit{Expires: 1 << 32}), ends("bystander", 1<<32)},
		"another tag behind a bulk edit":           {bulky, editing(r, "bystander", roster.MemberEdit{Tag: []string{"z"}}), has("bystander tagged z", true)},
		"first rules behind a bulk edit":           {bulky, setRules(t, r, "b", false, "any -> any any"), rules("b", "any any")},
		"a renewal behind many chores":             {busy, renewal, func(r *roster.Roster) bool { return len(r.Delegations()) == 1 }},
		"a withdrawal behind a mass removal": {
			inTurn(r, arrive, swapping("archive", "new"), leave), setRules(t, r, "a", false, "any -> device:archive tcp/104"), rules("a", "device:new tcp/104"),
		},
		"a clearing behind a new rule": {
			inTurn(wide, setRules(t, wide, "a", false, "any -> any any", "network:*,tag:x -> any tcp/22", "network:c -> any udp")),
			setRules(t, wide, "a", false), rules("a", "any any; network:c -> any udp"),
		},
		"a new rule behind a clearing": {
			inTurn(wide, setRules(t, wide, "a", false)),
			setRules(t, wide, "a", false, "any -> any any", "network:*,tag:x -> any tcp/22", "network:c -> any udp"), rules("a", "any any; network:c -> any udp"),
		},
		"a retirement behind the gateway's removal": {inTurn(r, removing("first")), retiring(r, "spare", "first"), func(r *roster.Roster) bool {
			return len(r.Routers()) == 0 && slices.ContainsFunc(r.Vacancies(), func(v roster.Vacancy) bool { return !v.Released })
		}},
		"a retirement behind the gateway's replacement": {inTurn(r, swapping("first", "new")), retiring(r, "spare", "first"), has("new in 192.168.1.0/24", true)},
		"a successor to a device in no network":         {nowhere, rehome, func(r *roster.Roster) bool { m, _ := r.ByName("new"); return !m.In(roster.Nowhere) }},
		"an owner behind a replacement for another person": {
			inTurn(r, forBob, swapping("new", "newer")), editing(r, "laptop", roster.MemberEdit{Owner: new("ann"), Untag: []string{"x"}}),
			func(r *roster.Roster) bool { m, _ := r.ByName("newer"); return m.Owner == "bob" && len(m.Tags) == 0 },
		},
		"an owner behind a replacement that names none": {
			inTurn(r, swapping("laptop", "new")), editing(r, "laptop", roster.MemberEdit{Owner: new("ann")}),
			func(r *roster.Roster) bool { m, _ := r.ByName("new"); return m.Owner == "ann" },
		},
		"a higher M behind the default": {
			inTurn(few, roster.Change{Seen: few.Revision(), M: new(0)}), roster.Change{Seen: few.Revision(), M: new(2)},
			func(r *roster.Roster) bool { return r.Authority().M() == 2 },
		},
		"a new shared address behind a retirement": {inTurn(twoLANs, retiring(twoLANs, "spare", "first")), repair, func(r *roster.Roster) bool {
			_, paired := r.Standby(key("first"))
			return !paired
		}},
	}
}

func TestAChangeDoesWhatItSaysBehindOthers(t *testing.T) {
	for name, c := range hardCases(t, roster.LatestFormat) {
		read, err := assemble(c.r, roster.Empty())
		if err != nil || !c.holds(inTurn(c.r, c.change)) || !c.holds(inTurn(read, c.change)) {
			t.Errorf("%s does not (%v)", name, err)
		}
	}
}

func TestABulkEditStillOverrulesAGrantOfWhatItTakes(t *testing.T) {
	r := pairedCoop(t, roster.LatestFormat)
	grant := editing(r, "bystander", roster.MemberEdit{Tag: []string{"x"}, Expires: roster.Never})
	for _, between := range []roster.Change{{}, swapping("bystander", "bystander-2")} {
		for m := range inTurn(r, bulkEdit(r), between, grant).Members() {
			if m.In("d") && m.Routes == nil && !m.IsStandby() && (len(m.Tags) > 0 || m.Expires == 0) {
				t.Errorf("%s has the tags %v until %v", m.Name, m.Tags, m.Expires)
			}
		}
	}
}

func TestTwoEditsOfEveryDeviceBothCount(t *testing.T) {
	t.Parallel()
	arrive, _ := crowd("phone", 9800)
	r := apply(t, pairedCoop(t, roster.LatestFormat), arrive)
	untag, tag := roster.Change{Seen: r.Revision()}, roster.Change{Seen: r.Revision()}
	for _, m := range arrive.Add {
		untag.Edit = append(untag.Edit, roster.MemberEdit{Key: m.Key, Untag: []string{"old"}})
		tag.Edit = append(tag.Edit, roster.MemberEdit{Key: m.Key, Tag: []string{"staff"}})
	}
	if _, problems := r.Apply(untag, tag); len(problems) > 0 {
		t.Errorf("%d edits are not done: %v", len(problems), problems[0])
	}
}
