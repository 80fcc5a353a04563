package peer

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/types"
)

// newRevokedCore is newCore with the credential of member 1 revoked.
func newRevokedCore(slot uint64) *types.StateCore {
	core := newCore(slot)
	core.Revocations = []types.Revocation{{Member: 1, Serial: 0}}
	return core
}

func waitUntil(t *testing.T, description string, isTrue func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !isTrue(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout, expected that %s", description)
		}
	}
}

func TestRevocationClosesConnectionsInBothDirections(t *testing.T) {
	valid, revoked := startGateway(t, DefaultRate, 0), startGateway(t, DefaultRate, 1)
	sendErrors := make(chan error, 2)
	for client, route := range map[*testGateway]Route{valid: {0, 1, revoked.url}, revoked: {1, 0, valid.url}} {
		go func() {
			_, err := client.Send(t.Context(), route, http.MethodPost, "/wait", nil)
			sendErrors <- err
		}()
	}
	waitUntil(t, "both requests are open", func() bool { return valid.requestCount.Load()+revoked.requestCount.Load() == 2 })
	valid.setCore(newRevokedCore(2))
	waitUntil(t, "both requests have ended", func() bool { return len(sendErrors) == 2 })
	if first, second := <-sendErrors, <-sendErrors; first == nil || second == nil {
		t.Errorf("errors=%v and %v, expected no response", first, second)
	}
	waitUntil(t, "member 1 has no connection", func() bool { return valid.getQuota(Caller{1, 0}).connections.TryAcquire(maxMemberConnectionCount) })
}

func TestHalfOfTheHeadsCanRefuseACredential(t *testing.T) {
	client, server := startGateway(t, DefaultRate, 0), startGateway(t, DefaultRate, 1)
	rotated, replacedMember := newCore(2), newCore(2)
	nextIssuer := newIssuer(1)
	nextIssuer.Key = newIssuer(7).Key
	rotated.Members[1].PublicKey, replacedMember.Members[1].PublicKey = keys.GetPublicKey(nextIssuer.Key), keys.GetPublicKey(newIssuer(8).Key)
	server.setCredentials(newIssuer(1).Issue(types.RoleGateway, server.getSubject(), 0), nextIssuer.Issue(types.RoleGateway, server.getSubject(), 0))
	for _, test := range []struct {
		name       string
		heads      []*types.StateCore
		fetchError error
		isValid    bool
	}{
		{"no stall", nil, nil, true},
		{"one node", []*types.StateCore{newRevokedCore(2)}, nil, false},
		{"no node answers after that", nil, errors.New("timeout"), false},
		{"one node invents it", []*types.StateCore{newRevokedCore(9), newCore(2), newCore(2)}, nil, true},
		{"one node hides it", []*types.StateCore{newCore(9), newRevokedCore(2), newRevokedCore(2)}, nil, false},
		{"two nodes are behind", []*types.StateCore{newCore(1), newCore(1), newRevokedCore(2)}, nil, false},
		{"a prepared rotation", []*types.StateCore{rotated}, nil, true},
		{"an unprepared rotation", []*types.StateCore{replacedMember}, nil, false},
	} {
		options := client.options
		options.FetchHeads = func(context.Context, types.Position) ([]*types.StateCore, error) { return test.heads, test.fetchError }
		if err := client.registry.refreshSnapshot(t.Context(), options); !errors.Is(err, test.fetchError) {
			t.Fatalf("%s: error=%v, expected %v", test.name, err, test.fetchError)
		}
		if err := client.registry.checkMember(server.certificates[1].Load().Leaf, 1); (err == nil) != test.isValid {
			t.Errorf("%s: error=%v, expected is_valid=%t", test.name, err, test.isValid)
		}
	}
}

func TestFalseRowsCannotHideAMembersGateways(t *testing.T) {
	falseRows := "member,url\n0,https://alder:1\n"
	for port := range 12 {
		falseRows += fmt.Sprintf("2,https://false:%d\n", port+1)
	}
	for _, test := range []struct {
		falseName, trueName string
		maxFalseCount       int
	}{{"alder.csv", "cedar.csv", 0}, {"a.csv", "CEDAR.CSV", 0}, {"alder.csv", "c.csv", 0}, {"a.csv", "c.csv", 2}} {
		g, core := startGateway(t, DefaultRate, 1), newCore(2)
		copy(core.Members[0].Name[:], "Alder")
		copy(core.Members[2].Name[:], "Cedar")
		g.setCore(core)
		trueURLs := []string{"https://cedar:1", "https://cedar:2"}
		for name, content := range map[string]string{test.falseName: falseRows, test.trueName: "member,url\n2," + strings.Join(trueURLs, "\n2,")} {
			requireNoError(t, os.WriteFile(filepath.Join(g.directory.path, name), []byte(content), 0o644))
		}
		for _, url := range trueURLs {
			g.setReachability(Route{1, 2, url}, unreachable)
		}
		err := g.reloadDirectory()
		if isIgnored := strings.Contains(fmt.Sprint(err), "member=2 are ignored"); isIgnored != (test.maxFalseCount == 0) {
			t.Errorf("%+v: error=%v, expected one only for ignored rows", test, err)
		}
		urls := g.ListGateways(2)
		if index := slices.Index(urls, trueURLs[1]); index < 1 || index > 1+test.maxFalseCount || test.maxFalseCount == 0 && len(urls) != 2 {
			t.Errorf("%+v: gateways=%q, expected %q first", test, urls, trueURLs)
		}
		if urls := g.ListGateways(0); !slices.Equal(urls, []string{"https://alder:1"}) {
			t.Errorf("%+v: gateways=%q of member 0, expected its own row", test, urls)
		}
	}
}
