//go:build linux

package main

import (
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/quorumglass/quorumglass/api"
)

func public(key ed25519.PrivateKey) string { return hex.EncodeToString(key[32:]) }

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil)
	return key
}

// found follows docs/runbook.md, with the default windows, and the default prices but for ballots' room. Each poll has a requester of its own, who could afford it several times.
func (w *world) found(script []*plan) {
	founding := filepath.Join(w.root, "founding")
	w.genesis = filepath.Join(founding, "genesis.json")
	args := []string{"found", "alone", founding, "--allow-private", "--min-committee", "5", "--stake-delay", "2s", "--member-charge", fmt.Sprint(roomCharge), "--signers", fmt.Sprint(w.Signers)}
	for i := range *replicas {
		n := w.newNode("ledger", i+1)
		w.Replicas, args = append(w.Replicas, n.name), append(args, "--replica", n.ip+port)
	}
	args = append(args, w.newShards()...)
	for i := range *gateways {
		n := w.newNode("gateway", i+1)
		w.gateways, w.Gateways, args = append(w.gateways, n), append(w.Gateways, n.name), append(args, "--gateway", n.listing())
	}
	if w.contested {
		w.newcomer = w.newNode("gateway", *gateways+1)
	}
	for i := range *operators {
		n := w.newNode("operator", i+1)
		w.operators, w.Operators[n.key], w.Funds[n.key] = append(w.operators, n), n.name, 2000
	}
	if w.handsOver {
		w.newSuccessors()
	}
	if w.Retention > 0 {
		args = append(args, "--retention", retention.String())
	}
	if *whale {
		w.Funds[w.operators[0].key] = 1_001_000
	}
	for _, p := range script {
		w.Polls, w.Funds[p.Requester] = append(w.Polls, p.Poll), 3*p.Fee+5000
	}
	for _, funds := range []int64{1e6, 1e6, 1e6, 3000, 3000} { // the first three pay the sink, and the others each other
		key := newKey()
		w.payers, w.Funds[public(key)] = append(w.payers, key), funds
	}
	w.Sink, w.treasury = public(newKey()), w.mustCLI("key", "new", filepath.Join(w.root, "treasury.key"))
	w.registrar, w.losersKey = newKey(), newKey()
	w.Funds[public(w.registrar)], w.Funds[public(w.losersKey)] = 1e6, losersFunds
	w.Funds[w.Sink], w.Funds[w.treasury] = 1, 1e9
	w.Funds[w.mustCLI("key", "new", filepath.Join(w.root, "organiser.key"))] = 1e9
	for key, amount := range w.Funds {
		args = append(args, "--fund", fmt.Sprint(key, "=", amount))
	}
	says, err := exec.Command(w.replicas()[0].program(), args...).CombinedOutput()
	if err != nil {
		panic("found: " + string(says))
	}
	for i, n := range w.replicas() {
		for _, folder := range []string{"keys", "data", "keeper.key"} {
			must(0, os.Rename(filepath.Join(founding, fmt.Sprint("replica-", i+1), folder), n.path(folder)))
		}
		copyFolder(n.path("keys"), n.path("old-keys")) // the offline copy
		n.key = public(n.secret())
		if w.peersLie {
			n.servePeers()
		}
	}
	for _, n := range w.boxes[:*shards*len(w.Replicas)] { // the rest are successors
		must(0, os.Rename(filepath.Join(founding, n.name, "keys"), n.path("keys")))
	}
	w.published = filepath.Join(founding, "published.json")
	copyFolder(w.genesis, w.published)
	if *lyingReplica {
		w.node(w.LyingReplica).lieAsReplica()
	}
	for _, n := range w.all {
		n.configure(w.Funds[n.key] - 1000)
		n.start()
	}
	if n := ready(w.all, 60_000); n != nil {
		panic(n.name + " did not start: " + n.lastWords())
	}
	var status api.GetStatusResponse
	var genesis struct {
		Edition  int
		Replicas []struct{ Key, Keeper string }
	}
	w.persist("GetStatus", 2000, &api.GetStatusRequest{}, &status)
	must(0, json.Unmarshal(must(os.ReadFile(w.genesis)), &genesis))
	for _, r := range genesis.Replicas {
		w.ReplicaKeys = append(w.ReplicaKeys, r.Key)
		w.Keepers, w.Funds[r.Keeper] = append(w.Keepers, r.Keeper), 0
	}
	if len(w.Shards) == 0 {
		w.Shards = [][]string{w.Replicas}
	}
	w.Network, w.era, w.Edition = status.Network, status.Network, genesis.Edition
	w.founded.Store(true)
}
