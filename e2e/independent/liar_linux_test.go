package independent

import (
	_ "embed"
	"flag"
	"slices"
	"strings"

	"qmesh/internal/proof/builds"
	ns "qmesh/internal/proof/netnstest"
)

var withLiar = flag.Bool("liar", false, "give each story of -fleet a hub that lies")

//go:embed testdata/liar.go
var liarSource string

// addLiar adds a hub that lies from the first flow to the last. Two honest vouchers come with it, so that a story's own faults still leave a quorum.
func (w *world) addLiar() {
	w.liar = w.hub("liar")
	w.liar.Hub = false // whose log the judge would believe
	w.liar.patched = builds.Edited(w.t, "qmesh", []builds.Edit{
		{File: "people/cli/liar.go", New: liarSource},
		{File: "people/cli/up.go", Old: "daemon.Start(config)", New: "startLiar(config)"},
	})
	for _, name := range []string{"witness1", "witness2"} {
		s := w.newLAN(name+"-lan", easyNAT)
		w.add(w.plug(s, name), place{Site: s.name, Voucher: true}, "hubs")
	}
}

func (w *world) beginLying() {
	if w.liar != nil {
		w.liar.Write("lie", "")
		w.liar.lying = true
	}
}

// endLying restarts the liar as an honest hub, so that it can be asked for its log.
func (w *world) endLying() {
	if w.liar == nil {
		return
	}
	if !slices.ContainsFunc(w.liar.logs, func(p *ns.Process) bool { return strings.Contains(p.Output(), `"lied"`) }) {
		w.t.Error("nobody asked the liar anything")
	}
	w.liar.Shell("rm lie")
	w.liar.lying = false
	w.kill(w.liar)()
	w.settle(w.hubs[0], w.liar)
}
