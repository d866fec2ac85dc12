package desks

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"qmesh/e2e/rig"
	"qmesh/internal/people/adminkey"
	"qmesh/internal/proof/netnstest"
)

// agentManager stands in for systemctl. It runs the unit's command, with its environment, credential and capabilities.
const agentManager = `#!/bin/sh -e
echo "$@" >>/run/calls
[ "$1" = restart ] || exit 0
if [ -e /run/agent.pid ] && kill $(cat /run/agent.pid); then while ps -o stat= -p $(cat /run/agent.pid) | grep -qv Z; do sleep 0.05; done; fi
cat $UNITS/$2.service /etc/systemd/system/$2.service.d/*.conf >/run/unit
export CREDENTIALS_DIRECTORY=/run $(sed -n 's/^Environment=//p' /run/unit)
sed '1,/^SetCredentialEncrypted=passphrase/d' /run/unit | tr -d ' \\' | systemd-creds decrypt --name=passphrase - /run/passphrase
keep=$(sed -n 's/^CapabilityBoundingSet=/ /p' /run/unit | sed 's/ CAP_/,+/g' | tr A-Z a-z)
eval "setpriv --bounding-set=-all$keep $(sed -n 's#/usr/bin/qmesh#/run/bin/qmesh#; s/\$\$/$/g; s/^ExecStart=//p' /run/unit) >/run/agent.log 2>&1 &"
echo $! >/run/agent.pid
`

// giveHostKey gives a host its own /var/lib and units, and a key for systemd-creds.
func (d deskPort) giveHostKey(h *netnstest.Host) {
	h.Write("machine-id", strings.Repeat("1", 32)+"\n")
	hostKey, err := os.MkdirTemp("/var/tmp", "qmesh") // systemd-creds keeps none in memory
	d.must(err)
	d.t.Cleanup(func() { d.must(os.RemoveAll(hostKey)) })
	h.Shell(`mount -t tmpfs -o mode=755 none /var/lib; mount -t tmpfs none /etc/systemd/system; mount --bind machine-id /etc/machine-id
		mkdir /run/bin /var/lib/systemd; mount --bind ` + hostKey + ` /var/lib/systemd`)
}

func TestAnInstalledAgentServesTheHelpdeskAndItsAdminGetsOnlyADigest(t *testing.T) {
	netnstest.Need(t, "ntfy", "setpriv", "curl", "ps", "systemd-creds", "systemd-analyze")
	t.Parallel()
	h, program := netnstest.NewHost(t, "home"), netnstest.Build(t, "qmesh/cmd/qmesh")
	here := deskPort{loopback: loopback{t, h.Dir}}
	units, err := filepath.Abs("../../packaging/deb")
	here.must(err)
	h.Write("systemctl", agentManager)
	h.Write("systemd-creds", "#!/bin/sh\necho \"$@\" >>/run/calls\nexec /usr/bin/systemd-creds \"$@\"\n")
	h.Write("hook", "http://127.0.0.1:8099/admin1\n")
	here.giveHostKey(h)
	h.Shell(`install systemctl systemd-creds ` + program + ` /run/bin`)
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
		sed -i 's/ QMESH_TAPS=false//' /etc/systemd/system/qmesh-agent.service.d/key.conf; systemctl restart qmesh-agent # as an earlier release left it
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

func TestOneCommandInstallsADeskAndAnAgentThatItCannotRead(t *testing.T) {
	netnstest.Need(t, "setpriv", "curl", "ps", "systemd-creds")
	t.Parallel()
	h, program := netnstest.NewHost(t, "home"), netnstest.Build(t, "qmesh/cmd/qmesh")
	here := deskPort{loopback: loopback{t, h.Dir}}
	units, err := filepath.Abs("../../packaging/deb")
	here.must(err)
	h.Write("as-root", agentManager)
	h.Write("as-qmesh", systemctlStandIn)
	h.Write("systemctl", "#!/bin/sh\n[ $2 = qmesh-agent ] && exec as-root \"$@\"\nexec as-qmesh \"$@\"\n")
	here.giveHostKey(h)
	h.Shell(`mount -t tmpfs none /etc/default; install as-root as-qmesh systemctl ` + program + ` /run/bin; echo QMESH_FLAGS=--userspace >/etc/default/qmesh`)
	t.Cleanup(func() {
		logs, _ := h.Try("sh", "-c", "kill $(cat /run/*.pid); cat /run/*.log")
		t.Log(logs)
	})
	run := func(script string) string {
		return h.Run("PATH=/run/bin:"+os.Getenv("PATH"), "QMESH_STATE=", "UNITS="+units, "GOMAXPROCS=2", "sh", "-ec", script)
	}
	refused := func(command string) string { return run("! " + command + " 2>&1") }
	run(`qmesh keygen admin1 --name admin1 --no-passphrase
		qmesh init --admin admin1.pub --name gateway --network clinic --endpoint 127.0.0.1:41820; systemctl restart qmesh`)
	install := strings.NewReplacer("sudo ", "", "https://approve.example.org --acme", "http://localhost:8700", "--notify https://ntfy.sh", "", "\n", "").
		Replace(rig.ManualBlocks(t, "docs/guides/approving-from-a-phone.md", "Setting a desk up")[0])
	useLink := func(link string) string {
		_, secret, _ := strings.Cut(link, "#passkey=")
		return run(`curl -s -d '{"link": "` + secret + `", "token": "a token of this browser alone"}' http://localhost:8700/api/agent/challenge`)
	}

	first := run(install + " 2>/run/said.log")
	public, err := adminkey.ReadPublic(here.copyOut(run("cat /var/lib/qmesh-agent/admin3.key.pub")))
	here.must(err)
	rig.WantText(t, useLink(first), public.Key.String())
	rig.WantText(t, run("cat /run/said.log /run/calls"), public.Key.Short(), "enable qmesh-agent", "enable qmesh-desk")
	rig.WantText(t, refused("qmesh desk admin3 --url http://localhost:8700 --install --new-browser"), "the phone is NOT shut out")
	rig.WantText(t, refused("qmesh desk admin3 --url http://localhost:8700 --new-browser"), "the phone is NOT shut out")
	second := run(install + " --new-browser 2>/run/said.log")
	rig.WantText(t, useLink(first), "not paired")
	rig.WantText(t, useLink(second), public.Key.String())

	rig.WantText(t, run("grep Uid /proc/$(cat /run/qmesh-desk.pid)/status"), "61004\t61004")
	rig.WantText(t, refused("setpriv --reuid 61004 --regid 61004 --clear-groups cat /var/lib/qmesh-agent/admin3.key"), "Permission denied")
	rig.WantText(t, refused(strings.Replace(install, "admin3", "admin4", 1)), "this machine holds the key of admin3")
	run("qmesh keygen /var/lib/qmesh/keys/admin3.key --name admin3 --no-passphrase")
	rig.WantText(t, refused("qmesh agent --desk --yes --key /var/lib/qmesh/keys/admin3.key"), "could get at the key by way of /var/lib/qmesh;")
}

// copyOut returns the path of a file with some text.
func (d deskPort) copyOut(text string) string {
	d.write("copy", text)
	return filepath.Join(d.dir, "copy")
}
