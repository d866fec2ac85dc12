package policy

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// Find looks a member up by its name, alone or as NAME.NETWORK[.SUFFIX], barred or not.
func Find(r *roster.Roster, name string) (*roster.Member, bool) {
	name = strings.TrimSuffix(strings.ToLower(name), ".")
	device, rest, qualified := strings.Cut(name, ".")
	m, ok := r.ByName(device)
	if !ok || qualified && !m.In(strings.TrimSuffix(rest, "."+r.Suffix())) {
		return nil, false
	}
	return m, true
}

// A Candidate is a device that some text may mean.
type Candidate struct {
	Key  wire.Key
	Name string
	// Member is nil if the log has removed the device.
	Member *roster.Member
}

func (c Candidate) String() string {
	if c.Member == nil {
		return fmt.Sprintf("%s (removed, key %s)", cmp.Or(c.Name, "a device"), c.Key)
	}
	return fmt.Sprintf("%s (in %s, key %s)", c.Name, c.Member.Networks[0], c.Key)
}

var startOfKey = regexp.MustCompile(`^[0-9a-f]{12,64}$`)

// Keyed returns the devices, removed ones too, whose key starts with text.
func Keyed(r *roster.Roster, text string) (found []Candidate) {
	if text = strings.ToLower(text); !startOfKey.MatchString(text) {
		return nil
	}
	var whole wire.Key
	if whole.UnmarshalText([]byte(text)) == nil {
		if m, ok := r.Member(whole); ok {
			return []Candidate{{m.Key, m.Name, m}}
		}
		if gone, ok := r.RemovedDevice(whole); ok {
			return []Candidate{{Key: gone.Key, Name: gone.Name}}
		}
		return nil
	}
	var start wire.Key
	short := len(start.Short())
	_, _ = hex.Decode(start[:], []byte(text[:short])) // it has matched startOfKey
	for _, key := range r.AppendKeysLike(nil, start, 4*short) {
		if key.Matches(text) {
			m, _ := r.Member(key)
			found = append(found, Candidate{m.Key, m.Name, m})
		}
	}
	for _, gone := range r.RemovedLike(start) {
		if gone.Key.Matches(text) {
			found = append(found, Candidate{Key: gone.Key, Name: gone.Name})
		}
	}
	return found
}

// Candidates returns every device that a command's DEVICE may mean, members
// first. A device chooses its own name, so no name stands in for another's key.
func Candidates(r *roster.Roster, text string) (found []Candidate) {
	if found = Keyed(r, text); found != nil || text == "" {
		return found
	}
	m, ok := Find(r, text)
	if addr, err := netip.ParseAddr(text); err == nil {
		m, ok = r.ByAddr(addr)
		text = addr.String()
	} else {
		text, _, _ = strings.Cut(strings.ToLower(text), ".")
		if _, held := r.ByName(text); held && !ok { // the ending is wrong, and a removed namesake must not answer for the member
			return nil
		}
	}
	if ok {
		found = append(found, Candidate{m.Key, m.Name, m})
	}
	for _, gone := range r.RemovedNamed(text) {
		found = append(found, Candidate{Key: gone.Key, Name: gone.Name})
	}
	return found
}

// Identify returns the one member that a command's DEVICE means: a name as for
// Find, an address, a key or the start of one.
func Identify(r *roster.Roster, text string) (*roster.Member, bool) {
	members := slices.DeleteFunc(Candidates(r, text), func(c Candidate) bool { return c.Member == nil })
	if len(members) != 1 {
		return nil, false
	}
	return members[0].Member, true
}

// ErrAmbiguous refuses a DEVICE, or a packet's address, that could mean more than one.
const ErrAmbiguous wire.Refusal = "ambiguous"

// Ambiguous returns the error that lists what text could mean.
func Ambiguous(text string, found []Candidate) error {
	const most = 8
	each := make([]string, min(len(found), most))
	for i := range each {
		each[i] = found[i].String()
	}
	return fmt.Errorf("%w: more than one device has been called %.70s: %s; give the key of the one that you mean",
		ErrAmbiguous, text, strings.Join(each, ", "))
}
