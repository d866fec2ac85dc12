package signer_test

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

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/delegation"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/secret"
	"qmesh/internal/core/signer"
)

// A helpdesk is a world with a delegate. Its requests reach the agents past any board, as a thief's could.
type helpdesk struct {
	*world
	open     []delegation.Request
	refusals map[wire.Hash]error
	nextUse  int
}

var everyAgent = []int{1, 2, 3, 4, 5, 6, 7, 8, 9}

func staff(name string, tags ...string) chaintest.Device {
	return chaintest.Device{Name: name, Networks: []string{"clinic-1"}, Tags: append(tags, "staff")}
}

func newHelpdesk(t testing.TB, uses int) *helpdesk { return newHelpdeskIn(t, 0, uses) }

func newHelpdeskIn(t testing.TB, format uint64, uses int) *helpdesk {
	w := newWorld(t, 9, 0)
	voucher, far, untagged, stock := staff("voucher"), staff("far"), staff("untagged"), staff("stock")
	voucher.Voucher, far.Networks, untagged.Tags, stock.Via = true, []string{"clinic-1", "clinic-3"}, nil, "has-phones"
	devices := append(chaintest.Clinics(4, 1), voucher, far, untagged, staff("server", "records"), staff("router"), staff("has-phones"), stock, staff("named"), staff("laptop"))
	for i := range 40 {
		devices = append(devices, staff(fmt.Sprint("phone", i), "phone"))
	}
	w.org = chaintest.New(chaintest.Spec{Format: format, Admins: 9, Devices: devices, Cheap: true})
	w.mesh = w.org.Ledger()
	h := &helpdesk{world: w, refusals: map[wire.Hash]error{}}
	c := chaintest.Delegate(uses, h.time().Add(24*time.Hour))
	c.Edit = []roster.MemberEdit{{Key: w.org.Key("router"), AddRoutes: []netip.Prefix{lan}}}
	c.Networks = []roster.NetworkEdit{{Name: "clinic-3", Rules: &[]roster.Rule{{From: roster.Selector{Device: w.org.Key("named")}}}}}
	c.Quarantine = &roster.Quarantine{Signatures: 1, Tags: []string{"phone"}, Most: 1}
	h.enact(c)
	return h
}

var lan = netip.MustParsePrefix("192.168.1.0/24")

func (h *helpdesk) time() time.Time { return time.UnixMilli(1e6 + h.now) }

func (h *helpdesk) enact(c roster.Change) {
	h.Helper()
	h.approve(h.mesh, h.propose(1, h.mesh, c), 2, 3, 4, 5)
}

func (h *helpdesk) hire(name string) roster.Change {
	return roster.Change{Add: []roster.Member{staff(name).Member(0)}}
}

func (h *helpdesk) edit(name string, e roster.MemberEdit) roster.Change {
	e.Key = h.org.Key(name)
	return roster.Change{Edit: []roster.MemberEdit{e}}
}

func (h *helpdesk) replace(old, name string) roster.Change {
	c := h.remove(old)
	c.Add, c.Replaces = []roster.Member{chaintest.Device{Name: name}.Member(0)}, c.Remove[0]
	return c
}

// sign makes a request of any change, with the next uses.
func (h *helpdesk) sign(c roster.Change) delegation.Request {
	if c.Base = h.mesh.Head().Header.Position; len(c.Remove) > 0 {
		c.Secret = &secret.Envelope{Commitment: secret.Secret{1}.Commitment()}
	}
	r := h.resign(c, h.nextUse, h.time())
	h.nextUse = r.Change.Uses().End
	return r
}

func (h *helpdesk) resign(c roster.Change, firstUse int, made time.Time) delegation.Request {
	c = chaintest.Warrant(h.mesh.Roster(), c, firstUse, made)
	return delegation.Request{Change: &c, Tally: chain.Tally{Change: c.ID()}}
}

func (h *helpdesk) ask(c roster.Change) wire.Hash {
	h.open = append(h.open, h.sign(c))
	return h.open[len(h.open)-1].Tally.Change
}

