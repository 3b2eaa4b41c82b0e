package rollchange

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/organiser/problem"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// An Obstacle is a reason why a roll cannot be changed as asked.
type Obstacle int

// The obstacles. [obstacleWords] says what each means, and which fields of an [Error] go with it.
const (
	NoRoll Obstacle = iota + 1
	UnlistedVoters
	UntoldReplacement
	HalfReplaced
	OtherCopy
	NoSpareNumber
	FirstNeeded
	FirstNotWanted
	NumberSkipped
	NumberTaken
	NumberRetired
	NumberUnused
	HolderUnknown
	WeightUnknown
	OtherHolder
	OtherFirstRoll
	HasNumber
	HasLink
	AddressTaken
	RevokedElsewhere
	InNoGroup
	TooHeavy
	Exposed
	NotListed
	NameOrNumber
	TooManyRecalled
	NothingToRecall
	Overtaken
	OtherList
	NumberWithdrawn
	NumbersUnseen
	NeedsMemberNo
	HasNoMemberNos
	NamesSeveral
	Renumbered

	// From here on, the obstacles are those of a standing roll.
	StaleRoll
	BeingAmended
	EndsMany
	MayHaveMoved
	OpenPollFull
	Namesake
	MayBeBack
	LeaversAddress
	RemakeMustWait
	RemakeEndsLinks
	TwoSpellings
	MovesAVoter
	MovesTooLate
	MovesTooMany
	HolderHasGiven
	GiverHolds
	HoldsEnough
	OtherPollOpen
	ProxiesLapsed
	WeightVotesTwice
	ProxiesEndMidPoll
)

const tickDifferent = "tick “This is a different person”."

const sendAgain = "{voter} is a voter already. If their link is lost, send it again or replace it."

