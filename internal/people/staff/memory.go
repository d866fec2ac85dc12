package staff

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"qmesh/internal/base/wire"
)

// Memory is what earlier runs have learnt. Its zero value is that before the first.
type Memory struct {
	// People holds everyone whom the directory has ever had.
	People []person `json:"people"`
	// File and Search are those of the last list.
	File   *Shape `json:"file,omitempty"`
	Search string `json:"search,omitempty"`
	// Earlier holds the digests of the files before that one, oldest first.
	Earlier []string `json:"earlier,omitempty"`
	// At is when the last run was. It is zero in a memory of version 1.
	At stamp `json:"at,omitempty"`
	// Devices holds every device that has an owner.
	Devices map[wire.Key]custody `json:"-"`
	// Noted holds the owners who are not among the staff, and whom a person has checked.
	Noted []string `json:"checked,omitempty"`
	// Withdrawn holds the ids of the requests that were lately taken back, with when.
	Withdrawn map[string]time.Time `json:"withdrawn,omitempty"`
	version1
}

// version1 is all that a memory of that version knew of devices. The next run takes it into Devices.
type version1 struct {
	// HandedOn holds the owner of each device whose standing was that.
	HandedOn map[wire.Key]string `json:"handed_on,omitempty"`
	// Going holds the devices whose removal had passed the limits.
	Going map[wire.Key]Asking `json:"going,omitempty"`
}

func (m *Memory) isVersion1() bool { return m.At == 0 && len(m.People) > 0 }

// A stamp is a time in Unix milliseconds, or 0 for none.
type stamp int64

func stampOf(t time.Time) stamp {
	if t.IsZero() {
		return 0
	}
	return stamp(t.UnixMilli())
}

func (s stamp) since(earlier stamp) time.Duration { return time.Duration(s-earlier) * time.Millisecond }

// A custody is what is known of one device, for as long as it has one owner.
type custody struct {
	Owner string `json:"owner"`
	// Since is when a run first saw it with that owner.
	Since stamp `json:"since"`
	// Accounts holds the id of everyone whom the owner's name may mean.
	Accounts []string `json:"accounts,omitempty"`
	// Standing is what was found when one of them went. It lasts until that one returns, or a person has answered.
	Standing Employment `json:"standing,omitempty"`
	// Offered is when a run last saw a delegate's request to give the device to someone else.
	Offered stamp `json:"offered,omitempty"`
	// Vouched means that a person has said that the owner has left.
	Vouched bool `json:"vouched,omitempty"`
	// Going is set once the device's removal has passed the limits.
	Going *Asking `json:"going,omitempty"`
	// Dismissals is the Mesh's count at the last run that found the owner gone. Those cannot be answers to a later request.
	Dismissals int `json:"dismissals,omitempty"`
}

// Asking says when the agents were asked to remove a device that is to go.
func (m *Memory) Asking(key wire.Key) *Asking { return m.Devices[key].Going }

type state int

const (
	absent state = iota
	// unstarted is a disabled account that was never seen active. Such accounts are made ahead of a first day.
	unstarted
	shut
	active
)

type person struct {
	ID    string `json:"id"`
	State state  `json:"state"`
	// Names holds the keys of those in the last list that had the person, and Former those that it had dropped.
	Names  []string `json:"names"`
	Former []string `json:"former,omitempty"`
	// Like is a name that came when the person went, and may be the same one misspelt.
	Like string `json:"like,omitempty"`
	// Replaced means that an account came when the person went, and no id tells the two apart.
	Replaced bool `json:"replaced,omitempty"`
	// New means that no list has had the account active.
	New bool `json:"new,omitempty"`
	// First is when a list first had the person, and Back when one last had them back among the staff.
	First stamp `json:"first,omitempty"`
	Back  stamp `json:"back,omitempty"`
	// Began is when an account that was made ahead of a first day was enabled, and Went when a list last took the person from the staff.
	Began stamp `json:"began,omitempty"`
	Went  stamp `json:"went,omitempty"`
	// Seen is zero for someone whom only files have had.
	Seen sighting `json:"seen,omitzero"`

	// unclear and changed are of this run's entry, if that is not active.
	unclear bool
	changed stamp
}

func (p *person) identified() bool { return !strings.HasPrefix(p.ID, byName) }

// started is when a list first had the person at work, or else at all.
func (p *person) started() stamp { return max(p.First, p.Began) }

func (p *person) came() stamp { return max(p.First, p.Back) }

// An Asking says when the agents were first and last asked to remove a device.
type Asking struct {
	First time.Time `json:"first,omitzero"`
	Last  time.Time `json:"last,omitzero"`
}

// longestPause is the most time between two requests for one device.
const longestPause = 4 * time.Hour

// Due reports whether to ask again. The pauses double, since a request spends a use even while the agents are away.
func (a Asking) Due(now time.Time) bool {
	return now.Sub(a.Last).Abs() >= min(a.Last.Sub(a.First), longestPause)
}

// At returns the asking after one more request.
func (a Asking) At(now time.Time) Asking {
	if a.First.IsZero() {
		a.First = now
	}
	return Asking{a.First, now}
}

const memoryVersion = 2

func memoryHeading(version int, body []byte) string {
	return fmt.Sprintf("qmesh-staff %d %08x", version, crc32.ChecksumIEEE(body))
}

// Encode returns a line with a version and a checksum, and then two lines of JSON. The second holds Devices, so that two processors can share the work.
func (m Memory) Encode() ([]byte, error) {
	var work errgroup.Group
	var devices []byte
	work.Go(func() (err error) { devices, err = json.Marshal(m.Devices); return err })
	rest, err := json.Marshal(m)
	err = errors.Join(err, work.Wait())
	body := slices.Concat(rest, []byte("\n"), devices)
	return append([]byte(memoryHeading(memoryVersion, body)+"\n"), body...), err
}

func (m *Memory) decode(body []byte) error {
	var work errgroup.Group
	rest, devices, _ := bytes.Cut(body, []byte("\n"))
	if len(devices) > 0 { // version 1 has none
		work.Go(func() error { return json.Unmarshal(devices, &m.Devices) })
	}
	return errors.Join(json.Unmarshal(rest, m), work.Wait())
}

// DecodeMemory is the inverse of Encode. Nil is the memory before the first run.
func DecodeMemory(data []byte) (m Memory, _ error) {
	if data == nil {
		return m, nil
	}
	heading, _, _ := strings.Cut(string(data[:min(len(data), 64)]), "\n")
	body := data[min(len(data), len(heading)+1):]
	var version int
	if _, err := fmt.Sscanf(heading, "qmesh-staff %d", &version); err == nil && version > memoryVersion {
		return m, fmt.Errorf("%w: it is of version %d", wire.ErrNeedsUpgrade, version)
	}
	if version < 1 || heading != memoryHeading(version, body) || m.decode(body) != nil {
		return Memory{}, wire.ErrDamaged
	}
	if m.isVersion1() {
		for i := range m.People { // who are in the order in which they came
			m.People[i].First, m.People[i].New = stamp(i+1), m.People[i].State == unstarted
		}
	}
	return m, nil
}