// round is one agent's, at a device.
func (h *helpdesk) round(admin int, at *chain.Ledger, followOnly bool) signer.Result {
	h.Helper()
	h.open = slices.DeleteFunc(h.open, func(r delegation.Request) bool {
		return h.mesh.Fate(r.Tally.Change, r.Change.Base, h.mesh.Head().Hash) == chain.Landed
	})
	result, err := h.begin(admin, at).Serve(h.open, signer.Options{FollowOnly: followOnly, Unattended: true})
	h.must(err)
	for _, a := range result.Answers {
		i := slices.IndexFunc(h.open, func(r delegation.Request) bool { return r.Tally.Change == a.Tally.Change })
		h.open[i].Tally, h.refusals[a.Tally.Change] = h.open[i].Tally.With(a.Tally), a.Refusal
	}
	if h.held = result.Held; !result.Bundle.Empty() {
		_, err = at.Add(result.Bundle)
		h.must(err)
	}
	h.seal()
	return result
}

func (h *helpdesk) serve(admins ...int) {
	h.Helper()
	for _, followOnly := range []bool{true, true, false, true} {
		for _, admin := range admins {
			h.round(admin, h.mesh, followOnly)
		}
	}
}

// expectUntouched checks that no agent has signed anything for the open requests, and why not.
func (h *helpdesk) expectUntouched(why string) {
	h.Helper()
	head, before := h.mesh.Head(), string(h.mesh.Pending().Encode())
	for _, admin := range everyAgent {
		h.round(admin, h.mesh, true)
	}
	for _, r := range h.open {
		if refusal := h.refusals[r.Tally.Change]; len(r.Tally.Approvals) > 0 || refusal == nil || !strings.Contains(refusal.Error(), why) {
			h.Fatalf("%d agents approved it, and the last said: %v", len(r.Tally.Approvals), refusal)
		}
	}
	if h.mesh.Head().Hash != head.Hash || string(h.mesh.Pending().Encode()) != before {
		h.Fatalf("the agents have signed something\n%s", h)
	}
}

func TestAgentsLandADelegatesChores(t *testing.T) {
	h := newHelpdesk(t, 5)
	phone := staff("stock2")
	phone.Via = "clinic-1-gateway"
	h.ask(h.hire("new"))
	h.ask(roster.Change{Add: []roster.Member{phone.Member(0)}})
	h.ask(h.replace("phone0", "spare"))
	h.ask(h.edit("laptop", roster.MemberEdit{Join: []string{"clinic-2"}, Leave: []string{"clinic-1"}, Owner: new("0412")}))
	h.ask(h.remove("phone1"))
	h.serve(3, 5, 7, 8, 9)
	h.expect("new", "stock2", "spare", "-phone0", "-phone1")
	if m, _ := h.mesh.Roster().ByName("laptop"); !m.In("clinic-2") || m.Owner != "0412" {
		t.Errorf("the laptop is %+v", m)
	}
	if got := h.approversOf("new"); !slices.Equal(got, []string{"admin3", "admin5", "admin7", "admin8", "admin9"}) {
		t.Errorf("the log says that %v approved it", got)
	}
	h.ask(h.remove("phone2"))
	h.expectUntouched("has 0 left")
	if len(h.records[3].Pledges) > 0 {
		t.Error("a record keeps pledges that the log has settled")
	}
}

