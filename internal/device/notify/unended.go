package notify

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
)

// An alarm's cause may end while no daemon runs, or in a run without this hook. So it stays on the shelf, posted or not, until its end is told.
const unendedPrefix = "unended/"

// unendedKey is the same for an alarm and for its end.
func (n *Notifier) unendedKey(e view.Event) string {
	if e.Site != "" {
		return unendedPrefix + n.shelfKey() + "site/" + e.Site
	}
	return unendedPrefix + n.shelfKey() + "device/" + e.Key.String()
}

// follow notes an event that begins or ends an alarm. It needs mu.
func (n *Notifier) follow(e view.Event, changes *store.Batch) {
	switch name := n.unendedKey(e); e.Kind {
	case view.SiteDark, view.Quarantined:
		if data, err := json.Marshal(e); err == nil { // it could not be posted either
			n.begin(name, e)
			changes.Put(name, data)
		}
	case view.SiteBack, view.Released, view.Barred:
		n.end(name)
		changes.Delete(name)
	default:
	}
}

// begin has a dark site repeated as a routine matter is. It may last for days, and must not use up what thefts need.
func (n *Notifier) begin(name string, e view.Event) {
	n.end(name)
	if n.unended[name] = e; e.Kind == view.SiteDark {
		e.Detail = fmt.Sprintf("%s has been dark since %s; see 'qmesh status --sites'", e.Site, e.Time.UTC().Format("2006-01-02 15:04 MST"))
		now := time.Now()
		n.dark = append(n.dark, &pending{Matter: Matter{Name: name, Event: e}, told: now, due: now.Add(longest * n.every)})
	}
}

func (n *Notifier) end(name string) {
	delete(n.unended, name)
	n.dark = slices.DeleteFunc(n.dark, func(p *pending) bool { return p.Name == name })
}

func resumeUnended(notifiers []*Notifier, shelf Shelf, changes *store.Batch) error {
	for pair, err := range shelf.Scan(unendedPrefix) {
		if err != nil {
			return err
		}
		var e view.Event
		i := slices.IndexFunc(notifiers, func(n *Notifier) bool { return strings.HasPrefix(pair.Key, unendedPrefix+n.shelfKey()) })
		if i < 0 || json.Unmarshal(pair.Value, &e) != nil {
			changes.Delete(pair.Key)
		} else {
			notifiers[i].begin(pair.Key, e)
		}
	}
	return nil
}

func (n *Notifier) unendedOf(kind view.Kind) []view.Event {
	n.mu.Lock()
	defer n.mu.Unlock()
	return lists.Filter(slices.Collect(maps.Values(n.unended)), func(e view.Event) bool { return e.Kind == kind })
}

// DarkSites returns the sites of which the hook's last word is that they are dark.
func (n *Notifier) DarkSites() (sites []string) {
	for _, e := range n.unendedOf(view.SiteDark) {
		sites = append(sites, e.Site)
	}
	return sites
}

// Conclude follows each quarantine that is over with its release, unless the device was removed.
func (n *Notifier) Conclude(over, removed func(wire.Key) bool) {
	for _, e := range n.unendedOf(view.Quarantined) {
		switch {
		case !over(e.Key):
		case removed(e.Key):
			n.forget(e.Key)
		default:
			n.Tell(view.Event{Time: time.Now(), Kind: view.Released, Key: e.Key, Device: e.Device, Detail: e.Device + " has since been released"})
		}
	}
}

func (n *Notifier) forget(removed wire.Key) {
	n.mu.Lock()
	defer n.mu.Unlock()
	var changes store.Batch
	if n.follow(view.Event{Kind: view.Barred, Key: removed}, &changes); n.shelf != nil {
		n.shelf.Keep(changes)
	}
}
