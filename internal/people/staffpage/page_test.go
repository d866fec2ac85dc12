package staffpage

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"qmesh/internal/base/wire"
	"qmesh/internal/device/api"
	"qmesh/internal/people/console/browser"
)

const token = "SECRET"

// A daemon has one site of 30 devices, and counts what it is asked to do.
type daemon struct {
	api.Reception
	mu         sync.Mutex
	connection api.Connection
	down       error
	acts       atomic.Int32
}

func (d *daemon) set(c api.Connection, down error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.connection, d.down = c, down
}

func (d *daemon) Connection(context.Context) (api.Connection, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.connection, d.down
}

func (d *daemon) Reportable(context.Context, string) ([]api.Reportable, error) {
	all := []api.Reportable{{Name: "odd", Owner: "<img src=x onerror=document.write(1)> José\u202e", Site: "clinic"}}
	for i := range 29 {
		all = append(all, api.Reportable{Name: fmt.Sprint("pc-", i), Site: "clinic"})
	}
	return all, nil
}

func (d *daemon) Report(context.Context, api.ReportQuery) (api.Filed, error) {
	d.acts.Add(1)
	return api.Filed{Report: api.Report{Device: "odd"}}, nil
}

func serve(t *testing.T) (*daemon, *httptest.Server) {
	t.Parallel()
	d := &daemon{connection: api.Connection{Name: "desk", Touch: api.TouchAll}}
	s := httptest.NewServer(Handler(d, token, func() {}))
	t.Cleanup(s.Close)
	return d, s
}

func TestThePageFollowsTheConnection(t *testing.T) {
	d, s := serve(t)
	tab := browser.Open(t)
	tab.Go(s.URL + "/#token=" + token)
	tab.See("This computer is desk", "in touch with the other sites")

	d.set(api.Connection{Touch: api.TouchSite}, nil)
	tab.Type("Name", "pc")
	tab.Click("Find")
	tab.See("Connected to this site only", "9 more match")
	tab.Type("Name", "jose")
	tab.Click("Find")
	tab.Miss("pc-1")
	tab.Click("odd")
	tab.See(`which belongs to <img src=x onerror=document.write(1)> José\u202e`)
	tab.Click("Report it to the admins")
	tab.See("Phone an admin now", "cannot send it")

	d.set(api.Connection{Touch: api.TouchAll, Refusal: "its lease has lapsed"}, nil)
	tab.See("Not connected", "Its lease has lapsed.")
	d.set(api.Connection{}, errors.New("no daemon"))
	tab.See("qmesh is not running")
	s.Close()
	tab.See("This page has closed")
}

func TestAnotherSiteCannotUseThePage(t *testing.T) {
	d, s := serve(t)
	var served atomic.Int32
	framed := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		Handler(d, token, func() { served.Add(1) }).ServeHTTP(w, r)
	}))
	defer framed.Close()
	// The other site is even given the token.
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/html")
		_, _ = fmt.Fprintf(w, `<body><script type="module">
			const url = %q, body = '{"device":"odd"}';
			const tries = await Promise.allSettled([
				fetch(url, {method: "POST", body, mode: "no-cors"}),
				fetch(url, {method: "POST", body, headers: {Authorization: "Bearer %s"}}),
				new Promise((onload) => document.body.append(Object.assign(document.createElement("iframe"), {src: %q, onload}))),
			]);
			setTimeout(() => document.body.append("tried"), 500);
		</script>`, s.URL+"/data/report", token, framed.URL+"/#token="+token)
	}))
	defer other.Close()
	tab := browser.Open(t, chromedp.Flag("host-resolver-rules", "MAP *.test 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	tab.Go(other.URL)
	tab.See("tried")

	tab.Go(strings.Replace(framed.URL, "127.0.0.1", "rebound.test", 1) + "/#token=" + token)
	tab.See("by its IP address")
	tab.Go(framed.URL + "/#token=guess")
	tab.See("This page has closed")
	if d.acts.Load() > 0 || served.Load() > 0 {
		t.Errorf("another site made %d reports, and had %d requests served", d.acts.Load(), served.Load())
	}
}

type importer struct {
	api.Reception
	outcome api.Outcome
	err     error
}

func (i importer) ImportOrders(context.Context, []string) (api.Outcome, error) {
	return i.outcome, i.err
}

func TestARemovalIsDoneOnlyWhenNothingIsLeft(t *testing.T) {
	for _, c := range []struct {
		importer
		want string
	}{
		{importer{outcome: api.Outcome{Taken: 1, Barred: []string{"a"}}}, "good"},
		{importer{outcome: api.Outcome{Taken: 1, Barred: []string{"a"}, Notes: []string{"b " + api.NotRemoved}}}, "warn"},
		{importer{outcome: api.Outcome{Taken: 1, Barred: []string{"a"}, Notes: []string{api.LeftOut}}}, "warn"},
		{importer{err: fmt.Errorf("%w: held", wire.ErrReplayed)}, "good"},
		{importer{err: fmt.Errorf("%w: held; a %s", wire.ErrReplayed, api.NotRemoved)}, "warn"},
		{importer{err: wire.ErrForged}, ""},
	} {
		if got, _ := (page{c.importer}).removal(t.Context(), "qmesh-order4:AAAA"); got.Tone != c.want {
			t.Errorf("%+v gave %+v", c.importer, got)
		}
	}
}

func TestAHugeTextIsRefused(t *testing.T) {
	r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "http://127.0.0.1/data/removal", strings.NewReader(`"`+strings.Repeat("x", maxBody)+`"`))
	r.Header.Set("Authorization", "Bearer "+token)
	w := httptest.NewRecorder()
	if Handler(nil, token, func() {}).ServeHTTP(w, r); !strings.Contains(w.Body.String(), "paste only the message") {
		t.Errorf("it gave %d: %s", w.Code, w.Body)
	}
}