// Each step is put to the agents, and then to the log as if five agents had been made to sign it.
func TestEveryStepOutsideADelegationIsRefused(t *testing.T) {
	h := newHelpdesk(t, 200)
	key := h.org.Key
	hire := func(edit func(*roster.Member)) roster.Change { c := h.hire("new"); edit(&c.Add[0]); return c }
	with := func(c roster.Change) roster.Change { c.Add = h.hire("new").Add; return c }
	many := roster.Change{}
	for i := range roster.MaxDelegatedDevices + 1 {
		many.Add = append(many.Add, h.hire(fmt.Sprint("new", i)).Add...)
	}
	twice, wider := h.edit("phone0", roster.MemberEdit{Untag: []string{"staff"}}), h.replace("laptop", "new")
	twice.Edit, wider.Add[0].Tags = append(twice.Edit, roster.MemberEdit{Key: key("phone0"), Untag: []string{"phone"}}), []string{"records"}
	steps := map[string][]roster.Change{
		`the tag "records"`: {
			hire(func(m *roster.Member) { m.Tags = []string{"staff", "records"} }), h.edit("laptop", roster.MemberEdit{Tag: []string{"records"}}),
			h.edit("server", roster.MemberEdit{Untag: []string{"records"}}), h.edit("laptop", roster.MemberEdit{Untag: []string{"records"}}),
			h.remove("server"), h.replace("server", "new"), wider,
			with(roster.Change{Replacements: []roster.Replacement{{Old: key("server"), New: key("new")}}}),
		},
		`the network "clinic-3"`: {
			hire(func(m *roster.Member) { m.Networks = []string{"clinic-1", "clinic-3"} }), h.edit("laptop", roster.MemberEdit{Join: []string{"clinic-3"}}),
			h.edit("far", roster.MemberEdit{Leave: []string{"clinic-3"}}), h.remove("far"), h.replace("far", "new"),
		},
		"needs a network, and one of the tags": {
			hire(func(m *roster.Member) { m.Tags = nil }), h.edit("untagged", roster.MemberEdit{Tag: []string{"staff"}}), h.remove("untagged"),
			h.edit("laptop", roster.MemberEdit{Untag: []string{"staff"}}), h.edit("laptop", roster.MemberEdit{Leave: []string{"clinic-1"}}),
		},
		"is a gateway": {h.remove("voucher"), h.remove("router"), h.remove("has-phones"), h.replace("router", "new"), h.edit("voucher", roster.MemberEdit{Expires: 1})},
		"is no gateway": {
			hire(func(m *roster.Member) { m.Key, m.Via = roster.PhoneKey(m.Tunnel), key("laptop") }),
			hire(func(m *roster.Member) { m.Key, m.Via = roster.PhoneKey(m.Tunnel), key("clinic-3-gateway") }),
			h.edit("laptop", roster.MemberEdit{Via: key("phone0")}),
		},
		"never changes routes": {
			hire(func(m *roster.Member) { m.Routes = []netip.Prefix{netip.MustParsePrefix("192.168.2.0/24")} }),
			h.edit("laptop", roster.MemberEdit{AddRoutes: []netip.Prefix{lan}, Standby: &roster.Pairing{Gateway: key("router")}}),
			h.edit("router", roster.MemberEdit{DropRoutes: []netip.Prefix{lan}}),
		},
		"a rule names":     {h.replace("named", "new")},
		"is no member":     {h.remove("stranger"), h.edit("stranger", roster.MemberEdit{Tag: []string{"staff"}})},
		"each device once": {twice},
		"between 1 and":    {many},
		"only adds, edits and removes": {
			with(roster.Change{AddVouchers: []wire.Key{key("laptop")}}), with(roster.Change{DropVouchers: []wire.Key{key("voucher")}}),
			with(roster.Change{AddAdmins: []roster.Admin{h.org.Admin("thief")}}), with(roster.Change{DropAdmins: []wire.Key{key("admin1")}}),
			with(roster.Change{Quorum: new(9)}), with(roster.Change{M: new(1)}), with(roster.Change{Lease: 1000 * time.Hour}), with(roster.Change{Suffix: "example"}),
			with(roster.Change{Networks: []roster.NetworkEdit{{Name: "clinic-3", Open: true}}}), with(roster.Change{Quarantine: &roster.Quarantine{}}),
			with(chaintest.Delegate(roster.MaxUses, h.time().AddDate(9, 0, 0))), with(roster.Change{Revoke: []wire.Key{chaintest.Helpdesk.Public()}}),
			with(roster.Change{Secret: &secret.Envelope{}}), with(roster.Change{Close: true}), with(roster.Change{Seat: true}), with(roster.Change{Reseat: true}),
			with(roster.Change{AddHubs: []roster.Hub{{Key: key("laptop"), Endpoints: []string{"a:1"}, Weight: 1}}}), with(roster.Change{DropHubs: []wire.Key{key("voucher")}}),
			with(roster.Change{Cancels: wire.Hash{1}}), with(roster.Change{Follows: []wire.Hash{{1}}}), with(roster.Change{Desks: []roster.Desk{{}}}),
		},
	}
	for why, changes := range steps {
		for i, c := range changes {
			t.Run(fmt.Sprint(why, i), func(t *testing.T) {
				h.TB, h.nextUse = t, 0
				h.refuses(h.sign(c), why)
			})
		}
	}
}

