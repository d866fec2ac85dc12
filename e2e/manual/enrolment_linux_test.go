package manual

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"qmesh/e2e/rig"
)

// standInForApt makes "apt" run the package's own script, on a machine whose service manager only says what it is asked.
func (d *deployment) standInForApt() {
	postinst, err := filepath.Abs("../../packaging/deb/postinst")
	for name, script := range map[string]string{
		"apt": fmt.Sprintf("mkdir -p /run/systemd/system; cd /; exec sh %q configure", postinst), "getent": ":",
		"systemctl": `echo systemctl "$@"`, "deb-systemd-invoke": `echo systemctl "$@"`,
	} {
		if err == nil {
			err = os.WriteFile(filepath.Join(d.bin, name), []byte("#!/bin/sh\n"+script+"\n"), 0o700)
		}
	}
	if err != nil {
		d.t.Fatal(err)
	}
}

func TestARollOutWithCodes(t *testing.T) {
	const packaged, byHand = "clinic-a-pc-1", "clinic-a-pc-2"
	d, blocks := newDeployment(t), rig.ManualBlocks(t, "docs/guides/enrolment.md", "A roll-out with codes")
	d.standInForApt()
	d.gettingStarted("Make the admins' keys", "Start the log")
	d.follow(blocks[0])
	const deploying = `INVITATION=$(cat invitation.txt) CODE=$(grep "^$(hostname)," rollout.csv | cut -d, -f5)` + "\n"

	if out, err := d.try(packaged, deploying+"CODE=${CODE%-*}\n"+blocks[1]); err == nil || !strings.Contains(out+err.Error(), "a code has 24") {
		t.Errorf("the package took half a code: %s", out)
	}
	rig.WantText(t, d.on(packaged, deploying+blocks[1]), "held by 1 of 1 hub", "systemctl enable qmesh.service\nsystemctl start qmesh.service")
	d.systemctl(packaged, "start")
	d.follow(onMachine(byHand, deploying+blocks[2]))

	rig.WantText(t, d.follow(blocks[3]), "adds 2 devices, each as its row says")
	for _, machine := range []string{packaged, byHand} {
		d.awaitStatus(machine, "has a lease", rig.LeaseValid)
		if name := d.status(machine).Name; name != machine {
			t.Errorf("%s has joined as %s", machine, name)
		}
	}
	d.awaitReach(packaged, byHand)
}
