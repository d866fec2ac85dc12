package scenario

import (
	"errors"
	"time"
)

// SwarmLimits are the most that a swarm's figures may be. A zero sets none.
type SwarmLimits struct {
	// LastLease counts from when the last device has started.
	LastLease time.Duration `yaml:"last_lease"`
	// HubMiB is for the peak memory of any hub.
	HubMiB uint `yaml:"hub_mib"`
	// Phases holds limits by the label of the sample step that begins a phase. The first phase is "start".
	Phases map[string]PhaseLimits `yaml:"phases"`
}

// PhaseLimits hold from one sample step to the next. Those on hubs are for their mean.
type PhaseLimits struct {
	// CutOff is for each removal that is signed in the phase.
	CutOff time.Duration `yaml:"cut_off"`
	// HubCores is the processor time for each second.
	HubCores float64 `yaml:"hub_cores"`
	// HubMessages and HubKB count what is sent and received.
	HubMessages uint `yaml:"hub_messages"`
	HubKB       uint `yaml:"hub_kb"`
	// HubCopies is the copies that a hub sends of each order.
	HubCopies uint `yaml:"hub_copies"`
}

func (l SwarmLimits) check() error {
	negative := l.LastLease < 0
	for _, phase := range l.Phases {
		negative = negative || phase.CutOff < 0 || !(phase.HubCores >= 0)
	}
	if negative {
		return errors.New("the limits under 'swarm' can't be negative")
	}
	return nil
}
