package doctor

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/internal/signer/signerconfig"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

func TestSignerChecksUseItsOwnHealth(t *testing.T) {
	directory := createDevnet(t)
	signer, err := signerconfig.ReadFile(filepath.Join(directory.GetNodePath(1), nodeconfig.SignerFileName))
	if err != nil {
		t.Fatal(err)
	}
	formatHealth := func(root types.Root, groupID, usableCount int) string {
		return fmt.Sprintf(`{"status":"ok","genesis_root":%q,"group_id":"%d","usable_clients":%d,"required_clients":2,"highest_version":3}`,
			root, groupID, usableCount)
	}
	root := directory.Network.GenesisRoot
	for body, expected := range map[string]string{
		formatHealth(root, 1, 3):          "",
		formatHealth(root, 1, 2):          "failover:warning",
		formatHealth(root, 0, 2):          "failover:warning signer:failure",
		formatHealth(types.Root{1}, 1, 3): "failover:warning signer:failure",
		"":                                "failover:warning signer:failure",
		`{"status":"ok"}`:                 "failover:warning signer:warning",
		`{"status":"not_voting"}`:         "failover:warning signer:failure",
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, body) }))
		signer.MetricsPort = server.Listener.Addr().(*net.TCPAddr).Port
		findings := fileExaminer{network: directory.Network}.examineSigner(t.Context(), signer)
		server.Close()
		expected = strings.TrimSpace("signer credential:warning " + expected) // No state shows whether it is revoked.
		if problems := strings.Join(listProblems(t, findings...), " "); problems != expected {
			t.Errorf("health=%s: problems=%q, expected %q", body, problems, expected)
		}
	}
}

// Bug 1268. A reported version of 0 stands for a signer that omits the field.
func TestSignerCheckComparesProtocolVersions(t *testing.T) {
	directory := createDevnet(t)
	signer, err := signerconfig.ReadFile(filepath.Join(directory.GetNodePath(1), nodeconfig.SignerFileName))
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		reportedVersion, upgradeVersion, upgradeSlot uint64
		expected                                     Severity
	}{{3, 3, 320, Passed}, {2, 3, 320, Failure}, {3, 4, 320, Failure}, {0, 3, 320, Warning}, {0, 2, 0, Warning}, {0, 3, 0, Passed}} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(writer, `{"status":"ok","genesis_root":%q,"group_id":"1","highest_version":%d}`, directory.Network.GenesisRoot, test.reportedVersion)
		}))
		signer.MetricsPort = server.Listener.Addr().(*net.TCPAddr).Port
		core := &types.StateCore{Shape: types.ExtendedShape, UpgradeVersion: test.upgradeVersion, UpgradeSlot: test.upgradeSlot}
		_, process := fileExaminer{network: directory.Network, core: core, now: time.Unix(0, 0)}.examineSignerProcess(t.Context(), signer)
		server.Close()
		if process.Severity != test.expected {
			t.Errorf("%+v: finding=%+v", test, process)
		}
	}
}

func TestFailoverWarningNamesAStoppedSigner(t *testing.T) {
	directory := createDevnet(t)
	signer, err := signerconfig.ReadFile(filepath.Join(directory.GetNodePath(1), nodeconfig.SignerFileName))
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(http.NotFoundHandler())
	signer.MetricsPort = server.Listener.Addr().(*net.TCPAddr).Port
	server.Close()
	failover, _ := fileExaminer{network: directory.Network}.examineSignerProcess(t.Context(), signer)
	if expected := newFinding("failover", Warning, absentSignerRemedy, "not checked, because the signer does not answer"); failover != expected {
		t.Errorf("finding=%+v, expected %+v", failover, expected)
	}
}

func TestFailoverDoesNotPassWithoutAHealthEndpoint(t *testing.T) {
	directory := createDevnet(t)
	signer, err := signerconfig.ReadFile(filepath.Join(directory.GetNodePath(1), nodeconfig.SignerFileName))
	if err != nil {
		t.Fatal(err)
	}
	signer.MetricsPort, directory.Network.Config.IsDevelopment = 0, false
	for index := range signer.Nodes {
		signer.Nodes[index].Member = signer.Member
	}
	findings := fileExaminer{network: directory.Network}.examineSigner(t.Context(), signer)
	if problems := listProblems(t, findings...); !slices.Contains(problems, "failover:warning") {
		t.Errorf("problems=%q, expected a failover warning", problems)
	}
}

