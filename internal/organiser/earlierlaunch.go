package organiser

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"strings"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// findLaunchOfVersion2 looks for a draft's poll under the registrar that version 2 gave it, which differs if groups are
// now spelt otherwise. If there is one, the proposal takes its registrar and its voters.
func (d *Desk) findLaunchOfVersion2(ctx context.Context, c *client.Client, p *Poll, account ed25519.PrivateKey, proposed *proposal) (uint64, error) {
	written := *p
	written.Reading.GroupsAsWritten, written.Reading.Regroup = true, nil
	in, err := readRoll(d.db.Tables, &written)
	if err != nil || in == nil {
		return 0, err
	}
	first := map[string]string{} // version 2 joined only capitals, in the first spelling
	for i, v := range in.roll {
		key := strings.ToLower(v.Group)
		first[key] = cmp.Or(first[key], v.Group)
		in.roll[i].Group = first[key]
		if name, moved := p.Reading.Regroup[first[key]]; moved && p.Reading.Layout.Group > 0 {
			in.roll[i].Group = name
		}
	}
	return d.findLaunchFor(ctx, c, p, account, proposed, in.roll)
}

func (d *Desk) findLaunchFor(ctx context.Context, c *client.Client, p *Poll, account ed25519.PrivateKey, proposed *proposal, voters roll.Roll) (uint64, error) {
	registrar := deriveRegistrar(account, p.ID, voters)
	if registrar.Equal(proposed.registrar) {
		return 0, nil
	}
	number, err := d.findEarlierLaunch(ctx, c, p, account, registrar)
	if number != 0 {
		proposed.registrar, proposed.voters = registrar, voters
	}
	return number, err
}

// findLaunchOfVersion3 is [Desk.findLaunchOfVersion2] for a draft whose merges version 3.0 made in every column.
func (d *Desk) findLaunchOfVersion3(ctx context.Context, c *client.Client, p *Poll, account ed25519.PrivateKey, proposed *proposal) (uint64, error) {
	if len(p.Reading.Regroup) == 0 {
		return 0, nil
	}
	merged := *p
	merged.Reading.MergesEverywhere = true
	in, err := readRoll(d.db.Tables, &merged)
	if err != nil || in == nil {
		return 0, err
	}
	return d.findLaunchFor(ctx, c, p, account, proposed, in.roll)
}

// findEarlierLaunch is findPoll for a draft, which may be from a backup and have been launched since. That it
// was not takes two gateways, unless the desk knows so itself: then one that is down costs only a short wait.
func (d *Desk) findEarlierLaunch(ctx context.Context, c *client.Client, p *Poll, account, registrar ed25519.PrivateKey) (uint64, error) {
	_, isNew := d.newDrafts.Load(p.ID)
	if isNew && p.InMeeting { // a room is not kept waiting for a gateway that is down
		return 0, nil
	}
	wait := patience
	if isNew {
		wait = patience / 3
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	number, err := d.findLaunch(ctx, c, p, account, registrar)
	switch {
	case isNew && err != nil:
		return 0, nil
	case errors.Is(err, client.ErrNoWitness):
		return 0, Problem("Only one of the network's gateways answers, and it takes two to be sure that this draft was not launched from a backup. " +
			"Nothing was paid. Try again later; or, if you know that it never was, duplicate it and launch the copy.")
	}
	return number, err
}

// findPoll returns the number of the account's poll that has this registrar, or 0.
func findPoll(ctx context.Context, c *client.Client, account, registrar ed25519.PrivateKey) (uint64, error) {
	job, err := organising.New(c).FindRequest(ctx, keyfile.Public(account), keyfile.Public(registrar))
	return job.GetId(), err
}