// refuses checks that no agent signs for a request, and that the log would do none of it but what an order does.
func (h *helpdesk) refuses(r delegation.Request, why string) {
	h.Helper()
	h.open = []delegation.Request{r}
	h.expectUntouched(why)
	after, problems := h.mesh.Roster().Apply(*r.Change)
	ordered, _ := h.mesh.Roster().Apply(roster.Change{Remove: r.Change.Remove, Secret: r.Change.Secret})
	if after.Root() != ordered.Root() || len(problems) == 0 || !strings.Contains(problems[0].Error(), why) {
		h.Errorf("the log takes it, and notes %v", problems)
	}
}

func TestADelegateTakesNoNameThatARuleHas(t *testing.T) {
	h := newHelpdesk(t, 10)
	h.ask(h.remove("named"))
	h.ask(h.remove("laptop"))
	h.serve(everyAgent...)
	namesake := func(name string) roster.Change { c := h.hire("new"); c.Add[0].Name = name; return c }
	h.refuses(h.sign(namesake("named")), "a rule names a removed device")
	h.refuses(h.sign(namesake("server")), "another device is called")
	h.open = nil
	h.ask(namesake("laptop"))
	h.serve(everyAgent...)
	h.expect("laptop", "-named")
}

func TestADelegationHasOneKeyATotalAndAnEnd(t *testing.T) {
	h := newHelpdesk(t, 3)
	h.ask(h.hire("first"))
	h.serve(everyAgent...)
	c := *h.sign(h.hire("new")).Change
	forged, renamed := h.sign(c), h.resign(c, 1, h.time())
	forged.Change.Reason, renamed.Change.Warrant.Name = "altered", "other"
	forged.Tally.Change, renamed.Tally.Change = forged.Change.ID(), renamed.Change.ID()
	h.refuses(forged, "did not sign")
	h.refuses(renamed, "no such delegation")
	h.refuses(h.resign(c, 0, h.time()), "the same uses")
	h.refuses(h.resign(c, 3, h.time()), "has 0 left")
	h.refuses(h.resign(c, 1, h.time().Add(24*time.Hour)), "ended on")

	// The log goes by the time in a request, and the agents vouch for that.
	h.now += (24*time.Hour - time.Minute).Milliseconds()
	late := h.resign(c, 1, h.time())
	h.open = []delegation.Request{h.resign(c, 1, h.time().Add(-time.Hour))}
	h.expectUntouched("a clock is wrong")
	h.now += time.Minute.Milliseconds()
	h.open = []delegation.Request{late}
	h.expectUntouched("ended on")

	h.enact(chaintest.Delegate(3, h.time().Add(time.Hour)))
	h.refuses(late, "no such delegation")
	renewed := h.resign(c, 0, h.time())
	h.enact(roster.Change{Revoke: []wire.Key{chaintest.Helpdesk.Public()}})
	h.refuses(renewed, "no such delegation")
}

// No entry is sealed, so only the agents' own records can count the orders.
func TestNoChoiceOfAgentsSpendsAUseTwice(t *testing.T) {
	const uses = 3
	h := newHelpdesk(t, uses)
	removed := 0
	for i := range 40 {
		site := h.mesh.Clone()
		h.nextUse = i % uses
		h.open = []delegation.Request{h.sign(h.remove(fmt.Sprint("phone", i)))}
		for j := range 10 {
			h.round(everyAgent[(4*i+j%5)%9], site, true)
		}
		if site.Barred(h.open[0].Change.Remove[0]) {
			removed++
		}
	}
	if removed != uses {
		t.Errorf("%d uses removed %d devices", uses, removed)
	}
}

