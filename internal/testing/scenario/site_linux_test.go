package scenario

import (
	"net"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"
)

func TestSiteDelaysOnlyConnectionsFromOtherProcesses(t *testing.T) {
	listener, err := net.Listen("tcp", net.JoinHostPort(RelayHost, "0"))
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer dialled.Close()
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	for pid, expected := range map[int]time.Duration{os.Getpid(): 0, os.Getppid(): time.Second} {
		path := filepath.Join(t.TempDir(), "node.pid")
		if err := os.WriteFile(path, []byte(strconv.Itoa(pid)), 0o600); err != nil {
			t.Fatal(err)
		}
		if delay, err := (&site{time.Second, []string{path + ".missing", path}}).getDelay(accepted); err != nil || delay != expected {
			t.Errorf("pid=%d: delay=%s err=%v, expected %s", pid, delay, err, expected)
		}
	}
}
