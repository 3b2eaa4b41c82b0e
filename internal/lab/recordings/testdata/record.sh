#!/usr/bin/env bash
# Makes the named recordings again, or all of them, from the commits of versions 2.0, 2.1, 3.0, 3.1 and 4.0.
# Each takes a minute. It needs Linux, git, Go, GNU tar and zstd. Run the package's tests afterwards.
set -euo pipefail
cd "$(dirname "$0")"
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

unpack() {
	local tree=$work/$1 commit=$2
	mkdir -p "$tree/internal/lab/recordings"
	git -C "$(git rev-parse --show-toplevel)" archive "$commit" | tar -x -C "$tree"
	cp -r ../manifest.go recorder recorder3 "$tree/internal/lab/recordings"
}
unpack 2.0 0762436
unpack 2.1 9bda0fe7
unpack 3.0 00e7411c
unpack 3.1 71e4a018
unpack 4.0 9eb29e66

record2() {
	for version in 2.0 2.1; do
		CGO_ENABLED=0 go build -C "$work/$version" -trimpath -o bin/ ./cmd/quorumglass ./internal/lab/recordings/recorder
	done
	bin=$work/${name%%-*}/bin
	flags=(--dir "$work/$name" --binary "$bin/quorumglass")
	[[ $name != 2.1-edition1-* ]] || flags+=(--founder "$work/2.0/bin/quorumglass")
	[[ $name != *-killed ]] || flags+=(--kill)
	[[ $name != *-wide ]] || flags+=(--wide)
	HOME=$work "$bin/recorder" "${flags[@]}"
}

record30() {
	TMPDIR=$work go test -C "$work/3.0" -trimpath ./internal/lab/recordings/recorder3 -dir "$work/$name"
}

record31() {
	local tree=$work/3.1 test=TestWithHome
	[[ $name != *-wide ]] || test=TestWide
	cp -r ../home "$tree/internal/lab/recordings"
	for file in recorder31/*; do cp "$file" "$tree/internal/lab/recordings/recorder3/v31_${file##*/}"; done
	printf 'package cli\n\nvar RenderResult = renderResult\n' >"$tree/internal/cli/recorder.go"
	TMPDIR=$work go test -C "$tree" -trimpath ./internal/lab/recordings/recorder3 -run "^$test\$" -dir "$work/$name"
}

record40() {
	local tree=$work/4.0
	local recorder=$tree/internal/lab/recordings/recorder3
	for file in recorder31/* recorder40/*; do cp "$file" "$recorder/${file//\//_}"; done
	sed -i -E -f moved-in-4.0.sed "$recorder"/*.go
	sed -i '\#/internal/net/client"#d' "$recorder/recorder31_record_test.go" # which has no use for it now
	printf 'package pollcmd\n\nvar RenderResult, RenderElection = renderResult, renderElection\n' >"$tree/internal/cli/pollcmd/recorder.go"
	TMPDIR=$work go test -C "$tree" -trimpath ./internal/lab/recordings/recorder3 -run '^TestWithElections$' -dir "$work/$name"
}

[ $# -gt 0 ] || set -- 2.0-edition1-stopped 2.1-edition1-killed 2.1-edition2-{stopped,killed} 2.1-wide 3.0-edition3-killed 3.1-edition4-killed 3.1-wide 4.0-edition5-killed
for name; do
	case $name in
	2.*) record2 ;;
	3.0-*) record30 ;;
	3.1-*) record31 ;;
	4.0-*) record40 ;;
	esac
	# The long window finds what the replicas have in common.
	tar -c -C "$work/$name" --sort=name --owner=0 --group=0 --numeric-owner . | zstd -19 --long=26 --force -o "$name.tar.zst"
done
