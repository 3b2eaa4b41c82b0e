//go:build linux

package main

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
)

func (b *booth) send(c Cast, data []byte, path string, gateway int) (isCounted bool) {
	c.Digest, c.Path, c.Sent = digestOf(data), path, now()
	b.record(func() { b.pollOf[c.Digest] = c.Job })
	var receipt *api.Receipt
	if path == "client" {
		receipt, c.Outcome = b.cast(&c, data)
	} else if b.boxed() {
		receipt, c.Outcome = (&stubber{booth: b, Cast: &c, ballot: data, stub: b.stubOf(data)}).vote(gateway)
	} else {
		receipt, c.Outcome = b.curl(&c, data, gateway)
	}
	b.note(c, data, receipt)
	return c.Outcome == ""
}

func (b *booth) note(c Cast, data []byte, receipt *api.Receipt) {
	c.Done = now()
	if c.Outcome == "" && len(receipt.GetProof().GetLeaves()) == 0 {
		c.Outcome = "a receipt with no proof"
	}
	if c.Outcome == "" {
		leaf := receipt.Proof.Leaves[0]
		c.Outcome, c.Index, c.Leaf = "receipt", int64(leaf.Index), leafHash(leaf.Data)
		if hex.EncodeToString(receipt.BallotDigest) != c.Digest {
			c.Outcome = "another ballot's receipt"
		}
		var counted int64
		b.record(func() {
			b.Heads[receipt.Proof.Checkpoint], b.lastReceipt, b.lastBallot = true, &c, data
			if key := fmt.Sprint("counted/", c.Job, "/", c.Serial); b.highest[key] == 0 {
				b.highest[key]++
				b.highest[fmt.Sprint("counted/", c.Job)]++
			}
			counted = b.highest[fmt.Sprint("counted/", c.Job)]
		})
		b.saw(Read{fmt.Sprint("ballots/", c.Job), "a receipt", c.Sent, now(), counted, true})
		b.saw(Read{fmt.Sprint("receipt/", c.Job, "/", c.Serial), "a receipt", c.Sent, c.Done, 1, true})
		b.saw(Read{"log", "a receipt", c.Sent, c.Done, c.Index + 1, true})
	}
	again := Cast{Job: c.Job, Serial: c.Serial, Generation: c.Generation, Turn: c.Turn, Weight: c.Weight, Group: c.Group, Vote: c.Vote, Bad: c.Bad, Again: true}
	b.record(func() {
		// Every refused ballot is sent again at the end, and an eighth of the others.
		b.Casts = append(b.Casts, &c)
		if !c.Again && (c.Outcome != "receipt" || c.Digest[0] < '2') {
			b.later = append(b.later, func() { b.send(again, data, "curl", int(c.Digest[1])) })
		}
	})
	if !c.Again && c.Outcome == "receipt" && c.Digest[0] == 'f' { // and some at once
		b.send(again, data, "curl", int(c.Digest[1]))
	}
}

// postBallot returns a gateway's last word, or the reason for having none. It calls held at the status 202.
func (n *node) postBallot(path string, data []byte, held func(ticket string)) (*api.CastResponse, string) {
	ctx, cancel := context.WithTimeout(context.Background(), 15*time.Second)
	defer cancel()
	r, err := post(ctx, n.url()+path, "", data)
	if err != nil {
		return nil, "Unavailable"
	}
	defer r.Body.Close()
	if r.StatusCode == 202 {
		held(r.Header.Get("Quorumglass-Ticket"))
	}
	answer := new(api.CastResponse)
	switch body, err := io.ReadAll(r.Body); {
	case err != nil:
		return nil, "Unavailable"
	case r.StatusCode >= 300:
		return nil, n.reason("/cast", r.StatusCode, body)
	case proto.Unmarshal(body, answer) == nil && (answer.Receipt != nil || answer.Room || answer.PauseMs > 0):
		return answer, ""
	case answer.Refusal != nil:
		return nil, answer.Refusal.Reason.Name()
	}
	return nil, "Unavailable"
}

// curl casts as docs/casting.md says, at one gateway at a time, and believes the first lasting answer.
func (w *world) curl(c *Cast, data []byte, at int) (*api.Receipt, string) {
	for until := now() + 90_000; ; at++ {
		g := w.gateways[at%len(w.gateways)]
		if *misuse && g.name == w.Liar { // its line is released behind its back
			continue
		}
		c.First = cmp.Or(c.First, g.name)
		answer, reason := g.postBallot("/cast", data, func(string) { c.InLine = append(c.InLine, Word{g.name, "", now()}) })
		if !passing(reason) && reason != "" {
			c.Refusals = append(c.Refusals, Word{g.name, reason, now()})
		}
		if !passing(reason) || now() > until {
			return answer.GetReceipt(), reason
		}
		nap(50)
	}
}

// voteByCommand kills "quorumglass vote" on its way, and runs it again.
func (b *booth) voteByCommand(c Cast, pass string, a [][]int, killAfter int64) {
	dir := must(os.MkdirTemp(b.root, "vote"))
	defer os.RemoveAll(dir)
	args := []string{"vote", pass, string(rune('a' + a[0][0])), fmt.Sprint(a[1][0], ",", a[1][1]), fmt.Sprint(a[2][0]), "--save-in", dir, "--json", "--timeout", "90s"}
	c.Path, c.Sent = "command", now()
	command := b.command
	if *from != "" && killAfter%2 == 0 { // clients are upgraded last
		command = b.oldCommand
		b.count("votes with the older build")
	}
	first := command(args...)
	must(0, first.Start())
	nap(killAfter)
	first.Process.Kill()
	first.Wait()
	says, code := output(command(args...))
	for code == notKnownYet && now() < c.Sent+90_000 {
		says, code = output(command(args...))
	}
	ballots, receipts := must(filepath.Glob(dir+"/*.ballot")), must(filepath.Glob(dir+"/*.receipt.json"))
	var receipt api.Receipt
	if code == 0 && len(receipts) == 1 {
		must(0, api.FromJSON(must(os.ReadFile(receipts[0])), &receipt))
	} else {
		c.Outcome = fmt.Sprintf("exit %d: %.200s", code, says)
		for _, reason := range []string{"TooLate", "NotCounted", "OverWeight", "AlreadyVoted", "Revoked"} {
			if strings.Contains(says, reason) {
				c.Outcome = reason
			}
		}
	}
	if len(ballots) == 1 {
		data := must(os.ReadFile(ballots[0]))
		c.Digest = digestOf(data)
		b.note(c, data, &receipt)
	} else if c.Outcome != "TooLate" && code != 5 { // the poll may have closed or failed meanwhile
		b.alarm("P43: vote, killed and run again, left %d ballots: %s", len(ballots), c.Outcome)
	}
}
