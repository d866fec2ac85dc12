// Package staffpage serves the page on which anyone at a computer sees whether it is connected, reports a lost device and enters a removal.
//
// The page runs in its user's own process, and can do only what the daemon lets any ordinary user do. Other sites are kept out as they are from the console.
package staffpage

import (
	"cmp"
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"slices"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/paste"
	"qmesh/internal/base/wire"
	"qmesh/internal/device/api"
	"qmesh/internal/people/console"
	"qmesh/internal/people/search"
)

//go:embed web
var embedded embed.FS

const (
	maxBody = 256 << 10
	// mostFound bounds the devices in one answer.
	mostFound = 20
)

// Handler serves the page and its data. The token must be too long to guess. Used is called at each request that has it.
func Handler(r api.Reception, token string, used func()) http.Handler {
	p, data := page{r}, http.NewServeMux()
	data.Handle("POST /data/connection", answer(p.connection))
	data.Handle("POST /data/find", answer(p.find))
	data.Handle("POST /data/report", answer(p.report))
	data.Handle("POST /data/removal", answer(p.removal))

	web, err := fs.Sub(embedded, "web")
	if err != nil {
		panic(err) // the name is a constant
	}
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(web))
	for _, shared := range []string{"style.css", "dom.js", "icon.svg"} {
		mux.Handle("GET /"+shared, http.FileServerFS(console.Assets()))
	}
	mux.Handle("POST /data/", console.NeedToken(token, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		used()
		data.ServeHTTP(w, r)
	})))
	return console.Guard(http.MaxBytesHandler(mux, maxBody))
}

func answer[Q, A any](do func(context.Context, Q) (A, error)) http.Handler {
	return console.Answer(func(r *http.Request) (a A, _ error) {
		var q Q
		if err := json.NewDecoder(r.Body).Decode(&q); errors.As(err, new(*http.MaxBytesError)) {
			return a, fmt.Errorf("that is over %d KiB of text, so paste only the message", maxBody>>10)
		} else if err != nil {
			return a, err
		}
		a, err := do(r.Context(), q)
		if err != nil {
			return a, errors.New(plainly(err))
		}
		return a, nil
	})
}

// plainly leaves out the name of a refusal, which is for scripts.
func plainly(err error) string {
	if reason := wire.Reason(err); reason != "" {
		return strings.Replace(err.Error(), string(reason)+": ", "", 1)
	}
	return err.Error()
}

type page struct{ reception api.Reception }

// A verdict is one answer to the reader.
type verdict struct {
	// Tone is "good", "warn" or "bad".
	Tone    string   `json:"tone"`
	Heading string   `json:"heading"`
	Lines   []string `json:"lines"`
}

func say(tone, heading string, lines ...string) verdict { return verdict{tone, heading, lines} }

// sentence makes one of the daemon's clauses stand alone.
func sentence(clause string) string {
	if clause == "" {
		return ""
	}
	return strings.ToUpper(clause[:1]) + clause[1:] + "."
}

type connectionState struct {
	Name string `json:"name"`
	verdict
}

func (p page) connection(ctx context.Context, _ struct{}) (connectionState, error) {
	c, err := p.reception.Connection(ctx)
	s := connectionState{Name: c.Name}
	switch {
	case err != nil:
		s.verdict = say("bad", "Not connected", "qmesh is not running on this computer, or does not answer. Restart the computer, and if that does not help, phone an admin.")
	case c.Refusal != "":
		s.verdict = say("bad", "Not connected", sentence(c.Refusal))
	case c.Touch == api.TouchNone:
		s.verdict = say("bad", "Not connected", "This computer is in touch with no other. Check its network cable or Wi-Fi. If those work, phone an admin, since it may have been removed.")
	case c.Touch == api.TouchSite:
		s.verdict = say("warn", "Connected to this site only", "The site's internet seems to be down. Computers here still reach each other, but a report waits until it is back.")
	default:
		s.verdict = say("good", "Connected", "This computer is in touch with the other sites.")
	}
	return s, nil
}

type found struct {
	Devices []api.Reportable `json:"devices"`
	// More counts those that are left out.
	More int `json:"more"`
}

// find puts first the devices that the text names in full.
func (p page) find(ctx context.Context, text string) (f found, _ error) {
	text = search.Tidy(text)
	all, err := p.reception.Reportable(ctx, text)
	if err != nil {
		return f, err
	}
	lists.Sort(all, func(a, b api.Reportable) int { return cmp.Compare(a.Name, b.Name) })
	f.Devices = append([]api.Reportable{}, lists.Filter(all, func(d api.Reportable) bool { return d.Named })...)
	for _, i := range search.Find(lists.Map(all, func(d api.Reportable) search.Device { return search.Device{Name: d.Name, Owner: d.Owner, Key: d.Key} }), text) {
		if !all[i].Named {
			f.Devices = append(f.Devices, all[i])
		}
	}
	f.More = max(len(f.Devices)-mostFound, 0)
	f.Devices = f.Devices[:len(f.Devices)-f.More]
	return f, nil
}

// report never says that an admin has heard, since no device can know that.
func (p page) report(ctx context.Context, q api.ReportQuery) (verdict, error) {
	filed, err := p.reception.Report(ctx, q)
	if err != nil {
		return verdict{}, err
	}
	const until = "The device keeps its access until the admins act."
	if c, err := p.reception.Connection(ctx); err != nil || c.Touch != api.TouchAll {
		return say("warn", "Phone an admin now", "Your report on "+filed.Report.Device+" is saved, but this computer cannot send it to the other sites yet.", until), nil
	}
	return say("good", "You have reported "+filed.Report.Device, "The report is on its way to the admins. "+until,
		"Phone an admin as well if you hear nothing soon, if the internet is down, or if the device turns up."), nil
}

func (p page) removal(ctx context.Context, text string) (verdict, error) {
	lines := paste.Orders(text)
	if len(lines) == 0 {
		return verdict{}, errors.New("it has no line that starts with qmesh-order; copy the whole message")
	}
	o, err := p.reception.ImportOrders(ctx, lines)
	switch {
	case errors.Is(err, wire.ErrReplayed):
		_, notes, _ := strings.Cut(err.Error(), "; ")
		o.Notes = lists.Filter([]string{notes}, func(note string) bool { return note != "" })
	case err != nil:
		return verdict{}, err
	}
	return judge(o), nil
}

func judge(o api.Outcome) verdict {
	var lines []string
	if len(o.Barred) > 0 {
		lines = append(lines, "This computer has cut off "+lists.Few(o.Barred, mostFound)+", and tells the others at this site.")
	}
	notes := strings.Join(o.Notes, "; ")
	if notes != "" {
		lines = append(lines, "If an admin asks, it says: "+notes+".")
	}
	switch {
	case strings.Contains(notes, api.LeftOut):
		return say("warn", "Not finished", slices.Insert(lines, 0, "Part of the message could not be read. Copy all of it, and paste it again.")...)
	case strings.Contains(notes, api.NotRemoved):
		return say("warn", "Not finished", slices.Insert(lines, 0, "The removal needs more admins. If you have another message, paste that too. If not, tell the sender.")...)
	case len(o.Barred) > 0:
		return say("good", "Done", lines...)
	case o.Taken == 0:
		return say("good", "This computer had that message already", lines...)
	}
	return say("good", "The message is taken", slices.Insert(lines, 0, "It cut nothing more off.")...)
}
