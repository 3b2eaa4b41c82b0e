//go:build linux

package main

import (
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
)

// A keptBallot is what a voter has saved. It is a poll's latest of the highest turn, so no change has replaced it.
type keptBallot struct {
	booth   *booth
	cast    Cast
	ballot  []byte
	receipt *api.Receipt
	oldest  *api.Receipt // of any voter of the poll
}

func (b *booth) send(c Cast, data []byte, path string, gateway int) (isCounted bool) {
	c.Digest, c.Path, c.Sent = digestOf(data), path, now()
	if *misuse {
		b.showLiar(data)
	}
	var receipt *api.Receipt
	if path == "client" {
		receipt, c.Outcome = b.cast(&c, data)
	} else {
		receipt, c.Outcome = (&stubber{booth: b, Cast: &c, ballot: data, stub: b.stubOf(data)}).vote(gateway)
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
	again := c.again()
	b.record(func() {
		// Every refused ballot is sent again at the end, and an eighth of the others.
		b.Casts = append(b.Casts, &c)
		if kept := b.voters[c.Job]; !c.Again && c.Outcome == "receipt" && (kept == nil || kept.cast.Turn <= c.Turn) {
			b.voters[c.Job] = &keptBallot{b, c, data, receipt, receipt}
			if kept != nil {
				b.voters[c.Job].oldest = kept.oldest
			}
		}
		if !c.Again && (c.Outcome != "receipt" || c.Digest[0] < '2') {
			b.later = append(b.later, func() { b.send(again, data, "curl", int(c.Digest[1])) })
		}
	})
	if !c.Again && c.Outcome == "receipt" && c.Digest[0] == 'f' && b.isUpgraded() { // and some at once
		b.send(again, data, "curl", int(c.Digest[1]))
	}
}

func (c Cast) again() Cast {
	return Cast{Job: c.Job, Serial: c.Serial, Generation: c.Generation, Turn: c.Turn, Weight: c.Weight, Group: c.Group, Vote: c.Vote, Bad: c.Bad, Again: true}
}

const longestPause = 120_000 // docs/casting.md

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
		if answer.PauseMs > longestPause || (answer.Room && r.StatusCode != 202) {
			n.alarm("P39: %s answered %s with the status %d, room: %v, and a pause of %d ms", n.name, path[:5], r.StatusCode, answer.Room, answer.PauseMs)
		}
		return answer, ""
	case answer.Refusal != nil:
		return nil, answer.Refusal.Reason.Name()
	}
	return nil, "Unavailable"
}

// voteByCommand kills "quorumglass vote" on its way, and runs it again. Its voter has version 2 for as long as the network does.
func (b *booth) voteByCommand(c Cast, pass string, a [][]int, killAfter int64) {
	dir := must(os.MkdirTemp(b.root, "vote"))
	defer os.RemoveAll(dir)
	args := []string{"vote", pass, string(rune('a' + a[0][0])), fmt.Sprint(a[1][0], ",", a[1][1]), fmt.Sprint(a[2][0]), "--save-in", dir, "--json", "--timeout", "90s"}
	if b.job.GetRequested().GetSpec().GetRoll() != 0 {
		args = append(args, "--poll", fmt.Sprint(c.Job))
	}
	c.Path, c.Sent = "command", now()
	beganOld := !b.isUpgraded()
	first := b.presentCommand(args...)
	must(0, first.Start())
	nap(killAfter)
	first.Process.Kill()
	first.Wait()
	says, code := b.runPresent(args...)
	for code == notKnownYet && now() < c.Sent+90_000 {
		says, code = b.runPresent(args...)
	}
	if beganOld && strings.Contains(says, "nothing shows whether it is the one given now") { // version 2 kept no mark of its answers
		b.count("ballots of version 2 that were sent again with no answers")
		says, code = b.cli(slices.Delete(args, 2, 5)...)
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
