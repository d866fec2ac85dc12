package replica

import (
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/keypack"
)

// A device that was away has not heard of the members that were added meanwhile. One of them in a packed list
// makes that unreadable, and the whole list is ten times as long. So the device names the prefixes that it could not tell.

const (
	// unreadFor is how long such a word lasts.
	unreadFor = 2 * listLinger
	// A peer that cannot tell more than mostUnread prefixes is sent every key whole.
	mostUnread = 8192
)

// unread is what a peer could not read. Until some time it is sent the keys with these prefixes whole, or all keys if there are none.
type unread struct {
	prefixes []keypack.Prefix // sorted
	until    time.Duration
}

func (u *unread) all(now time.Duration) bool  { return now < u.until && len(u.prefixes) == 0 }
func (u *unread) some(now time.Duration) bool { return now < u.until && len(u.prefixes) > 0 }

func (u *unread) add(now time.Duration, prefixes []keypack.Prefix) {
	if u.some(now) && len(prefixes) > 0 {
		prefixes = append(prefixes, u.prefixes...)
	}
	slices.Sort(prefixes)
	if prefixes = slices.Compact(prefixes); u.all(now) || len(prefixes) > mostUnread {
		prefixes = nil
	}
	*u = unread{prefixes, now + unreadFor}
}

// leaveOut returns a dictionary that lacks those prefixes.
func (u *unread) leaveOut(find keypack.Dictionary) keypack.Dictionary {
	return func(p keypack.Prefix) (wire.Key, bool) {
		if _, named := slices.BinarySearch(u.prefixes, p); named {
			return wire.Key{}, false
		}
		return find(p)
	}
}

// unpack reads a packed message to its end, and returns the prefixes that it could not tell, unless those are too many.
func unpack(payload []byte, find keypack.Dictionary) (whole []byte, unknown []keypack.Prefix, err error) {
	whole, err = keypack.Unpack(payload, func(p keypack.Prefix) (wire.Key, bool) {
		key, found := find(p)
		if !found {
			unknown = append(unknown, p)
		}
		return key, len(unknown) <= mostUnread // the message's hash refuses the blank key
	}, MaxMessage)
	if len(unknown) > mostUnread {
		unknown = nil
	}
	return whole, unknown, err
}

func (r *Replica) receiveUnread(from wire.Key, payload []byte) {
	l := r.link(from)
	if l == nil {
		return
	}
	var prefixes []keypack.Prefix
	if l.member && len(payload) <= 8*mostUnread {
		prefixes, _ = wire.Decode[[]keypack.Prefix](payload) // release 9ee9c0cb names none
	}
	l.unread.add(r.now.Boot, prefixes)
}
