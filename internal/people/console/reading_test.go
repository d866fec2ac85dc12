package console

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"qmesh/internal/core/account"
	"qmesh/internal/device/api"
	"qmesh/internal/people/console/browser"
)

// A crowded is a coop whose newest entry has twelve rules and a suspension, and whose first laptop has nine tags.
type crowded struct {
	coop
	paused, upgraded atomic.Bool
}

func (c *crowded) Status(ctx context.Context) (api.Status, error) {
	if c.paused.Load() {
		<-ctx.Done()
	}
	s, err := c.coop.Status(ctx)
	s.Pair = &api.Pair{Gateway: "old", Standby: "spare", Leader: "spare"}
	return s, err
}

func (c *crowded) Log(ctx context.Context, q api.LogQuery) ([]api.Entry, error) {
	page, err := c.coop.Log(ctx, q)
	if last := &page[len(page)-1]; last.Position == 25_000 {
		for i := range 12 {
			last.Changes[0].Text = append(last.Changes[0].Text, fmt.Sprint("allow into clinic-1: rule ", i+1))
		}
		from := account.Moment(time.Date(2027, 4, 15, 12, 0, 0, 0, time.UTC).UnixMilli())
		last.Suspensions = []account.Suspension{{Device: "tablet", By: admins[:1], From: from}}
	}
	return page, err
}

func (c *crowded) Devices(ctx context.Context) ([]api.Device, error) {
	all, err := c.coop.Devices(ctx)
	all[1].Tags = admins
	return all, err
}

func (c *crowded) Seen(ctx context.Context) (api.Seen, error) {
	seen, err := c.coop.Seen(ctx)
	if seen.Silent = nil; c.upgraded.Load() {
		for key := range seen.Devices {
			seen.Devices[key] = api.Sighting{Release: "the next release"}
		}
	}
	return seen, err
}

func openCrowded(t *testing.T) (*crowded, *browser.Tab) {
	t.Parallel()
	c := new(crowded)
	tab, url := open(t, c)
	tab.Go(url + "/#token=" + token)
	return c, tab
}

func TestWhatIsFoldedAwayCanBeOpenedAndStaysOpen(t *testing.T) {
	c, tab := openCrowded(t)
	tab.See("spare leads")
	tab.Click("History")
	tab.See("Apr 2027")
	tab.Click("and 5 more")
	tab.See("rule 12")

	tab.Click("Devices")
	tab.Click("and 2 more")
	c.quarantine.Store(true)
	tab.See("in quarantine", "tag:admin9")
}

func TestTheListOfDevicesSaysWhenItIsOld(t *testing.T) {
	c, tab := openCrowded(t)
	tab.Click("Devices")
	tab.Click("Next")
	tab.See("101 to 200")
	if scrolled := browser.Read(tab, chromedp.Evaluate[int]("scrollY")); scrolled != 0 {
		t.Errorf("the next page starts %d px down", scrolled)
	}
	tab.Click("Previous")
	tab.See("<b>0.5")
	c.upgraded.Store(true)
	tab.Click("Ask again")
	tab.See("the next release")
	c.paused.Store(true)
	tab.See("Not up to date: the daemon is slow to answer")
}

func TestNoPageScrollsSidewaysOnAPhone(t *testing.T) {
	_, tab := openCrowded(t)
	tab.Do(chromedp.EmulateViewport(320, 800))
	for page, text := range map[string]string{"Overview": "clinic-140-gateway", "Devices": "<b>0.5", "Rules": "helpdesk", "Removals": "Their leases", "History": "24,951"} {
		tab.Click(page)
		tab.See(text)
		tab.Shoot("narrow-" + page)
		if browser.Read(tab, chromedp.Evaluate[bool](`[...document.querySelectorAll("html, .card")].some((node) => node.scrollWidth > node.clientWidth)`)) {
			t.Errorf("%s is too wide", page)
		}
	}
}
