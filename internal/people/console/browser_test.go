package console

import (
	"context"
	"net/http/httptest"
	"testing"

	"github.com/chromedp/chromedp"

	"qmesh/internal/device/api"
	"qmesh/internal/people/console/browser"
)

func open(t testing.TB, c Device) (tab *browser.Tab, url string) {
	server := httptest.NewServer(Handler(c, token))
	t.Cleanup(server.Close)
	return browser.Open(t), server.URL
}

func TestEveryPageAt9800Devices(t *testing.T) {
	t.Parallel()
	tab, url := open(t, new(coop))
	tab.Go(url + "/#token=" + token)
	tab.See("9,800", "3 of 5 signed", "1 of 5 signed", "✓ admin3", "clinic-140-gateway", "Leases end within\nclinic-17", "not answering", "? of 70", "41 of 70", "0.3.0")
	tab.Shoot("overview")

	tab.Click("Devices")
	tab.See("1 to 100 of 9,800 devices")
	tab.See("Mar 2027", "<b>0.5", "not in 2m0s", "unknown", "clinic-88-gateway")
	tab.Shoot("devices")
	tab.Click("Next")
	tab.See("101 to 200 of 9,800 devices")
	tab.Do(chromedp.SendKeys("#search", "clinic-140 Voucher"))
	tab.See("1 to 1 of 1 device", "100.64.139.1")

	tab.Click("Removals")
	tab.See("phone-25000", "cut off at 9,660 of 9,800 devices", "clinic-88", "Their leases end by")
	tab.Shoot("removals")

	tab.Click("History")
	tab.See("25,000\t\n\nremove phone-25000")
	tab.Shoot("history")
	tab.Click("Older")
	tab.See("24,950", "24,901")
}

func TestThePageSaysWhenSomethingIsWrong(t *testing.T) {
	t.Parallel()
	c := new(coop)
	tab, url := open(t, c)
	tab.Go(url)
	tab.See("open the whole link")

	c.frozen.Store(true)
	tab.Go("about:blank")
	tab.Do(chromedp.EmulateViewport(420, 900))
	tab.Go(url + "/#token=" + token)
	tab.See("The log is frozen. There is proof against admin4", markup) // as text
	tab.Shoot("frozen")
	if address := browser.Read(tab, chromedp.Location()); address != url+"/#overview" {
		t.Errorf("the address bar shows %s", address)
	}

	c.down.Store(true)
	tab.See("Not up to date: the daemon is not running")
	tab.Miss(`\u000a`)
}

func TestThePageRaisesNoFalseAlarmAndSaysWhereToLook(t *testing.T) {
	t.Parallel()
	c := new(coop)
	c.laptop.Store(true)
	c.counting.Store(true)
	tab, url := open(t, c)
	tab.Go(url + "/#token=" + token)
	tab.See("qmesh status --sites on a voucher, such as clinic-1-gateway")
	tab.Miss("unknown", "Health")
	tab.Shoot("laptop")

	tab.Click("Removals")
	tab.See("Counting the devices")
	tab.Miss("Not heard from")
	tab.Shoot("counting")
	c.counting.Store(false)
	tab.See("Not heard from 2 sites")

	tab.Click("Devices")
	tab.Do(chromedp.SendKeys("#search", "clinic 140, tag:clinician"))
	tab.See("1 to 23 of 23 devices")
}

func TestThePageShowsWhoIsShutOutWithoutARemoval(t *testing.T) {
	t.Parallel()
	c := new(coop)
	tab, url := open(t, c)
	tab.Go(url + "/#token=" + token)
	tab.Click("Devices")
	tab.See("expired", "until ", "2099")
	c.quarantine.Store(true) // which changes neither the head nor the bars
	tab.See("In quarantine: clinic-1-laptop-1", "in quarantine")
	tab.Do(chromedp.SendKeys("#search", "Suspended"))
	tab.See("1 to 1 of 1 device")
}

func BenchmarkLoad9800Devices(b *testing.B) {
	tab, url := open(b, new(coop))
	tab.Go(url + "/#token=" + token)
	tab.Click("Devices")
	for b.Loop() {
		tab.Do(chromedp.Reload())
		tab.See("1 to 100 of 9,800 devices")
	}
}

func TestHistoryNamesWhoDecidedAndNotWhoVoted(t *testing.T) {
	t.Parallel()
	c := new(coop)
	c.busy.Store(true)
	tab, url := open(t, c)
	tab.Go(url + "/#token=" + token)
	tab.Click("History")
	tab.See("approver", "by delegation to night-desk", "ticket 4711", "unknown", "not done as written")
	tab.Miss("admin1")
}

