package policyfile

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

var today = time.Date(2027, 3, 1, 12, 0, 0, 0, time.UTC)

func clinics(n int) *roster.Roster {
	return chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Format: 4, Devices: chaintest.Clinics(n, 2)}).Head.Roster
}

func propose(t testing.TB, r *roster.Roster, text string) roster.Change {
	t.Helper()
	file, err := Parse(r, text)
	if err != nil {
		t.Fatal(err)
	}
	c, _, err := file.Change(r)
	if c.Seen = r.Revision(); err != nil {
		t.Fatal(err)
	}
	return c
}

func apply(t testing.TB, r *roster.Roster, c roster.Change) *roster.Roster {
	t.Helper()
	after, problems := r.Apply(c)
	if problems != nil {
		t.Fatal(problems[0])
	}
	return after
}

func shown(r *roster.Roster) string { return strings.Join(Format(r, today), "\n") }

func TestABadFileNamesItsFault(t *testing.T) {
	r := clinics(2)
	for text, want := range map[string]string{
		"# nothing":              "names no network",
		"any -> any any":         "line 1: \"any -> any any\" comes before",
		"network clinic-9\nopen": "line 1: no network is called",
		"network clinic-1\nnetwork clinic-2\nopen":                   "clinic-1, on line 1, has no rule",
		"network clinic-1":                                           "has no rule",
		"network clinic-1\nopen\nnetwork clinic-1":                   "line 3: clinic-1 is on line 1 too",
		"network clinic-1\nclosed\nany -> any any":                   "line 3: clinic-1 is called open or closed",
		"network clinic-1\r\nany -> any any\r\nopen":                 "line 3: clinic-1 has rules above",
		"network clinic-1 #\rany -> any tcp/0":                       "line 2: rule",
		"network clinic-1\nnetwork:*,except:clinc-2 -> any any":      "line 2: no network is called \"clinc-2\"",
		"deny any -> network:clinc-2 any":                            "line 1: no network is called",
		"network vendor-*\nopen":                                     "no network matches",
		"network clinic-*\nany -> any any\nnetwork clinic-1\nclosed": "line 4: clinic-1 has rules above",
		"network clinic-1\nopen\nnetwork c*\nany -> any any":         "line 4: clinic-1 is called open or closed",
		"network clinic-1\nnetwork:c*,except:clinc-2 -> any any":     "clinc-2 is not among",
		"network clinic-1\ntag:it-* -> any any":                      "only networks take patterns",
		"network clinic-1\nany -> network:c* any":                    "takes no network",
		"deny any -> any any at noon":                                "with its zone",
		strings.Repeat("deny any -> any any\n", maxAssertions+1):     "more than 10000 assertions",
	} {
		if _, err := Parse(r, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.80q gave %v", text, err)
		}
	}
}

func TestAChangeThatLandsMeanwhileKeepsItsEffect(t *testing.T) {
	const head = "network clinic-1\nany -> any icmp\n"
	r := clinics(1)
	r = apply(t, r, propose(t, r, head+"any -> any tcp/22\nany -> any tcp/23"))
	file, byHand := head+"any -> any tcp/22\nany -> any tcp/80", propose(t, r, head+"any -> any tcp/23\nany -> any udp/53\nany -> any udp/1 until 2027-01-01T00:00Z")
	byHand.FromPolicy = false
	waiting := propose(t, r, file)
	r = apply(t, apply(t, r, byHand), waiting)
	if got := shown(r); strings.Contains(got, "tcp/2") || !strings.Contains(got, "udp/53") || !strings.Contains(got, "tcp/80") {
		t.Error(got)
	}

	again := propose(t, r, file+"\nany -> any tcp/23")
	if undone := Undone(r, again, []roster.Change{byHand, waiting}, today); len(undone) != 2 || undone[0].Part.Revoke[0].Ports[0].First != 22 || undone[1].Part.Allow[0].Ports[0].First != 53 {
		t.Errorf("the stale file undoes %+v", undone)
	}
}

