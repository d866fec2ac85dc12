package flowlog

import (
	"slices"

	"qmesh/internal/core/visits"
)

// Whole returns a copy of all that the journal holds.
func (j *Journal) Whole() visits.Journal {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.collect()
	whole := visits.Journal{Gaps: slices.Clone(j.gaps)}
	for peer, h := range j.all {
		whole.Peers = append(whole.Peers, visits.Peer{Key: peer, Lines: h.Lines()})
	}
	return whole
}

// ReadJournal is Whole for a directory whose daemon is not running. It leaves the file as it is.
func ReadJournal(cfg Config) visits.Journal {
	j := newJournal(cfg)
	j.load()
	return j.Whole()
}
