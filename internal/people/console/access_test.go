package console

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/access"
	"qmesh/internal/core/account"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/core/view"
	"qmesh/internal/device/api"
	"qmesh/internal/people/console/browser"
)

// clinics has three sites of 70, whose members all reach the archive.
var clinics = sync.OnceValue(func() *chaintest.Org {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: append(chaintest.Clinics(3, 70), chaintest.Device{Name: "archive", Networks: []string{"hq"}})})
	var rules []roster.Rule
	for _, text := range []string{"network:clinic-* -> any tcp/443", "network:clinic-2 -> any tcp/22 until 2020-01-01T00:00Z"} {
		rule, err := policy.ParseRule(org.Head.Roster, text)
		if err != nil {
			panic(err)
		}
		rules = append(rules, rule)
	}
	org.Append(org.Change(roster.Change{
		Networks: []roster.NetworkEdit{{Name: "hq", Rules: &rules}}, Edit: []roster.MemberEdit{{Key: org.Key("clinic-1-device-1"), Owner: new(markup)}},
	}), org.Change(chaintest.Delegate(600, time.Date(2099, 1, 1, 0, 0, 0, 0, time.UTC))))
	return org
})

func (c *coop) Export(_ context.Context, what api.What) ([]byte, error) {
	if c.laptop.Load() && what != api.Present {
		return nil, fmt.Errorf("%w: ask at a voucher", replica.ErrPartial)
	}
	switch org := clinics(); what {
	case api.Present:
		return access.Snapshot(org.Scope.Log, &view.View{Roster: org.Head.Roster, Origin: time.Now().UnixMilli(), LeaseEnd: time.Hour}, clock.Time{}), nil
	case api.Notes:
		return account.Export(new(store.Memory))
	default:
		return org.History().Encode(), nil
	}
}

func TestATypedTimeIsInTheZoneThatThePageShows(t *testing.T) {
	t.Parallel()
	tab, url := open(t, new(coop))
	tab.InZone("America/Bogota")
	tab.Go(url + "/#token=" + token)
	tab.Click("Access")
	tab.Type("Now, or a day such as 2027-03-03", "2026-03-03 09:30")
	tab.Type("Who can reach, such as records:443", "archive:443\r")
	tab.See("at 2026-03-03T14:30:00Z", "America/Bogota")
}

func TestThePageShowsTheRulesAndWhoTheyLetIn(t *testing.T) {
	t.Parallel()
	tab, url := open(t, new(coop))
	tab.Go(url + "/#token=" + token)
	tab.Click("Rules")
	tab.See("helpdesk", "0 of 600", "1. network:clinic-* -> any tcp/443", "00:00Z not in force now", "its members reach each other freely")
	tab.Shoot("rules")
	findRule := browser.Read(tab, chromedp.Evaluate[string](`document.getElementById("find-rule").placeholder`))
	tab.Do(chromedp.SendKeys("#find-rule", "TCP/22"))
	tab.Miss("tcp/443", "freely")
	tab.Type(findRule, "clinic-3")
	tab.See("tcp/443", "freely")
	tab.Miss("tcp/22")

	const target, when = "Who can reach, such as records:443", "Now, or a day such as 2027-03-03"
	tab.Click("Access")
	tab.Type(target, "archive:443\r")
	tab.See("210 allowed", "1 to 100 of 210 sources", "hq 1: network:clinic-* -> any tcp/443", markup) // as text
	tab.Shoot("access")
	tab.Do(chromedp.Reload())
	tab.See("210 allowed", "type now as the time")
	tab.Click("Next")
	tab.See("101 to 200 of 210 sources")
	tab.Type(when, "2026-03-03\r") // these votes bear no time
	tab.See("0 allowed, 210 uncertain", "1 to 100 of", "at an unrecorded time")
	tab.Shoot("access-then")
	tab.Type(target, "<b>archive\r")
	tab.See(`no device or routed machine is called "<b>archive"`)
	tab.Miss("Not up to date")
}

// A revoking is a laptop at which one admin has begun to revoke the delegation.
type revoking struct{ coop }

func (*revoking) Waiting(context.Context) (signer.Situation, error) {
	org := clinics()
	l := org.Ledger()
	_, err := l.Add(org.Queue(org.Change(roster.Change{Revoke: []wire.Key{org.Head.Roster.Delegations()[0].Key}})))
	return signer.Survey(l), err
}

func TestALaptopShowsAStoppedDelegationAndSendsThePastToAVoucher(t *testing.T) {
	t.Parallel()
	c := new(revoking)
	c.laptop.Store(true)
	tab, url := open(t, c)
	tab.Go(url + "/#token=" + token)
	tab.Click("Rules")
	tab.See("stopped while change")
	tab.Click("Access")
	tab.Type("Now, or a day such as 2027-03-03", "2026-03-03")
	tab.Type("Who can reach, such as records:443", "archive:443\r")
	if tab.See("ask at a voucher"); strings.Contains(tab.Text(), "partial-history") {
		t.Error(tab.Text())
	}
}
