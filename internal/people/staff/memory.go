package staff

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"strings"
	"time"

	"qmesh/internal/base/wire"
)

// Memory is what earlier runs have learnt. Its zero value is that before the first.
type Memory struct {
	// People holds everyone whom the directory has ever had.
	People []person `json:"people"`
	// File and Search are those of the last list.
	File   *Shape `json:"file,omitempty"`
	Search string `json:"search,omitempty"`
	// HandedOn holds the owner of each device that was a leaver's, or a namesake's, when the name passed to another account.
	HandedOn map[wire.Key]string `json:"handed_on,omitempty"`
	// Noted holds the owners who are not among the staff, and whom a person has checked.
	Noted []string `json:"checked,omitempty"`
	// Going holds the devices whose removal has passed the limits, and was not yet in force at the last run.
	Going map[wire.Key]Asking `json:"going,omitempty"`
}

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
}

func (p person) identified() bool { return !strings.HasPrefix(p.ID, byName) }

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

const memoryVersion = 1

func memoryHeading(body []byte) string {
	return fmt.Sprintf("qmesh-staff %d %08x", memoryVersion, crc32.ChecksumIEEE(body))
}

// Encode returns a line with a version and a checksum, and then JSON.
func (m Memory) Encode() ([]byte, error) {
	body, err := json.Marshal(m)
	return append([]byte(memoryHeading(body)+"\n"), body...), err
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
	if heading != memoryHeading(body) || json.Unmarshal(body, &m) != nil {
		return Memory{}, wire.ErrDamaged
	}
	return m, nil
}
