package notify

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/core/view"
)

// A Shelf holds the events that no post has carried yet, so that they outlast a restart. Keep must not block.
type Shelf interface {
	store.Reader
	Keep(store.Batch)
}

const shelfPrefix = "unposted/"

// shelfName names a hook by a hash, since its address is a secret.
func (h Hook) shelfName() string {
	return fmt.Sprintf("%.8x", sha256.Sum256([]byte(cmp.Or(h.url, h.file))))
}

func (n *Notifier) shelfKey() string { return shelfPrefix + n.shelved + "/" }

// recallName gives a hook in a file the name that it first had, so that its events outlast a start without that file.
func (n *Notifier) recallName(shelf Shelf, changes *store.Batch) error {
	if n.hook.file == "" {
		return nil
	}
	key := "hook-file/" + n.hook.file
	name, err := shelf.Get(key)
	if len(name) > 0 {
		n.shelved = string(name)
	} else {
		changes.Put(key, []byte(n.shelved))
	}
	return err
}

// Resume has new notifiers take up what a shelf holds for them, and use it from then on. It drops what was for other hooks.
func Resume(notifiers []*Notifier, shelf Shelf) error {
	var changes store.Batch
	for _, n := range notifiers {
		if err := n.recallName(shelf, &changes); err != nil {
			return err
		}
	}
	for pair, err := range shelf.Scan(shelfPrefix) {
		if err != nil {
			return err
		}
		i := slices.IndexFunc(notifiers, func(n *Notifier) bool { return strings.HasPrefix(pair.Key, n.shelfKey()) })
		if i < 0 || !notifiers[i].resume(pair) {
			changes.Delete(pair.Key)
		}
	}
	if err := resumeUnended(notifiers, shelf, &changes); err != nil {
		return err
	}
	for _, n := range notifiers {
		if err := n.resumeBudget(shelf); err != nil {
			return err
		}
		n.shelf = shelf
		slices.SortFunc(n.passing, func(a, b *pending) int { return a.arrival - b.arrival })
		for _, p := range n.passing { // an earlier release kept only these
			n.follow(p.Event, &changes)
		}
	}
	if len(changes) > 0 {
		shelf.Keep(changes)
	}
	return nil
}

func (n *Notifier) resume(pair store.Pair) bool {
	var e view.Event
	arrival, err := strconv.Atoi(strings.TrimPrefix(pair.Key, n.shelfKey()))
	if err != nil || json.Unmarshal(pair.Value, &e) != nil {
		return false
	}
	n.passing, n.arrivals = append(n.passing, passingEvent(e, arrival)), max(n.arrivals, arrival)
	return true
}

// A spending is how many of the day's messages were left at some time.
type spending struct {
	Left float64   `json:"left"`
	Time time.Time `json:"time"`
}

func (n *Notifier) budgetKey() string { return "budget/" + n.shelfKey() }

// resumeBudget keeps a crash loop, which posts all that waits each time, from spending the server's day.
// A record that cannot be read, or is from the future, gives a whole budget.
func (n *Notifier) resumeBudget(shelf Shelf) error {
	data, err := shelf.Get(n.budgetKey())
	var last spending
	if json.Unmarshal(data, &last) == nil && !last.Time.After(time.Now()) {
		messages := n.budget.messages
		messages.ReserveN(last.Time, max(messages.Burst()-int(max(last.Left, 0)), 0))
	}
	return err
}

// spend takes one message from the budget. It needs mu.
func (n *Notifier) spend() {
	n.budget.messages.Reserve()
	if data, err := json.Marshal(spending{n.budget.messages.Tokens(), time.Now()}); err == nil && n.shelf != nil {
		n.shelf.Keep(store.Batch{n.budgetKey(): data})
	}
}

func passingEvent(e view.Event, arrival int) *pending {
	return &pending{Matter: Matter{Event: e, Urgent: true, Once: true}, arrival: arrival}
}

// pass replaces the events that are still to be posted, here and on the shelf. It needs mu.
func (n *Notifier) pass(kept, dropped []*pending, added ...*pending) {
	var changes store.Batch
	prefix := n.shelfKey()
	for _, p := range dropped {
		changes.Delete(prefix + strconv.Itoa(p.arrival))
	}
	for _, p := range added {
		if data, err := json.Marshal(p.Event); err == nil { // it could not be posted either
			changes.Put(prefix+strconv.Itoa(p.arrival), data)
		}
		n.follow(p.Event, &changes)
	}
	if n.passing = append(kept, added...); n.shelf != nil && len(changes) > 0 {
		n.shelf.Keep(changes)
	}
}
