package audit

import (
	"context"
	"crypto/ed25519"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// addRelease adds nothing while a result is locked. That is not to be said for want of an answer, so it then fails.
func (s *liveSource) addRelease(ctx context.Context, files folder) error {
	if !s.job.Spec().Locked() || s.job.GetStage() != api.Stage_STAGE_COMPLETE {
		return nil
	}
	limited, cancel := s.patience.limit(ctx, s.timeout)
	defer cancel()
	proof, err := s.client.ReleaseProof(limited, s.job.GetId())
	if proof == nil || err != nil {
		return err
	}
	unlocked, err := s.network.Unlocked(s.job.GetId(), proof)
	if err != nil {
		return err
	}
	release, err := fetch(ctx, s.patience.limit, s.timeout, func(ctx context.Context) ([]byte, error) { return s.client.Blob(ctx, unlocked.ReleaseHash) })
	if err != nil {
		return err
	}
	files.put(releaseFile, release)
	return files.putJSON(unlockedFile, proof)
}

// checkLock finds the pad of a complete poll that has a lock. The organiser's key may be nil.
func (e *examination) checkLock(c *check, organiser ed25519.PrivateKey) {
	_, released := e.files[unlockedFile]
	e.report.Locked = !released
	switch {
	case !e.bound(c):
	case released:
		e.pad = e.loggedRelease(c).Pad(e.network.Profile)
		c.show("the release is in the log, and is the one that opens the lock")
	case organiser != nil:
		e.pad = e.ownRelease(c, organiser).Pad(e.network.Profile)
		c.show("locked, and opened here with the organiser's key")
	default:
		c.show("locked: no release was found, so only the organiser can read the result")
	}
}

func (e *examination) loggedRelease(c *check) records.Release {
	proof := new(api.LogProof)
	if err := e.files.getJSON(unlockedFile, proof); err != nil {
		c.find(NotInLog, "%v", err)
		return nil
	}
	unlocked, err := e.network.Unlocked(e.record.GetId(), proof)
	if err != nil {
		c.find(logFault(err), "%v", err)
		return nil
	}
	dealings, _ := e.dealings(new(check)) // what is wrong with them is for checkKey to say
	release, haveRelease := e.blob(c, releaseFile, unlocked.ReleaseHash, WrongResult)
	slice, haveSlice := e.slice(c, records.Seats(e.record.Spec()), dealings)
	if !haveRelease || !haveSlice {
		return nil
	}
	if err := records.Release(release).Check(e.job.Crypto, e.record.Spec(), slice); err != nil {
		c.find(WrongResult, "%v", err)
		return nil
	}
	return release
}

func (e *examination) ownRelease(c *check, organiser ed25519.PrivateKey) records.Release {
	events, _ := e.network.Events(e.proof())
	keys, haveKeys := e.operatorKeys(c)
	dealings, haveDealings := e.dealings(c)
	if len(events) == 0 || len(events[0].GetSigned()) == 0 || !haveKeys || !haveDealings {
		c.cannot("it rests on the log and the key")
		return nil
	}
	secret, err := observing.LockSecret(e.network.Network, e.record.Spec(), events[0].Signed[0], organiser)
	if err != nil {
		c.cannot("%v", err)
		return nil
	}
	defer secret.Erase()
	byMember := map[int][]byte{}
	for i, named := range e.record.Keyed.Dealings {
		byMember[int(named.Member)] = dealings[i]
	}
	release, err := records.NewRelease(e.job.Crypto, e.record.Spec(), secret, keys, byMember)
	if err != nil {
		c.find(WrongDealing, "%v", err)
		return nil
	}
	return release
}

// lacksPad reports whether a lock keeps the result from being read.
func (e *examination) lacksPad() bool { return e.record.Spec().Locked() && len(e.pad) == 0 }
