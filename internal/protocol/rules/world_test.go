package rules_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// The rules verify no signature or proof, so these tests need none. Keys are
// padded names, and a sum is a noiseless encryption that shares of zero open.

var epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

const options = 3

func keyOf(name string) []byte { return append([]byte(name), make([]byte, 32-len(name))...) }
func nameOf(key []byte) string { return strings.TrimRight(string(key), "\x00") }

func hashOf(parts ...any) []byte {
	sum := sha256.Sum256(fmt.Appendln(nil, parts...))
	return sum[:]
}

func newGenesis(profile bfv.Profile, operators int) *genesis.Genesis {
	g := genesis.New("test", profile.String())
	g.Edition, g.MinStake, g.DrawWindowMs = rules.SecondEdition, 5, 30_000
	g.Replicas, g.Signers = make([]genesis.Replica, 3), 2
	g.Accounts = []genesis.Account{{Key: keyOf("alice"), Balance: 1000}, {Key: keyOf("bob"), Balance: 50}}
	for i := range operators {
		g.Accounts = append(g.Accounts, genesis.Account{Key: keyOf(fmt.Sprint("op", i+1)), Balance: 100})
	}
	return g
}

// commands makes the commands of a test.
type commands struct {
	profile bfv.Profile
	now     time.Time
	writes  int
}

func (c *commands) write(signer []byte, w *api.Write) *rulespb.Command {
	c.writes++
	w.ExpiresMs = c.now.Add(time.Minute).UnixMilli()
	w.Nonce = hashOf("nonce", c.writes)[:16]
	return &rulespb.Command{Kind: &rulespb.Command_Write{Write: &rulespb.Write{Id: hashOf("write", c.writes), Signer: signer, Write: w}}}
}

func (c *commands) transfer(from, to string, amount uint64) *rulespb.Command {
	return c.write(keyOf(from), &api.Write{Action: &api.Write_Transfer{Transfer: &api.Transfer{To: keyOf(to), Amount: amount}}})
}

// epochKey takes epoch 0 to mean no key.
func epochKey(operator string, epoch uint64) *api.EpochKey {
	if epoch == 0 {
		return nil
	}
	return &api.EpochKey{Epoch: epoch, Digest: hashOf("digest", operator, epoch), Hash: hashOf("key", operator, epoch)}
}

func (c *commands) register(operator string, stake, epoch uint64) *rulespb.Command {
	register := &api.Register{Stake: stake, Key: epochKey(operator, epoch)}
	return c.write(keyOf(operator), &api.Write{Action: &api.Write_Register{Register: register}})
}

func (c *commands) rotate(operator string, epoch uint64) *rulespb.Command {
	return c.write(keyOf(operator), &api.Write{Action: &api.Write_Rotate{Rotate: &api.Rotate{Key: epochKey(operator, epoch)}}})
}

func (c *commands) leave(operator string) *rulespb.Command {
	return c.write(keyOf(operator), &api.Write{Action: &api.Write_Leave{Leave: &api.Leave{}}})
}

func (c *commands) heartbeat(operator string) *rulespb.Command {
	command := c.write(keyOf(operator), &api.Write{Action: &api.Write_Heartbeat{Heartbeat: &api.Heartbeat{LatestEdition: rules.LatestEdition}}})
	command.GetWrite().Write.ExpiresMs = c.now.Add(10 * time.Second).UnixMilli()
	return command
}

// silence has a replica for each list say that it has not heard those operators until then.
func silence(until time.Time, lists ...[]string) *rulespb.Command {
	away := new(rulespb.Away)
	for _, names := range lists {
		silence := &rulespb.Silence{UntilMs: until.UnixMilli()}
		for _, name := range names {
			silence.Operators = append(silence.Operators, keyOf(name))
		}
		away.Silences = append(away.Silences, silence)
	}
	return &rulespb.Command{Kind: &rulespb.Command_Away{Away: away}}
}

