package notify

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
)

const (
	// A post is given postTimeout, and up to longestTimeout once the server has shown that it is slow.
	postTimeout, longestTimeout = 10 * time.Second, 3 * time.Minute
	// textField in a URL stands for the event in words, for a gateway that takes no JSON.
	textField = "{text}"
)

// A Hook is where to post, and the page that a notification opens.
type Hook struct {
	url, link string
	transport http.RoundTripper // nil for the network
	// file is set if the hook is kept in one. If that could not be read, unread says why, and find tries again.
	file   string
	unread error
	find   func() (Hook, error)
}

// FromFile returns the hook that find reads from a file. If it cannot, the hook's notifier warns of that, keeps what is to be posted, and tries again.
func FromFile(file string, find func() (Hook, error)) Hook {
	h, err := find()
	h.file, h.unread, h.find = file, err, find
	return h
}

// Unread returns why a hook's file could not be read, or nil.
func (h Hook) Unread() error { return h.unread }

// NewHook checks a webhook's URL, and that of its page, which may be empty.
// Its errors leave the first out, since it often holds a secret.
func NewHook(target, link string) (Hook, error) {
	if !isWeb(strings.ReplaceAll(target, textField, "")) {
		return Hook{}, errors.New("--notify takes a URL that starts with https:// or http://")
	}
	if link != "" && (!isWeb(link) || strings.Contains(link, "#")) {
		return Hook{}, fmt.Errorf("--notify-link %.80q is not the address of a web page", link)
	}
	return Hook{url: target, link: link}, nil
}

func isWeb(text string) bool {
	u, err := url.Parse(text)
	return err == nil && (u.Scheme == "https" || u.Scheme == "http") && u.Hostname() != ""
}

// Host is the part of the URL that is safe to show.
func (h Hook) Host() string {
	u, _ := url.Parse(strings.ReplaceAll(h.url, textField, "")) // NewHook has checked it
	return u.Host
}

// linkTo puts what the page is to show in the fragment, which a browser sends to no server.
func (h Hook) linkTo(e view.Event) string {
	if h.link == "" || e.Kind != view.Waiting {
		return ""
	}
	link := strings.TrimSuffix(h.link, "/") + "/#id=" + e.ID
	if e.Key != (wire.Key{}) {
		link += "&device=" + e.Key.String()
	}
	return link
}

// stayPut follows no redirect, which would turn a POST into a GET that tells nobody anything.
func stayPut(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }

// One post spells out mostSpelt matters, names the devices of mostNamed more, and lists mostListed for programs.
// That keeps it within what ntfy takes: 4 KiB of text, and 32 KiB of JSON.
const mostSpelt, mostNamed, mostListed = 3, 10, 200

// words puts an event into a sentence that is safe to show, whoever wrote its parts.
func words(e view.Event) string {
	if !strings.Contains(e.Detail, e.Device) {
		e.Detail = e.Device + ": " + e.Detail
	}
	const mostBytes = 800
	// ntfy starts a line at a backslash and an n, and has no way to quote them. A full-width backslash reads the same.
	text := strings.ReplaceAll(view.Escape(e.Detail), `\n`, "\uff3cn")
	return strings.ToValidUTF8(text[:min(len(text), mostBytes)], "")
}

func subject(e view.Event) string { return cmp.Or(e.Device, e.Site) }

// merge returns the first matter's line, with the others added to it.
func merge(matters []Matter) view.Line {
	line := matters[0].Event.Line()
	var sentences, names []string
	for i, m := range matters[:min(len(matters), 1+mostListed)] {
		if i > 0 {
			line.More = append(line.More, view.Mention{Kind: m.Event.Kind, ID: m.Event.ID, Device: m.Event.Device, Site: m.Event.Site})
		}
		if i < mostSpelt {
			sentences = append(sentences, words(m.Event))
		} else if name := subject(m.Event); name != "" && len(names) < mostNamed {
			names = append(names, name)
		}
	}
	if rest := len(matters) - mostSpelt; rest > 0 {
		sentences = append(sentences, strings.TrimSuffix(fmt.Sprintf("and %d more, among them %s", rest, strings.Join(names, ", ")), ", among them "))
	}
	line.Count, line.Detail = len(matters), strings.Join(sentences, " | ")
	return line
}

// A refusal is the status of an answer that is no success.
type refusal int

func (r refusal) Error() string {
	return fmt.Sprintf("it answered %d %s", int(r), http.StatusText(int(r)))
}

// blamesPost reports whether a server may have refused a post for its words.
func blamesPost(err error) bool {
	var r refusal
	return errors.As(err, &r) && r/100 == 4 && r != http.StatusTooManyRequests
}

// headline stands for a line's words in one SMS. It holds nobody's own text.
func headline(line view.Line, first view.Event) string {
	text := strings.TrimSpace(fmt.Sprint("qmesh: ", first.Kind, " ", subject(first)))
	if line.Count > 1 {
		text += fmt.Sprintf(", and %d more events", line.Count-1)
	}
	return text + "; see 'qmesh pending'"
}

// post puts only the headline in the URL if terse is set.
func (h Hook) post(ctx context.Context, matters []Matter, patience time.Duration, terse bool) error {
	m, line := matters[0], merge(matters)
	line.Link = h.linkTo(m.Event)
	body, err := json.Marshal(line)
	if err != nil {
		return err
	}
	text := strings.TrimSpace("qmesh: " + line.Detail + " " + line.Link)
	if terse {
		text = headline(line, m.Event)
	}
	target := strings.ReplaceAll(h.url, textField, strings.ReplaceAll(url.QueryEscape(text), "+", "%20"))
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, target, bytes.NewReader(body))
	if err != nil {
		return errors.Unwrap(err) // without the URL
	}
	req.Close = true // HTTP/2 would keep a connection that has died with the machine's address, and send every retry down it
	req.Header.Set("Content-Type", "application/json")
	// With these, ntfy shows a sentence in place of the JSON. Other servers ignore them.
	req.Header.Set("X-Template", "yes")
	req.Header.Set("X-Message", "{{.detail}}")
	req.Header.Set("X-Title", strings.TrimSpace(fmt.Sprint("qmesh: ", m.Event.Kind, " ", subject(m.Event))))
	if m.Urgent && !slices.Contains([]view.Kind{view.Dismissed, view.SiteBack, view.Digest}, m.Event.Kind) {
		req.Header.Set("X-Priority", "urgent")
	}
	if line.Link != "" {
		req.Header.Set("X-Click", line.Link)
	}
	client := http.Client{Transport: h.transport, Timeout: patience, CheckRedirect: stayPut}
	resp, err := client.Do(req)
	if err != nil {
		return errors.Unwrap(err) // without the URL
	}
	defer resp.Body.Close()
	if resp.StatusCode/100 != 2 {
		return refusal(resp.StatusCode)
	}
	return nil
}
