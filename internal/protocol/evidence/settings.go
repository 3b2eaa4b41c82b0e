package evidence

import (
	"errors"
	"fmt"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Settings are a network's settings, and how often they had been changed.
type Settings struct {
	Number uint64 `json:"number"`
	genesis.Settings
	// Partial says that the network has some more, which this build does not know.
	Partial bool `json:"-"`
}

func parseSettings(number uint64, text string) (Settings, error) {
	settings, err := genesis.ParseSettings(text)
	return Settings{number, settings, settings.Text() != text}, err
}

// CheckWhole fails if a change that starts from these settings would take others away.
func (s Settings) CheckWhole() error {
	if s.Partial {
		return errors.New("the network has a setting that this version does not know, and would drop; upgrade this program")
	}
	return nil
}

// Settings returns those that a proof shows, or with no proof those with which the era began.
// They have been in force, but no proof can show that there are no later ones.
func (n *Network) Settings(proof *api.LogProof) (Settings, error) {
	e := n.Era()
	if n = n.In(e); proof == nil {
		if charter := e.Network.Charter(); charter != nil {
			return parseSettings(charter.SettingsNumber, charter.Settings)
		}
		return Settings{Settings: e.Network.Settings}, nil
	}
	events, err := n.Events(proof)
	if err != nil {
		return Settings{}, err
	}
	if len(events) == 1 && (events[0].Index < e.FirstLeaf() || (events[0].GetEra() != nil && genesis.CharterID(events[0].GetEra().Charter) == e.ID)) {
		return n.Settings(nil) // the charter has replaced all that came before it
	}
	if len(events) != 1 || events[0].GetAmended() == nil {
		return Settings{}, fmt.Errorf("%w: the proof is not of an amendment", ErrNotInLog)
	}
	amendment := events[0].GetAmended()
	if err := n.checkAmendment(amendment); err != nil {
		return Settings{}, err
	}
	return parseSettings(amendment.Number, amendment.Settings)
}

// InForce reports whether Q replicas have signed that settings were still the latest when they were sent a challenge.
func (n *Network) InForce(settings Settings, challenge []byte, response *api.GetSettingsResponse) bool {
	e := n.Era()
	return records.InForce{Era: e.ID, Number: settings.Number, Challenge: challenge}.Holds(e.Network.Roster(), response.GetSignatures())
}

func (n *Network) checkAmendment(amendment *api.Amendment) error {
	if err := records.CheckAmendment(n.ID, n.Era().Network.Roster(), amendment); err != nil {
		return fmt.Errorf("the change to the settings is %w: %v", ErrUnsigned, err)
	}
	return nil
}
