package roster

import (
	"fmt"

	"qmesh/internal/base/wire"
)

// MaxPart bounds a part of the roster, so that it fits one message with the rest of a checkpoint.
const MaxPart = 3 << 20

// CheckGrowth refuses a roster with a part that has grown past what every release can fetch and read
// back. It is for tools, before anyone signs: an entry is applied whatever its size. A roster
// that is too large already may still shrink, and no removal is ever refused.
func (r *Roster) CheckGrowth(before *Roster) error {
	if r.manifest[SettingsPart] != before.manifest[SettingsPart] && r.rulesSize() > before.rulesSize() {
		part := r.Part(SettingsPart)
		if len(part) > MaxPart || wire.Measure[settings](part) != nil {
			return fmt.Errorf("%w: the rules of all networks, with those lately replaced, may take %d MiB, which is at most about 100,000 rules; remove or merge some first", wire.ErrOversized, MaxPart>>20)
		}
	}
	for i := SettingsPart + 1; i < Parts; i++ {
		if r.manifest[i] == before.manifest[i] {
			continue
		}
		if size := len(r.Part(i)); size > MaxPart && size > len(before.Part(i)) {
			return fmt.Errorf("%w: the members, with their networks, tags and routes, may take about %d MiB; remove some first", wire.ErrOversized, shards*MaxPart>>20)
		}
	}
	return nil
}

// rulesSize leaves out the precedents, which grow when rules are taken away.
func (r *Roster) rulesSize() (size int) {
	for _, n := range r.settings.Networks {
		if len(n.Rules) > 0 {
			size += len(wire.Encode(n.Rules))
		}
	}
	return size
}
