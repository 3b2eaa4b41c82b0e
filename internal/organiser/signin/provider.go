package signin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/quorumglass/quorumglass/internal/net/outside"
	"github.com/quorumglass/quorumglass/internal/organiser"
)

// changeable are the usual claims that people can set for themselves, or that pass from one person to the next.
var changeable = []string{"email", "name", "given_name", "family_name", "middle_name", "nickname", "preferred_username", "phone_number", "upn", "unique_name"}

// A provider says who somebody is.
type provider struct {
	config   Config
	service  *oidc.Provider
	verifier *oidc.IDTokenVerifier
	oauth    oauth2.Config
	// anotherAccount is the prompt that lets somebody who is signed in use another account.
	anotherAccount string
}

func discover(ctx context.Context, config Config) (*provider, error) {
	if slices.Contains(changeable, config.Claim) {
		return nil, fmt.Errorf("the claim %s can be changed, so one member could pass for another; use one that cannot, such as sub or oid", config.Claim)
	}
	if err := cmp.Or(outside.CheckURL(config.URL), outside.CheckURL(config.Issuer)); err != nil {
		return nil, err
	}
	service, err := oidc.NewProvider(oidc.ClientContext(ctx, outside.Client), config.Issuer)
	if err != nil {
		return nil, fmt.Errorf("reading the settings of %s: %w", config.Issuer, err)
	}
	oauth := oauth2.Config{
		ClientID: config.ClientID, ClientSecret: config.ClientSecret, Endpoint: service.Endpoint(),
		RedirectURL: strings.TrimRight(config.URL, "/") + CallbackPath, Scopes: append([]string{oidc.ScopeOpenID, "email"}, config.Scopes...),
	}
	if config.Claim == "oid" && !slices.Contains(oauth.Scopes, "profile") { // Microsoft sends it only then
		oauth.Scopes = append(oauth.Scopes, "profile")
	}
	var settings claims
	if err := service.Claims(&settings); err != nil {
		return nil, err
	}
	verifier := service.Verifier(&oidc.Config{ClientID: config.ClientID})
	return &provider{config, service, verifier, oauth, promptForAnotherAccount(settings)}, outside.CheckURL(oauth.Endpoint.TokenURL)
}

// promptForAnotherAccount goes by a provider's settings. Some refuse or ignore select_account,
// while Google, whose settings list no prompts, documents that and not login.
func promptForAnotherAccount(settings claims) string {
	const choose = "select_account"
	if settings["issuer"] == "https://accounts.google.com" || slices.Contains(settings.texts("prompt_values_supported"), choose) {
		return choose
	}
	return "login"
}

// pageFor returns where to sign in. One who was turned away does so anew, or the provider would send the same account straight back.
func (p *provider) pageFor(a attempt, anew bool) string {
	options := []oauth2.AuthCodeOption{oidc.Nonce(a.nonce()), oauth2.S256ChallengeOption(a.verifier())}
	if anew {
		options = append(options, oauth2.SetAuthURLParam("prompt", p.anotherAccount))
	}
	return p.oauth.AuthCodeURL(a.state(), options...)
}

// identify takes what the provider sent the browser back with.
func (p *provider) identify(ctx context.Context, a attempt, answer url.Values) (nobody organiser.Visitor, err error) {
	if answer.Has("error") {
		return nobody, fmt.Errorf("%w It said: %.50s", organiser.Problem("Your provider did not sign you in."), answer.Get("error"))
	}
	ctx = oidc.ClientContext(ctx, outside.Client)
	token, err := p.oauth.Exchange(ctx, answer.Get("code"), oauth2.VerifierOption(a.verifier()))
	if err != nil {
		return nobody, err
	}
	signed, _ := token.Extra("id_token").(string)
	identity, err := p.verifier.Verify(ctx, signed)
	if err != nil {
		return nobody, err
	}
	if identity.Nonce != a.nonce() || identity.Subject == "" {
		return nobody, errors.New("the ID token is of another sign-in, or names nobody")
	}
	var said claims
	if err := identity.Claims(&said); err != nil {
		return nobody, err
	}
	if err := p.complete(ctx, token, said); err != nil {
		return nobody, err
	}
	if p.config.Group != "" {
		if err := said.checkIn(p.config.Group); err != nil {
			return nobody, err
		}
	}
	// A provider may give each client other subjects.
	visitor := organiser.Visitor{Provider: p.config.Issuer + " " + p.config.ClientID, Subject: identity.Subject}
	if p.config.Claim != "" {
		visitor.Name, err = said.one(p.config.Claim)
	} else if verified := said["email_verified"]; verified == true || verified == "true" { // Apple and Cognito quote it
		visitor.Email, _ = said["email"].(string)
	}
	return visitor, err
}

// complete asks for the claims that are needed and that the ID token lacks, as the standard lets it.
func (p *provider) complete(ctx context.Context, token *oauth2.Token, said claims) error {
	who := []string{"email_verified", "email"} // both from one source, or the one could vouch for another address
	if p.config.Claim != "" {
		who = []string{p.config.Claim}
	}
	var lacking []string
	if said[who[0]] == nil {
		lacking = who
	}
	if p.config.Group != "" && said["groups"] == nil {
		lacking = append(lacking, "groups")
	}
	if lacking == nil || outside.CheckURL(p.service.UserInfoEndpoint()) != nil {
		return nil
	}
	info, err := p.service.UserInfo(ctx, oauth2.StaticTokenSource(token))
	if err != nil {
		return err
	}
	if info.Subject != said["sub"] {
		return errors.New("the provider described another account than the one that signed in")
	}
	var more claims
	err = info.Claims(&more)
	for _, name := range lacking {
		said[name] = more[name]
	}
	return err
}