func TestAnAgentThatLostItsRecordSpendsNoUseAgain(t *testing.T) {
	h := newHelpdesk(t, 1)
	removes := func(name string, agents ...int) bool {
		site := h.mesh.Clone()
		h.nextUse = 0
		h.open = []delegation.Request{h.sign(h.remove(name))}
		for _, admin := range slices.Concat(agents, agents) {
			h.round(admin, site, true)
		}
		return site.Barred(h.org.Key(name))
	}
	if !removes("phone0", 1, 2, 3, 4, 5) {
		t.Fatal("the one use removed nothing")
	}
	*h.records[5] = signer.Record{}
	h.begin(5, h.mesh).ForfeitUses()
	if removes("phone1", 5, 6, 7, 8, 9) {
		t.Fatal("one use removed two devices")
	}
	h.approve(h.mesh, h.propose(9, h.mesh, chaintest.Delegate(1, h.time().Add(time.Hour))), 5, 6, 7, 8)
	if !removes("phone2", 5, 6, 7, 8, 9) {
		t.Error("the agent does not serve the renewed delegation")
	}
}

func TestARerunWithATimeFromNowIsTheSameRequest(t *testing.T) {
	h, record := newHelpdesk(t, 10), &signer.Record{}
	ask := func(after, lasts time.Duration) delegation.Request {
		now, c := h.time().Add(after), h.hire("locum")
		c.Add[0].Expires = roster.Expiry(now.Add(lasts).Unix())
		r, err := signer.Admin{Key: chaintest.Helpdesk, Record: record, Now: now}.Begin(h.mesh).Request(c, h.open, nil)
		h.must(err)
		return r
	}
	h.open = append(h.open, ask(0, time.Hour))
	if id := h.open[0].Tally.Change; ask(5*time.Minute, time.Hour).Tally.Change != id || ask(5*time.Minute, 2*time.Hour).Tally.Change == id {
		t.Error("the same command makes a second request, or another command makes none")
	}
}

func TestTooFewAgentsLeaveNothingInTheQueue(t *testing.T) {
	h := newHelpdesk(t, 10)
	h.ask(h.hire("new"))
	h.ask(h.remove("phone0"))
	h.serve(1, 2, 3, 4)
	if len(h.mesh.Nodes())+len(h.mesh.Orders()) > 0 {
		t.Fatalf("something waits\n%s", h)
	}
	forged := h.open[1].Tally.Approvals[0]
	forged.Admin = h.org.Key("admin9")
	honest := h.open[1].Tally
	h.open[1].Tally = honest.With(chain.Tally{Change: honest.Change, Approvals: []chain.Approval{forged}})
	if h.serve(1, 2, 3, 4); len(h.mesh.Orders()) > 0 {
		t.Fatal("a forged approval made up the quorum")
	}
	h.open[1].Tally = honest
	h.serve(1, 2, 3, 4, 5)
	h.expect("new", "-phone0")
}

func TestADelegatesRemovalNeedsNoEntryAndNoQuarantine(t *testing.T) {
	h := newHelpdesk(t, 100)
	h.stalled = true
	stolen := h.org.Key("phone0")
	h.propose(1, h.mesh, h.remove("phone0"))
	h.ask(h.hire("new"))
	h.serve(everyAgent...)
	for i := 1; i < 10; i++ {
		name := fmt.Sprint("phone", i)
		h.ask(h.remove(name))
		for _, admin := range []int{5, 4, 3, 2, 1, 2, 3, 4, 5} {
			if h.round(admin, h.mesh, true); !slices.Equal(h.mesh.Suspended(), []wire.Key{stolen}) {
				t.Fatalf("an agent's signature against %s has changed who is suspended", name)
			}
		}
		if !h.mesh.Barred(h.org.Key(name)) {
			t.Fatalf("%s is not cut off", name)
		}
	}
	for _, item := range signer.Survey(h.mesh).Waiting {
		if theft := slices.Contains(item.Change().Remove, stolen); item.NeedsNoAdmin(h.mesh) == theft {
			t.Errorf("%s: NeedsNoAdmin is %v", item.Summary, theft)
		}
	}
}