func TestThePageShowsThePresentOrSaysThatItDoesNot(t *testing.T) {
	t.Parallel()
	for name, check := range map[string]func(*coop, *browser.Tab){
		"a report": func(c *coop, tab *browser.Tab) {
			c.reported.Store(true)
			c.laptop.Store(true)
			tab.See("Reports that wait", "such as clinic-9-gateway")
			tab.Miss("Nothing waits")
		},
		"a removal behind many changes": func(c *coop, tab *browser.Tab) {
			c.busy.Store(true)
			tab.Click("Removals")
			tab.See("phone-24890", "cut off at 9,660")
		},
		"a removal behind a hundred others": func(_ *coop, tab *browser.Tab) {
			tab.Click("Removals")
			tab.See("phone-24010", "Older")
			tab.Click("Older")
			tab.See("phone-23900")
		},
		"a failed question": func(c *coop, tab *browser.Tab) {
			c.gatewaysDown.Store(true)
			tab.Click("Devices")
			tab.See("Last seen is not known")
			c.gatewaysDown.Store(false)
			tab.See("Mar 2027", "as the gateways told it at")
		},
		"sites that are not heard yet": func(c *coop, tab *browser.Tab) {
			c.restarted.Store(true)
			tab.See("not yet")
			tab.Miss("degraded", "48h")
		},
		"selected text": func(c *coop, tab *browser.Tab) {
			tab.See("3 of 5 signed")
			browser.Read(tab, chromedp.Evaluate[bool](`(getSelection().selectAllChildren(document.querySelector("h3")), true)`))
			c.reported.Store(true)
			tab.See("stands still while text in it is selected")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := new(coop)
			tab, url := open(t, c)
			tab.Go(url + "/#token=" + token)
			check(c, tab)
		})
	}
}

func TestASearchFindsAnOwnersDevices(t *testing.T) {
	t.Parallel()
	tab, url := open(t, new(coop))
	tab.Go(url + "/#token=" + token)
	tab.Click("Devices")
	tab.Do(chromedp.SendKeys("#search", "ann lee"))
	tab.See("1 to 1 of 1 device", `owner "Ann Lee"`)
}

func TestALongNameLeavesRoomForTheOtherColumns(t *testing.T) {
	t.Parallel()
	tab, url := open(t, new(coop))
	tab.Go(url + "/#token=" + token)
	tab.Click("Devices")
	tab.Do(chromedp.EmulateViewport(1280, 900))
	tab.Do(chromedp.SendKeys("#search", "www"))
	tab.See("1 to 1 of 1 device")
	if browser.Read(tab, chromedp.Evaluate[bool](`((card) => card.scrollWidth > card.clientWidth)(document.querySelector("#devices-view .card:has(table)"))`)) {
		t.Error("the notes are out of view")
	}
}

func TestARefreshKeepsTheFocusAndTheSidewaysScroll(t *testing.T) {
	t.Parallel()
	c := new(coop)
	tab, url := open(t, c)
	tab.Do(chromedp.EmulateViewport(660, 900))
	tab.Go(url + "/#token=" + token)
	tab.Click("Devices")
	tab.See("as the gateways told it")
	const table, next = `document.querySelector("#devices-view .card")`, `document.querySelector("#devices-view button:enabled")`
	browser.Read(tab, chromedp.Evaluate[int](next+`.focus(), `+table+`.scrollLeft = 50`))
	c.quarantine.Store(true)
	tab.See("in quarantine")
	if !browser.Read(tab, chromedp.Evaluate[bool](`document.activeElement === `+next+` && `+table+`.scrollLeft === 50`)) {
		t.Error("the reader's place is lost")
	}
}

type paused struct{ coop }

func (*paused) Status(ctx context.Context) (api.Status, error) {
	<-ctx.Done()
	return api.Status{}, ctx.Err()
}

func TestAPausedDaemonIsNotTakenForAStoppedConsole(t *testing.T) {
	t.Parallel()
	tab, url := open(t, new(paused))
	tab.Go(url + "/#token=" + token)
	browser.Read(tab, chromedp.Evaluate[string](`AbortSignal.timeout = AbortSignal.timeout.bind(AbortSignal, 100), location.hash = "history"`))
	tab.See("the daemon, or 'qmesh console', is not answering")
}