var obstacleWords = map[Obstacle]string{
	NoRoll: "It is not known who has a link already.",
	UnlistedVoters: "Voters have been added whom this console does not know of, as after a restore, so it cannot tell who has a link already. " +
		"Restore a later backup, or open “Add a voter” again and say who they are.",
	UntoldReplacement: "Links have been replaced that this console does not know of, as after a restore or an upgrade, so it cannot tell who has a link already. " +
		"Restore a later backup, or open “Add a voter” again and say where the new links went.",
	HalfReplaced: "The replacement of link number {number} was cut short.",
	OtherCopy: "Another copy of this console has given out links meanwhile, so this one cannot tell whose the next link is. Use only one copy. " +
		"If neither has a link for this voter that works, and a spare link is left, add them there as a new voter, with no address and a name that is not on the list.",
	NoSpareNumber:    "This poll has used up its spare links, and this would take one.",
	FirstNeeded:      "This poll began with no roll, so only you know which numbers are free.",
	FirstNotWanted:   "This poll began with a roll, so a new link gets its next spare number.",
	NumberSkipped:    "The next free voter number is {number}.",
	NumberTaken:      "Voter number {number} has been given out.",
	NumberRetired:    "Voter number {number} has been replaced already.",
	NumberUnused:     "Voter number {number} has had no link.",
	HolderUnknown:    "Voter number {number} has been given out, and it is not known to whom.",
	WeightUnknown:    "The weight of voter number {number} is not known.",
	OtherHolder:      "Voter number {number} is that of {voter}, and that cannot change.",
	OtherFirstRoll:   "This is not the roll that the poll began with.",
	HasNumber:        sendAgain,
	HasLink:          "{voter} is a voter already, and has a link from another copy of this console.",
	AddressTaken:     sendAgain,
	RevokedElsewhere: "This voter was given a new link after the backup that you restored was made. Another would let them vote twice.",
	InNoGroup:        "Choose one of the poll's groups.",
	TooHeavy:         "The poll has room for only {count} more in weight.",
	Exposed:          "Weights are public, and these would be unequal, so the totals may show how somebody voted. To accept that, tick “Their vote may show”.",
	NotListed:        "This poll has no such voter.",
	NameOrNumber:     "{voter} is the name of voter number {number}, and could also be a voter number.",
	TooManyRecalled:  "This console knows of every voter already. To add one, open “Add a voter” again.",
	Overtaken:        "Another copy of this console has just changed the list of voters, so nothing was changed here. Try again, and use only one copy.",
	OtherList:        "Links have been given out that this console does not know of, so it cannot tell who has one already.",
	NumberWithdrawn:  "Voter number {number} has been revoked for good.",
	StaleRoll: "This roll has been changed from another copy of this console, or since the backup that you restored. " +
		"Use the latest copy. If that is lost, duplicate the roll, check its members, and send out the new links.",
	BeingAmended:     "The roll is still being changed. Try again when the network has answered.",
	EndsMany:         "This would end {count} members' links.",
	MayHaveMoved:     "Some leave and some join while poll {count} is open, and one whose address has changed could vote twice.",
	OpenPollFull:     "Poll {count} is open, and has no room for more. Try again once it has closed.",
	Namesake:         "{voter} has a link already, and has had this name or address, or one like it. If it is the same person, replace their link. If not, " + tickDifferent,
	MayBeBack:        "{voter} has left, and may have voted in poll {count}, which is open. If it is the same person, add them as they were, and then replace their link. If not, " + tickDifferent,
	TwoSpellings:     "{voter} and another newcomer have two spellings of one mailbox. If it is the same person, add them once. If not, " + tickDifferent,
	MovesAVoter:      "{voter} has voted, and cannot be moved to another constituency until the election has closed.",
	MovesTooLate:     "{voter} may have voted in poll {count}, which has closed, and cannot be moved to another constituency until the rest of the election has.",
	MovesTooMany:     "While a poll is open, at most {count} members can be moved to other constituencies, or lose weight to others, at once.",
	WeightVotesTwice: "{voter} has voted, and voting is still open. With weight taken from them and given to others, it could vote twice. Make this change once voting has closed.",
	LeaversAddress:   "{voter} was the address of a member who has left. To bring them back, add them.",
	RemakeMustWait:   "This copy of the roll is out of date, and cannot be remade while poll {count} is open.",
	RemakeEndsLinks:  "This copy of the roll is out of date, and to remake it would end {count} links.",
	NumbersUnseen:    "Voter numbers from {number} on may have been given out elsewhere, and {voter} may have one of them.",
	NeedsMemberNo:    "This roll goes by member numbers, and {voter} has none.",
	HasNoMemberNos:   "This roll was made without member numbers, and cannot be given them. Make a new roll from this file.",
	NamesSeveral:     "Several members have “{voter}”. Choose one from the list.",
	Renumbered:       "{voter} is in this list under another number, with the same name and address. If a spreadsheet has changed the number, mend it. If they are to vote under both, " + tickDifferent,
	HolderHasGiven:   "{voter} has given their own proxy, and so cannot hold one.",
	GiverHolds:       "{voter} holds a proxy, which cannot be passed on. Withdraw that first.",
	HoldsEnough:      "{voter} holds as many proxies as one member may, which is {count}.",
	OtherPollOpen:    "Poll {count} is open, and is not one of the meeting's motions. The holder could vote in it for {voter}, who no longer could. To accept that, tick “In other open polls too”.",
	ProxiesLapsed:    "The proxies have ended with the meeting, and their givers have no links yet. Press “End every proxy” under Proxies.",

	ProxiesEndMidPoll: "The proxies would end before poll {count} closes. Choose a later end, or press “End every proxy”, which gives the givers their links back.",

	NothingToRecall: "This console knows of that link already. Open “Add a voter” again.",
}

// An Error is an [Obstacle] with what it concerns. It is also a [problem.Problem], in the console's words. The command line has its own.
type Error struct {
	Obstacle Obstacle
	Voter    roll.Voter
	Number   uint32
	// Count is of the voters who are not listed, or of the weight for which there is room. For a standing roll it may be a poll's number.
	Count    uint64
	Decimals count.Decimals
}

func (e Error) Error() string { return e.Unwrap().Error() }
func (e Error) Unwrap() error { return problem.Problem(e.Fill(obstacleWords[e.Obstacle])) }

// Fill puts the error's fields into a text that has {voter}, {number} or {count}. More has pairs of another such name and its value.
func (e Error) Fill(text string, more ...string) string {
	own := []string{"{voter}", cmp.Or(e.Voter.Label(), "a voter"), "{number}", fmt.Sprint(e.Number), "{count}", count.Format(e.Count, e.Decimals)}
	return strings.NewReplacer(append(own, more...)...).Replace(text)
}
