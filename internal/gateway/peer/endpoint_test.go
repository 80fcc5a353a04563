package peer

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/credential"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newIssuer(member uint64) credential.Issuer {
	return credential.Issuer{Member: member, Key: devnetdir.DefaultSeed.DeriveMemberKey(member), ExpiryTime: math.MaxUint32}
}

// newCore returns a state with members 0 to 3.
func newCore(slot uint64) *types.StateCore {
	core := &types.StateCore{Position: types.NewPlainPosition(slot)}
	for member := range uint64(4) {
		core.Members = append(core.Members, types.Member{PublicKey: keys.GetPublicKey(newIssuer(member).Key), IsActive: true})
	}
	return core
}

// testGateway answers with the caller and the body. A request for /wait blocks until it is cancelled.
type testGateway struct {
	*Endpoint
	t                        testing.TB
	url                      string
	core                     atomic.Pointer[types.StateCore]
	requestCount, fetchCount atomic.Int64
}

func startGateway(t testing.TB, rate int, members ...uint64) *testGateway {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	g := &testGateway{t: t, url: "https://" + listener.Addr().String()}
	g.core.Store(newCore(1))
	options := Options{Listener: listener, DirectoryPath: t.TempDir(), Rate: rate, Logger: slog.New(slog.DiscardHandler), FetchRegistry: g.fetchCore}
	for _, member := range members {
		options.Identities = append(options.Identities, IssueIdentity(newIssuer(member)))
	}
	g.Endpoint, err = NewEndpoint(options)
	requireNoError(t, err)
	// Only setCore and setCredentials reload, so that no test depends on the clock.
	g.setCore(newCore(1))
	ctx, cancel := context.WithCancel(context.Background())
	serverError := make(chan error, 1)
	go func() { serverError <- g.serveRequests(ctx, g) }()
	t.Cleanup(func() {
		cancel()
		g.closeConnections()
		requireNoError(t, <-serverError)
	})
	return g
}

func (g *testGateway) fetchCore(context.Context) (*types.StateCore, error) {
	g.fetchCount.Add(1)
	return g.core.Load(), nil
}

func (g *testGateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	g.requestCount.Add(1)
	if request.URL.Path == "/wait" {
		<-request.Context().Done()
	}
	body, _ := io.ReadAll(request.Body)
	fmt.Fprintf(writer, "%v %s", GetCaller(request.Context()), body)
}

func (g *testGateway) setCore(core *types.StateCore) {
	g.core.Store(core)
	requireNoError(g.t, g.registry.refreshSnapshot(g.t.Context(), g.options))
}

// setCredentials makes the gateway present credentials that it would refuse to load.
func (g *testGateway) setCredentials(credentials ...types.SignedCredential) {
	identity := g.options.Identities[0]
	signed, err := signCertificate(identity.Key, credentials)
	requireNoError(g.t, err)
	g.certificates[identity.Member].Store(signed)
}

func (g *testGateway) getSubject() types.EdKey { return keys.GetPublicKey(g.options.Identities[0].Key) }

func (g *testGateway) sendBody(server *testGateway, member uint64, body string) (Response, error) {
	return g.Send(g.t.Context(), Route{g.options.Identities[0].Member, member, server.url}, http.MethodPost, "/", []byte(body))
}

func (g *testGateway) checkStatus(server *testGateway, member uint64, body string, expectedStatus int, expectedText string) {
	g.t.Helper()
	response, err := g.sendBody(server, member, body)
	if err != nil || response.Status != expectedStatus || !strings.Contains(string(response.Body), expectedText) {
		g.t.Fatalf("status=%d body=%.200s error=%v, expected %d and %q", response.Status, response.Body, err, expectedStatus, expectedText)
	}
}

