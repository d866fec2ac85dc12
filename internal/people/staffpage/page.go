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
	"strings"
	"sync"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/paste"
	"qmesh/internal/base/spelling"
	"qmesh/internal/base/wire"
	"qmesh/internal/device/api"
	"qmesh/internal/people/console"
	"qmesh/internal/people/search"
	"qmesh/internal/people/words"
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
	p, data := page{r, new(lastWord)}, http.NewServeMux()
	data.Handle("POST /data/connection", answer(p.connection))
	data.Handle("POST /data/find", answer(p.find))
	data.Handle("POST /data/report", answer(p.report))
	data.Handle("POST /data/removal", answer(p.removal))
	data.Handle("POST /data/again", answer(p.confirm))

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
			return a, errors.New(words.Plainly(err))
		}
		return a, nil
	})
}

type page struct {
	reception api.Reception
	elsewhere *lastWord
}

// believeFor is for how long another site's answer, or its silence, stands before the page asks again.
const believeFor = 4 * time.Second

// lastWord is whether another site answered when it was last asked. A daemon's links outlive its uplink by half a minute.
type lastWord struct {
	mu       sync.Mutex
	at       time.Time
	answered bool
}

func (w *lastWord) get(ctx context.Context, c api.Confirmer) (answered bool, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.at) >= believeFor {
		if w.answered, err = c.Confirm(ctx, api.News{At: api.Elsewhere}); err != nil {
			return false, err
		}
		w.at = time.Now()
	}
	return w.answered, nil
}

// A verdict is one answer to the reader.
type verdict struct {
	// Tone is "good", "warn" or "bad".
	Tone    string   `json:"tone"`
	Heading string   `json:"heading"`
	Lines   []string `json:"lines"`
	// Again is set while other devices have yet to confirm something. The page sends it back for a newer verdict.
	Again *claim `json:"again,omitempty"`
}

func say(tone, heading string, lines ...string) verdict {
	return verdict{Tone: tone, Heading: heading, Lines: lines}
}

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
		answered, err := p.elsewhere.get(ctx, p.reception)
		if !answered {
			s.verdict = say("warn", "No answer from the other sites", "The site's internet, or this computer's cable or Wi-Fi, may be down. A report waits until they answer.")
		}
		return s, err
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
	text = spelling.Tidy(text)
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

func (p page) report(ctx context.Context, q api.ReportQuery) (verdict, error) {
	filed, err := p.reception.Report(ctx, q)
	if errors.Is(err, api.ErrUnsaved) || errors.Is(err, api.ErrSilent) {
		return say("warn", "Phone an admin now", "This computer has a fault, and cannot say whether your report has gone. It may still reach the admins."), nil
	} else if err != nil {
		return verdict{}, err
	}
	return p.confirm(ctx, claim{api.News{At: api.Elsewhere, Report: filed.Report.Hash}, filed.Report.Device})
}

func (p page) removal(ctx context.Context, text string) (verdict, error) {
	lines := paste.Orders(text)
	if len(lines) == 0 {
		return verdict{}, errors.New("it has no line that starts with qmesh-order; copy the whole message")
	}
	if _, err := p.reception.ImportOrders(ctx, lines); err != nil && !errors.Is(err, wire.ErrReplayed) {
		return verdict{}, err
	}
	o, err := p.reception.ReadOrders(ctx, lines)
	switch {
	case err != nil:
		return say("warn", "Not finished", "This computer has taken the message, but cannot say what it did. Paste it again in a minute."), nil //nolint:nilerr // the message was accepted
	case o.Unread > 0:
		return unfinished(o, "Part of the message could not be read. Copy all of it, and paste it again."), nil
	case o.Short > 0:
		return unfinished(o, "The removal needs more admins. If you have another message, paste that too. If not, tell the sender."), nil
	case len(o.Barred) == 0:
		return say("good", "The message is taken", "It cuts no device off."), nil
	}
	return p.confirm(ctx, claim{api.News{At: api.AtSite, Barred: o.Barred}, lists.Few(o.Names, mostFound)})
}

func unfinished(o api.Orders, next string) verdict {
	v := say("warn", "Not finished", next)
	if len(o.Names) > 0 {
		v.Lines = append(v.Lines, "This computer has cut off "+lists.Few(o.Names, mostFound)+".")
	}
	v.Lines = append(v.Lines, "If an admin asks, it says: "+strings.Join(o.Notes, "; ")+".")
	return v
}

// A claim is a report or a removal that this computer holds, with the devices that it is about.
type claim struct {
	News    api.News `json:"news"`
	Devices string   `json:"devices"`
}

// confirm is the only source of a good verdict on a claim. It never says that an admin has heard, since no device can know that.
func (p page) confirm(ctx context.Context, c claim) (v verdict, _ error) {
	const until = "The device keeps its access until the admins act."
	confirmed, _ := p.reception.Confirm(ctx, c.News) // a failure is silence
	switch removal := len(c.News.Barred) > 0; {
	case confirmed && removal:
		return say("good", "Done", "This computer has cut off "+c.Devices+", and the site has confirmed that it has the removal."), nil
	case confirmed:
		return say("good", "You have reported "+c.Devices, "The report is on its way to the admins. "+until,
			"Phone an admin as well if you hear nothing soon, if the internet is down, or if the device turns up."), nil
	case removal:
		v = say("warn", "Not finished", "This computer has cut off "+c.Devices+", but the rest of the site has not confirmed that.",
			"Leave this computer on, and check its network cable or Wi-Fi. If this does not change to Done in a minute, paste the message at another computer, and tell the sender.")
	default:
		v = say("warn", "Phone an admin now", "Your report on "+c.Devices+" is saved, but no other site has confirmed it yet. Leave this computer on, and it goes on trying.", until)
	}
	v.Again = &c
	return v, nil
}
