package roster

import (
	"encoding/binary"
	"sync/atomic"

	"qmesh/internal/base/wire"
)

// A keyCache holds keys that were found to be members', as pointers into their records. It grows with its misses,
// so a laptop's stays at firstKeySlots, and a hub's comes to hold all its callers.
type keyCache struct {
	slots atomic.Pointer[[]atomic.Pointer[wire.Key]]
	added atomic.Int64
}

const firstKeySlots, mostKeySlots, keyGrowth = 1 << 8, 1 << 16, 16

func slotOf(slots []atomic.Pointer[wire.Key], key *wire.Key) *atomic.Pointer[wire.Key] {
	return &slots[int(binary.LittleEndian.Uint16(key[1:]))&(len(slots)-1)]
}

func (c *keyCache) has(key *wire.Key) bool {
	slots := c.slots.Load()
	if slots == nil {
		return false
	}
	held := slotOf(*slots, key).Load()
	return held != nil && *held == *key
}

// add keeps the pointer. The roster has so many members.
func (c *keyCache) add(key *wire.Key, members int) {
	slots, added := c.slots.Load(), int(c.added.Add(1))
	switch {
	case slots == nil:
		slots = new(make([]atomic.Pointer[wire.Key], firstKeySlots))
		c.slots.Store(slots)
	case added > 2*len(*slots) && len(*slots) < min(members, mostKeySlots):
		slots = new(make([]atomic.Pointer[wire.Key], keyGrowth*len(*slots)))
		c.slots.Store(slots)
	}
	slotOf(*slots, key).Store(key)
}
