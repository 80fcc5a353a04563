package api

import (
	"net"
	"net/http"
	"slices"
	"strings"

	"puddlewick.example/puddlewick/clients/teal/internal/merkle"
	"puddlewick.example/puddlewick/clients/teal/internal/options"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// authenticateCaller identifies the caller by its token (API-AUTH-1).
func (c *call) authenticateCaller() error {
	if !c.hasTLS {
		host, _, err := net.SplitHostPort(c.request.Host)
		if err != nil {
			host = c.request.Host
		}
		if !options.IsLoopback(host) {
			return newHTTPError(http.StatusUnauthorized, types.CodeUnauthorized, "Host=%q, expected localhost or a loopback address (API-AUTH-1)", c.request.Host)
		}
		return nil
	}
	if c.request.URL.Path == healthPath {
		return nil
	}
	scheme, text, _ := strings.Cut(c.request.Header.Get("Authorization"), " ")
	token, err := options.DecodeHex(text)
	if !strings.EqualFold(scheme, "Bearer") || err != nil || len(token) != credentialBytes+secretBytes {
		return newHTTPError(http.StatusUnauthorized, types.CodeUnauthorized, "expected the header Authorization: Bearer with 306 hex digits (API-AUTH-1)")
	}
	credential, err := types.Decode[wire.SignedCredential](token[:credentialBytes])
	if err != nil {
		return failToken(err)
	}
	c.member = credential.Credential.Member
	if c.member != c.node.GetHello().GetMember() && !slices.Contains(c.node.Options.HTTPMembers, c.member) && !c.node.Network.IsDevelopment {
		return newHTTPError(http.StatusUnauthorized, types.CodeUnauthorized,
			"the token is of member=%d, expected this node's own or one in --http-members (API-AUTH-1)", c.member)
	}
	return c.judgeToken(c.node.CheckCredential(credential, wire.RoleToken, merkle.HashBytes(token[credentialBytes:])))
}

// diagnosticPaths are served while the node is not ready, to a token that passes on the head state.
var diagnosticPaths = []string{
	"/eth/v1/node/syncing", "/eth/v1/node/version", "/eth/v1/node/identity", "/eth/v1/node/peer_count",
	"/eth/v1/beacon/genesis", "/puddlewick/v1/config", "/puddlewick/v1/protocol", "/metrics",
}

func failToken(rejection error) error {
	return newHTTPError(http.StatusUnauthorized, types.CodeUnauthorized, "the token is refused: %s", types.GetCode(rejection))
}

// judgeToken takes the token's rejection on the head state, or nil. A state that may be old decides nothing (API-AUTH-2).
func (c *call) judgeToken(rejection error) error {
	code := types.GetCode(rejection)
	isStateless := code == types.CodeWrongSubject || code == types.CodeCredentialExpired || slices.Contains(c.node.Options.DeniedMembers, c.member)
	isStateCurrent := c.snapshot.IsReady() || c.node.IsOwnMemberRemoved(c.snapshot)
	switch {
	case rejection != nil && (isStateless || isStateCurrent):
		return failToken(rejection)
	case rejection == nil && (isStateCurrent || slices.Contains(diagnosticPaths, c.request.URL.Path)):
		return nil
	}
	return c.snapshot.CheckReady()
}