func TestAnAdminCannotPassARemovalOffAsADelegates(t *testing.T) {
	h := newHelpdesk(t, 10)
	c := h.remove("phone0")
	c.Reason = "by delegation to helpdesk"
	if id := h.propose(1, h.mesh, c); len(h.mesh.Suspended()) != 1 || h.item(id).NeedsNoAdmin(h.mesh) {
		t.Error("it suspends nothing, or alerts nobody")
	}
}

func TestAgentsYieldToTheAdmins(t *testing.T) {
	for why, setUp := range map[string]func(h *helpdesk){
		"would revoke": func(h *helpdesk) {
			h.propose(9, h.mesh, roster.Change{Revoke: []wire.Key{chaintest.Helpdesk.Public()}})
			h.ask(h.remove("phone0"))
		},
		"names laptop": func(h *helpdesk) {
			h.propose(9, h.mesh, roster.Change{AddVouchers: []wire.Key{h.org.Key("laptop")}})
			h.ask(h.remove("laptop"))
		},
		"would replace the delegation": func(h *helpdesk) {
			h.propose(9, h.mesh, chaintest.Delegate(99, h.time().Add(time.Hour)))
			h.ask(h.replace("laptop", "new"))
		},
		"names phone1": func(h *helpdesk) {
			h.propose(9, h.mesh, h.remove("phone1"))
			h.ask(h.replace("phone1", "new"))
		},
		"names phone2": func(h *helpdesk) {
			rule := roster.Rule{From: roster.Selector{Device: h.org.Key("phone2")}}
			h.propose(9, h.mesh, roster.Change{Networks: []roster.NetworkEdit{{Name: "clinic-3", Allow: []roster.Rule{rule}}}})
			h.ask(h.replace("phone2", "new"))
		},
		"has signed the removal": func(h *helpdesk) {
			h.propose(9, h.mesh, h.remove("phone0"))
			h.ask(h.edit("phone0", roster.MemberEdit{Untag: []string{"phone"}}))
		},
		"rejected": func(h *helpdesk) {
			h.reject(h.propose(9, h.mesh, h.remove("phone0")), 1, 2, 3, 4, 5)
			h.ask(h.remove("phone0"))
		},
		"is frozen": func(h *helpdesk) {
			h.doubleSign(9)
			h.ask(h.remove("phone0"))
		},
		"the admins are changing": func(h *helpdesk) {
			h.stalled = true
			h.enact(roster.Change{DropAdmins: []wire.Key{h.org.Key("admin9")}})
			h.ask(h.remove("phone0"))
		},
		"has moved on": func(h *helpdesk) {
			h.ask(h.hire("new"))
			for i := range 49 {
				h.enact(h.add(fmt.Sprint("filler", i)))
			}
		},
	} {
		t.Run(why, func(t *testing.T) {
			h := newHelpdesk(t, 10)
			setUp(h)
			h.expectUntouched(why)
		})
	}
}

