package desks

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"qmesh/e2e/rig"
	"qmesh/internal/proof/netnstest"
)

// agentManager stands in for systemctl. It runs the unit's command, with its environment, credential and capabilities.
const agentManager = `#!/bin/sh -e
echo "$@" >>/run/calls
[ "$1" = restart ] || exit 0
cat $UNITS/$2.service /etc/systemd/system/$2.service.d/*.conf >/run/unit
export CREDENTIALS_DIRECTORY=/run $(sed -n 's/^Environment=//p' /run/unit)
sed '1,/^SetCredentialEncrypted=passphrase/d' /run/unit | tr -d ' \\' | systemd-creds decrypt --name=passphrase - /run/passphrase
keep=$(sed -n 's/^CapabilityBoundingSet=/ /p' /run/unit | sed 's/ CAP_/,+/g' | tr A-Z a-z)
eval "setpriv --bounding-set=-all$keep $(sed -n 's#/usr/bin/qmesh#/run/bin/qmesh#; s/\$\$/$/g; s/^ExecStart=//p' /run/unit) >/run/agent.log 2>&1 &"
echo $! >/run/agent.pid
`

func TestAnInstalledAgentServesTheHelpdeskAndItsAdminGetsOnlyADigest(t *testing.T) {
	netnstest.Need(t, "ntfy", "setpriv", "curl", "systemd-creds", "systemd-analyze")
	t.Parallel()
	h, program := netnstest.NewHost(t, "home"), netnstest.Build(t, "qmesh/cmd/qmesh")
	here := deskPort{loopback: loopback{t, h.Dir}}
	units, err := filepath.Abs("../../packaging/deb")
	here.must(err)
	h.Write("systemctl", agentManager)
	h.Write("systemd-creds", "#!/bin/sh\necho \"$@\" >>/run/calls\nexec /usr/bin/systemd-creds \"$@\"\n")
	h.Write("hook", "http://127.0.0.1:8099/admin1\n")
	h.Write("machine-id", strings.Repeat("1", 32)+"\n")
	hostKey, err := os.MkdirTemp("/var/tmp", "qmesh") // systemd-creds keeps none in memory
	here.must(err)
	t.Cleanup(func() { here.must(os.RemoveAll(hostKey)) })
	h.Shell(`mount -t tmpfs none /var/lib; mount -t tmpfs none /etc/systemd/system; mount --bind machine-id /etc/machine-id
		mkdir /run/bin /var/lib/systemd; mount --bind ` + hostKey + ` /var/lib/systemd; install systemctl systemd-creds ` + program + ` /run/bin`)
	t.Cleanup(func() {
		logs, _ := h.Try("sh", "-c", "kill $(cat /run/agent.pid); cat /run/agent.log")
		t.Log(logs)
	})
	run := func(script string) string {
		return h.Run("PATH=/run/bin:"+os.Getenv("PATH"), "QMESH_STATE=", "UNITS="+units, "GOMAXPROCS=2", "sh", "-ec", script)
	}
	h.Start("ntfy", "serve", "--listen-http", "127.0.0.1:8099")
	run(`echo open-sesame | qmesh keygen home/admin1.key --name admin1; chown -R 61005 home
		qmesh keygen helpdesk.key --name helpdesk --no-passphrase
		qmesh init --admin home/admin1.key.pub --name gateway --network clinic-a --endpoint 127.0.0.1:41820`)
	h.Start("QMESH_STATE=", program, "up", "--userspace", "--notify", "hook", "--notify-every", "1s")
	here.wait("the daemon runs", func() bool { return strings.Contains(run("qmesh status --json"), `"running":true`) })
	run(`echo open-sesame | qmesh delegate add helpdesk.key.pub --tag phone --network clinic-a --uses 9 --expires 1d --key home/admin1.key --yes
		! echo guess | qmesh agent --install --delegates --key home/admin1.key --yes && [ ! -e /run/calls ] || exit
		echo open-sesame | qmesh agent --install --delegates --key home/admin1.key --yes
		cp /run/unit /run/qmesh-agent.service; systemd-analyze verify --man=no /run/qmesh-agent.service`)
	rig.WantText(t, run("cat /run/calls"), "enable qmesh-agent", "encrypt --tpm2-pcrs= ") // there is no TPM here to bind it
	if strings.Contains(run("cat /run/unit"), "open-sesame") {
		t.Error("the unit shows the passphrase")
	}

	here.wait("the delegation is accepted", func() bool { return strings.Contains(run("qmesh delegate list"), "helpdesk") })
	run("qmesh phone add phone --via gateway --tag phone --key helpdesk.key --yes")
	var posts string
	here.wait("the admin gets a digest", func() bool {
		posts = run("curl -s http://127.0.0.1:8099/admin1/json?poll=1")
		return strings.Contains(posts, "helpdesk added 1")
	})
	if rig.WantText(t, posts, "has used 1 of 9"); strings.Contains(posts, "add phone") || strings.Contains(posts, `"priority":5`) {
		t.Errorf("the admin was alerted: %s", posts)
	}
	if records := run("find home /var/lib /etc/systemd/system -name '*.votes' -printf '%U %p'"); records != "61005 home/admin1.key.votes" {
		t.Errorf("the seat's vote records are %q", records)
	}
}