func TestHandlerGetsBothMembersWithoutFetchingTheRegistry(t *testing.T) {
	client, server := startGateway(t, DefaultRate, 0), startGateway(t, DefaultRate, 1, 2)
	for range 20 {
		client.checkStatus(server, 1, "a", http.StatusOK, "{0 1} a")
		client.checkStatus(server, 2, "b", http.StatusOK, "{0 2} b")
	}
	if count := client.fetchCount.Load() + server.fetchCount.Load(); count != 2 {
		t.Errorf("fetch count=%d, expected one for each gateway", count)
	}
}

func TestInvalidCredentialIsRefusedOnEitherSide(t *testing.T) {
	expired, forged := newIssuer(1), newIssuer(1)
	expired.ExpiryTime, forged.Key = uint64(time.Now().Unix()-1), newIssuer(2).Key
	revoked, removed := newCore(2), newCore(2)
	revoked.Revocations, removed.Members[1].IsActive = []types.Revocation{{Member: 1, Serial: 7}}, false
	for _, test := range []struct {
		expectedRule string
		issuer       credential.Issuer
		role         uint8
		hasOtherKey  bool
		core         *types.StateCore
	}{
		{"CRED-1", newIssuer(1), types.RoleNode, false, newCore(2)}, {"CRED-1", newIssuer(1), types.RoleGateway, true, newCore(2)},
		{"CRED-2", expired, types.RoleGateway, false, newCore(2)}, {"CRED-3", newIssuer(1), types.RoleGateway, false, removed},
		{"CRED-4", forged, types.RoleGateway, false, newCore(2)}, {"CRED-5", newIssuer(1), types.RoleGateway, false, revoked},
	} {
		valid, invalid := startGateway(t, DefaultRate, 0), startGateway(t, DefaultRate, 1)
		valid.setCore(test.core)
		invalid.setCore(test.core)
		subject := invalid.getSubject()
		if test.hasOtherKey {
			subject = valid.getSubject()
		}
		invalid.setCredentials(test.issuer.Issue(test.role, subject, 7))
		_, outgoingError := valid.sendBody(invalid, 1, "customer")
		_, incomingError := invalid.sendBody(valid, 0, "customer")
		if !strings.Contains(fmt.Sprint(outgoingError), test.expectedRule) ||
			!regexp.MustCompile("own --peer-credential is invalid.*"+test.expectedRule).MatchString(fmt.Sprint(incomingError)) ||
			valid.requestCount.Load()+invalid.requestCount.Load() != 0 {
			t.Errorf("errors=%v and %v, expected %s and no request", outgoingError, incomingError, test.expectedRule)
		}
	}
}

func TestNothingIsSentToAnotherMembersGateway(t *testing.T) {
	client, server := startGateway(t, DefaultRate, 0), startGateway(t, DefaultRate, 1)
	client.checkStatus(server, 1, "", http.StatusOK, "")
	_, err := client.sendBody(server, 2, "customer")
	if !strings.Contains(fmt.Sprint(err), "member=1, expected 2") || server.requestCount.Load() != 1 {
		t.Errorf("error=%v request count=%d, expected a refusal before the request", err, server.requestCount.Load())
	}
}

// suspendMonitor leaves the monitorCredential of the gateway's only connection waiting on a snapshot that is never marked as replaced.
func (g *testGateway) suspendMonitor(t *testing.T) {
	g.setCore(g.core.Load())
	monitored := g.registry.snapshot.Load()
	waitUntil(t, "the monitor has checked the snapshot", func() bool { return monitored.verified.Len() == 1 })
	successor := *monitored
	successor.replaced = make(chan struct{})
	g.registry.snapshot.Store(&successor)
}