func TestAnAgentKeepsToItsOwnersRejectionAndNeedsItsWholeRecord(t *testing.T) {
	h := newHelpdesk(t, 10)
	behind := h.mesh.Clone()
	early := h.sign(h.hire("new"))
	h.enact(h.add("filler"))
	h.reject(h.propose(9, h.mesh, h.remove("phone0")), 9)
	refusal := func(admin int, at *chain.Ledger, r delegation.Request, o signer.Options) error {
		result, err := h.begin(admin, at).Serve([]delegation.Request{r}, o)
		h.must(err)
		return result.Answers[0].Refusal
	}
	for want, got := range map[error]error{
		signer.ErrUnapproved: refusal(9, h.mesh, h.sign(h.remove("phone0")), signer.Options{}),
		signer.ErrOldRecord:  refusal(1, h.mesh, early, signer.Options{MayBeOld: true}),
		signer.ErrBehind:     refusal(9, behind, early, signer.Options{}),
	} {
		if !errors.Is(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}

// The admins' change is made where the replacement has not been heard of.
func TestADelegatesReplacementInheritsNoGrantThatWaits(t *testing.T) {
	h := newHelpdesk(t, 10)
	site := h.mesh.Clone()
	grant := h.propose(9, site, h.edit("laptop", roster.MemberEdit{Tag: []string{"records"}}))
	h.ask(h.replace("laptop", "thiefs"))
	h.serve(1, 2, 3, 4, 5)
	h.sync(site)
	h.approve(h.mesh, grant, 9, 1, 2, 3, 4)
	if m, _ := h.mesh.Roster().ByName("thiefs"); len(signer.Survey(h.mesh).Waiting) > 0 || slices.Contains(m.Tags, "records") {
		t.Errorf("the successor has the tags %v\n%s", m.Tags, h)
	}
}

func TestADelegatesReplacementEscapesNoRestrictionThatWaits(t *testing.T) {
	for _, format := range []uint64{4, roster.MergeFormat} {
		h := newHelpdesk(t, 10)
		if format > h.mesh.Roster().Format() {
			h.land(roster.Change{Format: format}, 1, 2, 3, 4, 5)
		}
		site := h.mesh.Clone()
		id := h.propose(9, site, h.edit("laptop", roster.MemberEdit{Untag: []string{"staff"}, Tag: []string{"records"}, Expires: 1 << 32}))
		h.ask(h.replace("laptop", "new"))
		h.serve(1, 2, 3, 4, 5)
		h.sync(site)
		if !h.listed(id) {
			t.Fatalf("in format %d it no longer waits", format)
		}
		if err := h.begin(1, h.mesh).Misapplied(h.item(id)); err != nil && format == 4 {
			continue
		}
		h.approve(h.mesh, id, 9, 1, 2, 3, 4)
		if m, _ := h.mesh.Roster().ByName("new"); len(m.Tags) > 0 || m.Expires != 1<<32 {
			t.Errorf("in format %d the successor has the tags %v until %v", format, m.Tags, m.Expires)
		}
	}
}

func TestARevocationBeatsAConcurrentRenewal(t *testing.T) {
	h := newHelpdesk(t, 10)
	r := h.mesh.Roster()
	renewal, revocation := chaintest.Delegate(99, h.time().Add(time.Hour)), roster.Change{Revoke: []wire.Key{chaintest.Helpdesk.Public()}}
	renewal.Seen, revocation.Seen = r.Revision(), r.Revision()
	for _, order := range [][]roster.Change{{renewal, revocation}, {revocation, renewal}} {
		if after, _ := r.Apply(order...); len(after.Delegations()) > 0 {
			t.Error("the delegation stands")
		}
	}
}

// The thief of the key asks as fast as it can, shows each request to whichever agents it likes, and reuses its
// uses. Agents sign at two sites that meet now and then. Five admins then need one command each for a theft, and at most three for the revocation.
func TestAStolenHelpdeskKeyHoldsNothingUp(t *testing.T) {
	for seed := range uint64(*thefts) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			const uses = 20
			h, dice := newHelpdesk(t, uses), rand.New(rand.NewPCG(seed, 0))
			members, sites := h.mesh.Roster().Len(), []*chain.Ledger{h.mesh, h.mesh.Clone()}
			asked := 0
			flood := func() {
				for range 4 {
					asked++
					h.nextUse -= min(h.nextUse, dice.IntN(3)/2)
					h.ask([]roster.Change{h.hire(fmt.Sprint("thiefs", asked)), h.remove(fmt.Sprint("phone", 1+asked%39))}[dice.IntN(2)])
					h.open = h.open[max(0, len(h.open)-3):]
					for range dice.IntN(12) {
						h.round(1+dice.IntN(9), sites[dice.IntN(2)], dice.IntN(2) == 0)
					}
				}
				h.sync(sites[1])
			}
			flood()
			five := dice.Perm(9)[:5]
			for _, admin := range five {
				_, _ = h.tryPropose(admin+1, h.mesh, signer.Proposal{Change: h.remove("phone0")})
				flood()
			}
			if !h.mesh.Barred(h.org.Key("phone0")) {
				t.Fatal("five signatures have not cut the stolen phone off")
			}
			id := h.propose(five[0]+1, h.mesh, roster.Change{Revoke: []wire.Key{chaintest.Helpdesk.Public()}})
			h.sync(sites[1])
			flood()
			for turn := 1; len(h.mesh.Roster().Delegations()) > 0; turn++ {
				if _ = h.tryApprove(five[turn%5]+1, h.mesh, id); turn == 15 {
					t.Fatalf("the revocation has not landed\n%s", h)
				}
			}
			h.serve(everyAgent...)
			h.expect("-phone0")
			r, hired := h.mesh.Roster(), 0
			for m := range r.Members() {
				hired += strings.Count(m.Name, "thiefs")
			}
			if removed := members - 1 + hired - r.Len(); hired+removed > uses || hired+removed == 0 || len(signer.Survey(h.mesh).Waiting) > 0 {
				t.Errorf("%d uses added %d and removed %d\n%s", uses, hired, removed, h)
			}
		})
	}
}

