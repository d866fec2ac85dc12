package signer_test

import (
	"strings"
	"testing"

	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

func TestAMoveIsRefusedWhileAnotherChangeCouldDecideItsHome(t *testing.T) {
	w, key := newWorld(t, 3, 2), chaintest.Key(0, "clinic-1-device-1").Public()
	w.propose(1, w.mesh, roster.Change{Edit: []roster.MemberEdit{{Key: key, Join: []string{"clinic-2"}}}})
	for to, refused := range map[string]bool{"clinic-2": false, "clinic-3": true} {
		s, edit := w.begin(2, w.mesh), roster.MemberEdit{Key: key, Join: []string{to}, Leave: []string{"clinic-1"}}
		move, err := s.Prepare(signer.Proposal{Change: roster.Change{Edit: []roster.MemberEdit{edit}}})
		if err == nil {
			err = s.Misapplied(move)
		}
		if (err != nil) != refused || refused && !strings.Contains(err.Error(), "becomes clinic-2") {
			t.Errorf("a move to %s: %v", to, err)
		}
	}
}