func (c *commands) away(names ...string) *rulespb.Command { return silence(c.now, names, names) }

// spec is 2 of 3, closes in a minute, and has windows of ten seconds.
func (c *commands) spec() *api.JobSpec {
	return &api.JobSpec{
		Title:     "Lunch",
		Questions: []*api.Question{{Text: "What?", Options: []string{"soup", "pie", "salad"}, Min: 1, Max: 1}},
		Committee: 3, Threshold: 2,
		Registrar: keyOf("registrar"),
		MaxVoters: 20, MaxWeight: 20, MinBallots: 2,
		ClosesMs:       c.now.Add(time.Minute).UnixMilli(),
		KeygenWindowMs: 10_000, DecryptWindowMs: 10_000,
		Fee: 100,
	}
}

func (c *commands) request(requester string, spec *api.JobSpec) *rulespb.Command {
	return c.write(keyOf(requester), &api.Write{Action: &api.Write_Request{Request: spec}})
}

func (c *commands) cancel(signer string, id uint64) *rulespb.Command {
	return c.write(keyOf(signer), &api.Write{Action: &api.Write_Cancel{Cancel: &api.Cancel{Job: id}}})
}

func draw(ids ...uint64) *rulespb.Command {
	d := new(rulespb.Draw)
	for _, id := range ids {
		d.Entries = append(d.Entries, &rulespb.Draw_Entry{Job: id, Beacon: &api.Beacon{Signature: hashOf("beacon", id)}})
	}
	return &rulespb.Command{Kind: &rulespb.Command_Draw{Draw: d}}
}

// deal, like anchor and share, makes the same message each time unless the version differs.
func (c *commands) deal(signer []byte, id uint64, version int) *rulespb.Command {
	deal := &api.Deal{Job: id, Hash: hashOf("dealing", signer, id, version)}
	command := c.write(signer, &api.Write{Action: &api.Write_Deal{Deal: deal}})
	part := make([]field.Element, c.profile.Degree())
	part[deal.Hash[0]] = 1
	command.GetWrite().KeyPart = field.AppendPacked(nil, part)
	return command
}

func anchorHash(signer []byte, id uint64, version int) []byte {
	return hashOf("anchor", signer, id, version)
}

func (c *commands) anchor(signer []byte, id uint64, version int) *rulespb.Command {
	set := &api.SetAnchor{Job: id, Hash: anchorHash(signer, id, version)}
	return c.write(signer, &api.Write{Action: &api.Write_SetAnchor{SetAnchor: set}})
}

func restingOn(anchor []byte, share *rulespb.Command) *rulespb.Command {
	share.GetWrite().Write.GetGiveShare().AnchorHash = anchor
	return share
}

func (c *commands) share(signer []byte, id uint64, version int) *rulespb.Command {
	value := field.AppendPacked(nil, make([]field.Element, options))
	give := &api.GiveShare{Job: id, Value: value, ProofHash: hashOf("proof", signer, id, version)}
	return c.write(signer, &api.Write{Action: &api.Write_GiveShare{GiveShare: give}})
}

func (c *commands) publish(signer string, id uint64, counts []uint64) *rulespb.Command {
	return c.write(keyOf(signer), &api.Write{Action: &api.Write_Publish{Publish: &api.Publish{Job: id, Counts: counts}}})
}