// A request can arrive between a revocation and the closing of its connection (TestRevocationClosesConnectionsInBothDirections).
func TestRevocationAppliesToOpenConnections(t *testing.T) {
	first, second := startGateway(t, DefaultRate, 0), startGateway(t, DefaultRate, 1)
	second.checkStatus(first, 0, "", http.StatusOK, "")
	first.suspendMonitor(t)
	first.checkStatus(second, 1, "", http.StatusOK, "")
	revoked := newCore(2)
	revoked.Revocations = []types.Revocation{{Member: 1, Serial: 0}}
	first.setCore(revoked)
	first.core.Store(newCore(1))
	if err := first.registry.refreshSnapshot(t.Context(), first.options); err == nil {
		t.Error("an older state was accepted, expected an error") // A node that is behind must not undo the revocation.
	}
	second.checkStatus(first, 0, "", http.StatusForbidden, "CRED-5")
	if count := first.requestCount.Load(); count != 1 {
		t.Fatalf("request count=%d, expected 1", count)
	}
	if _, err := first.sendBody(second, 1, "customer"); !strings.Contains(fmt.Sprint(err), "CRED-5") || second.requestCount.Load() != 1 {
		t.Fatalf("error=%v request count=%d, expected CRED-5 before the request", err, second.requestCount.Load())
	}

	retired := newIssuer(1)
	retired.Key = newIssuer(3).Key
	second.setCredentials(retired.Issue(types.RoleGateway, second.getSubject(), 8), newIssuer(1).Issue(types.RoleGateway, second.getSubject(), 8))
	time.Sleep(redialDelay) // A connection attempt has failed.
	first.checkStatus(second, 1, "", http.StatusOK, "{0 1}")
}

func TestCachedCredentialExpiresAndRegistryAges(t *testing.T) {
	g, issuer := startGateway(t, DefaultRate, 0), newIssuer(0)
	issuer.ExpiryTime = uint64(time.Now().Unix() - 1)
	expired := issuer.Issue(types.RoleGateway, g.getSubject(), 0)
	g.setCredentials(expired)
	presented, current := g.certificates[0].Load().Leaf, g.registry.snapshot.Load()
	current.verified.Add(string(presented.Raw), expired.Credential)
	if _, err := g.registry.authenticateMember(presented); !strings.Contains(fmt.Sprint(err), "CRED-2") {
		t.Errorf("error=%v, expected CRED-2", err)
	}
	g.registry.snapshot.Store(&snapshot{core: current.core, fetchedAt: time.Now().Add(-maxRegistryAge - time.Second), verified: current.verified})
	if _, err := g.registry.authenticateMember(presented); !errors.Is(err, errNoRegistry) {
		t.Errorf("error=%v, expected %v", err, errNoRegistry)
	}
}

func TestRateLimitAppliesToOneMember(t *testing.T) {
	greedy, other, server := startGateway(t, 1, 0), startGateway(t, 1, 1), startGateway(t, 1, 2)
	server.getQuota(Caller{0, 2}).limiter.SetLimit(0) // The test must not depend on its duration.
	for range burstSeconds {
		greedy.checkStatus(server, 2, "", http.StatusOK, "")
	}
	greedy.checkStatus(server, 2, "", http.StatusTooManyRequests, "member=0 exceeds 1 requests a second")
	other.checkStatus(server, 2, "", http.StatusOK, "")
}

func TestOpenRequestAndSizeLimitsApplyToOneMember(t *testing.T) {
	greedy, other, server := startGateway(t, 1, 0), startGateway(t, 1, 1), startGateway(t, 10_000, 2)
	ctx, cancel := context.WithCancel(t.Context())
	var requests sync.WaitGroup
	defer requests.Wait()
	defer cancel()
	for range maxOpenRequestCount {
		requests.Go(func() { _, _ = greedy.Send(ctx, Route{0, 2, server.url}, http.MethodPost, "/wait", nil) })
	}
	for server.requestCount.Load() < maxOpenRequestCount {
		time.Sleep(time.Millisecond)
	}
	greedy.checkStatus(server, 2, "", http.StatusTooManyRequests, "256 open requests")
	other.checkStatus(server, 2, "", http.StatusOK, "")
	other.checkStatus(server, 2, strings.Repeat("a", MaxBodyBytes+1), http.StatusRequestEntityTooLarge, "")
	if _, err := other.sendBody(server, 2, strings.Repeat("a", MaxBodyBytes)); !strings.Contains(fmt.Sprint(err), "the response exceeds") {
		t.Errorf("error=%v, expected the limit of a response", err)
	}
}

