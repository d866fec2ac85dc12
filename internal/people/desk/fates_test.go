package desk

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/device/api"
	"qmesh/internal/people/desk/wallet"
)

// A history is a daemon whose log has one change, at a position, and lacks the entries before another.
type history struct {
	Device
	change    api.Change
	at, first uint64
	read      int
}

func (h *history) Log(_ context.Context, q api.LogQuery) (entries []api.Entry, _ error) {
	for p := max(q.From, h.first); len(entries) < q.Limit; p++ {
		e := api.Entry{Position: p}
		if h.read++; p == h.at {
			e.Changes = []api.Change{h.change}
		}
		entries = append(entries, e)
	}
	return entries, nil
}

func TestAnAnswerIsFollowedThroughALongLog(t *testing.T) {
	const head, since, tookBack = 1000, 10, "You took your approval back."
	r, id := enrolled(t), wire.Digest("test", 1)
	table, err := wallet.Lay(r.org.Ledger(), r.key, r.record, nil)
	r.must(err)
	for want, c := range map[string]struct {
		deed wallet.Deed
		log  history
	}{
		"You approved it. It is in force.":    {"You approved it.", history{at: 900, change: api.Change{ID: id}}},
		"came too late":                       {tookBack, history{at: 900, change: api.Change{ID: id, Deciders: []string{"ann"}}}},
		"But enough other admins approved it": {tookBack, history{at: 11, change: api.Change{ID: id, Deciders: []string{"admin1"}}}},
		"was not all done as written":         {tookBack, history{at: 500, change: api.Change{ID: id, Amended: true, Text: []string{"none of this was done"}}}},
		"did NOT reach the log":               {"You approved it.", history{at: since, change: api.Change{ID: id}}},
		"has missed the part of the log":      {"You approved it.", history{at: 50, first: 100, change: api.Change{ID: id}}},
	} {
		r.cfg.Device = &c.log
		answer, got := wallet.Answer{Deed: c.deed, Item: id, Since: since}, fate{}
		for turn := 0; got.Text == "" && turn < head/tracedEntries; turn++ {
			asked, err := json.Marshal(answer)
			r.must(err)
			fates := r.fates(t.Context(), []string{string(asked)}, table, head, false)
			got, answer.Since = fates[0], fates[0].Since
		}
		if !strings.Contains(got.Text, want) || c.log.read > head {
			t.Errorf("want %q, got %+v after %d entries", want, got, c.log.read)
		}
	}
}

func TestAnAnswerThatTheDeskCannotFollowHidesNoCard(t *testing.T) {
	r := enrolled(t)
	for _, answer := range []string{`{`, `{"deed":"You approved it.","since":99}`} { // the desk's log is behind
		if reply := r.reply("GET state?answer="+url.QueryEscape(answer), browserToken, ""); reply.Code != http.StatusOK || strings.Contains(reply.Body.String(), "You approved") {
			t.Errorf("%s gives %s", answer, reply.Body)
		}
	}
}