// batch has each voter pick the option of their serial modulo three, and weigh 1 unless told.
func (c *commands) batch(id uint64, spec *api.JobSpec, serials, weights, signers []uint64) *rulespb.Command {
	params, err := records.Params(c.profile, spec)
	if err != nil {
		panic(err)
	}
	certificate := &api.Certificate{PiecesRoot: hashOf("pieces")}
	sum := make([]field.Element, c.profile.Degree()+options)
	for i, serial := range serials {
		entry := &api.Certificate_Entry{Serial: uint32(serial), Weight: 1, BallotDigest: hashOf("ballot", id, serial)}
		if i < len(weights) {
			entry.Weight = weights[i]
		}
		own := bfv.CiphertextDigest(c.ciphertext(params, serial, entry.Weight))
		entry.CiphertextDigest = own[:]
		certificate.Entries = append(certificate.Entries, entry)
		counter := &sum[c.profile.Degree()+int(serial%options)]
		*counter = (*counter + entry.Weight*(field.Q/(params.MaxWeight+1))) % field.Q
	}
	for _, member := range signers {
		certificate.Signatures = append(certificate.Signatures, &api.Certificate_Signature{Member: uint32(member)})
	}
	encoded := field.AppendPacked(nil, sum)
	digest := bfv.CiphertextDigest(encoded)
	certificate.SumDigest = digest[:]
	return &rulespb.Command{Kind: &rulespb.Command_Batch{Batch: &rulespb.Batch{Job: id, Certificate: certificate, Sum: encoded}}}
}

// ciphertext is that of one ballot in a batch.
func (c *commands) ciphertext(params *bfv.Params, serial, weight uint64) []byte {
	elements := make([]field.Element, c.profile.Degree()+options)
	elements[c.profile.Degree()+int(serial%options)] = weight * (field.Q / (params.MaxWeight + 1)) % field.Q
	return field.AppendPacked(nil, elements)
}

// attaching adds to a batch the ciphertexts of some serials, each of weight 1.
func (c *commands) attaching(command *rulespb.Command, spec *api.JobSpec, serials []uint64) *rulespb.Command {
	params, _ := records.Params(c.profile, spec)
	for _, serial := range serials {
		command.GetBatch().Clashing = append(command.GetBatch().Clashing, c.ciphertext(params, serial, 1))
	}
	return command
}

func (c *commands) revoke(signer string, id uint64, serials []uint64) *rulespb.Command {
	revoke := &api.Revoke{Job: id}
	for _, serial := range serials {
		revoke.Serials = append(revoke.Serials, uint32(serial))
	}
	return c.write(keyOf(signer), &api.Write{Action: &api.Write_Revoke{Revoke: revoke}})
}

func (c *commands) countLine(gateway string, id, ballots uint64) *rulespb.Command {
	return c.write(keyOf(gateway), &api.Write{Action: &api.Write_CountLine{CountLine: &api.CountLine{Job: id, Ballots: uint32(ballots)}}})
}

// withGateways gives a request gateways named gw1, gw2 and so on.
func withGateways(spec *api.JobSpec, count uint64) *api.JobSpec {
	for i := range count {
		name := fmt.Sprint("gw", i+1)
		spec.Gateways = append(spec.Gateways, &api.Gateway{Key: keyOf(name), Url: "https://" + name, Address: name + ":1"})
	}
	return spec
}

// seal takes a word for each gateway: released; alone, which is released with no member in reach; lapsed, after two seconds of
// silence; absent, after an hour of it; or anything else for a hold that stands.
func (c *commands) seal(id uint64, words []string) *rulespb.Command {
	named := &rulespb.Seal_Job{Job: id}
	for _, word := range words {
		hold := new(api.Hold)
		if word == "released" {
			hold.Release = new(api.Release)
		}
		if word == "alone" {
			hold.Release = &api.Release{Unreached: 1<<32 - 1}
		}
		if silence, ok := map[string]time.Duration{"lapsed": 2 * time.Second, "absent": time.Hour}[word]; ok {
			hold.Lapses = []*api.Lapse{{Replica: 1, FromMs: c.now.Add(-silence).UnixMilli(), UntilMs: c.now.UnixMilli()}}
		}
		named.Holds = append(named.Holds, hold)
	}
	return &rulespb.Command{Kind: &rulespb.Command_Seal{Seal: &rulespb.Seal{Jobs: []*rulespb.Seal_Job{named}}}}
}

