package reach

import (
	"fmt"
	"io"
	"time"
)

// A Class says whether an uplink has a hub behind it.
type Class uint8

// The classes.
const (
	Site Class = iota
	Hub

	classes
)

func (c Class) String() string { return [...]string{"site", "hub"}[c] }

func (c Class) check() Check { return [...]Check{SiteLoad, HubLoad}[c] }

// A Cost is what crossed some uplinks, and the processor time of all the devices behind them.
type Cost struct {
	Packets, Bytes uint64
	Work           time.Duration
}

// Costs sums up the load on one class of uplinks.
type Costs struct {
	// Seconds adds up for how long each was watched.
	Seconds uint64
	Of      [purposes]Cost
	// Peak is the most control bytes a second that one carried, over 10 s.
	Peak float64
	// These are the largest shares of its Budget that one used: at a change, while a fault lasted, and after it.
	Burst, Extra, Tail float64
	// Entries is the most in one NAT, and Backlog the most packets that waited for one running processor.
	Entries, Backlog int
}

func (c *Costs) merge(o Costs) {
	c.Seconds += o.Seconds
	for p, cost := range o.Of {
		c.Of[p] = Cost{c.Of[p].Packets + cost.Packets, c.Of[p].Bytes + cost.Bytes, c.Of[p].Work + cost.Work}
	}
	c.Peak, c.Burst, c.Extra, c.Tail = max(c.Peak, o.Peak), max(c.Burst, o.Burst), max(c.Extra, o.Extra), max(c.Tail, o.Tail)
	c.Entries, c.Backlog = max(c.Entries, o.Entries), max(c.Backlog, o.Backlog)
}

func writeCosts(table io.Writer, all [classes]Costs) {
	fmt.Fprint(table, "\nmean, each second\ta site's bytes\tpackets\tprocessor µs\ta hub's bytes\tpackets\tprocessor µs\t\n")
	for p := range purposes {
		fmt.Fprintf(table, "%s\t", p)
		for _, c := range all {
			cost, seconds := c.Of[p], float64(max(c.Seconds, 1))
			fmt.Fprintf(table, "%.0f\t%.2f\t%.0f\t", float64(cost.Bytes)/seconds, float64(cost.Packets)/seconds, float64(cost.Work.Microseconds())/seconds)
		}
		fmt.Fprintln(table)
	}
	fmt.Fprint(table, "\nworst\tkbit/s over 10 s\tshare of the burst\tof the rate\tof the limit after a fault\tNAT entries\tpackets waiting\t\n")
	for class, c := range all {
		fmt.Fprintf(table, "%s\t%.0f\t%.2f\t%.2f\t%.2f\t%d\t%d\t\n", Class(class), c.Peak/kbit, c.Burst, c.Extra, c.Tail, c.Entries, c.Backlog)
	}
}