func TestDirectoryIsReloadedAndOrderedByReachability(t *testing.T) {
	client, wrong, server := startGateway(t, DefaultRate, 0), startGateway(t, DefaultRate, 2), startGateway(t, DefaultRate, 1)
	checkFile := func(name, content string, isValid bool, expected ...string) {
		t.Helper()
		requireNoError(t, os.WriteFile(filepath.Join(client.directory.path, name), []byte(content), 0o644))
		if err := client.reloadDirectory(); (err == nil) != isValid || !slices.Equal(client.ListGateways(1), expected) {
			t.Fatalf("gateways=%q error=%v, expected %q", client.ListGateways(1), err, expected)
		}
	}
	checkFile("a.csv", "member,url\n1,"+wrong.url+"\n", true, wrong.url)
	checkFile("a.csv", "member,url\n1,http://", false, wrong.url)
	checkFile("b.CSV", "URL;Member\r\n"+server.url+"/;1\r\n", false, wrong.url, server.url)
	if _, err := client.sendBody(wrong, 1, ""); err == nil {
		t.Fatal("the gateway of member 2 was accepted for member 1")
	}
	checkFile("a.csv", "member,url\n1,"+wrong.url+"\n", true, server.url, wrong.url)
	checkFile("a.csv", "member,url\n", true, server.url)
}

func TestEndpointRefusesCredentialForAnotherKeyOrMember(t *testing.T) {
	otherKey, otherMember := IssueIdentity(newIssuer(0)), IssueIdentity(newIssuer(0))
	otherKey.Key, otherMember.Member = otherMember.Key, 1
	for _, identity := range []Identity{otherKey, otherMember} {
		_, err := NewEndpoint(Options{Identities: []Identity{identity}, DirectoryPath: t.TempDir()})
		if !strings.Contains(fmt.Sprint(err), "expected a gateway credential of member") {
			t.Errorf("error=%v, expected a refusal of the credential", err)
		}
	}
}

func BenchmarkSend(b *testing.B) {
	client, server := startGateway(b, 1, 0), startGateway(b, math.MaxInt32, 1)
	body := strings.Repeat("a", 2048)
	b.SetParallelism(8)
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			if response, err := client.sendBody(server, 1, body); err != nil || response.Status != http.StatusOK {
				b.Errorf("status=%d error=%v", response.Status, err)
			}
		}
	})
}

func FuzzParseTargets(f *testing.F) {
	f.Add("member,url\n1,https://gateway.example:5090\n2,https://[::1]:1/\n")
	f.Fuzz(func(t *testing.T, content string) {
		targets, err := parseTargets([]byte(content))
		for index := 0; err == nil && index < len(targets); index++ {
			if address, err := parseAddress(targets[index].url); err != nil || "https://"+address != targets[index].url {
				t.Errorf("url=%q is not canonical: %v", targets[index].url, err)
			}
		}
	})
}

func FuzzParseCertificate(f *testing.F) {
	identity := IssueIdentity(newIssuer(0))
	valid, err := identity.buildCertificate(nil, newRegistry(types.Root{}))
	requireNoError(f, err)
	f.Add(valid.Certificate.Certificate[0])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		presented, err := x509.ParseCertificate(encoded)
		if err != nil {
			return
		}
		_, credentials, err := parseCertificate(presented)
		if err == nil && (len(credentials) > maxCredentialCount || !strings.Contains(string(encoded), string(ssz.MarshalUnchecked(credentials)))) {
			t.Errorf("credentials=%v are not in the certificate", credentials)
		}
	})
}