// Serial 77 stands for a credential of version 0.2.0.
func TestRenewalOfARevokedCredentialFails(t *testing.T) {
	directory := createDevnet(t)
	keyPath, path := filepath.Join(directory.GetNodePath(0), nodeconfig.SignerKeyFileName),
		filepath.Join(directory.GetNodePath(0), nodeconfig.SignerCredentialFileName)
	credentials, readErr := keys.ReadCredentialFile(path)
	_, origin, err := directory.Network.BuildGenesis()
	if err := errors.Join(readErr, err); err != nil {
		t.Fatal(err)
	}
	current := credentials[0].Credential
	earlier := devnet.NewIssuer(directory, current.Member).Issue(types.RoleSigner, current.Subject, 77)
	if err := os.WriteFile(path, fmt.Appendf(nil, "%x\n%x\n", ssz.MarshalUnchecked(earlier), ssz.MarshalUnchecked(credentials[0])), 0o600); err != nil {
		t.Fatal(err)
	}
	examiner := fileExaminer{network: directory.Network, core: &origin.State.Core, isNodeReady: true, now: time.Unix(0, 0)}
	for serial, expected := range map[uint64]Severity{76: Passed, 77: Failure} {
		examiner.core.Revocations = []types.Revocation{{Member: current.Member, Serial: serial}}
		if finding := examiner.checkIdentity("signer credential", types.RoleSigner, keyPath, path); finding.Severity != expected {
			t.Errorf("revoked serial=%d: finding=%+v, expected severity=%v", serial, finding, expected)
		}
	}
}

func TestNextKeyDoesNotHideAnExpiringCredential(t *testing.T) {
	directory := createDevnet(t)
	keyPath, path := filepath.Join(directory.GetNodePath(0), nodeconfig.SignerKeyFileName),
		filepath.Join(directory.GetNodePath(0), nodeconfig.SignerCredentialFileName)
	credentials, err := keys.ReadCredentialFile(path)
	if err != nil {
		t.Fatal(err)
	}
	current, next := credentials[0].Credential, devnet.NewIssuer(directory, 1)
	next.Member, next.ExpiryTime = current.Member, 2*current.ExpiryTime
	if err := next.Install(path, types.RoleSigner, current.Subject); err != nil {
		t.Fatal(err)
	}
	examiner := fileExaminer{network: directory.Network, now: time.Unix(int64(current.ExpiryTime)-60, 0)}
	if finding := examiner.checkIdentity("signer credential", types.RoleSigner, keyPath, path); finding.Severity != Warning {
		t.Errorf("finding=%+v, expected a warning", finding)
	}
}

func TestSignerDataDirectoryHasADiskCheck(t *testing.T) {
	directory := createDevnet(t)
	signer, err := signerconfig.ReadFile(filepath.Join(directory.GetNodePath(0), nodeconfig.SignerFileName))
	if err != nil {
		t.Fatal(err)
	}
	signer.DataDirectory = t.TempDir()
	findings := fileExaminer{network: directory.Network}.examineSigner(t.Context(), signer)
	index := slices.IndexFunc(findings, func(finding Finding) bool { return finding.Check == "disk" })
	if index < 0 || !strings.HasSuffix(findings[index].Message, signer.DataDirectory) {
		t.Errorf("findings=%v, expected a disk check of datadir=%s", findings, signer.DataDirectory)
	}
}

// A node with TLS serves no state once its credential is revoked.
func TestCredentialDoesNotPassWithoutAState(t *testing.T) {
	directory := createDevnet(t)
	findings := fileExaminer{network: directory.Network, now: time.Unix(0, 0)}.examineDirectory(t.Context(), directory.GetNodePath(0))
	if problems := listProblems(t, findings...); !slices.Contains(problems, "node credential:warning") {
		t.Errorf("problems=%q, expected a warning for the node credential", problems)
	}
}
