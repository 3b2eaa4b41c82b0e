#!/usr/bin/env bash
# Times one poll with Quorumglass's cryptography, stock Lattigo and Belenios,
# one after another on one core, and prints a table. See docs/comparison.md.
#
# usage: internal/lab/compare/run.sh [BALLOTS]
set -euo pipefail
export LC_ALL=C
cd "$(dirname "$0")"

ballots=${1:-100}
if ! command -v belenios-tool >/dev/null; then
	echo "belenios-tool is missing; on Debian: apt-get install belenios-tool" >&2
	exit 1
fi

# Both sources become lines of "SYSTEM STEP VALUE".
go_figures() {
	go test -run '^$' -bench Poll -cpu 1 -benchtime 2s . -ballots "$ballots" | awk '
		/^BenchmarkPoll\// { split($1, name, "/"); print name[2], name[3], $3 / 1e6; print name[2], "bytes", $5 }
		/^(FAIL|panic|---)/ { print > "/dev/stderr" }'
}
figures=$(go_figures && ./belenios.sh "$ballots" | sed 's/^/belenios /')

lattigo=$(go list -m -f '{{.Version}}' github.com/tuneinsight/lattigo/v6)
echo "One choice of 4, 6 of 10, $ballots ballots. $(go env GOVERSION), Lattigo $lattigo, belenios-tool $(belenios-tool --version)."
echo
awk -v ballots="$ballots" '
	{ figure[$1, $2] = $3 }
	function cell(name, step) {
		if (!((name, step) in figure)) return "cannot"
		return sprintf(figure[name, step] < 100 ? "%.3g" : "%.0f", figure[name, step])
	}
	function row(title, step) {
		printf "| %s | %s | %s | %s |\n", title, cell("quorumglass", step), cell("lattigo", step), cell("belenios", step)
	}
	END {
		print "| | Quorumglass | Lattigo | Belenios |"
		print "|---|--:|--:|--:|"
		row("make a ballot, ms", "make")
		row("verify a ballot, ms", "verify")
		row("a ballot, bytes", "bytes")
		row("make the key, all parties, ms", "key")
		row("decrypt, all parties, ms", "decrypt")
		row("audit " ballots " ballots, ms", "audit")
		printf "\nWith its check of all ten trustees, belenios-tool takes %s ms to make a ballot.\n", cell("belenios", "make-and-check-trustees")
	}' <<<"$figures"
