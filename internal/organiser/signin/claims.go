package signin

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/quorumglass/quorumglass/internal/organiser"
)

// claims is no struct, whose fields would also take a claim that is spelt in other capitals.
type claims map[string]any

// UnmarshalJSON keeps numbers as they are written. As floats, two long member numbers could become one.
func (c *claims) UnmarshalJSON(text []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	return decoder.Decode((*map[string]any)(c))
}

// texts returns a claim's strings and numbers. Providers differ on whether a lone value comes in a list.
func (c claims) texts(name string) (texts []string) {
	values, isList := c[name].([]any)
	if !isList {
		values = []any{c[name]}
	}
	for _, value := range values {
		switch value.(type) {
		case string, json.Number:
			texts = append(texts, fmt.Sprint(value))
		}
	}
	return texts
}

// one returns a claim that must say who somebody is.
func (c claims) one(name string) (string, error) {
	switch texts := c.texts(name); {
	case len(texts) > 1:
		return "", c.notTheMembersFault("Your provider sent several values of the claim “" + name + "”, so it is not known which voter you are.")
	case len(texts) == 0 || texts[0] == "":
		return "", c.notTheMembersFault("Your provider did not send the claim “" + name + "”, by which this site knows its voters.")
	default:
		return texts[0], nil
	}
}

func (c claims) checkIn(group string) error {
	groups := c.texts("groups")
	elsewhere, _ := c["_claim_names"].(map[string]any)
	switch {
	case slices.Contains(groups, group), slices.Contains(groups, "/"+group): // Keycloak gives a group's path
		return nil
	case elsewhere["groups"] != nil: // as Microsoft does past 200
		return c.notTheMembersFault("This account is in so many groups that your provider did not list them. It must be set to send only the groups that are assigned to this application.")
	case c["groups"] == nil:
		return c.notTheMembersFault("Your provider did not send the claim “groups”. Either this account is in no group, or the provider is not set to send them.")
	}
	return organiser.Problem("This account is not in the group that may vote.")
}

// notTheMembersFault adds, for the log, the names of the claims that came. Their values are personal, and stay out of it.
func (c claims) notTheMembersFault(what string) error {
	came := slices.DeleteFunc(slices.Sorted(maps.Keys(c)), func(name string) bool { return c[name] == nil })
	return fmt.Errorf("%w The claims that came are %.400s", organiser.Problem(what+" Tell the organiser."), fmt.Sprint(came))
}
