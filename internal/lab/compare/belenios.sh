#!/usr/bin/env bash
# Plays the poll of poll_test.go with belenios-tool, and prints one line,
# "STEP VALUE", for each figure. Times are in milliseconds.
#
# usage: belenios.sh BALLOTS
set -euo pipefail
export LC_ALL=C BELENIOS_USE_URANDOM=1

ballots=$1
group=BELENIOS-2048 members=10 threshold=6 options=4

folder=$(mktemp -d)
trap 'rm -rf "$folder"' EXIT
cd "$folder"

# The tool chatters on both outputs. Its words are shown only if a step fails.
exec 3>&1 4>&2 >log 2>&1
set -E
trap 'tail -n 20 "$folder/log" >&4' ERR

# timed runs a command, and sets $took to the microseconds that it took.
timed() {
	local start=${EPOCHREALTIME/./}
	"$@"
	took=$((${EPOCHREALTIME/./} - start))
}

report() { printf '%s %d.%03d\n' "$1" $(($2 / 1000)) $(($2 % 1000)) >&3; }
append() { belenios-tool archive add-event --type="$1"; }
trustee_step() { belenios-tool setup generate-trustee-key-threshold --group "$group" --step "$@"; }

make_key() {
	for _ in $(seq $members); do trustee_step 1; done
	cat ./*.cert >certs
	trustee_step 2 --certs certs
	for key in *.key; do trustee_step 3 --certs certs --key "$key" --threshold $threshold; done >polynomials
	trustee_step 4 --certs certs --polynomials polynomials
	for key in *.key; do trustee_step 5 --certs certs --key "$key" <"${key%key}vinput"; done >outputs
	trustee_step 6 --certs certs --polynomials polynomials <outputs >threshold.json
	: >public_keys.jsons # no trustee outside the threshold
	belenios-tool setup make-trustees
}

# open_poll needs trustees.json.
open_poll() {
	belenios-tool setup make-election --uuid "$uuid" --group "$group" --template "$folder/template"
	belenios-tool archive init
}

# make_ballots writes one ballot a line, all against the archive that has none yet.
make_ballots() {
	local voter=0 credential vote
	while read -r _ credential; do
		vote=(0 0 0 0)
		vote[voter * voter % 7 % options]=1
		echo "$credential" >credential
		echo "[[${vote[0]},${vote[1]},${vote[2]},${vote[3]}]]" >vote
		belenios-tool election generate-ballot --privcred credential --ballot vote
		voter=$((voter + 1))
	done <"$folder/credentials" >ballots
}

decrypt() {
	local keys=(*.key)
	for ((i = members - threshold; i < members; i++)); do
		belenios-tool election decrypt-threshold --key "${keys[i]}" --decryption-key "${keys[i]%key}dkey" \
			--trustee-id $((i + 1)) | append PartialDecryption
	done
	belenios-tool election compute-result | tee result | append Result
}

check_result() {
	local want=(0 0 0 0)
	for ((voter = 0; voter < ballots; voter++)); do
		((++want[voter * voter % 7 % options]))
	done
	grep -F "[[${want[0]},${want[1]},${want[2]},${want[3]}]]" result
}

uuid=$(belenios-tool setup generate-token)
echo '{"description":"","name":"","questions":[{"question":"","answers":["a","b","c","d"],"min":1,"max":1}]}' >template
belenios-tool setup generate-credentials --uuid "$uuid" --group "$group" --count "$ballots"
mv ./*.pubcreds public_creds.json
mv ./*.privcreds credentials
cp public_creds.json credentials.public

timed make_key
report key $took
open_poll
timed belenios-tool election verify
empty=$took

timed make_ballots
report make-and-check-trustees $((took / ballots))
echo "bytes $(head -n 1 ballots | tr -d '\n' | wc -c)" >&3

# The tool cannot verify one ballot alone, so take what each adds to verifying the poll.
while read -r ballot; do append Ballot <<<"$ballot"; done <ballots
timed belenios-tool election verify
report verify $(((took - empty) / ballots))

append EndBallots </dev/null
belenios-tool election compute-encrypted-tally | append EncryptedTally
timed decrypt
report decrypt $took
check_result
timed belenios-tool election verify
report audit $took

# Before each ballot the tool checks every trustee's proofs again, which is no
# part of making a ballot. A poll with one trustee leaves nearly all of that out.
mkdir one-trustee
cd one-trustee
cp ../credentials.public public_creds.json
belenios-tool setup generate-trustee-key --group "$group"
cat ./*.pubkey >public_keys.jsons
belenios-tool setup make-trustees
open_poll
timed make_ballots
report make $((took / ballots))
