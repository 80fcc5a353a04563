package gateway

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
)

// scopeSet has bit i set for scopeNames[i].
type scopeSet uint8

const (
	scopeRead scopeSet = 1 << iota
	scopePay
	scopeReceive

	allScopes = scopeRead | scopePay | scopeReceive
)

var scopeNames = []string{"read", "pay", "receive"}

func (s scopeSet) String() string {
	var names []string
	for index, name := range scopeNames {
		if s&(1<<index) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, ",")
}

// parseScopes returns all scopes for no words. Its error quotes no word, which may be part of a secret.
func parseScopes(words []string) (scopes scopeSet, err error) {
	if len(words) == 0 {
		return allScopes, nil
	}
	for _, word := range words {
		for name := range strings.SplitSeq(strings.TrimSuffix(word, ","), ",") {
			index := slices.Index(scopeNames, strings.ToLower(name))
			if index < 0 {
				return 0, errors.New("the text after the token is not a list of scopes, expected read, pay or receive, separated by commas; a comment needs its own line")
			}
			scopes |= 1 << index
		}
	}
	return scopes, nil
}

type scopesKey struct{}

func withScopes(request *http.Request, scopes scopeSet) *http.Request {
	return request.WithContext(context.WithValue(request.Context(), scopesKey{}, scopes))
}

// requireScope passes if the request's token has one of expected.
func requireScope(request *http.Request, expected scopeSet) *gatewayapi.Error {
	actual, _ := request.Context().Value(scopesKey{}).(scopeSet)
	if actual&expected == 0 {
		return gatewayapi.NewError(gatewayapi.ErrForbidden, "the token has scopes=%s, expected %s", actual, strings.ReplaceAll(expected.String(), ",", " or "))
	}
	return nil
}
