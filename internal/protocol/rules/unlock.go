package rules

import (
	"bytes"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// EndedOf returns the job whose stored record the rules need along with a command, if any. Memory
// has nothing of a final job, so all earlier entries must have been stored before that is read.
func EndedOf(command *rulespb.Command) (job uint64, needed bool) {
	unlock := command.GetWrite().GetWrite().GetUnlock()
	return unlock.GetJob(), unlock != nil
}

// KeepsLock reports whether a final job's [LockBlobs] outlast its retention, until its release.
// They do unless that retention ended before edition 4.
func (s *State) KeepsLock(ended *api.Job) bool {
	return s.edition >= FourthEdition && ended.Spec().Locked() && ended.Stage == api.Stage_STAGE_COMPLETE &&
		ended.Final.TimeMs+s.genesis.RetentionMs > s.fourthEditionMs
}

// LockBlobs lists what it takes to make or check a job's release: its members' keys, and their dealings.
func LockBlobs(record *api.Job) (hashes [][32]byte) {
	for _, member := range record.GetDrawn().GetCommittee() {
		hashes = append(hashes, hash(member.Key.Hash))
	}
	for _, dealing := range record.GetDealings() {
		hashes = append(hashes, hash(dealing.Hash))
	}
	return hashes
}

// planUnlock logs a release, which k replicas have verified. It leaves the job's record alone.
func (s *State) planUnlock(unlock *api.Unlock, ended *api.Job, now int64) (plan, error) {
	id := unlock.GetJob()
	switch {
	case !isHash(unlock.GetReleaseHash()):
		return refuseForGood(api.Reason_REASON_MALFORMED, "the write lacks the hash of its release")
	case ended == nil:
		return refuse(api.Reason_REASON_NOT_FOUND, "there is no job %d", id)
	case !ended.Spec().Locked():
		return refuseForGood(api.Reason_REASON_NOT_ALLOWED, "job %d has no lock", id)
	case !ended.Stage.Final():
		return refuse(api.Reason_REASON_TOO_EARLY, "job %d has no result yet", id)
	case ended.Stage == api.Stage_STAGE_FAILED:
		return refuseForGood(api.Reason_REASON_TOO_LATE, "job %d has failed, and has no result to release", id)
	case bytes.Equal(ended.Unlocked.GetReleaseHash(), unlock.ReleaseHash):
		return done(id), nil
	case ended.Unlocked != nil:
		return refuseForGood(api.Reason_REASON_BAD_PROOF, "this is not the release of job %d", id)
	case now >= ended.Final.TimeMs+s.genesis.RetentionMs && !s.KeepsLock(ended):
		return refuseForGood(api.Reason_REASON_TOO_LATE, "the dealings of job %d have outlived their retention, so no release can be checked", id)
	}
	return will(id, func() {
		s.log(&api.Event{Job: id, Kind: &api.Event_Unlocked{Unlocked: &api.Unlocked{TimeMs: now, ReleaseHash: unlock.ReleaseHash}}})
		s.changed.keep = append(s.changed.keep, hash(unlock.ReleaseHash))
	}), nil
}