// failer is what the harness needs of both testing.T and rapid.T.
type failer interface {
	Helper()
	Fatalf(format string, args ...any)
}

// A world drives the rules as a ledger does, and after every entry checks all
// that must always hold. It runs three replicas: one that never stops, one that
// is restored from its disk before every entry, and one that stores its changes
// only now and then.
type world struct {
	commands
	t       failer
	genesis *genesis.Genesis

	state, lazy                *rules.State
	disk, reloadDisk, lazyDisk *disk
	revision                   uint64
	log                        []*api.Event
	applied                    []applied
	watch                      watcher
	// shardsAreSilent leaves out the empty calls of edition 5.
	shardsAreSilent bool
}

type applied struct {
	entry  rules.Entry
	result rules.Result
}

func newWorld(t failer, g *genesis.Genesis) *world {
	w := &world{commands: commands{profile: bfv.Toy, now: epoch}, t: t, genesis: g}
	w.disk, w.reloadDisk, w.lazyDisk = newDisk(t), newDisk(t), newDisk(t)
	w.state, w.lazy = w.disk.restore(g), w.lazyDisk.restore(g)
	w.recordOnceDone()
	w.apply(nil, 0)
	return w
}

// apply puts one entry through every replica.
func (w *world) apply(command *rulespb.Command, outage time.Duration) rules.Result {
	w.t.Helper()
	w.callShards(w.now.Add(-outage))
	return w.applyAlone(command, outage)
}

func (w *world) applyAlone(command *rulespb.Command, outage time.Duration) rules.Result {
	w.t.Helper()
	w.revision++
	entry := rules.Entry{Revision: w.revision, Time: w.now, Outage: outage, Command: command, LogRoot: hashOf("log", len(w.log))}
	entry.Former, entry.Paid = w.disk.operator(rules.FormerOf(command)), w.disk.payment(rules.PaymentOf(command))
	w.watch.lend(command)
	deadlineDue := len(w.state.OpenJobs()) > 0 && !w.state.NextDeadline().After(w.now)
	checked, checkErr := w.state.Check(command, rules.Stored{Former: entry.Former, Paid: entry.Paid}, w.now)

	result := w.disk.index(w.state.Apply(entry))
	changes := w.state.TakeChanges()
	w.disk.store(changes)
	if result.FirstLeaf != uint64(len(w.log)) {
		w.t.Fatalf("the first leaf is %d in a log of %d", result.FirstLeaf, len(w.log))
	}
	w.log = append(w.log, result.Events...)
	w.applied = append(w.applied, applied{entry, result})

	if command != nil && !deadlineDue {
		if checked != nil || checkErr != nil {
			w.same("Check and Apply", rules.Result{Outcome: checked, Err: checkErr}, result)
		}
		if result.Err != nil && len(result.Events)+len(changes.Accounts)+len(changes.Operators)+len(changes.Jobs)+len(changes.Keep) > 0 {
			w.t.Fatalf("a command refused as %v changed something", result.Err)
		}
	}

	reloaded := w.reloadDisk.restore(w.genesis)
	w.same("a restored replica", w.reloadDisk.index(reloaded.Apply(entry)), result)
	w.reloadDisk.store(reloaded.TakeChanges())
	w.disk.mustEqual(w.reloadDisk, "a restored replica")
	if reloaded.Stats() != w.state.Stats() || !reloaded.NextDeadline().Equal(w.state.NextDeadline()) {
		w.t.Fatalf("a restored replica has %+v, not %+v", reloaded.Stats(), w.state.Stats())
	}

	entry.Former, entry.Paid = w.lazyDisk.operator(rules.FormerOf(command)), w.lazyDisk.payment(rules.PaymentOf(command))
	w.same("a lazy replica", w.lazyDisk.index(w.lazy.Apply(entry)), result)
	if w.revision%7 == 0 {
		w.lazyDisk.store(w.lazy.TakeChanges())
		w.disk.mustEqual(w.lazyDisk, "a lazy replica")
	}
	w.checkInvariants(changes)
	return result
}