func TestOneChangeRewritesTenRulesInEachOf1400Networks(t *testing.T) {
	const networks = 1400
	var create roster.Change
	for i := range networks {
		create.Networks = append(create.Networks, roster.NetworkEdit{Name: fmt.Sprint("clinic-", i+1)})
	}
	r := apply(t, clinics(1), create)
	for _, firstPort := range []int{100, 200} {
		var text strings.Builder
		for i := range networks {
			fmt.Fprintf(&text, "network clinic-%d\n", i+1)
			for port := range 10 {
				fmt.Fprintf(&text, "network:clinic-1,tag:it -> tag:imaging tcp/%d\n", firstPort+port)
			}
		}
		c := propose(t, r, text.String())
		if r = apply(t, r, c); len(c.Networks) != networks || len(propose(t, r, text.String()).Networks) > 0 {
			t.Errorf("it edited %d networks, and left a difference", len(c.Networks))
		}
	}
}

// Whatever file is applied after another, nothing then differs from it, or from what is shown.
func FuzzApply(f *testing.F) {
	start := clinics(2)
	seeds := []string{"open", "closed", "any -> any any\nany -> any tcp/1-9", "network:* -> any tcp\nany -> any tcp/2", "network:*,except:clinic-2 -> any tcp until 2027-03-01T13:00Z\ndeny any -> any udp"}
	for _, a := range seeds {
		for _, b := range seeds {
			f.Add("network clinic-1\n"+a, "network clinic-1\n"+b)
		}
	}
	f.Fuzz(func(t *testing.T, first, second string) {
		r := start
		for _, text := range []string{first, second} {
			file, err := Parse(r, text)
			if err != nil {
				return
			}
			c, _, err := file.Change(r)
			if err != nil {
				return
			}
			r = apply(t, r, c)
			_, _ = file.Test(r, today)
			if left := slices.Concat(propose(t, r, text).Networks, propose(t, r, shown(r)).Networks); len(left) > 0 {
				t.Fatalf("%q left %+v", text, left)
			}
		}
	})
}

func TestUndoneFollowsDevicesAndClearings(t *testing.T) {
	const first, named = "network clinic-1\nany -> any icmp\n", "device:clinic-1-device-1 -> any tcp/443"
	r := clinics(1)
	old, _ := r.ByName("clinic-1-device-1")
	heir := chaintest.Device{Name: old.Name}.Member(2)
	var past []roster.Change
	land := func(text string, fromPolicy bool) {
		c := propose(t, r, text)
		c.FromPolicy = fromPolicy
		r, past = apply(t, r, c), append(past, c)
	}
	expect := func(text string, want int) {
		t.Helper()
		if undone := Undone(r, propose(t, r, text), past, today); len(undone) != want {
			t.Errorf("%q undoes %+v", text, undone)
		}
	}
	land(first+named, true)
	land(first, false)
	r = apply(t, r, roster.Change{Remove: []wire.Key{old.Key}, Replaces: old.Key, Add: []roster.Member{heir}})
	expect(first+named, 1)
	land("network clinic-1\nopen", false)
	expect("network clinic-1\nclosed", 1)
	land(first, true)
	expect(first+"any -> any tcp/22", 0)
	land(first+"any -> any tcp/22", true)
	land("network clinic-1\nopen", false)
	land(first, false)
	expect(first+"any -> any tcp/22", 1)

	gateway, _ := r.ByName("clinic-1-gateway")
	subnet := []netip.Prefix{netip.MustParsePrefix("192.168.77.0/24")}
	r = apply(t, r, roster.Change{Edit: []roster.MemberEdit{{Key: gateway.Key, AddRoutes: subnet}}})
	gateway, _ = r.Member(gateway.Key)
	pairing := &roster.Pairing{Gateway: gateway.Key, Shared: []netip.Addr{netip.MustParseAddr("192.168.77.2")}}
	r = apply(t, r, roster.Change{Edit: []roster.MemberEdit{{Key: heir.Key, AddRoutes: gateway.Routes, Standby: pairing}}})
	land(first+"any -> device:clinic-1-gateway,192.168.77.9 tcp/104", false)
	r = apply(t, r, roster.Change{AddVouchers: []wire.Key{heir.Key}})
	r = apply(t, r, roster.Change{Remove: []wire.Key{gateway.Key}})
	expect(first, 1)
}

