package record

import "time"

// A Role is the kind of work that a process has. No verdict depends on it.
type Role string

// The roles. A Server has cores of its own, a Laptop a gateway on its LAN, and a Roamer none. The Runner is the lab itself.
const (
	Desk    Role = "desk"
	Hub     Role = "hub"
	Gateway Role = "gateway"
	Server  Role = "server"
	Laptop  Role = "laptop"
	Roamer  Role = "roamer"
	Runner  Role = "lab"
)

// Roles lists them in the order in which a removal travels.
var Roles = []Role{Desk, Hub, Gateway, Server, Laptop, Roamer, Runner}

// A Way is how a device came to bar a key.
type Way string

// The ways.
const (
	BySigning  Way = "signing"
	ByDatagram Way = "datagram"
	ByLink     Way = "link"
	ByEntry    Way = "entry"
)

// An Arrival is the last hop of an order.
type Arrival struct {
	Way Way `json:"way"`
	// From is the Key of the sender.
	From string `json:"from,omitzero"`
	// A datagram spent Wire in emulated delays and queues, waited Late for the daemon to read it, and then took Gate to be obeyed.
	Wire time.Duration `json:"wire,omitzero"`
	Late time.Duration `json:"late,omitzero"`
	Gate time.Duration `json:"gate,omitzero"`
}

// Spent is a process's age, and how long its threads have run or waited for a core, added up.
type Spent struct {
	Age      time.Duration `json:"age"`
	Running  time.Duration `json:"running"`
	Runnable time.Duration `json:"runnable"`
}

// A Load is the part of a machine's cores, and of its memory, that was in use in the last second.
type Load struct {
	Machine int     `json:"machine,omitzero"`
	Cores   float64 `json:"cores"`
	Memory  float64 `json:"memory"`
	// Stolen is the part of Cores that the host of a virtual machine took, and Disk the part of the time in which some process waited for a disk.
	Stolen float64 `json:"stolen,omitzero"`
	Disk   float64 `json:"disk,omitzero"`
	// Roles has a few of the processes of each.
	Roles []Usage `json:"roles,omitzero"`
}

// A Usage is what one process did over some time.
type Usage struct {
	Role   Role   `json:"role"`
	Device string `json:"device,omitzero"`
	// Spent has that time as its Age.
	Spent
	// Sent counts IP bytes, and Written those written to files. Resident is the memory that no file backs.
	Sent     uint64 `json:"sent,omitzero"`
	Written  uint64 `json:"written,omitzero"`
	Resident uint64 `json:"resident,omitzero"`
}
