package signer_test

import (
	"testing"
	"time"

	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

func TestARemoveOnlyDelegateDoesNothingElse(t *testing.T) {
	h := newHelpdesk(t, 10)
	narrow := chaintest.Delegate(10, h.time().Add(24*time.Hour))
	narrow.Delegate.RemoveOnly = true
	h.enact(narrow)
	both := h.remove("phone1")
	both.Add = h.hire("new").Add
	for _, c := range []roster.Change{h.hire("new"), h.edit("laptop", roster.MemberEdit{Expires: 1}), h.replace("laptop", "new"), both} {
		h.nextUse = 0
		h.refuses(h.sign(c), "may only remove")
	}
	for name, why := range map[string]string{"voucher": "is a gateway", "far": "may not use the network", "server": "may not use the tag"} {
		h.nextUse = 0
		h.refuses(h.sign(h.remove(name)), why)
	}
	h.open, h.nextUse = nil, 0
	h.ask(h.remove("laptop"))
	if h.serve(everyAgent...); h.mesh.Roster().Has(h.org.Key("laptop")) {
		t.Error("it could not remove a device within its scope")
	}
}
