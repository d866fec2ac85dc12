package desks

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"qmesh/e2e/rig"
	"qmesh/internal/proof/netnstest"
	"qmesh/internal/proof/slapd"
)

// timerManager stands in for systemctl. Starting the timer or its service runs the unit's command once, with its credential and capabilities.
const timerManager = `#!/bin/sh -e
echo "$@" >>/run/calls
[ "$1" != enable ] || exit 0
cat $UNITS/qmesh-directory.service /etc/systemd/system/qmesh-directory.service.d/*.conf >/run/qmesh-directory.service
export CREDENTIALS_DIRECTORY=/run
sed '1,/^SetCredentialEncrypted=passphrase/d' /run/qmesh-directory.service | tr -d ' \\' | systemd-creds decrypt --name=passphrase - /run/passphrase
keep=$(sed -n 's/^CapabilityBoundingSet=/ /p' /run/qmesh-directory.service | sed 's/ CAP_/,+/g' | tr A-Z a-z)
cd /
eval "setpriv --bounding-set=-all$keep $(sed -n 's#/usr/bin/qmesh#/run/bin/qmesh#; s/\$\$/$/g; s/^ExecStart=//p' /run/qmesh-directory.service | tail -n 1)"
`

// The guide's commands run at the gateway. The webhook is at another member, which must hear of a refusal and obey each removal.
func TestTheGuideToLeaversFromStartToFinish(t *testing.T) {
	netnstest.Need(t, "ntfy", "setpriv", "curl", "systemd-creds", "systemd-analyze")
	t.Parallel()
	people := slapd.Person("ann") + slapd.Person("bea", "nsAccountLock: true") + slapd.Person("cat") + slapd.Person("dan", "mail: dan@example.org") + slapd.Person("eve")
	people += slapd.Person("staff-0412")
	for i := range 600 {
		people += slapd.Person(fmt.Sprint("staff-", i))
	}
	directory := slapd.New(t, slapd.Unlimited, people)
	h, program := netnstest.NewHost(t, "office"), netnstest.Build(t, "qmesh/cmd/qmesh")
	here := deskPort{loopback: loopback{t, h.Dir}}
	units, err := filepath.Abs("../../packaging/deb")
	here.must(err)
	h.Write("systemctl", timerManager)
	h.Write("hook", "http://127.0.0.1:8099/admins\n")
	h.Write("phones.csv", "name,via,tags,owner\nann-phone,gateway,staff,ann\nbea-phone,gateway,staff,bea\ncat-phone,gateway,staff,cat\neve-phone,gateway,staff,eve\nfay-phone,gateway,staff,staff-0\ndesk-phone,gateway,staff,Front desk\n")
	here.giveHostKey(h)
	h.Shell(`install systemctl ` + program + ` /run/bin; cp ` + directory.CA + ` ca.pem; echo 127.0.0.1 ` + slapd.Host + ` >hosts; mount --bind hosts /etc/hosts`)
	try := func(script string) (string, error) {
		script = strings.NewReplacer("sudo ", "", "/etc/qmesh-directory", "/run/qmesh-directory").Replace(script)
		return h.Try("PATH=/run/bin:"+os.Getenv("PATH"), "QMESH_STATE=", "UNITS="+units, "GOMAXPROCS=2", "sh", "-ec", "yes | (\n"+script+"\n) 2>&1")
	}
	run := func(script string) string {
		t.Helper()
		out, err := try(script)
		if err != nil {
			t.Fatalf("%s: %v: %s", script, err, out)
		}
		return out
	}
	await := func(command, text string, present bool) {
		t.Helper()
		here.wait(fmt.Sprintf("%s shows %q: %v", command, text, present), func() bool { out, err := try(command); return err == nil && strings.Contains(out, text) == present })
	}
	guide := func(heading string) string {
		return strings.Join(rig.ManualBlocks(t, "docs/guides/leavers.md", heading), "")
	}
	member := func(name, flags string) {
		run(fmt.Sprintf(`qmesh --state %[1]s join "$(qmesh invite 2>/dev/null)" --name %[1]s >request
			qmesh add request --network clinic-a %[2]s --key admin1.key; qmesh approve --all --key admin2.key`, name, flags))
	}

	h.Start(directory.Command("ldaps://127.0.0.1")...)
	h.Start("ntfy", "serve", "--listen-http", "127.0.0.1:8099")
	run(`for a in admin1 admin2; do qmesh keygen $a.key --name $a --no-passphrase; done
		qmesh init --admin admin1.key.pub --admin admin2.key.pub --name gateway --network clinic-a --endpoint 127.0.0.1:41820`)
	h.Start("QMESH_STATE=", program, "up", "--userspace")
	await("qmesh status --json", `"running":true`, true)
	member("server", "")
	await("qmesh devices", "server", true)
	member("laptop", "--tag staff --owner Dan@example.org")
	await("qmesh devices", "laptop", true)
	run("qmesh add --csv phones.csv --key admin1.key; qmesh approve --all --key admin2.key")
	h.Start(program, "--state", "server", "up", "--userspace", "--listen", "127.0.0.1:41821", "--notify", "hook")
	h.Start(program, "--state", "laptop", "up", "--userspace", "--listen", "127.0.0.1:41822")
	await("qmesh --state server devices", "eve-phone", true)
	run(guide("Give it a key") + "echo " + slapd.Password + " >/etc/qmesh-directory/password")
	await("qmesh delegate list", "leavers", true)
	for _, key := range []string{"admin1.key", "admin2.key"} {
		h.Start("QMESH_STATE=", program, "agent", "--delegates", "--yes", "--key", key)
	}
	directory.Await()

	look := guide("From LDAP or Active Directory")
	accept := func(out string) string {
		_, command, _ := strings.Cut(out, ", run: ")
		command, _, _ = strings.Cut(command, "\n")
		return run(command)
	}
	plan, _ := try(look)
	rig.WantText(t, plan, "keep    desk-phone  Front desk  the directory has never had this owner", "keep    bea-phone   bea         has left, or is yet to start")
	if out, err := try(strings.Replace(look, "--dry-run", "--yes", 1)); err == nil {
		t.Fatalf("the first run needed no person: %s", out)
	}
	await("qmesh --state server status", "NOT removed: bea-phone", true)
	accept(plan)
	await("qmesh --state server devices", "bea-phone", false)
	await("qmesh --state server status", "leavers says", false)
	directory.Delete("staff-0")
	rig.WantText(t, run(look), "remove  fay-phone   staff-0     has left")
	run(strings.Replace(look, "--dry-run", "--install", 1))
	await("qmesh --state server devices", "fay-phone", false)
	rig.WantText(t, run("cat /run/calls; cp $UNITS/qmesh-directory.timer /run; systemd-analyze verify --man=no /run/qmesh-directory.timer /run/qmesh-directory.service"), "enable qmesh-directory.timer")

	const reaches, tick = "qmesh --state laptop ping server -c 1", "systemctl start qmesh-directory"
	await(reaches, "server", true)
	directory.Delete("dan")
	rig.WantText(t, run(tick), "Cut off 1 device")
	await("qmesh --state server devices", "laptop", false)
	if out, err := try(reaches); err == nil {
		t.Errorf("the leaver's laptop still reaches the server: %s", out)
	}

	// One person has a PC from a roll-out and a phone from the helpdesk, each enrolled as its own guide says.
	rollOut := rig.ManualBlocks(t, "docs/guides/enrolment.md", "A roll-out with codes")
	run(rollOut[0] + `qmesh --state pc join invitation.txt --code "$(grep ^clinic-a-pc-1, rollout.csv | cut -d, -f5)"`)
	run(rollOut[3])
	await("qmesh devices", "clinic-a-pc-1", true)
	run(rig.ManualBlocks(t, "docs/guides/delegation.md", "Setting it up")[0])
	await("qmesh delegate list", "helpdesk", true)
	addPhone := rig.Shell(t, "../..", `grep -o 'qmesh phone add NAME[^`+"`"+`]*' docs/guides/for-helpdesk.md | head -1`)
	run(strings.NewReplacer("NAME", "mobile", "clinic-a-gateway", "gateway", "\n", "").Replace(addPhone) + " --key helpdesk.key --wait 2m")
	run(tick)
	directory.Delete("staff-0412")
	rig.WantText(t, run(tick), "remove  clinic-a-pc-1", "remove  mobile", "Cut off 2 devices")

	directory.Delete("ann")
	directory.Delete("cat")
	if out, err := try(tick); err == nil {
		t.Fatalf("most of a clinic was removed: %s", out)
	}
	await("curl -s http://127.0.0.1:8099/admins/json?poll=1", "the delegate leavers says: directory sync at gateway: nobody was removed", true)
	await("qmesh --state server pending", "clinic-a (2 of 3)", true)

	// The file lacks the 600 too, so a person must accept it.
	out, _ := try(guide("From a CSV file"))
	rig.WantText(t, accept(out), "remove  eve-phone", "Cut off 1 device")
	await("qmesh --state server status", "leavers says", false)
	rig.WantText(t, run("qmesh devices"), "ann-phone", "cat-phone", "desk-phone")
}