func (w *world) same(who string, got, want rules.Result) {
	w.t.Helper()
	encode := func(r rules.Result) []byte {
		data := fmt.Appendf(nil, "%v %v %x", r.Err, r.Outcome == nil, marshal(r.Outcome))
		for _, event := range r.Events {
			data = fmt.Appendf(data, " %x", marshal(event))
		}
		return data
	}
	if !bytes.Equal(encode(got), encode(want)) {
		w.t.Fatalf("%s differ:\n%+v\n%+v", who, got, want)
	}
}

// submit applies a command and then, as a ledger does, relays it to the boxes or looks on disk for a better answer.
func (w *world) submit(command *rulespb.Command, outage time.Duration) rules.Result {
	w.t.Helper()
	result := w.apply(command, outage)
	if isUncarried(command, result) {
		return w.relay(command, result)
	}
	if batch := command.GetBatch(); batch != nil && result.Err != nil {
		for _, event := range w.log {
			if event.Job == batch.Job && event.GetBatch() != nil && sameBatch(event.GetBatch().Certificate, batch.Certificate) {
				result.Outcome, result.Err = &api.Outcome{Job: batch.Job}, nil
			}
		}
	} else if archived, ok := errors.AsType[*rules.ArchivedError](result.Err); ok && command.GetWrite() != nil {
		result.Outcome, result.Err = archived.Answer(w.disk.job(archived.Job), command.GetWrite(), w.allRevoked(command.GetWrite().Write.GetRevoke()))
	}
	return result
}

func (w *world) allRevoked(revoke *api.Revoke) bool {
	left := slices.Clone(revoke.GetSerials())
	for _, event := range w.log {
		if event.Job == revoke.GetJob() {
			left = slices.DeleteFunc(left, func(serial uint32) bool { return slices.Contains(event.GetRevoked().GetSerials(), serial) })
		}
	}
	return len(left) == 0 && len(revoke.GetSerials()) > 0
}

func (w *world) must(command *rulespb.Command) *api.Outcome {
	w.t.Helper()
	result := w.submit(command, 0)
	if result.Err != nil {
		w.t.Fatalf("refused: %v", result.Err)
	}
	return result.Outcome
}

// member returns the key of a job's member, or a stranger's if there is none.
func (w *world) member(id, number uint64) []byte {
	committee := w.disk.job(id).GetDrawn().GetCommittee()
	if number < 1 || number > uint64(len(committee)) {
		return keyOf("stranger")
	}
	return committee[number-1].Operator
}

// specOf makes do with the default for a job that does not exist.
func (w *world) specOf(id uint64) *api.JobSpec {
	if spec := w.disk.job(id).Spec(); spec != nil {
		return spec
	}
	return w.spec()
}

// votes adds up, from the log alone, the ballots that a job acknowledged.
func (w *world) votes(id uint64) []uint64 {
	counts := make([]uint64, options)
	for _, event := range w.log {
		if event.Job == id {
			for _, entry := range records.Counted(event.GetBatch()) {
				counts[entry.Serial%options] += entry.Weight
			}
		}
	}
	for option, weight := range countRows(w.disk.taken(id)) {
		counts[option] += weight
	}
	return counts
}

// sameBatch reports whether two certificates are for one batch, whoever signed them.
func sameBatch(a, b *api.Certificate) bool {
	sameEntry := func(x, y *api.Certificate_Entry) bool {
		return x.GetSerial() == y.GetSerial() && x.GetWeight() == y.GetWeight() && bytes.Equal(x.GetBallotDigest(), y.GetBallotDigest())
	}
	return bytes.Equal(a.GetSumDigest(), b.GetSumDigest()) && slices.EqualFunc(a.GetEntries(), b.GetEntries(), sameEntry)
}