func TestManyWideAssertionsFitTheCoop(t *testing.T) {
	var c roster.Change
	for i := range 140 * 10 {
		c.Add = append(c.Add, chaintest.Device{Name: fmt.Sprint("d", i), Networks: []string{fmt.Sprint("n", i%140)}, Tags: []string{fmt.Sprint("t", i/280)}}.Member(1))
	}
	for i := range 140 {
		c.Networks = append(c.Networks, roster.NetworkEdit{Name: fmt.Sprint("n", i), Rules: &[]roster.Rule{{Proto: 1}}})
	}
	r := apply(t, roster.Empty(), c)
	file, err := Parse(r, "network n0\nclosed\n"+strings.Repeat("deny any -> any tcp/23\n", 100))
	if err != nil {
		t.Fatal(err)
	}
	if failures, err := file.Test(r, today); err != nil || failures != nil {
		t.Error(failures, err)
	}
}

func TestPatternsStandForTheNetworksOfTheDay(t *testing.T) {
	const file = `network clinic-*
network:clinic-*,except:clinic-2 -> any tcp/22
network clinic-1
any -> any icmp
allow network:clinic-3 -> network:clinic-* tcp/22
deny network:clinic-2 -> network:clinic-* any`
	r := apply(t, clinics(3), roster.Change{Format: 6})
	r = apply(t, r, propose(t, r, file))
	r = apply(t, r, roster.Change{Add: []roster.Member{chaintest.Device{Name: "late", Networks: []string{"clinic-4"}}.Member(1)}})
	if text := shown(r); strings.Count(text, "network:clinic-*,except:clinic-2,except:clinic-4 -> any tcp/22") != 3 || len(propose(t, r, text).Networks) > 0 {
		t.Errorf("it shows, and then does not read back as it is:\n%s", text)
	}
	failures := func() int {
		f, _ := Parse(r, file+"\nallow network:clinic-4 -> network:clinic-1 tcp/22")
		found, err := f.Test(r, today)
		if err != nil {
			t.Fatal(err)
		}
		return len(found)
	}
	if n := failures(); n != 2 {
		t.Errorf("%d assertions fail, and not the two on the later clinic", n)
	}
	if r = apply(t, r, propose(t, r, file)); failures() != 0 {
		t.Errorf("the file does not take the later clinic in:\n%s", shown(r))
	}
}

func BenchmarkAPatternForEveryClinic(b *testing.B) {
	for _, n := range []int{14, 140, 1400} {
		r := apply(b, clinics(n), roster.Change{Format: 6})
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			for b.Loop() {
				apply(b, r, propose(b, r, "network clinic-*\nnetwork:clinic-1? -> any tcp/22"))
			}
		})
	}
}

func TestAFileUndoesAWithdrawalIfItGrantsAnyOfIt(t *testing.T) {
	const first, byPattern = "network clinic-1\nany -> any icmp\n", "network:clinic-* -> any tcp/104"
	r := clinics(2)
	var past []roster.Change
	byHand := func(text string) {
		c := propose(t, r, text)
		c.FromPolicy = false
		r, past = apply(t, r, c), append(past, c)
	}
	expect := func(text string, want int) {
		t.Helper()
		if undone := Undone(r, propose(t, r, text), past, today); len(undone) != want {
			t.Errorf("%q undoes %+v", text, undone)
		}
	}
	byHand(first + byPattern)
	r = apply(t, r, roster.Change{Networks: []roster.NetworkEdit{{Name: "clinic-3"}}})
	expect(first+byPattern, 0) // which only takes in the new clinic
	byHand(first)
	expect(first+byPattern, 1)
	expect(first+"network:clinic-2 -> any tcp", 1)
	expect(first+"network:clinic-3 -> any tcp/104", 0)
	expect(first+"network:clinic-* -> any tcp/443", 0)

	for _, text := range []string{first + "network:clinic-2 -> any tcp/104,105", first} {
		c := propose(t, r, text)
		r, past = apply(t, r, c), append(past, c)
	}
	expect(first+byPattern, 1) // although a file has since withdrawn a part of it
}
