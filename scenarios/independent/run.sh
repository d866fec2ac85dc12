#!/bin/bash
# Runs the scenarios in this folder, five at a time, and judges each record twice:
# by the lab's checker and by audit.py. Then falsify.py spoils some records, to show
# that the audit can fail. Needs python3, and root for the disk faults.
#
#   run.sh [NAME...]
#
# With no name it also runs the independent tests in e2e/, and the stories on TUN.
# OUT=DIR holds the records and the daemons' disks. JOBS=N runs N at once. SEED=N
# replaces every scenario's seed. Those in slow/ run only by name, as slow/NAME.
set -u
here=$(cd "$(dirname "$0")" && pwd)
out=${OUT:-$(mktemp -d)}
mkdir -p "$out" && go build -C "$here/../.." -o "$out/qmesh-lab" ./cmd/qmesh-lab || exit 2
named=$#
[ $# -gt 0 ] || set -- $(cd "$here" && basename -s .yaml -- *.yaml)
out=$(cd "$out" && pwd) && cd "$out" || exit 2 # scenarios carry files through here

one() {
	local run=$out/${1##*/} lab=pass audit=pass
	GOMAXPROCS=2 timeout 900 "$out/qmesh-lab" run "$here/$1.yaml" ${SEED:+--seed "$SEED"} --out "$run" >"$run.lab" 2>&1 ||
		lab="FAIL($(awk '$1 == "FAIL" {print $2}' "$run.lab" | paste -sd,))"
	grep -q '^not run' "$run.lab" && lab="$lab,INCOMPLETE"
	python3 "$here/audit.py" "$run/record.jsonl.gz" >"$run.audit" 2>&1 ||
		audit="FAIL($(awk '$1 == "FAIL" {print $2}' "$run.audit" | paste -sd,))"
	printf '%-15s lab %-22s audit %-22s load %s\n' "$1" "$lab" "$audit" "$(cut -d' ' -f1 /proc/loadavg)"
	[ "$lab $audit" = "pass pass" ]
}
export -f one
export here out PYTHONDONTWRITEBYTECODE=1

echo "$(git -C "$here" describe --always --dirty), records in $out"
printf '%s\n' "$@" | xargs -P "${JOBS:-5}" -n 1 bash -c 'one "$0"'
status=$?
python3 "$here/falsify.py" "$out" || status=1
[ "$named" -gt 0 ] || go test -C "$here/../.." -count 1 ./e2e/admins ./e2e/storage -run 'TestAdminsRaceWhileTheirDesksFail|TestADaemonRestartsPastACommand|TestAnAuditIsWhole' || status=1
[ "$named" -gt 0 ] || go test -C "$here/../.." -count 1 -timeout 1h -v ./e2e/independent -parallel $(($(nproc) / 2 + 1)) -fleet -out "$out" || status=1
exit $status