var thefts = flag.Int("thefts", 8, "how many histories TestAStolenHelpdeskKeyHoldsNothingUp tries")

func TestNewsMakesNoAgentOutbidAnother(t *testing.T) {
	w := newWorld(t, 9, 0)
	var pace signer.Pace
	if pace.Early(w.mesh).FollowOnly {
		t.Error("it waits though the queue is empty")
	}
	w.propose(1, w.mesh, w.add("rival"))
	for range 100 {
		if pace.Note(signer.Result{Proposed: true}); !pace.Early(w.mesh).FollowOnly {
			t.Fatal("news let it propose beside a rival")
		}
	}
	if pace.Options(w.mesh.Head().Header.Position).FollowOnly {
		t.Error("it still waits after a quiet round")
	}
}

func TestAWaitingEditDoesNotHoldUpADelegatesRemoval(t *testing.T) {
	h := newHelpdesk(t, 10)
	h.propose(9, h.mesh, roster.Change{Edit: []roster.MemberEdit{{Key: h.org.Key("laptop"), Expires: 1 << 33}}})
	h.ask(h.remove("laptop"))
	for i := range 10 {
		h.round(1+i%5, h.mesh, true)
	}
	if !h.mesh.Barred(h.org.Key("laptop")) {
		t.Error("the laptop is not cut off")
	}
}

func TestApprovingAllCoversALeaverWhoseNewDeviceWasNeverAdded(t *testing.T) {
	h := newHelpdesk(t, 10)
	leaver := h.remove("laptop")
	leaver.Remove = append(leaver.Remove, h.hire("new").Add[0].Key)
	h.propose(9, h.mesh, leaver)
	if covered, left := h.begin(8, h.mesh).Routine(); len(covered) != 1 {
		t.Errorf("it leaves out %+v", left)
	}
}

func TestTwoRenewalsThatCrossDoNotEndTheDelegation(t *testing.T) {
	h := newHelpdesk(t, 5)
	dark := h.mesh.Clone()
	h.propose(1, h.mesh, chaintest.Delegate(6, h.time().Add(time.Hour)))
	h.propose(9, dark, chaintest.Delegate(7, h.time().Add(time.Hour)))
	h.sync(dark)
	for range 3 {
		for admin := 2; admin <= 8; admin++ {
			_ = h.tryApprove(admin, h.mesh, "")
		}
	}
	if g, ok := h.mesh.Roster().Delegation(chaintest.Helpdesk.Public()); !ok || g.Uses == 5 {
		t.Errorf("the delegation is %+v", g)
	}
}
