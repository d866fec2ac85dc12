#!/usr/bin/env bash
# Plays scenarios in the lab, and prints each one's verdict and report.
#
#   scenarios/run.sh [NAME...]    such as stolen-phone or reach/nat-rebinds
#
# With no name it plays every one that fits a single machine, which takes hours on 32 idle cores. Some of
# them hold a target that is still missed, or show a known issue, and fail. JOBS=N plays N at once.
# Those in independent/ have a run.sh of their own.
set -euo pipefail
cd "$(dirname "$0")/.."

if [ $# = 0 ]; then
	for file in scenarios/{,reach/}*.yaml; do
		name=${file#scenarios/} name=${name%.yaml}
		case $name in
		co-op* | health-system* | records-server | ten-times) ;; # for many machines, or the swarm
		*) set -- "$@" "$name" ;;
		esac
	done
fi

# A scenario's progress is printed, and its record kept, only if it fails.
play() {
	local out verdict=ok
	out=$(mktemp -d)
	bin/qmesh-lab run "scenarios/$1.yaml" --out "$out/run" >"$out/report" 2>"$out/progress" || verdict=FAILED
	[ $verdict = ok ] || cat "$out/progress" >>"$out/report"
	printf '\n-- %s scenario %s, %d s\n%s\n' $verdict "$1" $SECONDS "$(cat "$out/report")"
	[ $verdict = ok ] && rm -r "$out"
}
export -f play

go build -o bin/ ./cmd/qmesh-lab
printf '%s\n' "$@" | xargs -P "${JOBS:-1}" -n 1 bash -c 'play "$0"'
